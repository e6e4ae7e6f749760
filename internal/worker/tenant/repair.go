package tenant

import (
	"context"
	"errors"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

// surveyWait is how long SQL waits for a tenant's indexes to be checked, before it runs without them if it can.
const surveyWait = 2 * time.Second

// repairIfStale returns the error of some SQL, unless that was refused for stale indexes. Then it has those rebuilt,
// and returns nil once the SQL is worth trying again. The rebuilding goes on even if ctx ends.
func (t *tenant) repairIfStale(ctx context.Context, err error) error {
	if !errors.Is(err, engine.ErrStaleIndexes) {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	_, err = share(waiting, t, "repair", func(ctx context.Context) (struct{}, error) {
		d := t.data.Load()
		unrepaired, err := t.host.cfg.Converter.Repair(ctx, d.sql, func(w *pages.Writer) (lease.TXID, error) { return d.commit(ctx, w, nil, nil, 0) })
		if len(unrepaired.Dropped)+len(unrepaired.Left) > 0 || err != nil && !ended(t.tenure) {
			t.host.cfg.Logger.Warn("can't rebuild all of a tenant's indexes", "tenant", t.name, "dropped", t.private(unrepaired.Dropped), "left", t.private(unrepaired.Left), "err", t.private(err))
		}
		return struct{}{}, err
	})
	if ctx.Err() == nil && waiting.Err() != nil && errors.Is(err, waiting.Err()) {
		t.data.Load().sql.ServeMeanwhile()
		return nil
	}
	return err
}

// runRepaired is run, again if the tenant's indexes had to be checked first.
func (a *attempt) runRepaired(ctx context.Context) (outcome, error) {
	out, err := a.run(ctx)
	if !errors.Is(err, engine.ErrStaleIndexes) {
		return out, err
	}
	waiting, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	for errors.Is(err, engine.ErrStaleIndexes) {
		if err := a.t.repairIfStale(waiting, err); err != nil {
			return outcome{}, err
		}
		out, err = a.run(ctx)
	}
	return out, err
}
