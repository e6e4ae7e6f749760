package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/timing"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/quorum"
)

func TestChangesAreCompleteOnlyWhileTwoStoresRememberThem(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r, ctx, cold := newRig(t, first), t.Context(), storagetest.Head(1, 2)
	cold.Members = nil
	must(t, errors.Join(r.Publish(ctx, "old", cold), r.Publish(ctx, "open", storagetest.Head(1, 1))))
	time.Sleep(timing.Hold + quorum.LongestCall + 2*pruneEvery) // which settles the cold head again
	changes := func(since storage.Cursor) storage.Changes {
		changes, err := r.Changes(ctx, since)
		must(t, err)
		return changes
	}
	var last storage.Changes
	r.await("an answer without what changed long before", func() bool {
		last = changes(changes(nil).Next)
		return last.Complete && slices.Equal(last.Names, []string{"open"})
	})
	const record = storage.DeletedPrefix + "gone.01"
	must(t, errors.Join(r.Publish(ctx, "new", cold), r.Publish(ctx, record, cold), r.Publish(ctx, storage.JanitorName, cold)))
	restart := func(store string) {
		r.stop(store)
		r.start(store)
		r.awaitUp()
	}
	restart("a")
	r.await("the changes, from the other two", func() bool {
		got := changes(last.Next)
		if got.Complete && !slices.Equal(got.Names, []string{record, "new", "open"}) {
			t.Fatalf("they are %v", got.Names)
		}
		return got.Complete
	})
	restart("b")
	if got := changes(last.Next); got.Complete {
		t.Errorf("stores that can't remember give %v", got.Names)
	}
}
