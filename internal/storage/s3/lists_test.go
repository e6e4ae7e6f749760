package s3

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/storage/leaselist"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/storage/storagetest"
)

// listing returns s once its lists are trusted. They no longer run by then, so all further requests are the test's own.
func listing(t *testing.T, s *Storage) *Storage {
	yes := func() bool { return true }
	lists := s.KeepLists(leaselist.Config{Worker: "worker-0", Era: func() string { return "" }, Uptime: clock.Uptime, Logger: slog.Default()})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		lists.Run(ctx, leaselist.Duties{Serves: yes, Elected: yes, Held: func() []string { return nil }, Running: func(string) bool { return true }})
	})
	for ; ; time.Sleep(50 * time.Millisecond) {
		if changes, _ := s.Changes(ctx, nil); changes.Next != nil {
			return s
		}
	}
}

func testLists(t *testing.T, server string) {
	ctx, cold := t.Context(), lease.Head{Version: lease.Version{Lease: 1}}
	earlier := open(t, server, "lists") // as of a release that kept none
	for i := range 20 {
		must(t, earlier.Publish(ctx, fmt.Sprint("cold-", i), cold))
	}
	must(t, earlier.Publish(ctx, "open", storagetest.Head(1, 1)))

	var refusing atomic.Bool
	var read sync.Map
	s := listing(t, open(t, s3test.Proxy(t, server, func(r *http.Request) s3test.Fault {
		if _, name, ok := strings.Cut(r.URL.Path, headsFolder); ok && r.Method == http.MethodGet {
			read.Store(name, nil)
		}
		if refusing.Load() && r.Method == http.MethodPut && strings.Contains(r.URL.Path, listsFolder) {
			return s3test.Deny
		}
		return s3test.None
	}), "lists"))
	before, err := s.Changes(ctx, nil)
	must(t, err)

	refusing.Store(true)
	err = s.Reopen(ctx, "cold-1", cold.Version, storagetest.Head(2, 0))
	if state, _ := earlier.Read(ctx, "cold-1"); err == nil || !state.Head.Cold() {
		t.Fatalf("a head was written that no list has: %v", err)
	}
	refusing.Store(false)
	must(t, s.Reopen(ctx, "cold-1", cold.Version, storagetest.Head(2, 0)))
	must(t, s.Publish(ctx, "cold-2", lease.Head{Version: lease.Version{Lease: 2}}))

	read.Clear()
	leases, err := s.Leases(ctx, nil)
	if _, all := read.Load("cold-3"); err != nil || all || len(leases) != 2 || leases[0].Name != "cold-1" || leases[1].Name != "open" {
		t.Errorf("the leases are %v, with all heads read = %v: %v", leases, all, err)
	}
	if leases, err := s.Leases(ctx, func(worker string) bool { return worker != "worker-0" }); err != nil || len(leases) > 0 {
		t.Errorf("the other workers have %v: %v", leases, err)
	}
	if changes, err := s.Changes(ctx, before.Next); err != nil || !changes.Complete || !slices.Equal(changes.Names, []string{"cold-1", "cold-2", "open"}) {
		t.Errorf("the changes are %+v: %v", changes, err)
	}

	must(t, Bucket{s}.Put(ctx, listsFolder+"summaries/worker-0", []byte("damaged")))
	if leases, err := s.Leases(ctx, nil); err != nil || len(leases) != 2 {
		t.Errorf("with a damaged list the leases are %v: %v", leases, err)
	}
	if changes, err := s.Changes(ctx, before.Next); err != nil || changes.Complete {
		t.Errorf("with a damaged list the changes are %+v: %v", changes, err)
	}
}
