package tenant

import (
	"io"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/tenant/lifecycle"
)

// occupy begins a job on w0's tenant "a", and stays in its own step until release or the end of the test.
func (f *fleet) occupy(kind lifecycle.Kind) (release func()) {
	t, began, end := f.workers[0].lookup("a"), make(chan struct{}), make(chan struct{})
	var job sync.WaitGroup
	job.Go(func() {
		must(0, t.do(f.Context(), kind, func() error {
			close(began)
			<-end
			return nil
		}))
	})
	<-began
	release = sync.OnceFunc(func() {
		close(end)
		job.Wait()
	})
	f.Cleanup(release)
	return release
}

func TestARequestIsCountedUntilAllOfItsAnswerHasLeft(t *testing.T) {
	const long = `{"batch":{"steps":[{"stmt":{"sql":"SELECT zeroblob(12000) FROM generate_series(1, 256)"}}]}}`
	f := newFleet(t, 3, Config{})
	f.create("a")
	w := f.workers[0]
	life := &w.lookup("a").life
	for name, end := range map[string]func(call.Answer){"read": func(a call.Answer) { must(0, a.Rest(io.Discard)) }, "dropped": call.Answer.Abandon} {
		answer := must(w.Serve(t.Context(), request("a", call.Cursor, long)))
		if n := life.State().Count(lifecycle.Statement); n != 1 {
			t.Errorf("a cursor that streams counts as %d requests", n)
		}
		if end(answer); !life.State().Quiet() {
			t.Errorf("a cursor that was %s still counts", name)
		}
	}
	baton := parse(must(w.Serve(t.Context(), request("a", call.PipelineV2, pipeline("", false, "BEGIN IMMEDIATE"))))).Baton
	for _, req := range []*call.Request{
		request("a", call.PipelineV2, pipeline(baton, true, "COMMIT")), request("a", call.PipelineV2, "not JSON"), request("a", call.Export, ""),
		keyed(request("a", call.Fork, `{"name":"b"}`), "fork"), request("a", call.Fork, `{"name":"b"}`), request("a", call.Move, `{"to":"nobody"}`),
	} {
		answer, _ := w.Serve(t.Context(), req)
		if answer.Abandon(); !life.State().Quiet() {
			t.Fatalf("operation %d with %s still counts", req.Op, req.Body)
		}
	}
}

// A writer with no standby proves its lease by reading storage, so the test can look while an answer waits.
func TestPollsKeepNoTenantAwake(t *testing.T) {
	f := newFleet(t, 1, Config{})
	f.create("a")
	life := &f.workers[0].lookup("a").life
	for op, body := range map[call.Op]string{call.Show: "", call.Tail: tailIfOpen, call.NewGrant: ""} {
		quiet := make(chan bool, 1)
		f.storage.afterRead.Store("a", func() { quiet <- life.State().Quiet() })
		must(f.workers[0].Serve(t.Context(), request("a", op, body)))
		if got := <-quiet; got != (op != call.NewGrant) {
			t.Errorf("while operation %d waits, the tenant is quiet: %v", op, got)
		}
	}
}

// A refusal would send the tail to other workers, which might wake the tenant.
func TestATailWaitsForASleepThatHasBegun(t *testing.T) {
	f := newFleet(t, 1, Config{})
	f.create("a")
	w := f.workers[0]
	a := w.lookup("a")
	must(a.saver.checkpoint(t.Context()))
	f.storage.heads.Lock()
	publish := sync.OnceFunc(f.storage.heads.Unlock)
	defer publish()
	a.used.set(-time.Hour)
	f.eventually("it drains", func() bool {
		return a.life.State().Reason() == lifecycle.Idleness && a.tenure.Await(t.Context(), 0, true) != nil
	})
	time.AfterFunc(200*time.Millisecond, publish)
	if _, err := w.Serve(t.Context(), request("a", call.Tail, tailIfOpen)); api.CodeOf(err) != job.ErrAsleep.Code || call.AsRefusal(err).Message != job.ErrAsleep.Message {
		t.Errorf("got %v", err)
	}
}
