package past

import (
	"context"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
)

// progress returns the migrations that a moment has.
func (f *Finder) progress(ctx context.Context, m Moment, plan *migrate.Plan) (migrate.Progress, error) {
	latest, err := f.latest(ctx, m)
	return latest.Progress(plan, m.Place, api.HeldFork), err
}

// latest returns a moment's tenant as it is now. It asks an open tenant's writer, since an operator's word that is
// only in the log so far casts doubt on every earlier moment.
func (f *Finder) latest(ctx context.Context, m Moment) (history.Source, error) {
	latest, err := f.live(ctx, m.Name, lease.Head{})
	same := func() bool { return err == nil && latest.Head.Exists() && latest.Head.Tenant == m.Head.Tenant }
	if same() && !latest.Head.Cold() {
		latest, err = f.whole(ctx, m.Name)
	}
	if same() {
		m.Source = latest
	}
	return m.Source, err
}

// A lister is a view's [engine.Lister]. Its moment has no records.
type lister struct {
	*Finder
	moment Moment
}

func (l *lister) DumpList(ctx context.Context, _ lease.TXID, query func(string) ([][]any, error)) ([]string, error) {
	plan := l.Plan(l.moment.Settings.Group)
	at, err := l.progress(ctx, l.moment, plan)
	if err != nil {
		return nil, unavailable(err)
	}
	return plan.DumpList(query, at)
}

// JudgeTool has nothing to judge, since the past is read-only.
func (*lister) JudgeTool(func(string) ([][]any, error)) error { return nil }
