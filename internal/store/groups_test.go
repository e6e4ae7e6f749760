package store

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

func TestContractOnThreeGroups(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second, third)
	must(t, errors.Join(r.AddGroup(t.Context(), second), r.AddGroup(t.Context(), third), r.AddGroup(t.Context(), second)))
	r.awaitUp()
	storagetest.Run(t, r.newClient("new"))
}

func TestSlotsMoveOnFromTheSecondGroupToTheThird(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r := newRig(t, first, second, third)
	r.fill(0, 200)
	for _, group := range [][]string{second, third} {
		must(t, r.AddGroup(t.Context(), group))
		r.awaitUp()
	}
	r.await("each file to be in one group only", func() bool {
		return r.largeFiles("a")+r.largeFiles("d")+r.largeFiles("g") == 100
	})
	r.check(200)
}

func TestOnlyThreeRunningStoresOfOneGroupCanBeAdded(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second, third[:1])
	for _, stores := range [][]string{{"d", "e"}, {"d", "e", "a"}, {"d", "e", "g"}, third} {
		if err := r.AddGroup(t.Context(), stores); !errors.Is(err, ErrBadGroup) {
			t.Errorf("%v: %v", stores, err)
		}
	}
}

func TestAGroupCanBeAddedWhileAStoreIsStarting(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second[:2])
	starting := r.network.Start(second[2]) // it listens, but serves nothing yet
	added := make(chan error)
	go func() { added <- r.AddGroup(t.Context(), second) }()
	r.await("the first try", func() bool { return len(starting.Health().VitalsOf([]string{"client"}, starting.Now())) > 0 })
	r.run(starting)
	must(t, <-added)
}

// A busy machine looks like this: the first group has no quorum for a moment, or a new store can't be reached.
func TestAGroupCanBeAddedThroughABriefOutage(t *testing.T) {
	t.Parallel()
	for _, absent := range [][]string{first[1:], second[:1]} {
		r := newRig(t, first, second)
		for _, store := range absent {
			r.stop(store)
		}
		added := make(chan error, 1)
		go func() { added <- r.AddGroup(t.Context(), second) }()
		time.Sleep(timing.Silence)
		for _, store := range absent {
			r.start(store)
		}
		if err := <-added; err != nil {
			t.Errorf("with %v away for a moment: %v", absent, err)
		}
	}
}

func TestAGroupWithNoSlotsNeverSaysThatATenantIsAbsent(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	r.fill(0, 1)
	misled := newClient(&caller{Transport: r.network.Start("misled")}, second)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if state, err := misled.Read(ctx, tenant(0)); err == nil {
		t.Fatalf("it answered %+v", state)
	}
}

// takeTurn does what a takeover and a checkpoint do, and checks that the turn before it survived.
func takeTurn(ctx context.Context, s storage.Storage, name string, last lease.Head) (lease.Head, error) {
	return storage.Update(ctx, s, name, func(n lease.Number, head lease.Head) (lease.Head, error) {
		if head.Compare(last.Version) < 0 {
			return head, fmt.Errorf("%s went back from %v to %v", name, last.Version, head.Version)
		}
		if file := string(head.Manifest); file != "" {
			got := make([]byte, len(file))
			if err := s.ReadFile(ctx, name, file, 0, got); err != nil || string(got) != file {
				return head, fmt.Errorf("file %s of %s holds %q: %w", file, name, got, err)
			}
		}
		if err := s.Publish(ctx, name, last); last.Lease != 0 && !errors.Is(err, storage.ErrStale) {
			return head, fmt.Errorf("a superseded publish of %s: %w", name, err)
		}
		head.Manifest = fmt.Appendf(nil, "%d-pages", n)
		return head, s.PutFile(ctx, name, n, string(head.Manifest), head.Manifest)
	})
}

func TestSlotsMoveUnderLoadWhileStoresFail(t *testing.T) {
	t.Parallel()
	const idle, busy = 300, 24
	r := newRig(t, first, second)
	r.fill(0, idle)
	early := r.newClient("early") // it will hear of the move only from the stores

	var load errgroup.Group
	loading, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range busy {
		load.Go(func() (err error) {
			for head := (lease.Head{}); err == nil && ctxtime.Sleep(loading, 5*time.Millisecond); {
				head, err = takeTurn(t.Context(), r.Client, tenant(idle+i), head)
			}
			return err
		})
	}
	must(t, r.AddGroup(t.Context(), second))
	for i, name := range []string{"d", "a"} { // the mover, then a source
		r.await("slots to move", func() bool {
			known, err := r.refresh(t.Context())
			return err == nil && len(known.Owned(1)) > i*800
		})
		r.wipe(name)
	}
	r.awaitUp()
	stop()
	must(t, load.Wait())

	page, err := early.List(t.Context(), storage.Query{Limit: 1000})
	must(t, err)
	if len(page.Entries) != idle+busy {
		t.Errorf("listed %d tenants of %d", len(page.Entries), idle+busy)
	}
	r.await("the old group to forget what has moved", func() bool {
		return r.largeFiles("b")+r.largeFiles("e") == idle/2
	})
	r.check(idle)
}
