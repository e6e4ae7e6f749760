package history_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/history"
)

func TestARestoreFailsWhenStorageHangsUp(t *testing.T) {
	s, content := &pagestest.HangUp{Storage: memory.New()}, make([]byte, 6<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	past, present := pagestest.Open(t, pagestest.NewCache(t, s), s, "past"), pagestest.Open(t, pagestest.NewCache(t, s), s, "present")
	must(t, past.Write(t.Context(), content, 0))
	_, err := past.Save(t.Context(), pages.CheckpointOptions{})
	must(t, err)
	must(t, past.Reopen(t.Context(), pagestest.NewCache(t, s)))
	snapshot := past.Snapshot()
	defer snapshot.Release()

	s.On.Store(true)
	if err := history.Restore(t.Context(), present.Writer(), snapshot); !errors.Is(err, pages.ErrUnavailable) {
		t.Errorf("the restore gave %v", err)
	}
}
