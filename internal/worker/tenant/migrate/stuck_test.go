package migrate

import (
	"context"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
)

// A failingLocal has no tenants, and remembers failures.
type failingLocal struct {
	Local
	failed map[string]uint64
}

func (*failingLocal) SetPlan(*Plan)                                                  {}
func (*failingLocal) Migrating(string) int                                           { return 0 }
func (*failingLocal) ProgressOfOpen(context.Context, string) map[string]OpenProgress { return nil }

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
	local := &failingLocal{failed: map[string]uint64{}}
	f := New(Config{Local: local, Peers: node.Peers(), Records: records, View: node.View, Storage: memory.New(), CheckRecord: neverRewound})
	stuckAfter := func(what string, want ...string) (revision uint64) {
		t.Helper()
		must(nil, f.noteFailures(ctx, local.failed))
		plan, err := f.freshPlan(ctx)
		must(plan, err)
		if !slices.Equal(plan.Stuck(), want) {
			t.Errorf("after %s, %q are stuck, want %q", what, plan.Stuck(), want)
		}
		return plan.Revision
	}
	failAt := func(attempt uint64) { local.failed["b"] = attempt }

	must(f.Add(ctx, api.AddMigrations{Migration: api.Migration{Name: "a", SQL: "CREATE TABLE a(x)"}}))
	must(f.Add(ctx, api.AddMigrations{Migration: api.Migration{Name: "b", SQL: "CREATE TABLE b(x)"}}))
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
	must(f.Amend(ctx, "b", api.Amendment{SQL: new("CREATE TABLE IF NOT EXISTS b(x)")}))
	stuckAfter("an amendment")
	failAt(2)
	local.failed["a"] = 0
	stuckAfter("two failures at once", "a", "b")

	must(f.Add(ctx, api.AddMigrations{Migration: api.Migration{Name: "signs", SQL: "SELECT '" + strings.Repeat("<", 600_000) + "'"}}))
	if _, err := f.Add(ctx, api.AddMigrations{Migration: api.Migration{Name: "bells", SQL: "SELECT '" + strings.Repeat("\a", 400_000) + "'"}}); api.CodeOf(err) != api.TooLarge {
		t.Errorf("a plan that storage wouldn't take gave %v", err)
	}
}
