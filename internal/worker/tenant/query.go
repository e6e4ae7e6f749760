package tenant

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/tenant/cold"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

// This file runs one tenant's part of a query or a fix across tenants: at its writer, or on a cold tenant's stored pages.

var errSchemaMoved = errors.New("the tenant was migrated or restored while the query ran")

// query carries out a call.Query request. It keeps no tenant awake.
func (a *attempt) query(ctx context.Context) (answer call.Answer, err error) {
	var order job.Order
	if err := json.Unmarshal(a.Body, &order); err != nil || order.Job == nil {
		return answer, call.Refuse(api.BadRequest, "the body isn't a query: %v", err)
	}
	if !a.t.tenure.Inherited() {
		defer a.t.sleepSoonIfUnused()
	}
	if err := a.migrateFor(ctx, order); err != nil {
		return answer, err
	}
	a.left = 0 // its own work hasn't begun
	a.sql = engine.Request{ReadOnly: order.Key == "", Deadline: a.deadline}
	stall := &stallContext{caller: ctx, request: a}
	defer stall.end()
	ctx = stall

	var commit func(*pages.Writer) (lease.TXID, error)
	if order.Writes() {
		commit = func(w *pages.Writer) (lease.TXID, error) { return a.Commit(ctx, w, answer.Body, 0) }
	} else if order.DryRun {
		commit = func(*pages.Writer) (lease.TXID, error) { return 0, a.mayWrite() }
	}
	answer.TXID, err = a.d.sql.FleetJob(ctx, &a.sql, func(s *engine.Script) (err error) {
		a.Begin()
		answer.Body, err = a.runOrder(ctx, s, order)
		return err
	}, commit)
	if err != nil {
		return call.Answer{}, cmp.Or(context.Cause(stall), err)
	}
	answer.Route = a.t.tenure.Route()
	return answer, nil
}

// findsAsleep says whether a query or a tail would wake a tenant which its sender took for open.
func (a *attempt) findsAsleep(ctx context.Context) bool {
	if !a.onlyIfOpen() {
		return false
	}
	state, err := a.host.cfg.Storage.Read(ctx, a.Tenant)
	return err == nil && state.Head.Cold()
}

func (a *attempt) onlyIfOpen() bool {
	if a.Op == call.Tail {
		ask, err := commits.ParseAsk(a.Body)
		return err == nil && ask.IfOpen
	}
	var order job.Order
	return a.Op == call.Query && json.Unmarshal(a.Body, &order) == nil && order.IfOpen
}

// migrateFor brings the tenant as far as it can come. Only if that isn't far enough does it matter how old this worker's plan is.
func (a *attempt) migrateFor(ctx context.Context, order job.Order) error {
	ctx, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	err := a.t.migrate(ctx, nil)
	if err == nil && order.Behind(a.host.schemaOf(a.Tenant, a.t.settings.Load())) {
		if a.host.cfg.Plans.Replan(ctx, time.Now()) != nil {
			return errOldPlan
		}
		err = a.t.migrate(ctx, nil)
	}
	return err
}

func (a *attempt) runOrder(ctx context.Context, s *engine.Script, order job.Order) ([]byte, error) {
	if order.Writes() { // the receipt has the first attempt's rows, and keeps a late one from following a restore
		if body, _, found, err := a.Recall(ctx); found || err != nil && !errors.Is(err, receipt.ErrAnswerLost) {
			return body, err
		}
	}
	settings := a.d.settingsApplied()
	body, err := order.Run(s, a.host.schemaOf(a.Tenant, settings))
	if a.d.settingsApplied().Migration != settings.Migration {
		return nil, errSchemaMoved
	}
	return body, err
}

// QueryCold runs an order on a cold tenant's content, and returns what its writer would answer.
// It fails with [cold.ErrOpen] if only a writer can answer.
func (h *Host) QueryCold(ctx context.Context, name string, head lease.Head, content *pages.DB, order job.Order) (body []byte, _ error) {
	settings, err := settings.Read(head.Settings)
	if err != nil {
		return nil, err
	}
	plan := h.group(settings.Group).plan.Load()
	db := h.cfg.Engine.Open(name, head.Tenant, content, settings.EngineLimits(plan.Limits))
	defer db.Close()
	req := &engine.Request{ReadOnly: !order.DryRun}
	ctx = pages.WithWait(ctx, func(bool) { req.Stalled() })
	run := func(s *engine.Script) (err error) {
		if settings.Migration, err = locate(plan, name, &settings, s); err != nil {
			return err
		}
		mayBeRefused := order.DryRun && order.AnySchema && !settings.Branch && plan.Behind(name, settings.Migration) // which its writer knows
		if !order.Writes() && !mayBeRefused {
			body, err = order.Run(s, h.schemaOf(name, &settings))
		} else if body, err = order.Recall(s); body == nil && err == nil {
			err = cold.ErrOpen
		}
		return err
	}
	if _, err = db.FleetJob(ctx, req, run, nil); !errors.Is(err, engine.ErrStaleIndexes) {
		return body, err
	}
	again := func() error {
		req = &engine.Request{ReadOnly: req.ReadOnly}
		_, err := db.FleetJob(ctx, req, run, nil)
		return err
	}
	if h.cfg.Converter.ServeUnrepaired(ctx, db) != nil {
		return nil, cold.ErrOpen
	}
	if err = again(); !errors.Is(err, engine.ErrStaleIndexes) && !mayLackIndex(err) {
		return body, err
	}
	surveying, cancel := context.WithTimeout(ctx, surveyWait) // a longer check is for a writer, which needs it only once
	defer cancel()
	if h.cfg.Converter.ServeIfSound(surveying, db) != nil {
		return nil, cold.ErrOpen
	}
	err = again()
	return body, err
}

// mayLackIndex says whether SQL that has failed without some indexes could pass with them. Any expression may
// fail on a row that an index would have spared it, but a slip of the pen mustn't wake a fleet.
func mayLackIndex(err error) bool {
	e, own := errors.AsType[*api.Error](err)
	return own && strings.HasPrefix(string(e.Code), "SQLITE_") && !strings.HasPrefix(e.Message, "no such ") && !strings.HasSuffix(e.Message, ": syntax error")
}

// locate returns a cold tenant's progress, or [cold.ErrOpen] if it has a step to take. One that was never
// opened has counted none of the steps that came with its template.
func locate(plan *migrate.Plan, name string, settings *Settings, s *engine.Script) (migrate.Progress, error) {
	if _, due := plan.For(name).Next(settings.Migration); !due && !plan.Astray(settings.Migration) && !settings.Migration.Untraced() || settings.Branch {
		return settings.Migration, nil
	}
	at, err := plan.Locate(queryOf(s), settings.Migration)
	_, spoilt := errors.AsType[*sqlcall.Error](err)
	if _, due := plan.For(name).Next(at); spoilt || due && err == nil {
		err = cold.ErrOpen
	}
	return at, err
}

func (h *Host) schemaOf(name string, settings *Settings) job.Schema {
	plan, at := h.group(settings.Group).plan.Load(), settings.Migration
	s := job.Schema{Group: settings.Group, Level: plan.Sound(at), Amendments: plan.Amendments(at.Level), Free: settings.Branch}
	if plan.Astray(at) && len(plan.Steps) > 0 { // its count means nothing
		s.Level, s.Lacks, s.Why = 0, plan.Steps[len(plan.Steps)-1].Name, "or may lack it, since it is held as "+string(api.HeldAstray)
		return s
	}
	if s.Level >= len(plan.Steps) {
		return s
	}
	s.Lacks, s.Why = plan.Steps[s.Level].Name, "which is paused or isn't rolled out to it"
	if r := plan.Result(name, at); r.Error != "" {
		s.Why = "which has failed on it (" + r.Error + ")"
	} else if r.Held != "" {
		s.Why = "before which it is held as " + string(r.Held)
	} else if plan.AwaitsConfirmation(name, at) {
		s.Why = "which waits for `paddock migrate confirm`"
	}
	return s
}
