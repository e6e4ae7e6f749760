package pages_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/room"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/history"
)

// smallCache has room for 11 MiB of unsaved pages.
func smallCache(t *testing.T, s *probe) *pages.Cache {
	return newCache(t, pages.Config{Storage: s, MemoryBytes: 4 << 20, DiskBytes: 8 << 20})
}

const piece = 256 << 10

// fill appends records until the tenant is refused, and returns how many bytes it took.
func fill(t *testing.T, tenant *pagestest.Tenant) (took int64) {
	for ; ; took += piece {
		if err := tenant.Write(t.Context(), noise(uint64(took), piece), tenant.Size()); err != nil {
			tenant.Writer().Discard()
			if !errors.Is(err, pages.ErrFull) {
				t.Fatal(err)
			}
			return took
		}
	}
}

func TestATenantLeavesAsMuchRoomAsItTakes(t *testing.T) {
	s := newProbe()
	cache := smallCache(t, s)
	greedy, neighbour := pagestest.Open(t, cache, s, "greedy"), pagestest.Open(t, cache, s, "neighbour")
	if first, second := fill(t, greedy), fill(t, neighbour); first < 5<<20 || first > 6<<20 || second < 2<<20 {
		t.Errorf("the first tenant got %d bytes, and the second %d", first, second)
	}
	save(t, greedy)
	save(t, neighbour)
	if cache.Unsaved() != 0 || fill(t, greedy) < 5<<20 {
		t.Error("checkpoints didn't free the room")
	}
}

func TestATransactionThatCanNeverFitIsRefusedAlone(t *testing.T) {
	s := newProbe()
	cache := smallCache(t, s)
	greedy, neighbour := pagestest.Open(t, cache, s, "greedy"), pagestest.Open(t, cache, s, "neighbour")
	must(t, neighbour.Write(t.Context(), noise(1, piece), 0))
	if err := greedy.Writer().WriteAt(t.Context(), noise(2, 30<<20), 0); !errors.Is(err, pages.ErrTooLarge) {
		t.Fatalf("got %v", err)
	}
	if took := fill(t, neighbour); took < 1<<20 {
		t.Errorf("the neighbour got %d bytes", took)
	}
	if memory, _ := cache.Held(); memory*pageSize > 5<<20 {
		t.Errorf("%d pages are in memory", memory)
	}
}

func TestASnapshotHoldsOnlyThePagesThatItSees(t *testing.T) {
	s := newProbe()
	cache := smallCache(t, s)
	tenant := pagestest.Open(t, cache, s, "books")
	then := noise(1, 2<<20)
	must(t, tenant.Write(t.Context(), then, 0))
	save(t, tenant)
	copy(then, noise(2, piece))
	must(t, tenant.Write(t.Context(), then[:piece], 0))
	export, now := tenant.Snapshot(), noise(3, 40<<20)
	for at := 0; at < len(now); at += piece {
		must(t, tenant.Write(t.Context(), now[at:][:piece], int64(at)))
		if at%(4*piece) == 0 {
			save(t, tenant)
		}
	}
	save(t, tenant)
	if held := cache.Unsaved() * pageSize; held != piece {
		t.Errorf("%d bytes are held", held)
	}
	for range 2 { // each caches pages that the other mustn't take for its own
		wantContent(t, tenant.DB, now)
		got, err := io.ReadAll(export.Reader(t.Context()))
		must(t, err)
		wantBytes(t, "the export", got, then)
	}
	export.Release()
	if held := cache.Unsaved(); held != 0 {
		t.Errorf("%d pages are held after the export", held)
	}
}

// touchAll changes a byte of every page, in records with little log.
func touchAll(t *testing.T, tenant *pagestest.Tenant, content []byte) {
	for at := 0; at < len(content); at += pageSize {
		content[at+500]++
		must(t, tenant.Writer().WriteAt(t.Context(), content[at:][:pageSize], int64(at)))
		if at%piece == piece-pageSize {
			tenant.Writer().Commit()
			_, err := tenant.Record(t.Context())
			must(t, err)
		}
	}
}

func TestAReplayWithoutRoomStoresPagesAsItGoes(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	want := noise(1, 32<<20)
	must(t, tenant.Write(t.Context(), want, 0))
	save(t, tenant)
	touchAll(t, tenant, want)
	copy(want, noise(2, 2<<20))
	must(t, tenant.Write(t.Context(), want[:2<<20], 0))
	uploaded := tenant.TXID()
	touchAll(t, tenant, want)

	cache := smallCache(t, s)
	if _, err := cache.Open(t.Context(), tenant.Source()); !errors.Is(err, pages.ErrTooLarge) {
		t.Errorf("a replay that can't store got %v", err)
	}
	var stores []lease.TXID
	tenant.Store = func(ctx context.Context, db *pages.DB) error {
		stores = append(stores, db.TXID())
		_, err := db.Checkpoint(ctx, week)
		return err
	}
	must(t, tenant.Reopen(t.Context(), cache))
	if len(stores) == 0 || slices.Min(stores) < uploaded {
		t.Errorf("it stored at %v, and txid %d was uploaded", stores, uploaded)
	}
	wantContent(t, tenant.DB, want)
	save(t, tenant)
	moveAway(t, tenant)
	wantContent(t, tenant.DB, want)
}

func TestARestoreOfAnySizeFits(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	want := noise(1, 32<<20+100)
	must(t, tenant.Write(t.Context(), want, 0))
	then := tenant.TXID()
	save(t, tenant)
	now := noise(2, 24<<20)
	must(t, tenant.Writer().Truncate(t.Context(), 0))
	must(t, tenant.Write(t.Context(), now, 0))
	head, err := tenant.Save(t.Context(), week)
	must(t, err)

	cache := smallCache(t, s)
	must(t, tenant.Reopen(t.Context(), cache))
	reader := tenant.Snapshot()
	past, err := history.At(t.Context(), cache, tenant.Name, head, history.Point{TXID: &then}, week.Retention)
	must(t, err)
	must(t, history.Restore(t.Context(), tenant.Writer(), past.Snapshot()))
	wantFewVersions(t, tenant.DB)
	_, err = tenant.Writer().ReadAt(t.Context(), want[:100], 0) // where Restore raises SQLite's counters
	must(t, err)
	_, err = tenant.Record(t.Context())
	must(t, err)
	past.Close()
	wantFewVersions(t, tenant.DB)

	wantContent(t, tenant.DB, want)
	got, err := io.ReadAll(reader.Reader(t.Context()))
	must(t, err)
	wantBytes(t, "an earlier snapshot", got, now)
	moveAway(t, tenant)
	wantContent(t, tenant.DB, want)
}

// wantFewVersions is for a database of many thousands of pages, in a small cache.
func wantFewVersions(t *testing.T, db *pages.DB) {
	t.Helper()
	if n := db.Versions(); n > 1500 {
		t.Errorf("the tables have %d entries", n)
	}
}

func TestALongReadHoldsNothingForThePagesThatChangeBesideIt(t *testing.T) {
	const step = 256 << 10
	tenant, s := open(t, pages.Config{})
	then, now := noise(1, 32<<20), noise(2, 32<<20)
	must(t, tenant.Write(t.Context(), then, 0))
	save(t, tenant)
	must(t, tenant.Reopen(t.Context(), smallCache(t, s)))
	reader := tenant.Snapshot()
	for at := 0; at < len(now); at += step {
		must(t, tenant.Write(t.Context(), now[at:at+step], int64(at)))
		save(t, tenant)
	}
	wantFewVersions(t, tenant.DB)
	wantContent(t, tenant.DB, now)
	got, err := io.ReadAll(reader.Reader(t.Context()))
	must(t, err)
	wantBytes(t, "the long read", got, then)
	wantContent(t, tenant.DB, now)
}

func TestATransactionThatMayFitIsNotRefusedForMemoryThatIsLent(t *testing.T) {
	s := newProbe()
	cache := newCache(t, pages.Config{Storage: s, MemoryBytes: 16 << 20, DiskBytes: 1 << 20})
	cache.Lend(16 << 20)
	if err := pagestest.Open(t, cache, s, "books").Write(t.Context(), noise(1, 30<<20), 0); !errors.Is(err, pages.ErrTooLarge) {
		t.Fatalf("got %v, which invites a retry", err)
	}
}

func TestALargeDiskHoldsNoMorePagesThanMemoryCanIndex(t *testing.T) {
	cache := newCache(t, pages.Config{Storage: newProbe(), MemoryBytes: 64 << 20, DiskBytes: 100 << 30})
	if most := cache.MaxOpen() * pageSize; most < 2<<30 || most > 3<<30 {
		t.Errorf("a transaction may change %d bytes", most)
	}
}

func TestReplaysTakeTurnsWithTheirMemory(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	want := noise(1, 2<<20)
	must(t, tenant.Write(t.Context(), want, 0))
	save(t, tenant)
	touchAll(t, tenant, want)

	cache := newCache(t, pages.Config{Storage: s})
	giveBack := cache.HoldBatches()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := cache.Open(ctx, tenant.Source()); err == nil {
		t.Error("a replay didn't wait for its memory")
	}
	giveBack()
	must(t, tenant.Reopen(t.Context(), cache))
	wantContent(t, tenant.DB, want)
}

func TestATransactionThatTheDiskCanNeverSpareIsRefusedByName(t *testing.T) {
	for _, c := range []struct {
		name string
		free int64
		want error
	}{
		{"tight", 140 << 20, pages.ErrTooLarge},
		{"full", 60 << 20, pages.ErrFull}, // its tenants move
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newProbe()
			cache := newCache(t, pages.Config{Storage: s, MemoryBytes: 4 << 20, DiskBytes: 1 << 30})
			room.SetLocal(&room.Disk{LogBytes: 1 << 30, Free: func() int64 {
				_, spilled := cache.Held()
				return c.free - spilled*pageSize
			}})
			defer room.SetLocal(nil)
			tenant := pagestest.Open(t, cache, s, "books")
			if err := tenant.Writer().WriteAt(t.Context(), noise(1, 60<<20), 0); !errors.Is(err, c.want) {
				t.Fatalf("got %v", err)
			}
			tenant.Writer().Rollback()
			if err := tenant.Writer().WriteAt(t.Context(), noise(2, 8<<20), 0); errors.Is(err, pages.ErrTooLarge) {
				t.Errorf("a transaction that may soon fit got %v", err)
			}
			tenant.Writer().Rollback()
			must(t, tenant.Write(t.Context(), []byte("fits"), 0))
			wantContent(t, tenant.DB, []byte("fits"))
		})
	}
}
