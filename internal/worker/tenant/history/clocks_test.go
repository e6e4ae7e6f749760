package history_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
)

// started returns the cache of a worker that has just started, with a clock that is off by skew, and heard so many right ones.
func started(t *testing.T, s storage.Storage, skew time.Duration, heard int) *pages.Cache {
	c := new(clock.Clock)
	c.Vote(time.Now().Add(skew), []time.Time{time.Now(), time.Now()}[:heard]...)
	cache, err := pages.NewCache(pages.Config{Storage: s, Clock: c, Dir: t.TempDir(), MemoryBytes: 16 << 20, DiskBytes: 64 << 20})
	must(t, err)
	t.Cleanup(func() { must(t, cache.Close()) })
	return cache
}

func TestOneWrongClockGivesTheRightPastOrARefusal(t *testing.T) {
	const keep = 10 * time.Hour
	skews := []time.Duration{0, 3 * time.Hour, -3 * time.Hour, 1000 * time.Hour, -1000 * time.Hour}
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 0)), memory.New()
			right := started(t, s, 0, 2)
			tenant := pagestest.Open(t, right, s, "books")
			var head lease.Head
			var times []time.Time // half an hour after each commit
			var sure []bool
			for txid := range 24 {
				skew, heard := skews[random.IntN(len(skews))], random.IntN(3)
				must(t, tenant.Reopen(t.Context(), started(t, s, skew, heard)))
				must(t, tenant.Write(t.Context(), []byte{byte(txid)}, 0))
				if random.IntN(2) == 0 || txid == 23 {
					var err error
					head, err = tenant.Save(t.Context(), pages.CheckpointOptions{Retention: keep})
					must(t, err)
				}
				times, sure = append(times, time.Now().Add(time.Hour/2)), append(sure, heard == 2 || heard == 1 && skew == 0)
				time.Sleep(time.Hour)
			}
			for i := 14; i < 24; i++ { // which are within the retention
				db, err := history.At(t.Context(), right, "books", head, history.Point{TXID: new(lease.TXID(i + 1))}, keep)
				must(t, err)
				db.Close()
				db, err = history.At(t.Context(), right, "books", head, history.Point{Time: times[i]}, keep)
				if api.CodeOf(err) == api.OutOfRange && (!sure[i] || i < 23 && !sure[i+1]) {
					continue
				}
				must(t, err)
				if got, err := pagestest.Bytes(t.Context(), db); err != nil || int(got[0]) != i {
					t.Errorf("seed %d: the time after commit %d gives commit %d: %v", seed, i, got[0], err)
				}
				db.Close()
			}
		})
	}
}

func TestWhatALoneWorkerStoredIsKeptForTheRetentionAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := memory.New()
		alone := started(t, s, -1000*time.Hour, 0)
		for _, name := range []string{"cold", "deleted"} {
			tenant := pagestest.Open(t, alone, s, name)
			for range 3 {
				must(t, tenant.Write(t.Context(), []byte{byte(tenant.TXID() + 1)}, 0))
				_, err := tenant.Save(t.Context(), pages.CheckpointOptions{Retention: retention, Cold: true})
				must(t, err)
			}
		}
		tombstone, err := storage.Update(t.Context(), s, "deleted", func(_ lease.Number, head lease.Head) (lease.Head, error) {
			head.Deleted, head.SweepAt = true, 1
			return head, nil
		})
		must(t, err)
		must(t, deleted.Keep(t.Context(), s, "deleted", tombstone, alone.Clock().Latest()))
		janitor := history.Janitor{Storage: s, Cache: pagestest.NewCache(t, s), Record: func() *cluster.Record { return &cluster.Record{Retention: retention} }, Logger: slog.Default()}
		for _, want := range [][2]int{{3, 3}, {1, 0}} {
			for range 20 {
				janitor.Round(t.Context())
				time.Sleep(time.Hour)
			}
			for i, name := range []string{"cold", "deleted"} {
				if files, err := s.ListFiles(t.Context(), name); err != nil || len(files) != want[i] {
					t.Errorf("%s has the files %v, and should have %d: %v", name, files, want[i], err)
				}
			}
		}
	})
}

func TestATenantThatOpensJustBeforeTheFirstVoteHasExactDates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := memory.New()
		cache := started(t, s, 0, 0)
		time.AfterFunc(time.Second, func() { cache.Clock().Vote(time.Now(), time.Now()) })
		tenant := pagestest.Open(t, cache, s, "books")
		must(t, tenant.Writer().WriteAt(t.Context(), []byte{1}, 0))
		tenant.Writer().Commit()
		change, err := tenant.Record(t.Context())
		must(t, err)
		if date, err := pages.ChangeTime(change); err != nil || !date.Sure() {
			t.Errorf("it is dated %+v: %v", date, err)
		}
	})
}
