package deleted_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/provision"
)

const (
	name      = "books"
	retention = 24 * time.Hour
)

// A life is one tenant of the name. Its page is filled with its mark.
type life struct {
	id      lease.TenantID
	mark    byte
	deleted time.Time
}

// A story plays the tenants that one name has, one after another.
type story struct {
	*testing.T
	storage storage.Storage
	cache   *pages.Cache
	janitor history.Janitor
	alive   *life
	kept    []life
	marks   byte
}

func newStory(t *testing.T) *story {
	s := &story{T: t, storage: memory.New()}
	s.cache = pagestest.NewCache(t, s.storage)
	s.janitor = history.Janitor{Storage: s.storage, Cache: s.cache, Record: func() *cluster.Record { return &cluster.Record{Retention: retention} }, Logger: slog.Default()}
	return s
}

// pass lets time go by, and then the janitor come.
func (s *story) pass(wait time.Duration) {
	time.Sleep(wait)
	s.janitor.Round(s.Context())
}

func (s *story) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *story) write() {
	if s.alive == nil {
		head, err := provision.New(s.storage, s.cache, "", nil).Empty(s.Context(), name, nil)
		s.must(err)
		s.alive = &life{id: head.Tenant}
	}
	s.marks++
	s.alive.mark = s.marks
	tenant := pagestest.Open(s, s.cache, s.storage, name)
	defer tenant.Close()
	s.must(tenant.Write(s.Context(), bytes.Repeat([]byte{s.marks}, pages.PageSize), 0))
	_, err := tenant.Save(s.Context(), pages.CheckpointOptions{Retention: retention, Cold: true})
	s.must(err)
}

// delete publishes the tombstone as a writer would.
func (s *story) delete(keep bool) {
	if s.alive == nil {
		return
	}
	_, err := storage.Update(s.Context(), s.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !keep {
			head.Content = lease.Content{}
		}
		head.Deleted, head.SweepAt = true, 1
		return head, nil
	})
	s.must(err)
	if keep {
		s.kept = append(s.kept, life{s.alive.id, s.alive.mark, time.Now()})
	}
	s.alive = nil
}

func (s *story) records() []deleted.Tenant {
	records, err := deleted.Collect(s.Context(), s.storage, name, time.Now())
	s.must(err)
	return records
}

func (s *story) purgeOldest() {
	if records := s.records(); len(records) > 0 {
		s.must(deleted.Purge(s.Context(), s.storage, records[0], func(deleted.Tenant) error { return nil }))
		s.kept = slices.DeleteFunc(s.kept, func(l life) bool { return l.id == records[0].Head.Tenant })
	}
}

// holds reads through an empty cache, so that only storage can have the page.
func (s *story) holds(head lease.Head, mark byte) {
	db, err := history.At(s.Context(), pagestest.NewCache(s, s.storage), name, head, history.Point{TXID: &head.TXID}, replay.Forever)
	s.must(err)
	defer db.Close()
	if got, err := pagestest.Bytes(s.Context(), db); err != nil || got[0] != mark {
		s.Fatalf("tenant %s has %.1v, and not %d: %v", head.Tenant, got, mark, err)
	}
}

func (s *story) check() {
	records := s.records()
	for _, l := range s.kept {
		if i := slices.IndexFunc(records, func(r deleted.Tenant) bool { return r.Head.Tenant == l.id }); i >= 0 {
			s.holds(records[i].Head, l.mark)
		} else if time.Since(l.deleted) < retention {
			s.Fatalf("tenant %s is gone %s after its deletion", l.id, time.Since(l.deleted))
		}
	}
	if s.alive != nil {
		state, err := s.storage.Read(s.Context(), name)
		s.must(err)
		s.holds(state.Head, s.alive.mark)
	}
}

func TestTenantsOfOneNameKeepTheirOwnFilesAndLeaveNone(t *testing.T) {
	for seed := range uint64(25) {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("seed %d", seed)
			random, s := rand.New(rand.NewPCG(seed, 0)), newStory(t)
			tidy := func() { s.pass(time.Duration(random.IntN(10)) * time.Hour) }
			keep, purge := func() { s.delete(true) }, func() { s.delete(false) }
			steps := []func(){s.write, s.write, s.write, keep, keep, purge, s.purgeOldest, tidy, tidy, tidy, s.check}
			for range 40 {
				steps[random.IntN(len(steps))]()
			}
			s.check()

			keep()
			for range 8 {
				time.Sleep(retention)
				s.janitor.Round(t.Context())
			}
			files, err := s.storage.ListFiles(t.Context(), name)
			due, dueErr := s.storage.Due(t.Context(), 1<<62, 10)
			if len(files)+len(due)+len(s.records()) > 0 || err != nil || dueErr != nil {
				t.Fatalf("in the end there are the files %v, and %v are due: %v, %v", files, due, err, dueErr)
			}
		})
	}
}

// A claim would undo the work of an undelete that is ahead.
func TestCollectingAgainClaimsNothing(t *testing.T) {
	s := &story{T: t, storage: memory.New()}
	tombstone := lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Tenant: lease.NewTenantID(), Born: 1, Deleted: true}
	tombstone.Manifest = []byte("kept")
	s.must(s.storage.Publish(t.Context(), name, tombstone))
	var promised [2]lease.Number
	for i := range promised {
		kept := s.records()
		state, err := s.storage.Read(t.Context(), name)
		if promised[i] = state.Promised; err != nil || len(kept) != 1 {
			t.Fatal(kept, err)
		}
	}
	if promised[0] != promised[1] {
		t.Errorf("the name's promises were %v", promised)
	}
}

func TestATenantIsKeptForAllOfTheRetention(t *testing.T) {
	at := time.Unix(1000, 990e6)
	kept, err := deleted.Read(deleted.Prefix+name+".1", deleted.Dated(lease.Head{}, deleted.Tenant{}, at))
	if end := at.Add(retention); err != nil || kept.Expired(end, retention) || !kept.Expired(end.Add(time.Second), retention) {
		t.Errorf("deleted at %v, it is kept until %v (%v)", at, kept.Until(retention), err)
	}
}
