package oldcopy

import (
	"errors"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/storage/storagetest"
)

func TestAFailoverWithNoClaimDoesNotBuildOnAnOldCopy(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), memory.New()
	w := newFleet(t).open("a", t.TempDir(), s)
	head := storagetest.Head(1, 1)
	head.Members = []lease.Member{{Node: "b", Directory: 1, Replica: 1}}
	must(t, w.Storage().Publish(ctx, "acme", head))
	w.marks.Hear(map[int]watermark.Aged{0: {Mark: watermark.Mark{Name: w.Enrolment("b"), Version: storagetest.Head(1, 2).Version}}}, time.Hour)
	if _, err := w.Storage().Read(ctx, "acme", storage.AsClaim); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the read ended with %v", err)
	}
}
