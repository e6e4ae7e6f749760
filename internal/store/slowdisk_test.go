//go:build faults

package store

import (
	"strings"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
)

// The plan is the whole process's, so these tests run alone.

func TestAnIdleStoreWhoseFsyncsHangIsNotUp(t *testing.T) {
	r := newRig(t, first)
	fault.Set(fault.Plan{SyncDelay: disk.StallAfter * 5 / 4})
	defer fault.Set(fault.Plan{})
	r.await("the status to name the disk", func() bool {
		all, err := r.Status(t.Context())
		must(t, err)
		return all[0].State != Up && strings.Contains(all[0].Detail, "fsyncs") && all[0].Remedy != ""
	})
}

func TestAListingSettlesNoHeadThatAwaitsItsFsyncs(t *testing.T) {
	const delay = time.Second
	r := newRig(t, first)
	fault.Set(fault.Plan{SyncDelay: delay})
	defer fault.Set(fault.Plan{})
	began, published := time.Now(), make(chan error, 1)
	go func() { published <- r.Publish(t.Context(), "acme", storagetest.Head(1, 1)) }()
	r.await("a settled head", func() bool {
		got, err := r.List(t.Context(), "", "", 10)
		must(t, err)
		return len(got.Entries) == 1 && got.Entries[0].Doubt == storage.Settled
	})
	if took := time.Since(began); took < delay {
		t.Errorf("it was settled after %v, when no disk had it", took)
	}
	must(t, <-published)
}

func TestAMoveFromSlowDisksSendsEachFileOnce(t *testing.T) {
	r := newRig(t, first, second)
	_, numbers := firstBatch(t, 500)
	r.plant(first, numbers)
	fault.Set(fault.Plan{ReadDelay: 10 * time.Millisecond})
	defer fault.Set(fault.Plan{})
	must(t, r.AddGroup(t.Context(), second))
	r.await("the move", func() bool {
		if sent := r.copies(); sent > 3*2*len(numbers) { // even if all three stores do the work
			t.Fatalf("%d copies of %d files were sent", sent, len(numbers))
		}
		known, err := r.refresh(t.Context())
		return err == nil && len(known.Owned(1)) > 0
	})
	r.mustHave(numbers)
}
