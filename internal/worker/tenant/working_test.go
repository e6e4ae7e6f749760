package tenant

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/migrate"
)

// endless is a migration that runs until its time is up.
var endless = step("endless", "WITH c(n) AS (SELECT 1 UNION ALL SELECT n FROM c) SELECT count(*) FROM c")

func (f *fleet) planEndless() {
	for _, w := range f.workers {
		w.SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{endless}})
	}
}

func TestAMigrationOutlastsTheIdleTime(t *testing.T) {
	f := newFleet(t, 3, Config{IdleAfter: 100 * time.Millisecond})
	f.create("a")
	f.admin("a", call.SetLimits, `{"sql_time_ms":150}`) // which gives a migration 3 s
	f.admin("a", call.Sleep, "")
	f.planEndless()
	_, _ = f.send(request("a", call.PipelineV2, pipeline("", true, "SELECT 1"))) // wakes it, and on a slow machine gives up
	f.eventually("it sleeps with the migration at its end", func() bool {
		return strings.Contains(f.workers[0].Progress(f.head("a")).Failure, "sql_time_ms")
	})
}

func TestTheBalancerLeavesAMigratingTenant(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.planEndless()
	w := f.workers[0]
	f.eventually("it migrates", func() bool { return w.lookup("a").hasWork() })
	if moved := w.Shed(t.Context(), "w1", 0, 1); moved != 0 {
		t.Error("it was moved")
	}
}

func TestAForkOutlastsItsSourcesIdleTime(t *testing.T) {
	f := newFleet(t, 3, Config{IdleAfter: 300 * time.Millisecond})
	f.create("a")
	var stayed atomic.Bool
	f.storage.afterRead.Store("b", func() { // the fork's look at its name
		source := f.workers[0].lookup("a")
		time.Sleep(6 * surveyEvery)
		stayed.Store(source != nil && !ended(source.tenure))
	})
	// Not through a router, which would hide a failed attempt by making another.
	if _, err := f.workers[0].Serve(t.Context(), keyed(request("a", call.Fork, `{"name":"b"}`), "fork")); err != nil || !stayed.Load() {
		t.Fatalf("the fork gave %v, and its source stayed open: %v", err, stayed.Load())
	}
	f.expect("b", "SELECT count(*) FROM t", "0")
}

func TestAMigrationThatCanNeverFitFailsAndItsTenantServes(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.admin("a", call.Sleep, "")
	for _, w := range f.workers {
		w.SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{step("huge", "INSERT INTO t SELECT zeroblob(3900) FROM generate_series(1, 60000)")}})
	}
	f.eventually("it serves", func() bool {
		_, err := f.send(request("a", call.PipelineV2, pipeline("", true, "SELECT 1")))
		return err == nil
	})
	f.expect("a", "SELECT count(*) FROM t", "0")
	f.admin("a", call.Sleep, "")
	if failure := f.workers[0].Progress(f.head("a")).Failure; !strings.Contains(failure, "--cache-disk") {
		t.Errorf("its failure is %q", failure)
	}
}

func TestLongSQLReportsHowLongItHasRun(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	req := request("a", call.PipelineV2, pipeline("", true, "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n"))
	req.Report = func(time.Duration) { cancel() }
	began := time.Now()
	_, _ = f.workers[0].Serve(ctx, req)
	if ctx.Err() == nil || req.Ran < reportEvery || req.Ran > time.Since(began) {
		t.Fatalf("after %v it had reported %v", time.Since(began), req.Ran)
	}
}

func TestAnUploadIsReportedButEarnsNoTime(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.storage.hangs.Store(true)
	defer f.storage.hangs.Store(false)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	req, reports := request("a", call.PipelineV2, pipeline("", true, "INSERT INTO t VALUES (randomblob(1500000))")), 0
	req.Report = func(ran time.Duration) {
		if ran <= 0 || ran > req.Ran+time.Millisecond {
			t.Errorf("it reports %v, and its SQL ran for %v", ran, req.Ran)
		}
		if reports++; reports == 3 {
			cancel()
		}
	}
	if _, err := f.workers[0].Serve(ctx, req); ctx.Err() == nil {
		t.Fatalf("it ended with %v after %d reports", err, reports)
	}
}
