package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// withGroups returns a rig that has added all its groups, and has some tenants.
func withGroups(t *testing.T, tenants int, groups ...[]string) *rig {
	devtest.Long(t)
	r := foundWide(t, groups...)
	for _, group := range groups[1:] {
		must(t, r.AddGroup(t.Context(), group))
	}
	r.awaitUp()
	r.fill(0, tenants)
	return r
}

func (r *rig) weigh(group, weight int) {
	r.Helper()
	must(r, r.WeighGroup(r.Context(), group, weight))
}

func (r *rig) awaitOwned(group int, enough func(slots int) bool) {
	r.Helper()
	r.await("slots to move", func() bool { return r.ReadMap(r.Context()) == nil && enough(len(r.known.Load().Owned(group))) })
}

// tenantIn returns the number of one that a group has.
func (r *rig) tenantIn(group int) (i int) {
	for r.GroupOf(tenant(i)) != group {
		i++
	}
	return i
}

func (r *rig) wantRefusal(err error, text string) {
	r.Helper()
	if _, refused := errors.AsType[Refusal](err); !refused || !strings.Contains(err.Error(), text) {
		r.Fatalf("got %v, want a refusal that says %q", err, text)
	}
}

// It moves few slots, since the race detector makes each batch take seconds.
func TestSlotsLeaveAndReturnUnderLoadWhileStoresFail(t *testing.T) {
	for name, groups := range map[string][][]string{"three": {first, second}, "six": {first, wideSecond}} {
		t.Run(name, func(t *testing.T) {
			const idle, busy = 200, 4
			r := withGroups(t, idle, groups...)
			staying, err := r.known.Load().Weigh(1, 75)
			must(t, err)
			var load errgroup.Group
			loading, stop := context.WithCancel(t.Context())
			defer stop()
			for i, started := idle, 0; started < busy; i++ {
				if r.GroupOf(tenant(i)) != 1 || slices.Contains(staying.Share(1), slots.Of(tenant(i))) {
					continue
				}
				started++
				load.Go(func() (err error) {
					for head := (lease.Head{}); err == nil && ctxtime.Sleep(loading, 50*time.Millisecond); {
						head, err = takeTurn(t.Context(), r.Client, tenant(i), head)
					}
					return err
				})
			}
			r.stop("f") // which misses both a departure and a return
			r.weigh(1, 75)
			r.awaitOwned(1, func(n int) bool { return n < 2000 })
			r.wipe("a")
			r.awaitOwned(1, func(n int) bool { return n == len(staying.Share(1)) })
			r.weigh(1, DefaultWeight)
			r.awaitOwned(1, func(n int) bool { return n > len(staying.Share(1)) })
			r.start("f")
			r.awaitUp()
			stop()
			must(t, load.Wait())

			r.check(idle)
			for i := range 3 {
				r.await("each store to have just its group's files", func() bool { return r.largeFiles(first[i])+r.largeFiles(second[i]) == idle/2 })
			}
			if page, err := r.List(t.Context(), storage.Query{Limit: 1000}); err != nil || len(page.Entries) != idle+busy {
				t.Errorf("listed %d tenants of %d: %v", len(page.Entries), idle+busy, err)
			}
		})
	}
}

func TestAGroupIsRemovedOnlyOnceItHoldsNothing(t *testing.T) {
	const tenants = 100
	r := withGroups(t, tenants, first, second)
	early := r.newClient("early") // it next calls once the group has stopped
	must(t, early.ReadMap(t.Context()))
	r.wantRefusal(r.RemoveGroup(t.Context(), 1), "drain it first")
	r.wantRefusal(r.RemoveGroup(t.Context(), 0), "never removed")
	r.all(second[1:], r.stop)
	r.weigh(1, 0)
	r.wantRefusal(r.RemoveGroup(t.Context(), 1), "hasn't finished")
	r.wantRefusal(r.WeighGroup(t.Context(), 0, 0), "no other group")
	r.all(second[1:], r.start)
	r.await("the group to be removed", func() bool { return r.RemoveGroup(t.Context(), 1) == nil })
	for _, store := range second {
		r.stop(store)
		r.inDirectory(store, func(d *disk.Disk) {
			for key := range d.Scan(disk.Files, "") {
				t.Errorf("%s still has the file %s", store, key)
			}
			for name := range d.States("/") { // which follows Paddock's own
				t.Errorf("%s still has the head of %s", store, name)
			}
		})
	}
	r.awaitUp()
	r.wantRefusal(r.WeighGroup(t.Context(), 1, 100), "removed")
	if err := r.AddGroup(t.Context(), second); !errors.Is(err, ErrBadGroup) {
		t.Errorf("adding it again: %v", err)
	}
	r.Client = early
	r.check(tenants)
	if losses, err := r.Losses(t.Context(), "", true); err != nil || len(losses) != 2 {
		t.Errorf("the losses are %v: %v", losses, err)
	}
}

func TestACopyOfAGroupFromBeforeItsSlotsLeftAndReturnedIsRefused(t *testing.T) {
	r := withGroups(t, 0, first, second)
	name := tenant(r.tenantIn(1))
	putBack := r.copyGroup(second)
	r.weigh(1, 0)
	r.awaitUp()
	must(t, r.Publish(t.Context(), name, storagetest.Head(9, 0)))
	r.weigh(1, FormerWeight)
	r.awaitUp()
	putBack()
	r.await("the copy to be noticed", func() bool { return r.report("d").Trouble == olddisk.ErrOldCopy.Error() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if state, err := r.Read(ctx, name); err == nil {
		t.Errorf("the copy has answered %+v", state)
	}
}

func TestSlotsThatWereDrainedIntoAnOlderGroupStayThereIfTheFirstGoesBack(t *testing.T) {
	r := withGroups(t, 0, first, second, third)
	r.weigh(0, 0)
	r.awaitUp()
	name := tenant(r.tenantIn(2))
	putBack := r.copyGroup(first)
	r.weigh(2, 0)
	r.awaitUp()
	must(t, r.Publish(t.Context(), name, storagetest.Head(9, 0)))
	putBack()
	r.await("the second group to find itself ahead", func() bool { return r.report("d").Trouble == errAhead.Error() })
	r.wantRefusal(r.RemoveGroup(t.Context(), 1), "drain it first")
	r.weigh(2, 0) // as the operator is told to
	if state, err := r.Read(t.Context(), name); err != nil || state.Head.Lease != 9 {
		t.Fatalf("the tenant has %+v: %v", state, err)
	}
}

func TestAStoreTakesNoFileUnderAnotherMapThanItsPeers(t *testing.T) {
	r := withGroups(t, 0, first)
	moved, later := movedFile(disk.FileKey(tenant(0), "1-a"), content(0)), fileRequest(opCopy, disk.FileKey(tenant(0), "1-b"), content(0))
	moved.under, later.stay, later.lease = 1<<20, 1, 1
	listing := &request{op: opScan, query: query{table: disk.Files, limit: 1, slots: []int{1}, under: moved.under}}
	for q, want := range map[*request]error{&moved: errUnavailable, later: errElsewhere, listing: errUnavailable} {
		if _, err := ask(t.Context(), r.stores.peers, "a", q); !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", opNames[q.op], err, want)
		}
	}
}

func TestNoGroupIsGivenMoreThanItHasRoomFor(t *testing.T) {
	m, err := slots.First(first).With(second)
	must(t, err)
	m, err = m.Seal(m.Owed(1), 0, 1)
	must(t, err)
	m = m.Open(m.Arriving(1), 1)
	drained, err := m.Weigh(1, 0)
	must(t, err)
	for free, fits := range map[int64]bool{9e9: false, 11e9: true} {
		var stores []NodeStatus
		for _, name := range slices.Concat(first, second) {
			g := m.Group(name)
			stores = append(stores, NodeStatus{Name: name, Group: g, State: Up, Slots: len(m.Owned(g)), Used: 10e9, Free: 1e12})
		}
		stores[1].Free, stores[3].Free = free, 0
		if err := checkRoom(m, drained, stores); (err == nil) != fits {
			t.Errorf("with %d bytes free: %v", free, err)
		}
	}
}

func TestAMoveStopsBeforeABatchThatWouldFillAStore(t *testing.T) {
	t.Parallel()
	r, n := newRig(t, first), idleNode(t, "d")
	batch, numbers := firstBatch(t, 1)
	must(t, r.PutFile(t.Context(), tenant(numbers[0]), 1, "1-a", make([]byte, 1e6)))
	added, err := slots.First(first).With(second)
	must(t, err)
	n.mover.client = r.Client
	files := &copier{mover: n.mover, source: first, batch: batch}

	n.links[1].latest.Store(&report{Used: 50e6, Free: 2e6}) // which is its own tenants' to use
	err = n.mover.move(t.Context(), added, files, 0, 1)
	if cramped, _ := errors.AsType[*noRoom](err); cramped == nil || cramped.store != "f" || cramped.needed != 1e6 {
		t.Errorf("the move gave %v", err)
	}
	n.links[1].latest.Store(&report{Used: 50e6, Free: 4e6})
	must(t, files.checkRoom(t.Context()))
}

func TestOnlyAChangeAmongLaterGroupsIsSaidToBeWorthRepeating(t *testing.T) {
	before, err := slots.First(first).With(second)
	must(t, err)
	before, err = movedAll(t, before, 0, 1).Weigh(0, 0)
	must(t, err)
	before = movedAll(t, before, 0, 1)
	before, err = before.With(third)
	must(t, err)
	refilled, err := before.Weigh(0, DefaultWeight)
	must(t, err)
	refilled = movedAll(t, refilled, 1, 0)
	drained, err := refilled.Weigh(0, 0)
	must(t, err)
	slot := refilled.Owned(0)[1:2]
	to := 1 + slices.IndexFunc([]int{1, 2}, func(g int) bool { return slices.Contains(drained.Share(g), slot[0]) })
	left, err := drained.Seal(slot, 0, to)
	must(t, err)
	for what, c := range map[string]struct {
		copied, later *slots.Map
		repeats       bool
	}{
		"between later groups": {before, movedAll(t, before, 1, 2), true},
		"into the first":       {before, refilled, false},
		"out of the first":     {refilled, left.Open(slot, to), false},
	} {
		if remedy := remedyWhenAhead(c.later.TradedWithFirst(c.copied)); strings.Contains(remedy, "the same again") != c.repeats {
			t.Errorf("after slots have moved %s, the status says: %s", what, remedy)
		}
	}
}
