package tenant

import (
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
)

// abandon leaves w0 alone, so that for all it knows another worker has taken over.
func (f *fleet) abandon() {
	f.storage.heads.Lock() // so that it can't go on alone
	f.Cleanup(f.storage.heads.Unlock)
	f.workers[1].kill()
	f.workers[2].kill()
}

func TestEveryAnswerInsideATransactionNeedsTheLeaseProved(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	var batons []string
	for _, begin := range []string{"BEGIN TRANSACTION READONLY", "BEGIN CONCURRENT", "BEGIN IMMEDIATE"} {
		begun := must(f.workers[0].Serve(t.Context(), request("a", call.PipelineV3, pipeline("", false, begin, "SELECT * FROM t"))))
		batons = append(batons, parse(begun).Baton)
	}
	f.abandon()
	for i, baton := range batons {
		req := request("a", call.PipelineV3, pipeline(baton, false, "SELECT count(*) FROM t"))
		req.Patience = 300 * time.Millisecond
		if answer, err := f.workers[0].Serve(t.Context(), req); api.CodeOf(err) != api.Unavailable {
			t.Errorf("transaction %d got %s, %v", i, answer.Body, err)
		}
	}
}

func TestEveryPartOfACursorNeedsTheLeaseProved(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	req := request("a", call.Cursor, `{"batch":{"steps":[{"stmt":{"sql":"SELECT zeroblob(50000) FROM generate_series(1, 20)"}}]}}`)
	req.Patience = 3 * time.Second
	answer := must(f.workers[0].Serve(t.Context(), req))
	f.abandon()
	var rest strings.Builder
	if err := answer.Rest(&rest); err != nil || strings.Contains(rest.String(), `"row"`) || !strings.Contains(rest.String(), string(api.Unavailable)) {
		t.Errorf("the cursor went on with %.100s, %v", rest.String(), err)
	}
}
