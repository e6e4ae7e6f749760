package tenant

import (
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
