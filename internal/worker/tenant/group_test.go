package tenant

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

func TestAWorkerReadsTheRecordForAGroupThatItHasNotHeardOf(t *testing.T) {
	var f *fleet
	var created atomic.Pointer[time.Time]
	f = newFleet(t, 4, Config{Plans: stub{replan: func(_ context.Context, moment time.Time) error {
		for _, w := range f.workers {
			if moment.After(*created.Load()) { // or else its last read of the record will do
				w.SetPlan(&migrate.Plan{Group: "g", Revision: 1, Limits: api.Limits{ResultBytes: 2000}, Steps: []migrate.Step{step("one", "CREATE TABLE t AS SELECT 5 n")}})
			}
		}
		return nil
	}}})
	created.Store(new(time.Now()))
	must(f.workers[0].provisioner.Empty(t.Context(), "a", settings.First(migrate.Membership{Group: "g"}, migrate.Progress{}, api.Limits{})))
	must(f.workers[0].Serve(t.Context(), request("a", call.PipelineV2, pipeline("", true, "UPDATE t SET n = 6"))))
	f.settle("a")
	f.admin("a", call.Fork, `{"name":"fork"}`)
	f.admin("a", call.Fork, `{"name":"branch","branch":true}`)
	f.kill(0) // before any checkpoint
	f.plan(step("one", "DROP TABLE t"), step("two", "DROP TABLE t"))
	for _, w := range f.workers {
		w.SetPlan(&migrate.Plan{Group: "g", Revision: 2, Limits: api.Limits{ResultBytes: 2000}, Steps: []migrate.Step{step("one", ""), step("two", "UPDATE t SET n = n * 10")}})
	}
	f.admin("a", call.Sleep, "")
	for name, want := range map[string]string{"a": "60", "fork": "60", "branch": "6"} {
		f.expect(name, "SELECT n FROM t", want)
		f.expect(name, "SELECT zeroblob(5000)", "result_bytes")
	}
}

func TestABranchOfAColdTenantHasTheMigrationsThatItWasDue(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.admin("a", call.Sleep, "")
	f.plan(step("one", "CREATE TABLE sums AS SELECT 7 n"), step("cents", "UPDATE sums SET n = n * 100"))
	f.admin("a", call.Fork, `{"name":"branch","branch":true}`)
	f.expect("branch", "SELECT n FROM sums", "700")
}

func TestABranchWaitsForAMigrationThatOutlastsItsPatience(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.admin("a", call.SetLimits, `{"sql_time_ms":150}`) // which gives a migration 3 s
	f.planEndless()
	fork := request("a", call.Fork, `{"name":"branch","branch":true}`)
	fork.Patience = 2 * time.Second
	if _, err := f.send(fork); err != nil {
		t.Fatal(err)
	}
	f.expect("branch", "SELECT 1", "1")
}
