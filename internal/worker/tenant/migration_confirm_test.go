package tenant

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/tenant/migrate"
)

func TestATenantThatAwaitedAConfirmationAnswersNoReadBeforeItsMigrations(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (7)", "")
	f.admin("a", call.Sleep, "")
	steps := []migrate.Step{step("cents", "UPDATE t SET n = n * 100")}
	for _, w := range f.workers {
		w.SetPlan(&migrate.Plan{Revision: 1, Steps: steps, Unconfirmed: true})
	}
	read := new(attempt)
	read.Request = request("a", call.PipelineV2, pipeline("", true, "SELECT n FROM t"))
	read.Grant.Source.Kind = call.NamedToken
	w := f.workers[0]
	if _, err := w.Serve(t.Context(), read.Request); err == nil || call.AsRefusal(err).Code != api.Conflict {
		t.Fatalf("before the confirmation, a read gave %v", err)
	}
	read.t = w.lookup("a")
	read.d = read.t.data.Load()
	// Only within the write turn is it certain that no rollout has come to the tenant yet.
	err := read.t.inTurn(t.Context(), read.d, func(*engine.Script, *migrate.Plan) error {
		w.SetPlan(&migrate.Plan{Revision: 2, Steps: steps})
		return read.mayRun(t.Context())
	})
	if !errors.Is(err, errCatchingUp) {
		t.Fatalf("just after the confirmation, a read gave %v", err)
	}
	f.plan(steps...)
	f.expect("a", "SELECT n FROM t", "700")
}

// uncheckedPlans have promised no step, and may be from an old copy of storage.
type uncheckedPlans struct{ stub }

func (uncheckedPlans) Check(context.Context) error {
	return errors.New("the other workers don't answer")
}

func (uncheckedPlans) Promised(context.Context, string) (*migrate.Plan, error) {
	return new(migrate.Plan), nil
}

// The copy may be from the middle of a rollout, whose step was promised later.
func TestANewWriterTakesNoWriteOnTheWordOfAnUncheckedPlan(t *testing.T) {
	f := newFleet(t, 3, Config{Plans: uncheckedPlans{}})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (7)", "")
	f.settle("a")
	heir := f.worker(f.head("a").Members[1].Node)
	heir.SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{step("cents", "UPDATE t SET n = n * 100")}})
	f.admin("a", call.Move, fmt.Sprintf(`{"to": %q}`, heir.cfg.Node))
	if err := heir.lookup("a").migrate(t.Context(), nil); !errors.Is(err, errUnchecked) {
		t.Fatalf("the migration ended with %v", err)
	}
	if _, err := heir.Serve(t.Context(), request("a", call.PipelineV2, pipeline("", true, "INSERT INTO t VALUES (500)"))); err == nil {
		t.Error("it took a write, which the step will convert")
	}
}
