package tenant

import (
	"strings"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/migrate"
)

// beginEndless starts a migration on the tenant "a" that runs until its time of 3 s is up.
func (f *fleet) beginEndless() {
	f.admin("a", call.SetLimits, `{"sql_time_ms":150}`)
	endless := step("endless", "WITH c(n) AS (SELECT 1 UNION ALL SELECT n FROM c) SELECT count(*) FROM c")
	for _, w := range f.workers {
		w.SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{endless}})
	}
}

func TestAMigrationOutlastsTheIdleTime(t *testing.T) {
	f := newFleet(t, 3, Config{IdleAfter: 100 * time.Millisecond})
	f.create("a")
	f.beginEndless()
	f.expect("a", "SELECT count(*) FROM t", "0")
	f.eventually("it sleeps", func() bool { return f.head("a").Cold() })
	if at := f.workers[0].Progress(f.head("a")); !strings.Contains(at.Failure, "sql_time_ms") {
		t.Errorf("the migration didn't come to its end: %+v", at)
	}
}

func TestTheBalancerLeavesAMigratingTenant(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.beginEndless()
	w := f.workers[0]
	working := make(chan struct{}, 1)
	go w.lookup("a").migrate(t.Context(), working) //nolint:errcheck // it ends with the test
	select {
	case <-working:
	case <-time.After(surveyEvery): // the survey began it first
	}
	if moved := w.Shed(t.Context(), "w1", 0, 1); moved != 0 {
		t.Error("it was moved")
	}
}

func TestAForkOutlastsItsSourcesIdleTime(t *testing.T) {
	f := newFleet(t, 3, Config{IdleAfter: 300 * time.Millisecond})
	f.create("a")
	f.storage.afterRead.Store(new(func() { time.Sleep(6 * surveyEvery) })) // the fork's look at its name
	must(f.workers[0].Serve(t.Context(), keyed(request("a", call.Fork, `{"name":"b"}`), "fork")))
	f.expect("b", "SELECT count(*) FROM t", "0")
}
