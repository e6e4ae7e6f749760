//go:build faults

package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/fault"
	"paddock/internal/base/voting"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// The plan is the whole process's, so these tests run alone.

func TestAnIdleStoreWhoseFsyncsHangIsNotUp(t *testing.T) {
	r := newRig(t, first)
	fault.Set(fault.Plan{SyncDelay: disk.StallAfter * 5 / 4})
	defer fault.Set(fault.Plan{})
	r.await("the status to name the disk", func() bool {
		all, err := r.Status(t.Context())
		must(t, err)
		return all[0].State != Up && strings.Contains(all[0].Detail, "fsyncs") && all[0].Remedy != ""
	})
}

func TestAListingSettlesNoHeadThatAwaitsItsFsyncs(t *testing.T) {
	const delay = time.Second
	r := newRig(t, first)
	fault.Set(fault.Plan{SyncDelay: delay})
	defer fault.Set(fault.Plan{})
	began, published := time.Now(), make(chan error, 1)
	go func() { published <- r.Publish(t.Context(), "acme", storagetest.Head(1, 1)) }()
	r.await("a settled head", func() bool {
		got, err := r.List(t.Context(), storage.Query{Limit: 10})
		must(t, err)
		return len(got.Entries) == 1 && got.Entries[0].Doubt == storage.Settled
	})
	if took := time.Since(began); took < delay {
		t.Errorf("it was settled after %v, when no disk had it", took)
	}
	must(t, <-published)
}

// Peers that were asked before the leader's fsync had ended would not show a head that came during it.
func TestAListingReadsItsPeersOnlyOnceItsLeadersPageIsOnDisk(t *testing.T) {
	const delay = 500 * time.Millisecond
	for _, group := range [][]string{first, wideFirst} {
		t.Run(fmt.Sprint(len(group)), func(t *testing.T) {
			r := newRig(t, group)
			r.all(group[voting.Quorum(len(group)):], r.stop)
			fault.Set(fault.Plan{SyncDelay: delay})
			defer fault.Set(fault.Plan{})
			var calls errgroup.Group
			publishUntilAt := func(store, name string) {
				calls.Go(func() error { return r.Publish(t.Context(), name, storagetest.Head(1, 1)) })
				r.await("a head in memory", func() bool {
					reply, err := ask(t.Context(), r.stores.peers, store, &request{op: opHead, name: name, head: quorum.Request{Op: quorum.Look, Name: name}})
					state, _ := disk.DecodeState(reply)
					return err == nil && state.Head.Lease == 1
				})
			}

			began := time.Now()
			publishUntilAt("a", "early")
			var pages []page
			calls.Go(func() error {
				reply, err := ask(t.Context(), r.stores.peers, "a", &request{op: opGather, query: prefixQuery(disk.Heads, "late", []int{slots.Of("late")})})
				for all := wire.NewReader(reply); err == nil && all.More(); {
					var p page
					p, err = decodePage(all.Bytes())
					pages = append(pages, p)
				}
				return err
			})
			time.Sleep(delay / 5)
			publishUntilAt("b", "late")
			duringFsync := time.Since(began) < delay
			must(t, calls.Wait())
			if len(pages) != voting.Quorum(len(group)) || duringFsync && !slices.ContainsFunc(pages[1:], func(p page) bool { return len(p.rows) > 0 }) {
				t.Errorf("the pages are %+v", pages)
			}
		})
	}
}

func TestAMoveFromSlowDisksSendsEachFileOnce(t *testing.T) {
	r := newRig(t, first, second)
	_, numbers := firstBatch(t, 500)
	r.plant(first, numbers)
	fault.Set(fault.Plan{ReadDelay: 10 * time.Millisecond})
	defer fault.Set(fault.Plan{})
	must(t, r.AddGroup(t.Context(), second))
	r.await("the move", func() bool {
		if sent := r.copies(); sent > 3*2*len(numbers) { // even if all three stores do the work
			t.Fatalf("%d copies of %d files were sent", sent, len(numbers))
		}
		known, err := r.refresh(t.Context())
		return err == nil && len(known.Owned(1)) > 0
	})
	r.mustHave(numbers)
}
