package history_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/history"
)

// The model test of package pages compares history at random points. These tests cover its edges.

const retention = 24 * time.Hour

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// hourly returns a cold tenant whose one page was filled with its txid, an hour apart.
func hourly(t *testing.T, commits int) (tenant *pagestest.Tenant, cache *pages.Cache, head lease.Head) {
	s := memory.New()
	cache = pagestest.NewCache(t, s)
	tenant = pagestest.Open(t, cache, s, "books")
	for txid := 1; txid <= commits; txid++ {
		time.Sleep(time.Hour)
		must(t, tenant.Write(t.Context(), bytes.Repeat([]byte{byte(txid)}, pages.PageSize), 0))
		var err error
		head, err = tenant.Save(t.Context(), pages.CheckpointOptions{Retention: retention, Cold: txid == commits})
		must(t, err)
	}
	return tenant, cache, head
}

func TestOutsideTheRetentionTheErrorGivesTheRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, cache, head := hourly(t, 40)
		now := time.Now()
		for _, point := range []history.Point{
			{TXID: new(lease.TXID(15))}, {TXID: new(lease.TXID(41))},
			{Time: now.Add(-retention - time.Second)}, {Time: now.Add(time.Hour)},
		} {
			_, err := history.At(t.Context(), cache, "books", head, point, retention)
			r, ok := errors.AsType[*history.RangeError](err)
			if !ok || r.OldestTXID != 16 || r.NewestTXID != 40 || !r.Oldest.Equal(now.Add(-retention)) || !r.Newest.Equal(now) {
				t.Errorf("got %v", err)
			}
		}
		db, err := history.At(t.Context(), cache, "books", head, history.Point{Time: now.Add(-retention)}, retention)
		must(t, err)
		if got, err := pagestest.Bytes(t.Context(), db); err != nil || got[0] != 16 {
			t.Errorf("the oldest content is that of txid %d: %v", got[0], err)
		}
	})
}

func TestAColdTenantEndsWithOneFileAndIsLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, cache, head := hourly(t, 20)
		s := tenant.Storage
		must(t, s.PutFile(t.Context(), "books", head.Lease, "1-999", []byte("from a checkpoint that was never published")))
		janitor := history.Janitor{Storage: s, Cache: cache, Record: func() *cluster.Record { return &cluster.Record{Retention: retention} }, Logger: slog.Default()}
		visits := 0
		for range 100 {
			time.Sleep(time.Hour)
			visits += janitor.Round(t.Context())
		}
		files, err := s.ListFiles(t.Context(), "books")
		if err != nil || len(files) != 1 || visits > 8 {
			t.Errorf("after %d visits the files are %v: %v", visits, files, err)
		}
		must(t, tenant.Reopen(t.Context(), pagestest.NewCache(t, s)))
		if got, err := pagestest.Bytes(t.Context(), tenant.DB); err != nil || got[0] != 20 {
			t.Errorf("the content is that of txid %d: %v", got[0], err)
		}
	})
}

func TestTheJanitorClaimsNoOpenTenant(t *testing.T) {
	s := memory.New()
	head, err := storage.Update(t.Context(), s, "books", func(lease.Number, lease.Head) (lease.Head, error) {
		return lease.Head{Members: []lease.Member{{Node: "worker-0"}}, Content: lease.Content{SweepAt: 1}}, nil
	})
	must(t, err)
	janitor := history.Janitor{Storage: s, Cache: pagestest.NewCache(t, s), Record: func() *cluster.Record { return &cluster.Record{Retention: time.Hour} }, Logger: slog.Default()}
	janitor.Round(t.Context())
	if state, _ := s.Read(t.Context(), "books"); state.Promised != head.Lease {
		t.Errorf("lease %d was claimed", state.Promised)
	}
}

func TestRestoreWritesOnlyWhatDiffers(t *testing.T) {
	tenant := pagestest.Open(t, pagestest.NewCache(t, memory.New()), memory.New(), "books")
	must(t, tenant.Write(t.Context(), bytes.Repeat([]byte("books"), 100_000), 0))
	past := tenant.Snapshot()
	defer past.Release()
	must(t, tenant.Write(t.Context(), []byte("a mistake"), 300_000))

	must(t, history.Restore(t.Context(), tenant.Writer(), past))
	change, err := tenant.Record(t.Context())
	must(t, err)
	got, err := pagestest.Bytes(t.Context(), tenant.DB)
	if err != nil || bytes.Contains(got, []byte("mistake")) || len(change) > 100 {
		t.Errorf("the change has %d bytes, or left the mistake: %v", len(change), err)
	}
}

func TestALoweringCountsThoughNoJanitorSawTheRetentionBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, cache, _ := hourly(t, 5)
		lowerings := uint64(0)
		janitor := history.Janitor{
			Storage: memory.New(), Cache: cache, Logger: slog.Default(),
			Record: func() *cluster.Record { return &cluster.Record{Retention: time.Minute, Lowerings: lowerings} },
		}
		janitor.Round(t.Context())
		plan, err := janitor.Storage.Read(t.Context(), ".janitor")
		must(t, err)
		must(t, tenant.Storage.Publish(t.Context(), ".janitor", plan.Head)) // as if the tenant had slept since that pass
		janitor.Storage, lowerings = tenant.Storage, 1
		time.Sleep(5 * time.Minute)
		janitor.Round(t.Context())
		if files, err := tenant.Storage.ListFiles(t.Context(), "books"); err != nil || len(files) != 1 {
			t.Errorf("the files are %v: %v", files, err)
		}
	})
}

func TestALowerRetentionFreesAColdTenantsFilesWhoeverIsJanitor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, cache, _ := hourly(t, 5)
		for _, keep := range []time.Duration{retention, time.Minute} {
			janitor := history.Janitor{Storage: tenant.Storage, Cache: cache, Record: func() *cluster.Record { return &cluster.Record{Retention: keep} }, Logger: slog.Default()}
			time.Sleep(5 * time.Minute)
			janitor.Round(t.Context())
			if files, err := tenant.Storage.ListFiles(t.Context(), "books"); err != nil || (len(files) == 1) != (keep < retention) {
				t.Errorf("with a retention of %s the files are %v: %v", keep, files, err)
			}
		}
	})
}

func TestAJanitorThatMissedARaiseOfTheRetentionKeepsAColdTenantsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, cache, _ := hourly(t, 5)
		known := time.Minute
		janitor := history.Janitor{Storage: tenant.Storage, Cache: cache, Record: func() *cluster.Record { return &cluster.Record{Retention: known} }, Logger: slog.Default()}
		for _, janitor.Reread = range []func(context.Context) error{
			func(context.Context) error { return errors.New("cut off") },
			func(context.Context) error { known = retention; return nil },
		} {
			janitor.Round(t.Context())
			state, err := tenant.Storage.Read(t.Context(), "books")
			must(t, err)
			past, err := history.At(t.Context(), cache, "books", state.Head, history.Point{TXID: new(lease.TXID(1))}, retention)
			must(t, err)
			past.Close()
		}
	})
}

// A counting storage counts its reads of files.
type counting struct {
	storage.Storage
	reads atomic.Int64
}

func (s *counting) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	s.reads.Add(1)
	return s.Storage.ReadFile(ctx, name, file, offset, dst, parts...)
}

func TestASearchByTimeDoesNotReadAQuietStretchThrough(t *testing.T) {
	for _, wakes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			tenant, cache, head := hourly(t, 1)
			must(t, tenant.Reopen(t.Context(), cache))
			at := time.Now()
			for range 300 {
				if time.Sleep(time.Second); wakes {
					must(t, tenant.Reopen(t.Context(), cache))
				} else {
					time.Sleep(4 * time.Minute)
				}
				_, err := tenant.Record(t.Context()) // which changes no page
				must(t, err)
				head, err = tenant.Save(t.Context(), pages.CheckpointOptions{Retention: retention})
				must(t, err)
			}
			s := &counting{Storage: tenant.Storage}
			db, err := history.At(t.Context(), pagestest.NewCache(t, s), "books", head, history.Point{Time: at}, retention)
			must(t, err)
			if reads := s.reads.Load(); db.TXID() != 1 || reads > 60 {
				t.Errorf("with wakes %v, %d reads found txid %d", wakes, reads, db.TXID())
			}
		})
	}
}
