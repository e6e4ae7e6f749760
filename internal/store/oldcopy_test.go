package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/olddisk"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// wantRefused checks that the second group serves nothing until the operator consents.
func (r *rig) wantRefused() {
	r.Helper()
	name := tenant(0)
	must(r, r.ReadMap(r.Context()))
	for i := 1; r.GroupOf(name) != 1; i++ {
		name = tenant(i)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
	defer cancel()
	if state, err := r.Read(ctx, name); err == nil {
		r.Fatalf("the old copy says that %s has %+v", name, state)
	}
	r.await("the status to name the old copy", func() bool {
		all, err := r.Status(r.Context())
		return err == nil && all[3].Detail == olddisk.ErrOldCopy.Error()
	})
	if accepted, err := r.AcceptLoss(r.Context()); err != nil || !slices.Equal(accepted, second) {
		r.Fatalf("accepting the loss gave %q: %v", accepted, err)
	}
	r.awaitUp()
	_, err := r.Read(r.Context(), name)
	must(r, err)
}

// copyUnderTheLastSeal finishes the second group's move, and can put back a copy that has every seal, and what prepare adds.
func (r *rig) copyUnderTheLastSeal(prepare func(owed []int)) (putBack func()) {
	m, err := slots.First(first).With(second)
	must(r, err)
	owed := m.Owed(1)
	m, err = m.Seal(owed, 0, 1)
	must(r, err)
	head := storagetest.Head(1, 0)
	head.Settings = m.Encode()
	r.tell(second, quorum.PublishOf(storage.SlotMapName, head))
	prepare(owed)
	putBack = r.copyGroup(second)
	for _, store := range second {
		r.stop(store)
	}
	for _, store := range second {
		r.wipe(store)
	}
	must(r, r.AddGroup(r.Context(), second))
	r.awaitUp()
	return putBack
}

func (r *rig) tell(group []string, q quorum.Request) {
	must(r, r.retry(r.Context(), func(ctx context.Context, _ *slots.Map) error {
		_, err := r.stores.race(ctx, group, headRequest(q))
		return err
	}))
}

func TestACopyOfAGroupFromBeforeItsSlotsCameIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	r.fill(0, 20)
	r.copyUnderTheLastSeal(func([]int) {})()
	r.wantRefused()
}

func TestAGroupThatMissedOnlyTheOpeningOfItsSlotsServes(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	r.copyUnderTheLastSeal(func(owed []int) {
		r.each(0, len(owed), func(_ context.Context, i int) error {
			r.tell(second, quorum.PublishOf(filledName(owed[i]), storagetest.Head(1, 0)))
			return nil
		})
	})()
	r.awaitUp()
	r.fill(0, 20)
}

func TestACopyOfAGroupFromBeforeSomeSlotsLeftIsRefused(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r := newRig(t, first, second, third)
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	putBack := r.copyGroup(second)
	r.fill(0, 20)
	must(t, r.AddGroup(t.Context(), third))
	r.awaitUp()
	putBack()
	r.wantRefused()
}

// A mover may have read the slot's heads under the seal, and would go on to open it without what the copy took meanwhile.
func TestACopyOfAGroupFromBeforeASealNeverServesThoseSlots(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	var sealed []int
	putBack := r.copyGroup(second)
	head, err := r.updateMap(t.Context(), func(m *slots.Map) (*slots.Map, error) {
		m, err := m.With(third)
		if err != nil {
			return nil, err
		}
		sealed = slices.DeleteFunc(m.Owed(2), func(slot int) bool { return m.Owner[slot] != 1 })
		return m.Seal(sealed, 1, 2)
	})
	must(t, err)
	for _, store := range second { // so that none serves the slots before the copy is back either
		r.await(store+" to take the seal", func() bool {
			_, err := ask(t.Context(), r.stores.peers, store, headRequest(quorum.PublishOf(storage.SlotMapName, head)))
			return err == nil
		})
	}
	name := tenant(0)
	for i := 1; !slices.Contains(sealed, slots.Of(name)); i++ {
		name = tenant(i)
	}

	prober := r.newClient("prober")
	var probing sync.WaitGroup
	var back atomic.Bool
	for _, store := range second {
		probing.Go(func() { // with no pause, since the moment is short
			for began := time.Now(); time.Since(began) < time.Minute; {
				wasBack := back.Load()
				_, err := ask(t.Context(), prober.stores.peers, store, headRequest(quorum.Request{Op: quorum.Read, Name: name}))
				if err == nil {
					t.Errorf("%s serves a sealed slot", store)
				}
				if err == nil || wasBack && errors.Is(err, errElsewhere) {
					return
				}
			}
			t.Errorf("%s doesn't have the seal again", store)
		})
	}
	putBack()
	back.Store(true)
	probing.Wait()
}
