package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/storage"
)

const (
	// foresightTime is how long the adding of a group's first migrations may spend on looking at its tenants.
	foresightTime  = 3 * time.Second
	foreseenAtOnce = 16
	namedUnplaced  = 10
)

// Add appends migrations to the plan: all of them in one revision, or none.
func (f *Fleet) Add(ctx context.Context, order api.AddMigrations) (api.Rollout, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	all := append([]api.Migration{order.Migration}, order.Then...)
	for i, m := range all {
		if !m.Added.IsZero() {
			return api.Rollout{}, api.Errorf(api.BadRequest, `leave out "added", which the cluster sets`)
		}
		all[i].Added = fault.Now().UTC().Truncate(time.Second)
		if i > 0 && m.Only != nil && all[i-1].Only != nil && slices.Equal(m.Only.Tenants, all[i-1].Only.Tenants) {
			continue
		}
		if err := f.checkMembers(ctx, m.Only); err != nil {
			return api.Rollout{}, err
		}
	}
	record, err := freshRecord(ctx, f.Records)
	if err != nil {
		return api.Rollout{}, err
	}
	plan, err := PlanOf(record, f.group)
	edit := func(p *Plan) error {
		plan = p
		for _, m := range all {
			if err := f.checkMeant(record, p, m); err != nil {
				return err
			}
			if err := p.add(m); err != nil {
				return err
			}
			if err := p.check(); err != nil {
				return err
			}
		}
		return p.setBaseline(order.Baseline)
	}
	if err == nil && len(plan.Steps) == 0 && order.Baseline == (api.Baseline{}) {
		if err = edit(plan); err == nil {
			err = f.checkPlaced(ctx, *plan)
		}
	}
	if err != nil {
		return api.Rollout{}, err
	}
	rollout, err := f.change(ctx, edit)
	if err == nil {
		last := slices.MaxFunc(all, func(a, b api.Migration) int {
			i, _ := plan.index(a.Name)
			j, _ := plan.index(b.Name)
			return i - j
		})
		rollout.HeldBy = plan.holder(last.Name, rollout.FailedEverywhere)
	}
	return rollout, err
}

// checkPlaced refuses a group's first migrations if some tenant would be left [Progress.Unplaced]. An import that
// it misses is held all the same.
func (f *Fleet) checkPlaced(ctx context.Context, plan Plan) error {
	var imports, others []storage.Entry
	_, err := f.each(ctx, "", within(foresightTime/2), func(e storage.Entry) {
		switch at := f.Local.Progress(e.Head); {
		case at.origin == elsewhere:
			imports = append(imports, e)
		case at.origin == unstated && len(others) < maxSample && (e.Head.TXID > 0 || e.Head.Size > 0 || !e.Head.Cold()) && templateOf(e.Head) == "":
			others = append(others, e)
		}
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, foresightTime)
	defer cancel()
	plan.Baseline.Hold = true
	tenants := slices.Concat(imports, others)
	doubts := make([]string, len(tenants))
	var looking errgroup.Group
	looking.SetLimit(foreseenAtOnce)
	for i, e := range tenants {
		looking.Go(func() error {
			if doubt, err := f.foresee(ctx, e, &plan); doubt != "" {
				doubts[i] = e.Name + ": " + doubt
			} else if err != nil && i < len(imports) && api.CodeOf(err) != api.TenantNotFound {
				doubts[i] = e.Name + ": it was imported, and its tables couldn't be read in time"
			}
			return nil
		})
	}
	_ = looking.Wait() // none fails
	return refuseUnplaced(slices.DeleteFunc(doubts, func(doubt string) bool { return doubt == "" }))
}

// foresee returns why a plan would leave a tenant unplaced, or "". It changes nothing, and wakes no cold tenant.
func (f *Fleet) foresee(ctx context.Context, e storage.Entry, plan *Plan) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", err
	}
	if e.Head.Cold() {
		at, err := f.Local.Inspect(ctx, e.Name, e.Head, plan)
		return at.Unplaced(), err
	}
	told, err := send[Told](ctx, f, e.Name, Order{Foresee: plan})
	return told.Unplaced, err
}

func refuseUnplaced(doubts []string) error {
	if len(doubts) == 0 {
		return nil
	}
	if more := len(doubts) - namedUnplaced; more > 0 {
		doubts = append(doubts[:namedUnplaced], fmt.Sprintf("and %d more", more))
	}
	return api.Errorf(api.Conflict, "nothing was added, since these tenants may have some of the migrations already (%s). "+
		"Name the last that all of them have, with `paddock migrate add FOLDER --has NAME`, or --has %s. "+
		"If they differ, --hold adds the migrations and holds each tenant that is in doubt until you release it", strings.Join(doubts, "; "), api.HasNone)
}
