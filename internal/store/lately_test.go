package store

import (
	"context"
	"testing"
	"time"

	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/quorum"
)

func TestAListingOfWhatHasChangedNeedsTwoStoresThatRemember(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	for _, name := range []string{"again", "old"} {
		must(t, r.Publish(t.Context(), name, storagetest.Head(1, 1)))
	}
	const within = time.Second
	time.Sleep(within)
	restart := func(store string) {
		r.stop(store)
		r.start(store)
		r.awaitUp()
	}
	restart("a")
	r.await("only the heads that were just published", func() bool {
		began := time.Now()
		for _, name := range []string{"again", "new"} {
			must(t, r.Publish(t.Context(), name, storagetest.Head(1, 1)))
		}
		page, err := r.List(t.Context(), storage.Query{Limit: 10, ChangedWithin: within - quorum.LongestCall})
		if must(t, err); time.Since(began) >= within {
			return false
		}
		if len(page.Entries) < 2 || page.Entries[0].Name != "again" || page.Entries[1].Name != "new" {
			t.Fatalf("it lists %+v", page.Entries)
		}
		return len(page.Entries) == 2
	})
	restart("b")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if page, err := r.List(ctx, storage.Query{Limit: 10, ChangedWithin: time.Hour}); err == nil {
		t.Errorf("stores that can't remember list %+v", page.Entries)
	}
}
