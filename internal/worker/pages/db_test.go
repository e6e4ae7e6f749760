package pages_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

func open(t testing.TB, config pages.Config) (*pagestest.Tenant, *probe) {
	t.Helper()
	s := newProbe()
	config.Storage = s
	return pagestest.Open(t, newCache(t, config), s, "books"), s
}

func save(t testing.TB, tenant *pagestest.Tenant) lease.Head {
	t.Helper()
	head, err := tenant.Save(t.Context(), week)
	must(t, err)
	return head
}

// moveAway reopens the tenant on a worker with empty caches.
func moveAway(t testing.TB, tenant *pagestest.Tenant) {
	t.Helper()
	must(t, tenant.Reopen(t.Context(), newCache(t, pages.Config{Storage: tenant.Storage})))
}

func readPage(t testing.TB, db *pages.DB, offset int64) ([]byte, error) {
	s := db.Snapshot()
	defer s.Release()
	p := make([]byte, pageSize)
	_, err := s.ReadAt(t.Context(), p, offset)
	return p, err
}

func TestGrowsPastAGibibyteAndShrinks(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	offsets := []int64{0, 300 << 20, 1<<30 - pageSize, 1<<30 + pageSize} // SQLite never writes the page between the last two
	for _, offset := range offsets {
		must(t, tenant.Write(t.Context(), noise(uint64(offset), pageSize), offset))
	}
	save(t, tenant)
	moveAway(t, tenant)
	s.reads.Store(0)
	for _, offset := range offsets {
		got, err := readPage(t, tenant.DB, offset)
		must(t, err)
		wantBytes(t, "a page", got, noise(uint64(offset), pageSize))
	}
	if n := s.reads.Load(); n > 3*int64(len(offsets)) {
		t.Errorf("%d pages took %d reads", len(offsets), n)
	}

	w := tenant.Writer()
	must(t, w.Truncate(t.Context(), 2*pageSize))
	must(t, w.Truncate(t.Context(), 301<<20))
	w.Commit()
	_, err := tenant.Record(t.Context())
	must(t, err)
	moveAway(t, tenant)
	got, err := readPage(t, tenant.DB, 300<<20)
	must(t, err)
	wantBytes(t, "a page that was cut off and grew back", got, make([]byte, pageSize))
}

func TestASmallTenantArrivesInOneRead(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	want := noise(1, 100*pageSize)
	for offset := 0; offset < len(want); offset += 20 * pageSize {
		must(t, tenant.Write(t.Context(), want[offset:][:20*pageSize], int64(offset)))
		save(t, tenant)
	}
	if n := s.puts.Load(); n != 5 {
		t.Errorf("5 checkpoints wrote %d files", n)
	}
	_, err := tenant.Save(t.Context(), pages.CheckpointOptions{Retention: time.Hour, Cold: true})
	must(t, err)
	s.reads.Store(0)
	moveAway(t, tenant)
	wantContent(t, tenant.DB, want)
	if n := s.reads.Load(); n != 1 {
		t.Errorf("it took %d reads", n)
	}
}

func TestAWarmTenantNeedsNoStorage(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	must(t, tenant.Write(t.Context(), noise(1, 12<<20), 0))
	head := save(t, tenant)
	moveAway(t, tenant)
	must(t, tenant.Write(t.Context(), []byte("hot"), 7<<20))

	target := newCache(t, pages.Config{Storage: s})
	must(t, target.Warm(t.Context(), tenant.Name, head, tenant.HotPages(nil)))
	s.failReads.Store(true)
	must(t, tenant.Reopen(t.Context(), target))
	must(t, tenant.Write(t.Context(), []byte("hotter"), 7<<20))

	target.Purge(head.Tenant)
	if err := tenant.Reopen(t.Context(), target); !errors.Is(err, pages.ErrUnavailable) {
		t.Errorf("opening after a purge, with storage down: %v", err)
	}
}

func TestOnlyOpenTenantsStayInTheDiskCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newProbe()
		cache := newCache(t, pages.Config{Storage: s})
		stays, leaves := pagestest.Open(t, cache, s, "stays"), pagestest.Open(t, cache, s, "leaves")
		for _, tenant := range []*pagestest.Tenant{stays, leaves} {
			must(t, tenant.Write(t.Context(), noise(1, pageSize), 0))
			save(t, tenant)
		}
		leaves.Close()
		time.Sleep(time.Hour)
		s.failReads.Store(true)
		must(t, stays.Reopen(t.Context(), cache))
		if err := leaves.Reopen(t.Context(), cache); !errors.Is(err, pages.ErrUnavailable) {
			t.Errorf("opening the tenant that left, with storage down: %v", err)
		}
	})
}

func TestAScanReadsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, s := open(t, pages.Config{})
		want := noise(1, 48<<20)
		must(t, tenant.Write(t.Context(), want, 0))
		save(t, tenant)
		s.delay = time.Second // of the test's own clock, so the time taken counts round trips
		start := time.Now()
		moveAway(t, tenant)
		wantContent(t, tenant.DB, want)
		if trips := time.Since(start) / s.delay; trips > 16 {
			t.Errorf("the scan waited for %d round trips", trips)
		}
		if n := s.readBytes.Load(); n > int64(len(want))*5/4 {
			t.Errorf("it fetched %d bytes for %d", n, len(want))
		}
	})
}

func TestFilesLevelOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, s := open(t, pages.Config{})
		want := noise(1, 2<<20)
		must(t, tenant.Write(t.Context(), want, 0))
		random := rand.New(rand.NewPCG(1, 2))
		var written int64
		for round := range 500 {
			for range 10 {
				offset := random.IntN(len(want)/pageSize) * pageSize
				want[offset]++
				must(t, tenant.Write(t.Context(), want[offset:][:1], int64(offset)))
				written += pageSize
			}
			time.Sleep(time.Minute)
			head, err := tenant.Save(t.Context(), pages.CheckpointOptions{Retention: 5 * time.Minute})
			must(t, err)
			files, err := s.ListFiles(t.Context(), tenant.Name)
			must(t, err)
			if len(files) > 20 || len(head.Manifest) > 100 {
				t.Fatalf("after %d checkpoints there are %d files, and the manifest has %d bytes", round, len(files), len(head.Manifest))
			}
		}
		if stored := s.putBytes.Load(); stored > 5*written {
			t.Errorf("%d bytes were stored for %d of changed pages", stored, written)
		}
		t.Logf("write amplification %.1f", float64(s.putBytes.Load())/float64(written))
		moveAway(t, tenant)
		wantContent(t, tenant.DB, want)
	})
}

func TestASnapshotKeepsItsFilesBeyondTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, s := open(t, pages.Config{})
		want := noise(0, 2<<20)
		must(t, tenant.Write(t.Context(), want, 0))
		save(t, tenant)
		moveAway(t, tenant)
		snapshot := tenant.Snapshot()
		churn := func() int {
			for seed := range uint64(4) {
				must(t, tenant.Write(t.Context(), noise(seed+1, len(want)), 0))
				time.Sleep(time.Hour)
				_, err := tenant.Save(t.Context(), pages.CheckpointOptions{Retention: time.Minute})
				must(t, err)
			}
			files, err := s.ListFiles(t.Context(), tenant.Name)
			must(t, err)
			return len(files)
		}
		pinned := churn()
		got, err := io.ReadAll(snapshot.Reader(t.Context()))
		must(t, err)
		wantBytes(t, "the snapshot", got, want)
		snapshot.Release()
		if released := churn(); released >= pinned {
			t.Errorf("there were %d files with the snapshot, and are %d without", pinned, released)
		}
	})
}

func TestALostSpillFileBreaksOnlyWhatIsOpen(t *testing.T) {
	dir := t.TempDir()
	tenant, _ := open(t, pages.Config{Dir: dir, MemoryBytes: 8 * pageSize})
	want := noise(1, 100*pageSize)
	must(t, tenant.Write(t.Context(), want, 0))
	must(t, os.WriteFile(filepath.Join(dir, "spill"), noise(2, len(want)), 0o600))

	if _, err := pagestest.Bytes(t.Context(), tenant.DB); !errors.Is(err, pages.ErrCorrupt) || tenant.Err() == nil {
		t.Fatalf("the read says %v, and the database %v", err, tenant.Err())
	}
	if _, err := tenant.Checkpoint(t.Context(), week); err == nil {
		t.Error("a broken database made a checkpoint")
	}
	moveAway(t, tenant)
	wantContent(t, tenant.DB, want)
}

func TestAFullWorkerRefusesWritesAndRecovers(t *testing.T) {
	s := newProbe()
	cache := newCache(t, pages.Config{Storage: s, MemoryBytes: 8 * pageSize, DiskBytes: 1 << 20})
	tenant := pagestest.Open(t, cache, s, "books")
	if err := tenant.Write(t.Context(), noise(1, 8<<20), 0); !errors.Is(err, pages.ErrTooLarge) || !cache.Strained() {
		t.Fatalf("got %v, and strained is %v", err, cache.Strained())
	}
	tenant.Writer().Rollback()
	if cache.Strained() {
		t.Error("still strained after the rollback")
	}
	must(t, tenant.Write(t.Context(), []byte("fits"), 0))
	wantContent(t, tenant.DB, []byte("fits"))
}

func TestAChangeThatFindsNoRoomAtLastComesBackFromTheLog(t *testing.T) {
	s := newProbe()
	cache := newCache(t, pages.Config{Storage: s, MemoryBytes: 8 * pageSize, DiskBytes: 1 << 20})
	tenant := pagestest.Open(t, cache, s, "books")
	must(t, tenant.Writer().WriteAt(t.Context(), []byte("staged"), 0))
	tenant.Writer().Commit()
	giveBack := cache.Exhaust()
	_, err := tenant.Record(t.Context())
	must(t, err)
	if _, err := pagestest.Bytes(t.Context(), tenant.DB); !errors.Is(err, pages.ErrFull) || tenant.Err() == nil {
		t.Fatalf("the read says %v, and the database %v", err, tenant.Err())
	}
	giveBack()
	must(t, tenant.Reopen(t.Context(), cache))
	wantContent(t, tenant.DB, []byte("staged"))
}

func TestDamageInStorageIsAnErrorAndIsNotCached(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	want := noise(1, 3<<20)
	must(t, tenant.Write(t.Context(), want, 0))
	save(t, tenant)
	moveAway(t, tenant)
	s.damageReads.Store(true)
	if _, err := readPage(t, tenant.DB, 0); !errors.Is(err, pages.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
	s.damageReads.Store(false)
	wantContent(t, tenant.DB, want)
}

func TestReplayRefusesALogThatDoesNotFit(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	must(t, tenant.Write(t.Context(), noise(1, 2*pageSize), 0))
	head := save(t, tenant)
	must(t, tenant.Write(t.Context(), []byte("lost"), 0))
	must(t, tenant.Writer().WriteAt(t.Context(), []byte("kept"), pageSize))
	tenant.Writer().Commit()
	change, err := tenant.Record(t.Context())
	must(t, err)

	if _, err := replay(t.Context(), newCache(t, pages.Config{Storage: s}), head, change); !errors.Is(err, pages.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func replay(ctx context.Context, cache *pages.Cache, head lease.Head, changes ...[]byte) (*pages.DB, error) {
	return cache.Open(ctx, pages.Source{
		Name: "books", Head: head, Last: head.TXID + lease.TXID(len(changes)),
		Log: func(after, _ lease.TXID, fn func(lease.TXID, []byte) error) error {
			for i, change := range changes {
				if err := fn(after+1+lease.TXID(i), change); err != nil {
					return err
				}
			}
			return nil
		},
	})
}

// The writer moves an amount between two pages at each commit, so every snapshot must sum to zero.
func TestReadersAndCheckpointsBesideCommits(t *testing.T) {
	const accounts = 64
	tenant, _ := open(t, pages.Config{MemoryBytes: 32 * pageSize})
	must(t, tenant.Write(t.Context(), make([]byte, accounts*pageSize), 0))
	sum := func() {
		s := tenant.Snapshot()
		defer s.Release()
		var total uint64
		var balance [8]byte
		for i := range int64(accounts) {
			if _, err := s.ReadAt(t.Context(), balance[:], i*pageSize); err != nil {
				t.Error(err)
			}
			total += binary.LittleEndian.Uint64(balance[:])
		}
		if total != 0 {
			t.Errorf("at txid %d the sum is %d", s.TXID(), total)
		}
	}
	checkpoint := func() {
		if _, err := tenant.Save(t.Context(), pages.CheckpointOptions{}); err != nil {
			t.Error(err)
		}
	}
	running, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	for _, work := range []func(){sum, sum, sum, checkpoint} {
		others.Go(func() {
			for running.Err() == nil && !t.Failed() {
				work()
			}
		})
	}

	w, random := tenant.Writer(), rand.New(rand.NewPCG(1, 2))
	for amount := range uint64(5000) {
		for _, delta := range []uint64{amount, -amount} {
			var balance [8]byte
			offset := random.Int64N(accounts) * pageSize
			_, err := w.ReadAt(t.Context(), balance[:], offset)
			must(t, err)
			must(t, w.WriteAt(t.Context(), binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(balance[:])+delta), offset))
		}
		w.Commit()
		_, err := tenant.Record(t.Context())
		must(t, err)
	}
	stop()
	others.Wait()
	moveAway(t, tenant)
	sum()
}

func TestAClosedDatabaseRefusesEverything(t *testing.T) {
	tenant, _ := open(t, pages.Config{})
	must(t, tenant.Write(t.Context(), noise(1, pageSize), 0))
	s := tenant.Snapshot()
	defer s.Release()
	tenant.Close()
	_, readErr := io.ReadAll(s.Reader(t.Context()))
	_, checkpointErr := tenant.Checkpoint(t.Context(), week)
	for _, err := range []error{readErr, checkpointErr, tenant.Write(t.Context(), []byte{1}, 0)} {
		if !errors.Is(err, pages.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzReplay(f *testing.F) {
	tenant, s := open(f, pages.Config{})
	must(f, tenant.Write(f.Context(), noise(1, 3*pageSize), 0))
	head := save(f, tenant)
	for _, length := range []int{10, 2 << 20} {
		must(f, tenant.Writer().WriteAt(f.Context(), noise(2, length), 5000))
		tenant.Writer().Commit()
		change, err := tenant.Record(f.Context())
		must(f, err)
		f.Add(change)
	}
	cache := newCache(f, pages.Config{Storage: s})
	f.Fuzz(func(t *testing.T, change []byte) {
		if db, err := replay(t.Context(), cache, head, change); err == nil {
			defer db.Close()
			_, err := pagestest.Bytes(t.Context(), db)
			must(t, err)
		}
	})
}

func FuzzHotPages(f *testing.F) {
	tenant, s := open(f, pages.Config{})
	must(f, tenant.Write(f.Context(), noise(1, 5<<20), 0))
	head := save(f, tenant)
	f.Add(tenant.HotPages(nil))
	cache := newCache(f, pages.Config{Storage: s})
	f.Fuzz(func(t *testing.T, hot []byte) {
		if err := cache.Warm(t.Context(), tenant.Name, head, hot); errors.Is(err, pages.ErrUnavailable) || errors.Is(err, pages.ErrCorrupt) {
			t.Errorf("a bad list made a bad read: %v", err)
		}
	})
}

func TestMemoryDoesNotGrowWithAllThatWasWritten(t *testing.T) {
	s := newProbe()
	cache := newCache(t, pages.Config{Storage: s})
	tenant := pagestest.Open(t, cache, s, "books")
	var want []byte
	for round := range uint64(20) {
		added := noise(round, 10*pageSize)
		must(t, tenant.Write(t.Context(), added, int64(len(want))))
		want = append(want, added...)
		save(t, tenant)
		if held, _ := cache.Held(); held > 10 {
			t.Fatalf("after %d checkpoints of 10 new pages each, %d are in memory", round+1, held)
		}
	}
	wantContent(t, tenant.DB, want)
	if reads := s.reads.Load(); reads > 0 {
		t.Errorf("%d reads went past the disk cache", reads)
	}
}

// Each round rewrites a few pages and adds one, as a ledger does, so each file stays a little alive.
func TestGarbageLevelsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, s := open(t, pages.Config{})
		const hot = 25 * pageSize
		for round := range int64(60) {
			must(t, tenant.Write(t.Context(), noise(uint64(round), hot), 0))
			must(t, tenant.Write(t.Context(), noise(uint64(round), pageSize), hot+round*pageSize))
			time.Sleep(3 * time.Minute)
			_, err := tenant.Save(t.Context(), pages.CheckpointOptions{Retention: 2 * time.Minute})
			must(t, err)
			files, err := s.ListFiles(t.Context(), tenant.Name)
			must(t, err)
			if len(files) > 6 {
				t.Fatalf("after %d checkpoints there are %d files", round+1, len(files))
			}
		}
	})
}
