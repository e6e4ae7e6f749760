package tenant

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/receipt"
)

// The writer is left alone, so for all it knows another has taken over.
func TestNothingLeavesAWriterWhoseLeaseIsUnproved(t *testing.T) {
	const long = `{"batch":{"steps":[{"stmt":{"sql":"SELECT zeroblob(50000) FROM generate_series(1, 20)"}}]}}`
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.storage.heads.Lock() // so that the writer can't go on alone
	defer f.storage.heads.Unlock()
	f.workers[1].kill()
	f.workers[2].kill()

	var clients sync.WaitGroup
	defer clients.Wait()
	for _, c := range []struct {
		op   call.Op
		body string
	}{
		{call.PipelineV3, pipeline("", true, "SELECT * FROM absent")},
		{call.PipelineV3, pipeline("", false, "BEGIN", "SELECT * FROM t")},
		{call.PipelineV3, "not JSON"},
		{call.Cursor, `{"batch":{"steps":[{"stmt":{"sql":"SELECT * FROM t"}}]}}`},
		{call.Cursor, long},
		{call.Show, ""},
		{call.NewGrant, ""},
		{call.Export, ""},
		{call.Move, `{"to":"w0"}`},
		{call.Move, `{"to":"nobody"}`},
		{call.Fork, `{"name":"b"}`},
		{call.Migrate, `{}`},
	} {
		clients.Go(func() {
			req := request("a", c.op, c.body)
			req.Patience = 500 * time.Millisecond
			answer, err := f.workers[0].Serve(t.Context(), req)
			if code := api.CodeOf(err); code != api.Unavailable && code != api.OutcomeUnknown {
				t.Errorf("operation %d with %s gave %.80s, %v", c.op, c.body, answer.Body, err)
			}
		})
	}
}

func TestAKeyAppliesOnceWhateverItsStamp(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	classes := []receipt.Class{receipt.Stamped, receipt.Plain}
	send := func(key int, class receipt.Class) {
		req := request("a", call.PipelineV2, pipeline("", true, fmt.Sprintf("INSERT INTO t VALUES (%d)", key)))
		req.Key = receipt.ClientKey(class, fmt.Sprint(key), time.Now().UnixMilli())
		if answer := must(f.send(req)); strings.Contains(string(answer.Body), `"message"`) {
			t.Errorf("key %d gave %s", key, answer.Body)
		}
	}
	for key, class := range classes {
		send(key, class)
	}
	for range 2 {
		time.Sleep(2 * time.Millisecond) // for a later stamp
		for key := range classes {
			send(key, receipt.Stamped)
			send(key, receipt.Plain)
		}
		f.admin("a", call.Sleep, "")
	}
	f.expect("a", "SELECT group_concat(n) FROM t", "0,1")
}

func TestTheExitTakesNobodysWordThatOthersHaveProvedAnAnswer(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	a := &attempt{Request: request("a", call.Sleep, "")}
	a.host, a.t, a.doubt, a.release = f.workers[0].Host, f.workers[0].lookup("a"), true, a.settle
	a.t.tenure.Stop()
	left := make(chan error, 1)
	a.done = func(_ call.Answer, err error) { left <- err }
	a.leave(outcome{proof: byOthers}, nil)
	if err := <-left; api.CodeOf(err) != api.OutcomeUnknown {
		t.Errorf("a tenure that only stopped gave %v", err)
	}
}
