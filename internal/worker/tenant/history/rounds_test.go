package history_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/history"
)

var quiet = slog.New(slog.DiscardHandler)

func TestVisitsThatFailHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := memory.New()
		for i := range 2500 {
			must(t, history.Remind(t.Context(), s, fmt.Sprint("stuck", i), time.Now().Unix()))
		}
		must(t, history.Remind(t.Context(), s, "last", time.Now().Unix()+1))
		time.Sleep(time.Minute)
		var tries atomic.Int32
		j := history.Janitor{Storage: s, Cache: pagestest.NewCache(t, s), Record: func() *cluster.Record { return new(cluster.Record) }, Logger: quiet}
		j.Expire = func(_ context.Context, name string, _ time.Time) (bool, error) {
			if tries.Add(1); name == "last" {
				return true, nil
			}
			return false, errors.New("its writer is down")
		}
		if tidied := j.Round(t.Context()); tidied != 1 || tries.Load() != 2501 {
			t.Errorf("%d tries finished %d visits", tries.Load(), tidied)
		}
	})
}

func TestAVisitThatAPlanHasPassedGoesByTheNewTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, cache, _ := hourly(t, 20)
		time.Sleep(10 * time.Hour)
		var record atomic.Pointer[cluster.Record]
		record.Store(&cluster.Record{Retention: retention})
		j := history.Janitor{Cache: cache, Record: record.Load, Logger: quiet}
		var publishes int
		j.Storage = storage.Intercept(tenant.Storage, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
			if c.Kind == "publish" && c.Name == "books" {
				if publishes++; publishes == 2 { // which says when to come back
					record.Store(&cluster.Record{Retention: time.Minute, Lowerings: 1})
				}
			}
			return run(ctx)
		})
		j.Round(t.Context())
		if due, err := tenant.Storage.Due(t.Context(), time.Now().Unix(), 10); err != nil || len(due) != 1 {
			t.Errorf("%v are due: %v", due, err)
		}
	})
}

// unread lists no heads, as S3 may.
type unread struct {
	storage.Storage
	listed func()
}

func (s unread) List(ctx context.Context, q storage.Query) (storage.Page, error) {
	q.Limit = 10
	page, err := s.Storage.List(ctx, q)
	for i, e := range page.Entries {
		page.Entries[i] = storage.Entry{Name: e.Name, Known: true}
	}
	if q.Prefix == "" {
		s.listed()
	}
	return page, err
}

func TestAPlanReachesEveryNameHoweverOftenTheTermsChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := memory.New()
		for i := range 95 {
			must(t, s.Publish(t.Context(), fmt.Sprint("t", i), lease.Head{Version: lease.Version{Lease: 1}}))
		}
		var lowerings, pages atomic.Uint64
		var changing atomic.Bool
		var read sync.Map
		reading := storage.Intercept(s, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
			if c.Kind == "read" && lease.ValidName(c.Name) {
				read.Store(c.Name, nil)
			}
			return run(ctx)
		})
		j := history.Janitor{
			Cache: pagestest.NewCache(t, s), Logger: quiet, Record: func() *cluster.Record { return &cluster.Record{Lowerings: lowerings.Load()} },
			Storage: unread{reading, func() {
				if pages.Add(1)%3 == 0 && changing.Load() {
					lowerings.Add(1)
				}
			}},
		}
		for _, rounds := range []int{4, 1} {
			changing.Store(rounds > 1)
			read.Clear()
			for range rounds {
				j.Round(t.Context())
			}
			names := 0
			for range read.Range {
				names++
			}
			if plan, _ := s.Read(t.Context(), storage.JanitorName); names != 95 || plan.Head.Exists() == changing.Load() {
				t.Errorf("%d rounds read %d heads, and left the plan %+v", rounds, names, plan.Head)
			}
		}
	})
}

func TestAJanitorRestsOnDistantStorageUntilSomethingIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := memory.New()
		var listings, expired atomic.Int32
		j := history.Janitor{
			Cache: pagestest.NewCache(t, s), Logger: quiet, Record: func() *cluster.Record { return new(cluster.Record) },
			Distant: true, Active: func() bool { return true },
			Expire: func(context.Context, string, time.Time) (bool, error) { return expired.Add(1) > 0, nil },
			Storage: storage.Intercept(s, func(ctx context.Context, c storage.Call, run func(context.Context) error) error {
				if c.Kind == "due" {
					listings.Add(1)
				}
				return run(ctx)
			}),
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { j.Run(ctx) })
		time.Sleep(time.Hour)
		idle := listings.Load()
		must(t, history.Remind(ctx, s, "branch", time.Now().Unix()))
		time.Sleep(26 * time.Second)
		if idle > 160 || expired.Load() != 1 {
			t.Errorf("it listed %d times in an idle hour, and then expired %d branches", idle, expired.Load())
		}
		stop()
		running.Wait()
	})
}
