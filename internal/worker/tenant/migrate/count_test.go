package migrate

import (
	"context"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// asleep is a worker whose tenants all have one stored database.
type asleep struct {
	Local
	db *database
}

func (a asleep) Progress(lease.Head) Progress { return a.db.at }

func (a asleep) Inspect(_ context.Context, _ string, head lease.Head, p *Plan) (Progress, error) {
	return p.Look(a.db.Query, a.db.at, head)
}

func TestAColdTenantIsCountedAnewOnceThePlanIsWhole(t *testing.T) {
	db, next := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first, "c", "SELECT 1")
	db.catchUp(planOf("a", first, "b", second))
	db.catchUp(next)
	f := &Fleet{Config: Config{Local: asleep{db: db}}}
	for plan, want := range map[*Plan]int{next: 1, planOf("a", first, "c", "SELECT 1", "b", second): 0} {
		c := newProgressCount(plan, f.templates(plan))
		c.list(t.Context(), storage.Entry{Name: "acme"}, f.Local)
		for i, told := range f.askWriters(t.Context(), c.unsure, plan) {
			c.count(t.Context(), c.unsure[i], told.Progress)
		}
		if c.Astray != want {
			t.Errorf("with %d steps, %d tenants are astray", len(plan.Steps), c.Astray)
		}
	}
}

func TestARollbackReadsAColdTenantWhoseCountIsOlderThanTheStep(t *testing.T) {
	db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first, "c", "SELECT 1")
	db.untraced = true
	db.catchUp(planOf("a", first, "b", second))
	p.Steps[1].Added = later
	f := &Fleet{Config: Config{Local: asleep{db: db}}}
	progress, err := f.exactProgress(t.Context(), []storage.Entry{{Name: "acme"}}, f.templates(p), 1)
	if got, _ := p.taker(progress[0], 1); err != nil || got.Held != api.HeldAstray {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnOpenTenantsFailureCountsThoughItsHeadIsUnreadable(t *testing.T) {
	p := planOf("a", first)
	c := newProgressCount(p, new(Fleet).templates(p))
	c.open = map[string]OpenProgress{"acme": {Lease: 2, Progress: Progress{}.Fail(p.Steps[0], "no such table")}}
	if c.list(t.Context(), storage.Entry{Name: "acme", Unreadable: true}, nil); len(c.Failures) != 1 {
		t.Errorf("got %+v", c.MigrationStatus)
	}
}
