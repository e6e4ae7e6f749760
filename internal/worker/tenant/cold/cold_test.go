package cold

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/provision"
)

// watched counts the reads of files, and damages some.
type watched struct {
	storage.Storage
	reads, bytes, damage atomic.Int64
	expired              atomic.Bool // no file is found until a head has been read
	delay                time.Duration
}

func (w *watched) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	w.expired.Store(false)
	return w.Storage.Read(ctx, name, opts...)
}

func (w *watched) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	if w.expired.Load() {
		return storage.ErrNoFile
	}
	time.Sleep(w.delay)
	if parts == nil {
		parts = []storage.Part{{End: len(dst)}}
	}
	var err error
	clear(dst)
	for _, p := range parts {
		w.bytes.Add(int64(p.End - p.Start))
		err = errors.Join(err, w.Storage.ReadFile(ctx, name, file, offset+int64(p.Start), dst[p.Start:p.End]))
	}
	if w.reads.Add(1) == w.damage.Load() {
		clear(dst)
	}
	return err
}

// A rig is a reader, and another worker's cache for the writers.
type rig struct {
	*Reader
	t       *testing.T
	storage *watched
	writers *pages.Cache
}

func newRig(t *testing.T) rig {
	s := &watched{Storage: memory.New()}
	cache := pagestest.NewCache(t, s)
	return rig{NewReader(cache, provision.New(s, cache, t.TempDir(), nil), 1<<20), t, s, pagestest.NewCache(t, s.Storage)}
}

func (r rig) write(tenant *pagestest.Tenant, size int, offset int64) lease.Head {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(offset)}).Read(data)
	storagetest.Must(r.t, tenant.Write(r.t.Context(), data, offset))
	head, err := tenant.Save(r.t.Context(), pages.CheckpointOptions{})
	storagetest.Must(r.t, err)
	return head
}

func (r rig) content(name string, head lease.Head, scans bool) (all []byte, err error) {
	err = r.Read(r.t.Context(), name, head, scans, func(_ lease.Head, db *pages.DB) error {
		all, err = pagestest.Bytes(r.t.Context(), db)
		return err
	})
	return all, err
}

func TestItReadsWhatTheWriterStoredThoughOneCopyIsDamaged(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	rapid.Check(t, func(draw *rapid.T) {
		tenant := pagestest.Open(t, r.writers, r.storage.Storage, lease.NewTenantID().String())
		defer tenant.Close()
		size := rapid.SampledFrom([]int{1, 5000, 70_000, 300_000, 2_500_000}).Draw(draw, "size")
		head := r.write(tenant, size, 0)
		for range rapid.IntRange(0, 4).Draw(draw, "checkpoints") {
			head = r.write(tenant, rapid.IntRange(1, 9000).Draw(draw, "bytes"), rapid.Int64Range(0, int64(size)).Draw(draw, "offset"))
		}
		r.storage.damage.Store(r.storage.reads.Load() + rapid.Int64Range(0, 9).Draw(draw, "damaged"))
		want, _ := pagestest.Bytes(t.Context(), tenant.DB)
		if got, err := r.content(tenant.Name, head, rapid.Bool().Draw(draw, "scans")); err != nil || !bytes.Equal(got, want) {
			draw.Fatalf("got %d bytes for %d: %v", len(got), len(want), err)
		}
	})
}

func TestALookupFetchesLittleAndNothingIsKept(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	head := r.write(pagestest.Open(t, r.writers, r.storage.Storage, "acme"), 900_000, 0)
	for range 2 {
		storagetest.Must(t, r.Read(t.Context(), "acme", head, false, func(_ lease.Head, db *pages.DB) error {
			_, err := db.Snapshot().ReadAt(t.Context(), make([]byte, 100), 400_000)
			return err
		}))
		if fetched := r.storage.bytes.Swap(0); fetched == 0 || fetched > 64<<10 {
			t.Fatalf("a lookup fetched %d bytes", fetched)
		}
	}
	r.storage.reads.Store(0)
	err := r.Read(t.Context(), "acme", head, true, func(_ lease.Head, db *pages.DB) error {
		_, err := db.Snapshot().ReadAt(t.Context(), make([]byte, 900_000), 0)
		return err
	})
	if err != nil || r.storage.reads.Load() != 3 { // the index, the first page and the rest
		t.Fatalf("a scan took %d calls: %v", r.storage.reads.Load(), err)
	}
}

func TestAScanTakesOneCallToDistantStorage(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.storage.delay = 20 * time.Millisecond
	head := r.write(pagestest.Open(t, r.writers, r.storage.Storage, "acme"), 900_000, 0)
	for range 10 { // the first ones show how far it is
		r.storage.reads.Store(0)
		_, err := r.content("acme", head, true)
		storagetest.Must(t, err)
	}
	if calls := r.storage.reads.Load(); calls != 1 {
		t.Fatalf("a scan took %d calls", calls)
	}
}

func TestAScanFetchesOnlyItsOwnTable(t *testing.T) {
	t.Parallel()
	const size, root, leaves = pages.PageSize, 1, 50
	file := make([]byte, (4*leaves+4)*size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file)
	binary.BigEndian.PutUint16(file[16:], size)
	interior, numbers := file[root*size:], []int{0, root}
	copy(interior, []byte{5, 0, 0, 0, leaves - 1})
	for i := range leaves { // every fourth page
		numbers = append(numbers, 4*i+4)
		binary.BigEndian.PutUint16(interior[12+2*i:], uint16(1000+8*i))
		binary.BigEndian.PutUint32(interior[1000+8*i:], uint32(4*i+5))
		binary.BigEndian.PutUint32(interior[8:], uint32(4*i+5))
	}
	r := newRig(t)
	tenant := pagestest.Open(t, r.writers, r.storage.Storage, "acme")
	storagetest.Must(t, tenant.Write(t.Context(), file, 0))
	head, err := tenant.Save(t.Context(), pages.CheckpointOptions{})
	storagetest.Must(t, err)
	for expected, most := range map[bool]int64{true: 4, false: 7} {
		storagetest.Must(t, r.Read(t.Context(), "acme", head, expected, func(_ lease.Head, db *pages.DB) error {
			for _, n := range numbers {
				got := make([]byte, size)
				if _, err := db.Snapshot().ReadAt(t.Context(), got, int64(n*size)); err != nil || !bytes.Equal(got, file[n*size:][:size]) {
					t.Errorf("page %d is wrong: %v", n, err)
				}
			}
			return nil
		}))
		if calls, fetched := r.storage.reads.Swap(0), r.storage.bytes.Swap(0); calls > most || fetched > int64(len(file))*2/5 {
			t.Errorf("a quarter of %d bytes took %d in %d calls, with expected=%v", len(file), fetched, calls, expected)
		}
	}
}

func TestAHeadWhoseFilesAreGoneIsReadAgain(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	tenant := pagestest.Open(t, r.writers, r.storage.Storage, "acme")
	old := r.write(tenant, 8192, 0)
	stale := func() ([]byte, error) {
		r.storage.expired.Store(true)
		return r.content("acme", old, false)
	}
	if _, err := stale(); !errors.Is(err, storage.ErrNoFile) {
		t.Fatalf("with no later head, got %v", err)
	}

	latest := r.write(tenant, 8193, 0)
	if got, err := stale(); err != nil || len(got) != 8193 {
		t.Fatalf("got %d bytes: %v", len(got), err)
	}
	for _, step := range []struct {
		change func()
		want   error
	}{
		{func() { latest.Members = []lease.Member{{Node: "worker-0"}} }, ErrOpen},
		{func() { latest.Members, latest.Deleted = nil, true }, ErrGone},
		{func() { latest.Tenant, latest.Deleted = lease.NewTenantID(), false }, ErrGone},
	} {
		step.change()
		latest.Seq++
		storagetest.Must(t, r.storage.Publish(ctx, "acme", latest))
		if _, err := stale(); !errors.Is(err, step.want) {
			t.Fatalf("after %+v, got %v", latest, err)
		}
	}
}
