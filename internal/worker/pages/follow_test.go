package pages_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"pgregory.net/rapid"

	"paddock/internal/base/lease"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

// A standby is another worker's cache.
type standby struct {
	*pages.Cache
	metrics *prometheus.Registry
}

func newStandby(t *testing.T, config pages.Config) standby {
	metrics := prometheus.NewRegistry()
	config.Metrics = metrics
	return standby{newCache(t, config), metrics}
}

func (s standby) metric(name string) (value float64) {
	families, _ := s.metrics.Gather()
	for _, family := range families {
		if family.GetName() == name {
			value = family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return value
}

// follow sends the tenant's changes after a txid, until the standby has its files.
func (s standby) follow(t *testing.T, tenant *pagestest.Tenant, after lease.TXID) lease.TXID {
	t.Helper()
	lead, err := tenant.Lead(after, tenant.TXID())
	must(t, err)
	for {
		progress, err := s.Follow(t.Context(), tenant.Name, tenant.Source().Head, lead)
		must(t, err)
		if progress.Copied {
			return progress.TXID
		}
	}
}

func writable(source pages.Source) pages.Source {
	source.Lease = func() lease.Number { return source.Head.Lease + 1 }
	return source
}

func TestAFollowerTakesOverWithoutStorage(t *testing.T) {
	tenant, s := open(t, pages.Config{})
	want := noise(1, 6<<20)
	must(t, tenant.Write(t.Context(), want, 0))
	target := newStandby(t, pages.Config{Storage: s})
	for round := range 3 {
		at := save(t, tenant).TXID
		for page := round; page < len(want)/pageSize; page += 2 {
			want[page*pageSize]++
			must(t, tenant.Write(t.Context(), want[page*pageSize:][:1], int64(page*pageSize)))
			if page%100 == round {
				at = target.follow(t, tenant, at)
			}
		}
		if !tenant.Demanding() {
			t.Fatal("a tenant that changes every other page should be demanding")
		}
	}
	s.failReads.Store(true)
	must(t, tenant.Reopen(t.Context(), target.Cache))
	wantContent(t, tenant.DB, want)
	if n := target.metric("paddock_pages_warm_opens_total"); n != 1 {
		t.Errorf("%v opens used the follower's pages", n)
	}
	save(t, tenant)
	s.failReads.Store(false)
	moveAway(t, tenant)
	wantContent(t, tenant.DB, want)
}

func TestATenantThatOnlyGrowsIsNotDemanding(t *testing.T) {
	tenant, _ := open(t, pages.Config{})
	must(t, tenant.Write(t.Context(), noise(1, 6<<20), 0))
	save(t, tenant)
	for tenant.Size() < 10<<20 {
		must(t, tenant.Write(t.Context(), noise(2, 100_000), tenant.Size()))
	}
	if tenant.Demanding() {
		t.Error("its standbys would keep pages that nobody needs")
	}
}

// The follower hears of changes that never commit, and of others twice or not at all. The log that it
// opens in the end shares only its beginning with those.
func TestAFollowerNeverOpensAnotherHistory(t *testing.T) {
	s := newProbe()
	writer, target := newCache(t, pages.Config{Storage: s}), newStandby(t, pages.Config{Storage: s})
	rapid.Check(t, func(r *rapid.T) {
		tenant := pagestest.Open(t, writer, s, lease.NewTenantID().String())
		defer func() { tenant.Close() }()
		change := func(db *pages.DB) {
			w := db.Writer()
			switch at := rapid.Int64Range(0, 5*pageSize).Draw(r, "at"); rapid.IntRange(0, 4).Draw(r, "kind") {
			case 0:
				must(r, w.Truncate(t.Context(), at))
			case 1: // a record with no change
			default:
				must(r, w.WriteAt(t.Context(), noise(rapid.Uint64Range(0, 3).Draw(r, "seed"), 100), at))
			}
			w.Commit()
		}
		for range rapid.IntRange(1, 12).Draw(r, "records") {
			change(tenant.DB)
			_, err := tenant.Record(t.Context())
			must(r, err)
			switch first := tenant.Source().Head.TXID; rapid.IntRange(0, 5).Draw(r, "then") {
			case 0:
				save(t, tenant)
			case 1, 2, 3:
				target.follow(t, tenant, lease.TXID(rapid.Uint64Range(uint64(first), uint64(tenant.TXID())).Draw(r, "after")))
			}
		}

		// The next writer has kept only some of the records, and added its own.
		source := tenant.Source()
		kept := lease.TXID(rapid.Uint64Range(uint64(source.Head.TXID), uint64(source.Last)).Draw(r, "kept"))
		source.Last = kept
		next, err := writer.Open(t.Context(), writable(source))
		must(r, err)
		defer next.Close()
		added := map[lease.TXID][]byte{}
		for range rapid.IntRange(0, 4).Draw(r, "added") {
			change(next)
			source.Last++
			added[source.Last], err = next.Writer().Seal(t.Context(), nil)
			must(r, err)
			next.Writer().Apply(source.Last)
		}
		source.Log = func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
			err := tenant.Source().Log(after, min(upTo, kept), fn)
			for txid := max(after, kept) + 1; txid <= upTo && err == nil; txid++ {
				err = fn(txid, added[txid])
			}
			return err
		}
		want, err := pagestest.Bytes(t.Context(), next)
		must(r, err)

		db, err := target.Open(t.Context(), writable(source))
		must(r, err)
		defer db.Close()
		wantContent(r, db, want)
		if db.TXID() != source.Last {
			r.Fatalf("it is at txid %d, and the log at %d", db.TXID(), source.Last)
		}
		content, err := db.Checkpoint(t.Context(), week)
		must(r, err)
		source.Head.Content = content
		saved, err := writer.Open(t.Context(), source)
		must(r, err)
		defer saved.Close()
		wantContent(r, saved, want)
	})
	if target.metric("paddock_pages_warm_opens_total") == 0 {
		t.Error("no follower was ever used")
	}
}

func TestAForgottenFollowerLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret = "the text of a tenant that has left"
		tenant, s := open(t, pages.Config{})
		must(t, tenant.Write(t.Context(), append(noise(1, 100), secret...), 0))
		head, dir := save(t, tenant), t.TempDir()
		must(t, tenant.Write(t.Context(), []byte("later"), 0))
		target := newStandby(t, pages.Config{Storage: s, Dir: dir})
		target.follow(t, tenant, head.TXID)
		if len(storagetest.FilesWith(t, dir, secret)) == 0 || target.metric("paddock_pages_memory_bytes") == 0 {
			t.Fatal("the follower should have the tenant on its disk and in memory")
		}
		time.Sleep(pages.FollowFor + time.Second)
		if n := target.metric("paddock_pages_memory_bytes") + target.metric("paddock_pages_followed_tenants"); n != 0 {
			t.Errorf("it still has %v bytes and tenants", n)
		}
		time.Sleep(21 * time.Minute)
		if files := storagetest.FilesWith(t, dir, secret); len(files) > 0 {
			t.Errorf("it is still in %v", files)
		}
	})
}

func FuzzFollow(f *testing.F) {
	tenant, s := open(f, pages.Config{})
	must(f, tenant.Write(f.Context(), noise(1, 5*pageSize), 0))
	head := save(f, tenant)
	must(f, tenant.Write(f.Context(), []byte("later"), 9))
	lead, err := tenant.Lead(head.TXID, tenant.TXID())
	must(f, err)
	f.Add(lead)
	want, err := pagestest.Bytes(f.Context(), tenant.DB)
	must(f, err)
	cache := newCache(f, pages.Config{Storage: s})
	f.Fuzz(func(t *testing.T, lead []byte) {
		_, _ = cache.Follow(t.Context(), tenant.Name, head, lead)
		db, err := cache.Open(t.Context(), writable(tenant.Source()))
		must(t, err)
		defer db.Close()
		wantContent(t, db, want)
	})
}

func TestRandomReadsFetchWholeFilesAndAFewDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 8192
		tenant, s := open(t, pages.Config{})
		want := noise(1, count*pageSize)
		must(t, tenant.Write(t.Context(), want, 0))
		save(t, tenant)
		s.delay = 30 * time.Millisecond
		moveAway(t, tenant)
		s.readBytes.Store(0)
		start := time.Now()
		for i, page := range rand.New(rand.NewPCG(1, 1)).Perm(count)[:1000] {
			got, err := readPage(t, tenant.DB, int64(page*pageSize))
			must(t, err)
			wantBytes(t, "a page", got, want[page*pageSize:][:pageSize])
			if i == 5 && s.readBytes.Load() > 2<<20 {
				t.Errorf("a few pages fetched %d bytes", s.readBytes.Load())
			}
		}
		if calls := time.Since(start) / s.delay; calls > 60 || s.readBytes.Load() > int64(len(want))*5/4 {
			t.Errorf("the reads waited for %d calls in turn, and fetched %d bytes", calls, s.readBytes.Load())
		}
	})
}

func TestAHundredPagesFetchNoWholeFileForAMoveOrFromQuickStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, s := open(t, pages.Config{})
		must(t, tenant.Write(t.Context(), noise(1, 16<<20), 0))
		head := save(t, tenant)
		fetchesLittle := func(delay time.Duration, work func()) {
			s.delay = delay
			s.readBytes.Store(0)
			work()
			time.Sleep(time.Minute)
			if n := s.readBytes.Load(); n > 8<<20 {
				t.Errorf("with calls of %v it fetched %d bytes", delay, n)
			}
		}
		fetchesLittle(time.Millisecond, func() {
			moveAway(t, tenant)
			for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(100) {
				_, err := readPage(t, tenant.DB, int64(i*40*pageSize))
				must(t, err)
			}
		})
		fetchesLittle(30*time.Millisecond, func() {
			must(t, newCache(t, pages.Config{Storage: s}).Warm(t.Context(), tenant.Name, head, tenant.HotPages(nil)))
		})
	})
}

func TestTheDiskCacheOutlastsAShortStop(t *testing.T) {
	for name, c := range map[string]struct {
		stopped time.Duration
		damage  string // a file that gets other bytes
		kept    bool
	}{
		"a minute":        {time.Minute, "", true},
		"an hour":         {time.Hour, "", false},
		"damaged index":   {time.Minute, "files.index", false},
		"damaged content": {time.Minute, "files", false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := pages.Config{Storage: newProbe(), Dir: t.TempDir()}
				s, before := config.Storage.(*probe), newCache(t, config)
				tenant, want := pagestest.Open(t, before, s, "books"), noise(1, 50*pageSize)
				must(t, tenant.Write(t.Context(), want, 0))
				save(t, tenant)
				must(t, before.Close())
				time.Sleep(c.stopped)
				if c.damage != "" {
					must(t, os.WriteFile(filepath.Join(config.Dir, c.damage), noise(2, 1<<20), 0o600))
				}
				s.reads.Store(0)
				must(t, tenant.Reopen(t.Context(), newCache(t, config)))
				wantContent(t, tenant.DB, want)
				if kept := s.reads.Load() == 0; kept != c.kept {
					t.Errorf("it took %d reads", s.reads.Load())
				}
			})
		})
	}
}

func TestRestartsKeepNoTenantThatHasLeft(t *testing.T) {
	for _, life := range []time.Duration{time.Minute, 7 * time.Minute, 13 * time.Minute, 19 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			const secret = "the text of a tenant that has left"
			stored := newProbe()
			config := pages.Config{Storage: stored, Dir: t.TempDir()}
			cache := newCache(t, config)
			tenant := pagestest.Open(t, cache, stored, "books")
			must(t, tenant.Write(t.Context(), append(noise(1, 100), secret...), 0))
			save(t, tenant)
			tenant.Close()
			for left := 30 * time.Minute; left > 0; left -= life {
				time.Sleep(min(life, left))
				must(t, cache.Close())
				cache = newCache(t, config)
			}
			if files := storagetest.FilesWith(t, config.Dir, secret); len(files) > 0 {
				t.Errorf("with a restart every %v, it is still in %v", life, files)
			}
			config.Storage.(*probe).failReads.Store(true)
			if err := tenant.Reopen(t.Context(), cache); !errors.Is(err, pages.ErrUnavailable) {
				t.Errorf("opening it with storage down: %v", err)
			}
		})
	}
}
