package tenant

import (
	"bytes"
	"context"
	"testing"
	"time"

	"paddock/internal/base/call"
)

// A writer with no standby proves its lease by reading storage, which this test makes slow.
func TestACursorWhoseProofsAreSlowNeedsFewOfThem(t *testing.T) {
	f := newFleet(t, 1, Config{})
	f.create("a")
	answer := must(f.workers[0].Serve(t.Context(), request("a", call.Cursor,
		`{"batch":{"steps":[{"stmt":{"sql":"SELECT zeroblob(12000) FROM generate_series(1, 256)"}}]}}`)))
	parts := slowParts{f: f}
	if err := answer.Rest(&parts); err != nil || parts.bytes < 3_900_000 || parts.count > 8 {
		t.Fatalf("%d bytes came in %d parts: %v", parts.bytes, parts.count, err)
	}
}

type slowParts struct {
	f            *fleet
	count, bytes int
}

func (p *slowParts) Write(b []byte) (int, error) {
	p.count, p.bytes = p.count+1, p.bytes+len(b)
	p.f.storage.afterRead.Store("a", func() { time.Sleep(2 * slowProof) })
	return len(b), nil
}

func TestACursorThatIsClosedEarlyKeepsItsTransaction(t *testing.T) {
	f := newFleet(t, 1, Config{})
	f.create("a")
	f.sql("a", "CREATE TABLE paid(n)")
	for _, begin := range []string{"BEGIN", "BEGIN CONCURRENT"} {
		begun := parse(must(f.send(request("a", call.PipelineV2, pipeline("", false, begin)))))
		ctx, hangUp := context.WithCancel(t.Context())
		answer := must(f.workers[0].Serve(ctx, request("a", call.Cursor,
			`{"baton":"`+begun.Baton+`","batch":{"steps":[{"stmt":{"sql":"SELECT zeroblob(200000) FROM generate_series(0, 1e12) WHERE value + 0 = 0"}}]}}`)))
		head, _, _ := bytes.Cut(answer.Body, []byte("\n"))
		baton := parse(call.Answer{Body: head}).Baton
		hangUp()
		answer.Abandon()
		must(f.send(request("a", call.PipelineV2, pipeline(baton, true, "INSERT INTO paid VALUES (1)", "COMMIT"))))
		f.expect("a", "SELECT count(*) FROM paid", "1")
		f.sql("a", "DELETE FROM paid")
	}
}
