package pages_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/pages/sqlitefile"
	"paddock/internal/worker/tenant/history"
)

const retention = 10 * time.Minute

// A machine runs random steps on a database and on plain byte slices, and compares them. Its cache
// has room for a few pages only, so that every kind of version is evicted and spilled.
type machine struct {
	ctx     context.Context
	dir     string
	storage *probe
	cache   *pages.Cache
	tenant  *pagestest.Tenant

	pending, draft []byte
	applied        [][]byte    // by txid
	times          []time.Time // by txid
	snapshots      []*pages.Snapshot
	sections       map[string][]byte
	published      map[string][]byte // the sections in the last head that reached storage
	settled        lease.Head
}

func TestAgainstModel(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			m := &machine{
				ctx: context.Background(), dir: dir, storage: newProbe(),
				applied: [][]byte{nil}, times: []time.Time{time.Now()}, sections: map[string][]byte{},
			}
			m.start(t)
			defer func() { must(t, m.cache.Close()) }()
			m.tenant = &pagestest.Tenant{Name: "books", Storage: m.storage}
			must(t, m.tenant.Reopen(m.ctx, m.cache))
			steps := []func(*rapid.T){
				m.write, m.write, m.truncate, m.commit, m.rollback, m.record, m.discard,
				m.transact, m.transact, m.transact, m.pin, m.release, m.read, m.checkpoint, m.checkpoint,
				m.failedUpload, m.reopen, m.damageDiskCache, m.wait, m.visitPast, m.restore, m.sleep,
			}
			for range 120 {
				steps[rapid.Uint32().Draw(t, "step")*2654435761>>8%uint32(len(steps))](t)
				time.Sleep(time.Second)
			}
			m.read(t)
			m.reopen(t)
			m.tenant.Close()
			if memory, spilled := m.cache.Held(); memory != 0 || spilled != 0 || m.cache.Unsaved() != 0 {
				t.Fatalf("%d frames, %d spilled pages and %d unsaved are held with nothing open", memory, spilled, m.cache.Unsaved())
			}
		})
	})
}

func (m *machine) start(t *rapid.T) {
	var err error
	frames := rapid.SampledFrom([]int64{4, 64, 4096}).Draw(t, "frames")
	m.cache, err = pages.NewCache(pages.Config{Storage: m.storage, Dir: m.dir, MemoryBytes: frames * pageSize, DiskBytes: 1 << 30})
	must(t, err)
}

func (m *machine) latest() []byte { return m.applied[len(m.applied)-1] }

func resized(b []byte, size int) []byte {
	out := make([]byte, size)
	copy(out, b)
	return out
}

func (m *machine) write(t *rapid.T) {
	length := rapid.SampledFrom([]int{1, 100, 512, pageSize, pageSize, 3 * pageSize, 5000, 20 * pageSize, 30, 1200 << 10}).Draw(t, "length")
	offset := rapid.IntRange(0, min(len(m.pending)+3*pageSize, 1<<20)).Draw(t, "offset")
	if length%pageSize == 0 {
		offset -= offset % pageSize
	}
	data := noise(rapid.Uint64().Draw(t, "seed"), length)
	switch rapid.IntRange(0, 5).Draw(t, "content") {
	case 4:
		clear(data)
	case 5: // bytes from close by, as when a b-tree is balanced
		copy(data, m.pending[min(max(offset+rapid.IntRange(-9000, 9000).Draw(t, "from"), 0), len(m.pending)):])
	}
	must(t, m.tenant.Writer().WriteAt(m.ctx, data, int64(offset)))
	m.pending = resized(m.pending, max(len(m.pending), offset+length))
	copy(m.pending[offset:], data)
}

func (m *machine) truncate(t *rapid.T) {
	size := max(len(m.pending)+rapid.IntRange(-1<<20, 5*pageSize).Draw(t, "by"), 0)
	if rapid.Bool().Draw(t, "whole pages") {
		size -= size % pageSize
	}
	must(t, m.tenant.Writer().Truncate(m.ctx, int64(size)))
	m.pending = resized(m.pending, size)
}

func (m *machine) commit(*rapid.T) {
	m.tenant.Writer().Commit()
	m.draft = m.pending
}

func (m *machine) rollback(*rapid.T) {
	m.tenant.Writer().Rollback()
	m.pending = m.draft
}

func (m *machine) record(t *rapid.T) {
	change, err := m.tenant.Record(m.ctx)
	must(t, err)
	if len(change) > pages.MaxChange {
		t.Fatalf("a change has %d bytes", len(change))
	}
	m.applied, m.times = append(m.applied, m.draft), append(m.times, time.Now())
}

func (m *machine) transact(t *rapid.T) {
	m.write(t)
	m.commit(t)
	m.record(t)
}

func (m *machine) discard(t *rapid.T) {
	if rapid.Bool().Draw(t, "sealed") {
		_, err := m.tenant.Writer().Seal(m.ctx, nil)
		must(t, err)
	}
	m.tenant.Writer().Discard()
	m.pending, m.draft = m.latest(), m.latest()
}

func (m *machine) pin(t *rapid.T) {
	m.snapshots = append(m.snapshots, m.tenant.Snapshot())
	if rapid.Bool().Draw(t, "clone") {
		m.snapshots = append(m.snapshots, m.snapshots[rapid.IntRange(0, len(m.snapshots)-1).Draw(t, "original")].Clone())
	}
}

func (m *machine) release(t *rapid.T) {
	if len(m.snapshots) > 0 {
		i := rapid.IntRange(0, len(m.snapshots)-1).Draw(t, "snapshot")
		m.readSnapshot(t, m.snapshots[i])
		m.snapshots[i].Release()
		m.snapshots = slices.Delete(m.snapshots, i, i+1)
	}
}

func (m *machine) readSnapshot(t *rapid.T, s *pages.Snapshot) {
	want := m.applied[s.TXID()]
	got := make([]byte, len(want)+1)
	n, err := s.ReadAt(m.ctx, got, 0)
	if !errors.Is(err, io.EOF) {
		t.Fatalf("reading past the end of txid %d: %v", s.TXID(), err)
	}
	wantBytes(t, fmt.Sprint("the snapshot at txid ", s.TXID()), got[:n], want)
	if s.Current() {
		wantBytes(t, "a current snapshot", want, m.latest())
	}
}

func (m *machine) read(t *rapid.T) {
	for _, s := range m.snapshots {
		m.readSnapshot(t, s)
	}
	wantContent(t, m.tenant.DB, m.latest())
	got := make([]byte, m.tenant.Writer().Size())
	_, err := m.tenant.Writer().ReadAt(m.ctx, got, 0)
	must(t, err)
	wantBytes(t, "the writer's view", got, m.pending)

	if names := m.tenant.Sections(); !slices.Equal(names, slices.Sorted(maps.Keys(m.sections))) {
		t.Fatalf("the sections are %q", names)
	}
	for name, want := range m.sections {
		got, err := m.tenant.ReadSection(m.ctx, name)
		must(t, err)
		wantBytes(t, "section "+name, got, want)
	}
}

// checkpoint makes one that is abandoned, or whose Publish is lost, or wins without its writer hearing so, or settles.
func (m *machine) checkpoint(t *rapid.T) {
	blobs := map[string][]byte{}
	if name := rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "section"); name != "" {
		blobs[name] = rapid.SampledFrom([][]byte{nil, {}, noise(uint64(len(m.applied)), 999)}).Draw(t, "blob")
	}
	content, err := m.tenant.Checkpoint(m.ctx, pages.CheckpointOptions{
		Retention: retention, Draft: true,
		Sections: func(lease.TXID) (map[string][]byte, error) { return blobs, nil },
	})
	must(t, err)
	if held := m.cache.Unsaved(); held != 0 && len(m.snapshots) == 0 && !m.tenant.Writer().Drafted() && m.tenant.Writer().PendingBytes() == 0 {
		t.Fatalf("%d pages are unsaved after a checkpoint", held)
	}
	maps.Copy(m.sections, blobs)
	maps.DeleteFunc(m.sections, func(_ string, blob []byte) bool { return blob == nil })

	outcome := rapid.SampledFrom([]string{"settled", "settled", "settled", "won unheard", "lost", "abandoned"}).Draw(t, "outcome")
	if outcome == "abandoned" {
		return
	}
	if m.tenant.Offer(); outcome != "lost" {
		m.settled, err = m.tenant.Publish(m.ctx, content)
		must(t, err)
		m.published = maps.Clone(m.sections)
	}
	if outcome == "settled" {
		must(t, m.tenant.Settled(m.ctx, content))
	}
}

func (m *machine) failedUpload(t *rapid.T) {
	m.storage.failPuts.Store(true)
	defer m.storage.failPuts.Store(false)
	fresh := func(lease.TXID) (map[string][]byte, error) { return map[string][]byte{"never": {1}}, nil }
	if _, err := m.tenant.Checkpoint(m.ctx, pages.CheckpointOptions{Retention: retention, Sections: fresh}); !errors.Is(err, pages.ErrUnavailable) {
		t.Fatalf("a checkpoint with storage down: %v", err)
	}
}

func (m *machine) reopen(t *rapid.T) {
	if rapid.Bool().Draw(t, "on another worker") {
		must(t, m.cache.Close())
		m.start(t)
	}
	must(t, m.tenant.Reopen(m.ctx, m.cache))
	m.pending, m.draft, m.snapshots = m.latest(), m.latest(), nil
	m.sections = map[string][]byte{}
	maps.Copy(m.sections, m.published)
	m.read(t)
}

// sleep lets the tenant be cold for a while, with the janitor at work.
func (m *machine) sleep(t *rapid.T) {
	_, err := m.tenant.Save(m.ctx, pages.CheckpointOptions{Retention: retention, Cold: true})
	must(t, err)
	m.published = maps.Clone(m.sections)
	m.wait(t)
	janitor := history.Janitor{Storage: m.storage, Cache: m.cache, Record: func() *cluster.Record { return &cluster.Record{Retention: retention} }}
	janitor.Round(m.ctx) // with no logger, it panics if it has an error to report
	state, err := m.storage.Read(m.ctx, m.tenant.Name)
	must(t, err)
	m.settled = state.Head
	m.reopen(t)
}

func (m *machine) damageDiskCache(t *rapid.T) {
	path := filepath.Join(m.dir, "files")
	info, err := os.Stat(path)
	must(t, err)
	must(t, os.WriteFile(path, noise(1, rapid.IntRange(0, int(min(info.Size(), 1<<20))).Draw(t, "left")), 0o600))
}

func (m *machine) wait(t *rapid.T) {
	time.Sleep(time.Duration(rapid.IntRange(0, 15).Draw(t, "minutes")) * time.Minute)
}

// past opens a random point of the history. It returns nil if that has rightly expired.
func (m *machine) past(t *rapid.T) (*pages.DB, []byte) {
	txid := lease.TXID(rapid.IntRange(0, int(m.settled.TXID)).Draw(t, "txid"))
	point, until := history.Point{TXID: &txid}, time.Now()
	if int(txid)+1 < len(m.times) {
		until = m.times[txid+1].Add(-time.Microsecond)
	}
	if txid < m.settled.TXID && until.After(m.times[txid]) && rapid.Bool().Draw(t, "by time") {
		point = history.Point{Time: until}
	}
	db, err := history.At(m.ctx, m.cache, m.tenant.Name, m.settled, point, retention)
	if _, outside := errors.AsType[*history.RangeError](err); outside && time.Since(until) > retention {
		return nil, nil
	}
	must(t, err)
	return db, m.applied[txid]
}

func (m *machine) visitPast(t *rapid.T) {
	if db, want := m.past(t); db != nil {
		wantContent(t, db, want)
		db.Close()
	}
}

func (m *machine) restore(t *rapid.T) {
	m.discard(t)
	db, want := m.past(t)
	if db == nil {
		return
	}
	defer db.Close()
	must(t, history.Restore(m.ctx, m.tenant.Writer(), db.Snapshot()))
	if len(want) == 0 && len(m.latest()) >= len(sqlitefile.Header{}) {
		want = sqlitefile.Empty() // which has a header, to keep the counters in
	}
	m.draft = make([]byte, len(want))
	_, err := m.tenant.Writer().ReadAt(m.ctx, m.draft, 0)
	must(t, err)
	header := min(len(want), 100) // where Restore raises SQLite's counters
	wantBytes(t, "the restored database", m.draft[header:], want[header:])
	m.pending = m.draft
	m.record(t)
}
