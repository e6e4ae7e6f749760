package restore

import (
	"context"
	"errors"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/provision"
)

// This file has the races that the simulation meets too rarely.

// A stage has one tenant in its backup, and lets something happen just after one kind of call to storage.
type stage struct {
	Records
	Backup
	*Restorer
	heads  storage.Storage
	record *cluster.Record
	acme   Found
}

func (s *stage) Current() *cluster.Record { return s.record }

func (s *stage) Find(context.Context, string) (Found, bool, error) { return s.acme, true, nil }

type someData struct{ Data }

func (someData) ReadFile(context.Context, string) ([]byte, error) { return []byte("books"), nil }

func newStage(after string, happen func(*stage) error) *stage {
	s := &stage{heads: memory.New(), record: &cluster.Record{Restoring: "snapshot", Restore: &cluster.Restore{}}}
	head := lease.Head{Version: lease.Version{Lease: 2}, Tenant: lease.NewTenantID(), Born: 1}
	s.acme = Found{Name: "acme", Head: head, Files: []storage.File{{Name: "2-1", Size: 5}}, Data: someData{}}
	s.Restorer = New(Config{
		Storage: storage.Intercept(s.heads, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
			err := run(ctx)
			if err == nil && call.Kind == after {
				after, err = "", happen(s)
			}
			return err
		}),
		Records: s, Settled: provision.New(s.heads, nil, "", nil).Settled,
		Open: func(context.Context, cluster.Source) (Backup, error) { return s, nil },
	})
	return s
}

func (s *stage) copy(t *testing.T) {
	if _, err := s.newCopier(&source{&opened{Backup: s}, s.record.Restore}).restore(t.Context(), s.acme); err != nil {
		t.Fatal(err)
	}
}

func TestAReadThatOverlapsTheEndOfTheCopyingFindsItsTenant(t *testing.T) {
	t.Parallel()
	s := newStage("read", func(s *stage) error {
		s.record = &cluster.Record{Restored: "snapshot"}
		return s.heads.Publish(t.Context(), "acme", s.acme.cold(s.acme.floor()+1, lease.Content{}))
	})
	if state, err := s.Read(t.Context(), "acme"); err != nil || !state.Head.Exists() {
		t.Errorf("the read gave %+v, %v", state, err)
	}
}

// On S3 a file may land after the sweep that should have removed it.
func TestAFileThatLandsAfterAPurgeIsDeleted(t *testing.T) {
	t.Parallel()
	s := newStage("put_file", func(s *stage) error {
		tombstone := s.acme.cold(s.acme.floor()+3, lease.Content{})
		tombstone.Deleted = true
		return s.heads.Publish(t.Context(), "acme", tombstone)
	})
	s.copy(t)
	if files, err := s.heads.ListFiles(t.Context(), "acme"); err != nil || len(files) > 0 {
		t.Errorf("storage has %v, %v", files, err)
	}
}

func TestAFileThatLandsAfterItHasExpiredCallsTheJanitor(t *testing.T) {
	t.Parallel()
	s := newStage("put_file", func(s *stage) error {
		later := pagefile.Link{Number: 4}
		swept := lease.Content{TXID: 9, Manifest: pagefile.Manifest{Oldest: later, Latest: later}.Bytes()}
		return s.heads.Publish(t.Context(), "acme", s.acme.cold(s.acme.floor()+3, swept))
	})
	s.copy(t)
	if state, err := s.heads.Read(t.Context(), "acme"); err != nil || state.Head.SweepAt != lease.SweepNow || state.Head.TXID != 9 {
		t.Errorf("storage has %+v, %v", state, err)
	}
}

func (s *stage) After(context.Context, bool, string) iter.Seq2[Found, error] {
	return func(yield func(Found, error) bool) { yield(s.acme, nil) }
}

// quiet is storage in which no head has changed lately.
type quiet struct{ storage.Storage }

func (s quiet) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	if q.ChangedWithin > 0 {
		return storage.Page{}, nil
	}
	return s.Storage.List(ctx, q)
}

func TestAListingOfWhatChangedLatelyHasTheRestoreButRevivesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newStage("", nil)
		s.Storage = quiet{s.heads}
		expect := func(when string, alive bool) {
			page, err := s.List(t.Context(), storage.Query{Limit: 10, ChangedWithin: time.Minute})
			if err != nil || alive != (len(page.Entries) > 0 && page.Entries[0].Head.Exists()) {
				t.Errorf("%s, the listing is %+v, %v", when, page, err)
			}
		}
		expect("at the start", true)
		if err := s.heads.Publish(t.Context(), "acme", lease.Head{Version: lease.Version{Lease: s.acme.floor() + 3}, Deleted: true}); err != nil {
			t.Fatal(err)
		}
		expect("after a purge", false)
		time.Sleep(time.Hour)
		expect("long after it", false)
	})
}

// loneRecord is storage whose reads show a deleted tenant's record that its claims miss.
type loneRecord struct {
	storage.Storage
	head lease.Head
}

func (l loneRecord) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	state, err := l.Storage.Read(ctx, name, opts...)
	if deleted.IsKey(name) {
		state = state.Merge(storage.State{Head: l.head})
	}
	return state, err
}

func TestTheCopierPutsNothingInThePlaceOfADeletedTenantsRecord(t *testing.T) {
	t.Parallel()
	s := newStage("", nil)
	tombstone, key := s.acme.cold(s.acme.floor()+3, lease.Content{Manifest: []byte("kept")}), deleted.Tenant{Name: "acme", Head: s.acme.Head}.Key()
	tombstone.Deleted = true
	_, err := s.heads.Claim(t.Context(), key, 2)
	if err := errors.Join(err, s.heads.Publish(t.Context(), "acme", tombstone)); err != nil {
		t.Fatal(err)
	}
	s.Storage = loneRecord{s.heads, s.acme.cold(1, tombstone.Content)}
	s.cfg.Settled = provision.New(s.Storage, nil, "", nil).Settled
	s.copy(t)
	files, _ := s.heads.ListFiles(t.Context(), "acme") // memory never fails
	if state, _ := s.heads.Read(t.Context(), key); state.Head.Lease != 0 || len(files) != 1 {
		t.Errorf("the record is %+v, and the files are %v", state.Head, files)
	}
}
