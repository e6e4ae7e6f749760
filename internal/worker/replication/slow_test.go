//go:build faults

package replication

import (
	"context"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A tenant moves to a worker that has none of its log, which the old writer must read back.
func TestSlowReadsOfOneLogHoldUpNoOtherTenant(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f := startFleet(t, []string{"a", "b", "c", "d"}, "moving", "other")
	moving, err := f.workers["a"].Open(ctx, "moving")
	must(t, err)
	other, err := f.workers["a"].Open(ctx, "other")
	must(t, err)
	const records = 1000
	for txid := range lease.TXID(records) {
		must(t, moving.Append(txid+1, make([]byte, 300)))
		must(t, other.Append(txid+1, make([]byte, 3000)))
	}
	must(t, moving.Await(ctx, records, false))
	must(t, other.Await(ctx, records, false))
	must(t, other.Publish(ctx, lease.Content{TXID: records}))
	before, target := moving.Head(), f.workers["b"]
	for name, r := range f.workers {
		if before.Rank(name) < 0 {
			target = r
		}
	}

	fault.Set(fault.Plan{ReadDelay: 8 * time.Millisecond})
	defer fault.Set(fault.Plan{})
	began, moved := time.Now(), make(chan error, 1)
	go func() {
		_, err := target.Take(ctx, "moving", before.Lease)
		moved <- err
	}()
	var longest time.Duration
	for ; len(moved) == 0; time.Sleep(time.Millisecond) {
		start := time.Now()
		if err = other.Append(other.Last()+1, []byte("x")); err == nil {
			err = other.Await(ctx, other.Last(), true)
		}
		longest = max(longest, time.Since(start))
		if err != nil {
			t.Fatalf("the other tenant failed after waiting %v: %v", longest, err)
		}
	}
	t.Logf("the move took %v, and the other tenant's longest commit %v", time.Since(began), longest)
	must(t, <-moved)
}
