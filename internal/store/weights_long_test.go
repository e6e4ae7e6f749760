//go:build long

package store

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// The tag keeps it from the race detector's suite, where it would take 7 minutes of CPU for each case.
func TestThreeGroupsTradeMostSlotsUnderLoadWhileStoresFail(t *testing.T) {
	for name, groups := range map[string][][]string{"three": {first, second, third}, "six": {wideFirst, wideSecond, third}} {
		t.Run(name, func(t *testing.T) {
			const idle, busy = 300, 24
			r := withGroups(t, idle, groups...)
			var load errgroup.Group
			loading, stop := context.WithCancel(t.Context())
			defer stop()
			for i := range busy {
				load.Go(func() (err error) {
					for head := (lease.Head{}); err == nil && ctxtime.Sleep(loading, 20*time.Millisecond); {
						head, err = takeTurn(t.Context(), r.Client, tenant(idle+i), head)
					}
					return err
				})
			}
			r.stop("f") // which misses both a departure and a return
			r.weigh(1, 0)
			r.awaitOwned(1, func(n int) bool { return n < 700 })
			r.wipe("a")
			r.weigh(1, FormerWeight)
			r.weigh(0, 0)
			r.awaitOwned(0, func(n int) bool { return n < 700 })
			r.start("f")
			r.stop("g")
			r.start("g")
			r.weigh(0, 200)
			r.awaitUp()
			stop()
			must(t, load.Wait())

			for g, want := range []int{2048, 1024, 1024} {
				if got := len(r.known.Load().Owned(g)); got < want-50 || got > want+50 {
					t.Errorf("group %d has %d slots, and should have about %d", g, got, want)
				}
			}
			r.check(idle)
			for i := range 3 {
				r.await("each store to have just its group's files", func() bool {
					return r.largeFiles(first[i])+r.largeFiles(second[i])+r.largeFiles(third[i]) == idle/2
				})
			}
			if page, err := r.List(t.Context(), storage.Query{Limit: 1000}); err != nil || len(page.Entries) != idle+busy {
				t.Errorf("listed %d tenants of %d: %v", len(page.Entries), idle+busy, err)
			}
		})
	}
}
