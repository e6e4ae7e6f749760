package pages_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

func TestATenantThatHasLeftLeavesNothingOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret = "the text of a tenant that has left"
		dir, s := t.TempDir(), memory.New()
		cache := newCache(t, pages.Config{Storage: s, Dir: dir, MemoryBytes: 1 << 20})
		gone, stays := pagestest.Open(t, cache, s, "gone"), pagestest.Open(t, cache, s, "stays")
		for round := range uint64(4) { // so that files are retired, and pages spill
			content := noise(round, 500*pageSize)
			for at := 2000; at < len(content); at += pageSize {
				copy(content[at:], secret)
			}
			for at := 0; at < len(content); at += 100 * pageSize {
				must(t, gone.Write(t.Context(), content[at:][:100*pageSize], int64(at)))
			}
			if round < 3 {
				_, err := gone.Save(t.Context(), week)
				must(t, err)
			}
		}
		must(t, stays.Write(t.Context(), []byte("small"), 0))
		_, err := stays.Save(t.Context(), week)
		must(t, err)
		kept := noise(9, 200*pageSize)
		for at := 0; at < len(kept); at += 50 * pageSize {
			must(t, stays.Write(t.Context(), kept[at:][:50*pageSize], int64(at)))
		}
		must(t, gone.Write(t.Context(), bytes.Repeat(noise(8, pageSize), 200), 0)) // pushes those out of memory
		if files := storagetest.FilesWith(t, dir, secret); len(files) != 2 {
			t.Fatalf("the text should be in the cache and the spill file, but is in %v", files)
		}
		gone.Close()
		time.Sleep(21 * time.Minute)
		if files := storagetest.FilesWith(t, dir, secret); len(files) > 0 {
			t.Errorf("it is still in %v", files)
		}
		wantContent(t, stays.DB, kept)
	})
}
