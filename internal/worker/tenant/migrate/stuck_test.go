package migrate

import (
	"context"
	"slices"
	"testing"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
)

// A failingLocal has no tenants, and remembers one failure.
type failingLocal struct {
	Local
	failed *Step
}

func (*failingLocal) SetPlan(*Plan)                                 {}
func (*failingLocal) Migrating() int                                { return 0 }
func (*failingLocal) Sightings(context.Context) map[string]Sighting { return nil }
func (l *failingLocal) LastFailure() *Step                          { return l.failed }

func TestAMigrationIsStuckFromAFailureUntilItsRetry(t *testing.T) {
	ctx := t.Context()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node, err := cluster.Join(cluster.Config{Name: "w0", Role: cluster.Worker, Dir: t.TempDir(), Listen: "127.0.0.1:0", Secret: []byte("a secret for tests only")})
	must(node, err)
	defer node.Close()
	records, err := node.OpenRecord(ctx, memory.New())
	must(records, err)
	local := new(failingLocal)
	f := New(Config{Local: local, Peers: node.Peers(), Records: records, View: node.View})
	stuckAfter := func(what string, want ...string) (revision uint64) {
		t.Helper()
		must(nil, f.noteFailure(ctx))
		plan, err := f.freshPlan(ctx)
		must(plan, err)
		if !slices.Equal(plan.Stuck(), want) {
			t.Errorf("after %s, %q are stuck, want %q", what, plan.Stuck(), want)
		}
		return plan.Revision
	}
	failAt := func(attempt uint64) { local.failed = &Step{Migration: api.Migration{Name: "b"}, Attempt: attempt} }

	must(f.Add(ctx, api.Migration{Name: "a", SQL: "CREATE TABLE a(x)"}))
	must(f.Add(ctx, api.Migration{Name: "b", SQL: "CREATE TABLE b(x)"}))
	stuckAfter("no failure")
	failAt(0)
	first := stuckAfter("a failure", "b")
	failAt(0)
	if stuckAfter("a failure on a second tenant", "b") != first {
		t.Error("the plan was written again, as it would be for every tenant")
	}
	must(f.Retry(ctx, "b"))
	stuckAfter("a retry")
	failAt(0)
	stuckAfter("late news of the first attempt")
	failAt(1)
	stuckAfter("a failure of the retry", "b")
	must(f.Amend(ctx, "b", api.Migration{SQL: "CREATE TABLE IF NOT EXISTS b(x)"}))
	stuckAfter("an amendment")
}
