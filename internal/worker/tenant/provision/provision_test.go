package provision_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/metered"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/pages/sqlitefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/settings"
)

// A site is storage with one worker. Its publishes can be made to lose their replies.
type site struct {
	storage.Storage
	*provision.Provisioner
	t       *testing.T
	cache   *pages.Cache
	publish func(lease.Head) error // the error for a Publish that has in fact won
}

func newSite(t *testing.T) *site {
	s := &site{Storage: memory.New(), t: t, publish: func(lease.Head) error { return nil }}
	s.cache = pagestest.NewCache(t, s)
	s.Provisioner = provision.New(s, s.cache, t.TempDir(), func(context.Context, io.ReaderAt, int64) error { return nil })
	return s
}

func (s *site) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	if err := s.Storage.Publish(ctx, name, head, opts...); err != nil {
		return err
	}
	return s.publish(head)
}

func (s *site) must(_ lease.Head, err error) {
	s.t.Helper()
	s.ok(err)
}

func (s *site) ok(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// want opens the tenant on a worker with empty caches.
func (s *site) want(name string, content []byte) {
	s.t.Helper()
	got, err := pagestest.Bytes(s.t.Context(), pagestest.Open(s.t, pagestest.NewCache(s.t, s), s, name).DB)
	if err != nil || !bytes.Equal(got, content) {
		s.t.Fatalf("%s has %d bytes that aren't the %d expected: %v", name, len(got), len(content), err)
	}
}

func (s *site) wantFiles(name string, n int) {
	s.t.Helper()
	if files, err := s.ListFiles(s.t.Context(), name); err != nil || len(files) != n {
		s.t.Fatalf("%s has the files %v, want %d: %v", name, files, n, err)
	}
}

// deleteA deletes the tenant "a".
func (s *site) deleteA() {
	s.must(storage.Update(s.t.Context(), s, "a", func(_ lease.Number, head lease.Head) (lease.Head, error) {
		return lease.Head{Tenant: head.Tenant, Born: head.Born, Deleted: true, Content: lease.Content{SweepAt: 1}}, nil
	}))
}

func (s *site) tidy() int {
	janitor := history.Janitor{Storage: s, Cache: s.cache, Record: func() *cluster.Record { return &cluster.Record{Retention: time.Hour} }, Logger: slog.Default()}
	return janitor.Round(s.t.Context())
}

// database returns a file with a sound header, 512-byte pages, and noise in them.
func database(seed byte, pages int) []byte {
	b := make([]byte, pages*512)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b[100:])
	copy(b, "SQLite format 3\x00\x02\x00\x01\x01")
	copy(b[48:], "\xff\xff\xf8\x1f") // the mark of 17 digits, which an import would add
	return b
}

func TestTenantsShareATemplateAndThenPart(t *testing.T) {
	s, ctx, file := newSite(t), t.Context(), database(1, 2001)
	s.must(s.PutTemplate(ctx, "ledger", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}))
	if _, err := s.PutTemplate(ctx, "ledger", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}); !errors.Is(err, provision.ErrExists) {
		t.Errorf("a second template of the name: %v", err)
	}
	if _, err := s.FromTemplate(ctx, "a", "other", nil); !errors.Is(err, provision.ErrNoTemplate) {
		t.Errorf("an unknown template: %v", err)
	}
	s.must(s.FromTemplate(ctx, "a", "ledger", nil))
	s.must(s.FromTemplate(ctx, "b", "ledger", nil))
	s.wantFiles("a", 0)

	a := pagestest.Open(t, s.cache, s, "a")
	s.ok(a.Write(ctx, []byte("mine"), 9000))
	s.must(a.Save(ctx, pages.CheckpointOptions{}))
	changed := bytes.Clone(file)
	copy(changed[9000:], "mine")
	s.want("a", changed)

	s.deleteA()
	s.tidy()
	s.wantFiles("a", 0)
	s.wantFiles(provision.TemplatePrefix+"ledger", 1)
	s.want("b", file)
}

func TestAForkOutlivesItsSource(t *testing.T) {
	s, ctx, file := newSite(t), t.Context(), database(2, 40001)
	s.must(s.FromFile(ctx, "a", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}, nil))
	s.must(s.Fork(ctx, "b", 0, pagestest.Open(t, s.cache, s, "a").Snapshot(), nil, provision.Legacy{}, ctx.Err))
	s.deleteA()
	if tombstones, records := s.tidy(), s.tidy(); tombstones != 1 || records != 1 || s.tidy() != 0 {
		t.Errorf("the janitor tidied %d tombstones and %d records, or came back for more", tombstones, records)
	}
	s.wantFiles("a", 0)
	s.want("b", file)
}

func TestAReusedNameInheritsNothing(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	first, err := s.FromFile(ctx, "a", bytes.NewReader(database(1, 9)), api.Import{MaxBytes: 1 << 30}, nil)
	s.ok(err)
	s.deleteA()
	second, err := s.Empty(ctx, "a", settings.Settings{Expires: 7}.Encode())
	its, _ := settings.Read(second.Settings)
	if err != nil || second.Tenant == first.Tenant || its.Epoch == 0 || its != (settings.Settings{Expires: 7, Epoch: its.Epoch}) {
		t.Fatalf("the second head is %+v: %v", second, err)
	}
	s.wantFiles("a", 0)
	s.want("a", nil)
}

func TestATakenNameDisturbsNobody(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	head, err := s.Empty(ctx, "a", nil)
	s.ok(err)
	if _, err := s.Empty(ctx, "a", nil); !errors.Is(err, provision.ErrExists) {
		t.Errorf("got %v", err)
	}
	if state, _ := s.Read(ctx, "a"); state.Promised != head.Lease {
		t.Errorf("lease %d was claimed", state.Promised)
	}
}

func TestOneOfManyRivalsCreates(t *testing.T) {
	s := newSite(t)
	var rivals sync.WaitGroup
	winners := make(chan lease.Head, 16)
	for range cap(winners) {
		rivals.Go(func() {
			if head, err := s.Empty(t.Context(), "a", nil); err == nil {
				winners <- head
			} else if !errors.Is(err, provision.ErrExists) {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	if state, _ := s.Read(t.Context(), "a"); len(winners) != 1 || (<-winners).Tenant != state.Head.Tenant {
		t.Error("not exactly the rival whose head stands was told so")
	}
}

func TestRivalsDoNotUndoEachOtherOnSlowStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		p := provision.New(metered.New(s, 200*time.Millisecond, nil), s.cache, t.TempDir(), func(context.Context, io.ReaderAt, int64) error { return nil })
		s.must(s.Empty(t.Context(), "a", nil))
		s.deleteA()
		var rivals sync.WaitGroup
		var winners atomic.Int64
		for i := range 8 {
			rivals.Go(func() {
				time.Sleep(time.Duration(i) * 170 * time.Millisecond)
				if _, err := p.FromFile(t.Context(), "a", bytes.NewReader(database(1, 9)), api.Import{MaxBytes: 1 << 30}, nil); err == nil {
					winners.Add(1)
				} else if !errors.Is(err, provision.ErrExists) {
					t.Error(err)
				}
			})
		}
		rivals.Wait()
		if winners.Load() != 1 {
			t.Errorf("%d won", winners.Load())
		}
	})
}

// crawl is storage whose calls about files each take a while.
func crawl(s storage.Storage, each time.Duration) storage.Storage {
	return storage.Intercept(s, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if strings.Contains(call.Kind, "file") && !ctxtime.Sleep(ctx, each) {
			return ctx.Err()
		}
		return run(ctx)
	})
}

// slowly returns a provisioner of another worker, whose pages go the same way as its heads.
func (s *site) slowly(through storage.Storage) *provision.Provisioner {
	return provision.New(through, pagestest.NewCache(s.t, through), s.t.TempDir(), func(context.Context, io.ReaderAt, int64) error { return nil })
}

func TestRivalsWaitForACreationThatGetsOn(t *testing.T) {
	for _, latency := range []time.Duration{50, 150, 250, 300} {
		synctest.Test(t, func(t *testing.T) {
			s, file := newSite(t), database(1, 9)
			p := s.slowly(crawl(metered.New(s, latency*time.Millisecond, nil), 500*time.Millisecond))
			s.must(s.FromFile(t.Context(), "a", bytes.NewReader(database(2, 9)), api.Import{MaxBytes: 1 << 30}, nil))
			s.deleteA()
			var rivals sync.WaitGroup
			var winners atomic.Int64
			for range 8 {
				rivals.Go(func() {
					if _, err := p.FromFile(t.Context(), "a", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}, nil); err == nil {
						winners.Add(1)
					} else if !errors.Is(err, provision.ErrExists) {
						t.Errorf("at %d ms a call: %v", latency, err)
					}
				})
			}
			rivals.Wait()
			if winners.Load() != 1 {
				t.Fatalf("at %d ms a call, %d won", latency, winners.Load())
			}
			s.want("a", file)
		})
	}
}

func TestACreationThatIsStuckLosesTheName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, file := newSite(t), database(1, 9)
		var stuck sync.WaitGroup
		stuck.Go(func() {
			if _, err := s.slowly(crawl(s, time.Hour)).FromFile(t.Context(), "a", bytes.NewReader(database(2, 9)), api.Import{MaxBytes: 1 << 30}, nil); err == nil {
				t.Error("the one that was stuck succeeded")
			}
		})
		time.Sleep(100 * time.Millisecond)
		s.must(s.FromFile(t.Context(), "a", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}, nil))
		stuck.Wait()
		s.want("a", file)
	})
}

func TestARefusedPublishThatWonIsASuccess(t *testing.T) {
	s, file := newSite(t), database(1, 9)
	refuseOnce := func(head lease.Head) error {
		if !head.Exists() {
			return nil
		}
		s.publish = func(lease.Head) error { return nil }
		return storage.ErrStale
	}
	s.publish = refuseOnce
	s.must(s.Empty(t.Context(), "a", nil))
	s.publish = refuseOnce
	s.must(s.FromFile(t.Context(), "b", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}, nil))
	s.want("b", file)
}

func TestACreationThatWonAndWasDeletedIsNotMadeAgain(t *testing.T) {
	s := newSite(t)
	s.publish = func(lease.Head) error {
		s.publish = func(lease.Head) error { return nil }
		s.deleteA()
		return storage.ErrStale
	}
	s.must(s.Empty(t.Context(), "a", nil))
	if state, _ := s.Read(t.Context(), "a"); state.Head.Exists() {
		t.Error("the tenant came back")
	}
}

// deaf is storage that never answers a claim, and perhaps no read either.
type deaf struct {
	storage.Storage
	toReads bool
}

func (d deaf) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if d.toReads {
		<-ctx.Done()
	}
	return d.Storage.Read(ctx, name, opts...)
}

func (deaf) Claim(ctx context.Context, _ string, _ lease.Number) (lease.Head, error) {
	<-ctx.Done()
	return lease.Head{}, ctx.Err()
}

func TestASmallImportGivesUpOnSilentStorageInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, toReads := range []bool{true, false} {
			p := provision.New(deaf{memory.New(), toReads}, nil, t.TempDir(), func(context.Context, io.ReaderAt, int64) error { return nil })
			start := time.Now()
			_, err := p.FromFile(t.Context(), "a", bytes.NewReader(database(1, 9)), api.Import{MaxBytes: 1 << 30}, nil)
			if err == nil || errors.Is(err, provision.ErrNoStorage) != toReads || time.Since(start) >= 10*time.Second {
				t.Errorf("got %v after %s", err, time.Since(start))
			}
		}
	})
}

func TestABadFileCreatesNothing(t *testing.T) {
	s := newSite(t)
	if _, err := s.FromFile(t.Context(), "a", strings.NewReader("hello"), api.Import{MaxBytes: 1 << 30}, nil); !errors.Is(err, sqlitefile.ErrInvalid) {
		t.Errorf("got %v", err)
	}
	if state, _ := s.Read(t.Context(), "a"); state.Promised != 0 {
		t.Errorf("storage has %+v", state)
	}
}

func TestALargeDamagedFileLeavesNothing(t *testing.T) {
	s := newSite(t)
	p := provision.New(s, s.cache, t.TempDir(), func(context.Context, io.ReaderAt, int64) error { return errors.New("page 7 is never used") })
	if _, err := p.FromFile(t.Context(), "a", bytes.NewReader(database(1, 40001)), api.Import{MaxBytes: 1 << 30}, nil); !errors.Is(err, sqlitefile.ErrInvalid) {
		t.Errorf("got %v", err)
	}
	s.tidy()
	s.wantFiles("a", 0)
	s.must(s.Empty(t.Context(), "a", nil))
}

// deleteAndKeepA deletes the tenant "a" as its writer does, which leaves the record to whoever comes next.
func (s *site) deleteAndKeepA() {
	s.must(storage.Update(s.t.Context(), s, "a", func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Deleted, head.SweepAt = true, 1
		return head, nil
	}))
}

func TestACreationThatDiesDoesNotHideTheNamesDeletedTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newSite(t), t.Context()
		s.must(s.FromFile(ctx, "a", bytes.NewReader(database(1, 9)), api.Import{MaxBytes: 1 << 30}, nil))
		s.deleteAndKeepA()
		s.publish = func(lease.Head) error { return errors.New("the worker died") }
		if _, err := s.Empty(ctx, "a", nil); err == nil {
			t.Fatal("it succeeded")
		}
		s.publish = func(lease.Head) error { return nil }
		time.Sleep(15 * time.Second)
		s.tidy()
		if kept, err := deleted.Named(ctx, s, "a"); err != nil || len(kept) != 1 || !kept[0].Head.Exists() {
			t.Fatalf("the deleted tenants are %v: %v", kept, err)
		}
	})
}

func TestTheJanitorLeavesAnUploadToADeletedNameAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx, file := newSite(t), t.Context(), database(2, 8192)
		s.must(s.FromFile(ctx, "a", bytes.NewReader(database(1, 9)), api.Import{MaxBytes: 1 << 30}, nil))
		s.deleteAndKeepA()
		var once sync.Once
		stalling := storage.Intercept(s, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
			if c.Kind == "put_file" {
				once.Do(func() {
					time.Sleep(15 * time.Second)
					if due, err := s.Due(ctx, time.Now().Unix(), 10); err != nil || slices.ContainsFunc(due, func(r storage.Reminder) bool { return r.Name == "a" }) {
						t.Errorf("during the upload, %v are due: %v", due, err)
					}
				})
			}
			return run(ctx)
		})
		s.must(s.slowly(stalling).FromFile(ctx, "a", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}, nil))
		s.want("a", file)
	})
}

func TestTheFilesOfAnAbandonedCreationGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newSite(t), t.Context()
		s.publish = func(head lease.Head) error {
			s.ok(s.PutFile(ctx, "a", head.Lease, "1-1", []byte("half an upload")))
			return errors.New("the worker died")
		}
		if _, err := s.FromFile(ctx, "a", bytes.NewReader(database(1, 9)), api.Import{MaxBytes: 1 << 30}, nil); err == nil {
			t.Fatal("it succeeded")
		}
		s.publish = func(lease.Head) error { return nil }
		s.tidy()
		s.wantFiles("a", 1)
		time.Sleep(24 * time.Hour)
		s.tidy()
		s.wantFiles("a", 0)
	})
}

// unlisted is a group of six that can't vouch for a listing of files.
type unlisted struct{ storage.Storage }

func (s unlisted) ListFiles(ctx context.Context, name string, opts ...storage.FilesOption) ([]storage.File, error) {
	if !slices.Contains(opts, storage.MayBeIncomplete) {
		return nil, storage.ErrUnlisted
	}
	return s.Storage.ListFiles(ctx, name, opts...)
}

func TestANameIsUsedAgainWhileFilesCannotBeListedAndTheJanitorComesLater(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	abandoned := lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Deleted: true, Content: lease.Content{SweepAt: 1}}
	s.ok(s.Publish(ctx, "a", abandoned))
	s.must(provision.New(unlisted{s}, s.cache, "", nil).Empty(ctx, "a", nil))
	if due, err := s.Due(ctx, 1, 10); err != nil || len(due) != 1 {
		t.Errorf("the janitor is called to %v: %v", due, err)
	}
}

func TestACreationHasTimeForItsLegacy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newSite(t), t.Context()
		s.must(s.Empty(ctx, "a", nil))
		slow := provision.Legacy{Size: 100 << 20, Open: func(ctx context.Context) io.ReadCloser {
			r, w := io.Pipe()
			go func() {
				ctxtime.Sleep(ctx, time.Minute)
				w.CloseWithError(cmp.Or(ctx.Err(), receipt.NewBook(nil).Bequeath(ctx, w, 0, receipt.Time{})))
			}()
			return r
		}}
		s.must(s.Fork(ctx, "b", 0, pagestest.Open(t, s.cache, s, "a").Snapshot(), nil, slow, ctx.Err))
	})
}
