package deleted_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/provision"
)

// tell plays a story whose tenant has been written once.
func tell(t *testing.T, play func(*story)) {
	synctest.Test(t, func(t *testing.T) {
		s := &story{T: t, storage: memory.New()}
		s.cache = pagestest.NewCache(t, s.storage)
		s.janitor = history.Janitor{Storage: s.storage, Cache: s.cache, Record: func() *cluster.Record { return &cluster.Record{Retention: retention} }, Logger: slog.Default()}
		s.write()
		play(s)
	})
}

// wait lets the janitor make its rounds.
func (s *story) wait(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Second) {
		s.janitor.Round(s.Context())
	}
}

func (s *story) files() map[string]bool {
	files, err := s.storage.ListFiles(s.Context(), name)
	s.must(err)
	names := map[string]bool{}
	for _, f := range files {
		names[f.Name] = true
	}
	return names
}

// land stores a file whose upload passed the fence long ago.
func (s *story) land(file string) {
	s.must(s.storage.PutFile(s.Context(), name, 1<<40, file, []byte("rows")))
}

func (s *story) anyFile() string {
	for file := range s.files() {
		return file
	}
	s.Fatal("the tenant has no files")
	return ""
}

func TestAListingThatLacksADeletedTenantErasesNothing(t *testing.T) {
	tell(t, func(s *story) {
		s.janitor.Storage = storage.Intercept(s.storage, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
			if c.Kind == "list" {
				return nil
			}
			return run(ctx)
		})
		s.delete(true)
		s.wait(time.Minute)
		s.write()
		s.delete(false)
		s.wait(time.Minute)
		s.check()
	})
}

func TestAnUploadThatLandsAfterAPurgeIsErased(t *testing.T) {
	for _, late := range []time.Duration{10 * time.Second, 45 * time.Second, 20 * time.Minute} {
		for _, createdAgain := range []bool{false, true} {
			tell(t, func(s *story) {
				file := s.anyFile()
				if s.delete(false); createdAgain {
					s.write()
				}
				s.wait(late)
				s.land(file)
				if s.wait(max(time.Minute, late)); s.files()[file] {
					s.Errorf("a file that was %s late is still there; the name has a tenant again: %v", late, createdAgain)
				}
				s.check()
			})
		}
	}
}

// dieCreating has a worker die after its upload for a new tenant of the name, so that nothing more reaches storage.
func (s *story) dieCreating() {
	s.delete(false)
	s.wait(time.Minute)
	var dead bool
	dying := storage.Intercept(s.storage, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
		if dead {
			return io.ErrClosedPipe
		}
		dead = c.Kind == "put_file"
		return run(ctx)
	})
	source := pagestest.Open(s, s.cache, s.storage, s.other())
	defer source.Close()
	content := source.Snapshot()
	defer content.Release()
	_, err := provision.New(dying, pagestest.NewCache(s, dying), "", nil).Fork(s.Context(), name, lease.Number(1<<40), content, nil, provision.Legacy{}, s.Context().Err)
	if !errors.Is(err, io.ErrClosedPipe) || len(s.files()) == 0 {
		s.Fatal(err, s.files())
	}
}

func TestAPurgeErasesWhatADeadCreationStored(t *testing.T) {
	tell(t, func(s *story) {
		s.dieCreating()
		s.must(deleted.Hasten(s.Context(), s.storage, name))
		if s.wait(time.Minute); len(s.files()) > 0 {
			s.Errorf("%v are still there", s.files())
		}
	})
}

func TestADeadCreationsUploadIsErasedIfItLandsAfterTheNext(t *testing.T) {
	tell(t, func(s *story) {
		s.dieCreating()
		file := s.anyFile()
		s.write()
		s.wait(10 * time.Second)
		s.land(file)
		if s.wait(time.Minute); s.files()[file] {
			s.Error("it is still there")
		}
		s.check()
	})
}

// other returns the name of another tenant, which has a page.
func (s *story) other() string {
	_, err := provision.New(s.storage, s.cache, "", nil).Empty(s.Context(), "other", nil)
	s.must(err)
	tenant := pagestest.Open(s, s.cache, s.storage, "other")
	defer tenant.Close()
	s.must(tenant.Write(s.Context(), []byte(strings.Repeat("x", pages.PageSize)), 0))
	_, err = tenant.Save(s.Context(), pages.CheckpointOptions{Retention: retention, Cold: true})
	s.must(err)
	return "other"
}

func TestALowerRetentionErasesTenantsThatWereDeletedBefore(t *testing.T) {
	tell(t, func(s *story) {
		s.delete(true)
		s.wait(time.Hour)
		s.check()
		s.janitor.Record = func() *cluster.Record { return &cluster.Record{Retention: time.Minute} }
		if s.wait(time.Minute); len(s.files())+len(s.records()) > 0 {
			s.Errorf("there are still the files %v, and the records %v", s.files(), s.records())
		}
	})
}

func TestAJanitorThatMissedARaiseOfTheRetentionErasesNothing(t *testing.T) {
	tell(t, func(s *story) {
		s.delete(true)
		known := time.Minute
		s.janitor.Record = func() *cluster.Record { return &cluster.Record{Retention: known} }
		s.janitor.Reread = func(context.Context) error { return errors.New("cut off") }
		s.wait(2 * time.Minute)
		s.check()
		s.janitor.Reread = func(context.Context) error { known = retention; return nil }
		s.wait(2 * time.Minute)
		s.check()
	})
}

func TestARecordKnowsANameThatHasDots(t *testing.T) {
	const template = ".template.books"
	s := newStory(t)
	s.must(deleted.Outlast(s.Context(), s.storage, template, lease.Head{Version: lease.Version{Lease: 2}, Deleted: true}, time.Now()))
	key := deleted.Tenant{Name: template, Head: lease.Head{Born: 1}}.Key()
	state, err := s.storage.Read(s.Context(), key)
	s.must(err)
	if record, err := deleted.Read(key, state.Head); err != nil || record.Name != template {
		t.Errorf("it is the record of %q: %v", record.Name, err)
	}
}

func TestAPurgeLeavesNoSettingsInAnyHead(t *testing.T) {
	tell(t, func(s *story) {
		quoted := []byte("can't convert the account number 49817263549817263540917")
		_, err := storage.Update(s.Context(), s.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
			head.Settings = quoted
			return head, nil
		})
		s.must(err)
		s.delete(true)
		pending, err := s.storage.Read(s.Context(), name)
		s.must(err)
		s.wait(time.Minute)
		kept := s.records()[0]
		if !bytes.Equal(kept.Head.Settings, quoted) {
			s.Fatalf("the kept tenant has the settings %q", kept.Head.Settings)
		}
		s.purgeOldest()
		s.wait(10 * time.Second)
		s.must(deleted.Keep(s.Context(), s.storage, name, pending.Head, time.Now())) // by a worker that was paused
		for _, key := range []string{name, kept.Key()} {
			if state, err := s.storage.Read(s.Context(), key); err != nil || bytes.Contains(state.Head.Settings, quoted) {
				s.Errorf("%s has %q: %v", key, state.Head.Settings, err)
			}
		}
	})
}
