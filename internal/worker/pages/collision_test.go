package pages_test

import (
	"bytes"
	"slices"
	"testing"

	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/pagestest"
)

// twins returns two pages with one hash. XXH3 only adds up the four bytes that follow each of these constants of its own.
func twins(t *testing.T) (a, b []byte) {
	page := func(x, y string) []byte {
		p := bytes.Repeat([]byte("."), pageSize)
		copy(p[3136:], "\x7c\x01\x81\x2c"+x)
		copy(p[3200:], "\xde\xd4\x6d\xe9"+y)
		return p
	}
	if a, b = page("0100", "0900"), page("0900", "0100"); pagefile.Hash((*pagefile.Page)(a)) != pagefile.Hash((*pagefile.Page)(b)) {
		t.Fatal("the pages have different hashes")
	}
	return a, b
}

func TestACheckpointStoresAChangeThatKeepsItsPagesHash(t *testing.T) {
	t.Parallel()
	a, b := twins(t)
	for _, cold := range []bool{false, true} {
		s, ctx := memory.New(), t.Context()
		tenant := pagestest.Open(t, pagestest.NewCache(t, s), s, "acme")
		for _, content := range [][]byte{a, b, a, a, b} {
			must(t, tenant.Write(ctx, content, 0))
			_, err := tenant.Save(ctx, pages.CheckpointOptions{Retention: week.Retention, Cold: cold})
			must(t, err)
			must(t, tenant.Reopen(ctx, pagestest.NewCache(t, s)))
			wantContent(t, tenant.DB, content)
		}
	}
}

func TestPagesWithOneHashAreTheSameOnlyIfTheirBytesAre(t *testing.T) {
	t.Parallel()
	a, b := twins(t)
	for _, stored := range []bool{false, true} {
		s, ctx := memory.New(), t.Context()
		tenant := pagestest.Open(t, pagestest.NewCache(t, s), s, "acme")
		version := func(content ...[]byte) *pages.Snapshot {
			must(t, tenant.Write(ctx, slices.Concat(content...), 0))
			if !stored {
				return tenant.Snapshot()
			}
			_, err := tenant.Save(ctx, week)
			must(t, err)
			db, err := pagestest.NewCache(t, s).Open(ctx, tenant.Source())
			must(t, err)
			return db.Snapshot()
		}
		before, after := version(a, a), version(a, b)
		for number, want := range []bool{true, false} {
			if same, err := before.SamePage(ctx, after, uint32(number)); same != want || err != nil {
				t.Errorf("stored %v: page %d is the same: %v (%v)", stored, number, same, err)
			}
		}
	}
}
