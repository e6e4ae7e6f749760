package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/migrate"
)

var errOldPlan = errors.New("the tenant's writer hasn't heard of the latest migrations yet")

// obey carries out a call.Migrate request.
func obey(ctx context.Context, a *attempt) (call.Answer, error) {
	t := a.t
	order, err := migrate.ReadOrder(a.Body)
	if err != nil {
		return call.Answer{}, call.Refuse(api.BadRequest, "%v", err)
	}
	if err := t.member.In(order.Group, t.name); err != nil {
		return call.Answer{}, call.AsRefusal(err)
	}
	plan, err := t.plan(ctx)
	if err != nil {
		return call.Answer{}, err
	}
	if plan.Revision < order.Revision {
		return call.Answer{}, errOldPlan
	}
	var result any
	switch {
	case order.DryRun != "":
		result, err = a.dryRun(ctx, order.DryRun, order.Then)
	case order.Examine:
		err = t.inTurn(ctx, a.d, func(s *engine.Script, plan *migrate.Plan) error {
			_, err := t.look(a.d, s, plan)
			return err
		})
		result = t.migrationResult()
	case order.Foresee != nil:
		result, err = a.foresee(ctx, order.Foresee)
	case order.Tell:
		waiting := t.awaitsMigration() // first, so that the progress has what it waited for
		result = migrate.Told{Progress: t.settings.Load().Migration, Waiting: waiting}
	default:
		result, err = a.steer(ctx, order)
	}
	if err != nil {
		return call.Answer{}, err
	}
	t.sleepSoonIfUnused()
	body, err := json.Marshal(result)
	return call.Answer{Route: t.tenure.Route(), Body: body}, err
}

// foresee looks at the tenant's tables as if a plan were in force, and notes nothing.
func (a *attempt) foresee(ctx context.Context, plan *migrate.Plan) (told migrate.Told, err error) {
	plan.Group = a.t.member.Group
	_, err = a.d.sql.FleetJob(ctx, &engine.Request{ReadOnly: true}, func(s *engine.Script) error {
		seen, err := plan.Foresee(queryOf(s), a.t.settings.Load().Migration, a.t.tenure.Head())
		told.Preview = &seen
		return err
	}, nil)
	return told, err
}

// steer skips or releases, if the order says so, and then brings the tenant up to the plan.
func (a *attempt) steer(ctx context.Context, order migrate.Order) (api.MigrationResult, error) {
	var err error
	if order.Skip != "" || order.Release != nil {
		// A late attempt must not release a later hold.
		_, err = once(func(ctx context.Context, a *attempt) (call.Answer, error) {
			return call.Answer{}, a.t.override(ctx, a.d, order)
		})(ctx, a)
	}
	if err == nil && (order.Skip != "" || order.Release != nil && order.Release.Has != "") {
		_, err = a.t.saver.checkpoint(ctx) // a loss of the log would otherwise keep a change by hand, and forget the word on it
	}
	if err == nil {
		err = a.t.migrate(ctx, nil)
	}
	return a.t.migrationResult(), err
}

// override changes the tenant's progress as an operator has ordered. It runs no migration.
func (t *tenant) override(ctx context.Context, d *data, order migrate.Order) error {
	return t.inTurn(ctx, d, func(s *engine.Script, plan *migrate.Plan) error {
		at, err := t.look(d, s, plan)
		if _, spoilt := errors.AsType[*sqlcall.Error](err); err != nil && !spoilt {
			return err
		}
		if order.Release != nil {
			at, err = plan.Release(at, order.Release.Has)
		} else {
			at, err = plan.For(t.name).Skip(at, order.Skip)
		}
		if err != nil {
			return err
		}
		if order.Release != nil && order.Release.Stay {
			at = plan.Stay(t.name, at)
		}
		t.lookAgain()
		return t.noteProgress(d, at)
	})
}

func (t *tenant) migrationResult() api.MigrationResult {
	return t.currentPlan().Result(t.name, t.settings.Load().Migration)
}

// dryRun waits as a request's SQL does: for migrations, its turn and storage, no longer than its patience.
func (a *attempt) dryRun(ctx context.Context, sql string, then []string) (result api.MigrationResult, err error) {
	a.left = 0 // its work hasn't begun
	stall := &stallContext{caller: ctx, request: a}
	defer stall.end()
	stall.waiting(true)
	if err = a.t.migrate(stall, nil); err != nil {
		return result, err
	}
	result = a.t.migrationResult()
	hidden := strings.HasSuffix(result.Error, hiddenFailure)
	if result.Migration != "" && !hidden {
		return result, nil
	}
	err = a.d.sql.Try(stall, func(s *engine.Script) error {
		stall.waiting(false)
		a.Begin()
		if hidden {
			result.Error = "its error isn't stored, and it didn't fail when it was tried again"
			return a.t.tryFailedStep(s)
		}
		start := time.Now()
		plan := a.t.group.plan.Load()
		err := plan.RunMindful(queryOf(s), s.Exec, sql)
		for i := 0; i < len(then) && err == nil; i++ {
			s.Reconnect()
			err = plan.RunMindful(queryOf(s), s.Exec, then[i])
		}
		if result.MS = time.Since(start).Seconds() * 1000; err == nil {
			result.Changes = s.Changes()
		}
		return err
	})
	if failure, failed := errors.AsType[*sqlcall.Error](err); failed && stall.Err() == nil {
		result.Error, err = failure.Message, nil
	}
	return result, err
}

// tryFailedStep runs the step at which the tenant is stuck, if it still is. It needs the write turn.
func (t *tenant) tryFailedStep(s *engine.Script) error {
	plan, at := t.currentPlan(), t.settings.Load().Migration
	if !plan.Failed(at) {
		return errOldPlan // the order will be sent again
	}
	return advance(s, plan, at)
}

// checkRan refuses unless the commit after past added a migration to the tenant's list, and no other.
func (a *attempt) checkRan(ctx context.Context, past *pages.Snapshot, migration string) error {
	next, release, err := a.snapshotAt(ctx, api.Point{AtTXID: new(uint64(past.TXID()) + 1)})
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := a.allow(ctx, 0)
	defer cancel()
	var lists [2][]string
	for i, content := range []*pages.Snapshot{past, next} {
		_, err := a.host.cfg.Engine.Edit(ctx, content.Reader(ctx), func(query func(string) ([][]any, error)) (err error) {
			lists[i], err = migrate.Listed(query)
			return err
		})
		if err != nil {
			return err
		}
	}
	added := slices.DeleteFunc(lists[1], func(name string) bool { return slices.Contains(lists[0], name) })
	if !slices.Equal(added, []string{migration}) {
		return call.Refuse(api.Conflict, "the tenant's own list doesn't show that its commit %d ran %s, so nothing was restored. "+
			"Find the commit that did, and run `paddock tenant restore` with the txid before it", next.TXID(), migration)
	}
	return nil
}
