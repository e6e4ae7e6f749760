package store

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"

	"paddock/internal/base/peer/peertest"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// firstBatch returns the slots that the second group takes first, and the numbers of some tenants in them.
func firstBatch(t *testing.T, tenants int) (batch, numbers []int) {
	m, err := slots.First(first).With(second)
	must(t, err)
	batch = m.Owed(1)[:slotsAtOnce]
	for i := 0; len(numbers) < tenants; i++ {
		if slices.Contains(batch, slots.Of(tenant(i))) {
			numbers = append(numbers, i)
		}
	}
	return batch, numbers
}

// plant gives stores a small file of each tenant, with no word to their peers.
func (r *rig) plant(stores []string, numbers []int) {
	for _, store := range stores {
		r.each(0, len(numbers), func(ctx context.Context, i int) error {
			q := movedFile(disk.FileKey(tenant(numbers[i]), "1-a"), content(0))
			_, err := ask(ctx, r.stores.peers, store, &q)
			return err
		})
	}
}

func (r *rig) mustHave(numbers []int) {
	r.Helper()
	r.each(0, len(numbers), func(ctx context.Context, i int) error {
		return r.ReadFile(ctx, tenant(numbers[i]), "1-a", 0, make([]byte, len(content(0))))
	})
}

// seal leaves the map as a mover does that dies under its first seal.
func (r *rig) seal(batch []int) {
	_, err := r.updateMap(r.Context(), func(m *slots.Map) (*slots.Map, error) {
		m, err := m.With(second)
		if err != nil {
			return nil, err
		}
		return m.Seal(batch, 0, 1)
	})
	must(r, err)
}

// copies counts the files that the second group's stores have been sent.
func (r *rig) copies() (n int) {
	for _, store := range second {
		families, err := r.registries[store].Gather()
		must(r, err)
		for _, family := range families {
			for _, m := range family.GetMetric() {
				if family.GetName() == "paddock_store_calls_total" && m.GetLabel()[0].GetValue() == opNames[opCopy] {
					n += int(m.GetCounter().GetValue())
				}
			}
		}
	}
	return n
}

func TestAMoveGetsPastFilesThatOnlyOneStoreTook(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	_, numbers := firstBatch(t, 600)
	for i, store := range first {
		r.plant([]string{store}, numbers[i*150:][:150])
	}
	r.plant(first[1:], numbers[450:])
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	r.mustHave(numbers[450:])
}

func TestASealedBatchIsNotCopiedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	batch, numbers := firstBatch(t, 100)
	r.plant(slices.Concat(first, second), numbers)
	before := r.copies()
	r.seal(batch)
	r.awaitUp()
	if again := r.copies() - before; again >= len(numbers) {
		t.Errorf("%d files were sent again", again)
	}
	r.mustHave(numbers)
}

func TestSlotsMoveThoughTheFirstNewStoreCannotReachTheOldGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	batch, numbers := firstBatch(t, 10)
	r.plant(first, numbers)
	r.stop("d")
	book := peertest.New(t)
	for _, store := range second[1:] {
		book.Route(store, r.addrs[store])
	}
	cut := book.Start("d")
	r.network.Route("d", cut.Addr())
	r.run(cut)
	r.seal(batch)
	r.awaitUp()
	r.mustHave(numbers)
}

// Two stores that can take no file never catch up with a third that has more. That must not stop what would give them room.
func TestStoresThatCannotCatchUpStillListDeleteAndGiveSlotsAway(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	_, numbers := firstBatch(t, 1)
	name := tenant(numbers[0])
	must(t, r.PutFile(t.Context(), name, 1, "1-b", nil))
	for _, store := range first {
		r.stop(store)
	}
	d, err := disk.Open(r.path("a"), "store a (group a,b,c; first group a,b,c)", slog.Default())
	must(t, err)
	d.DeleteFile(disk.FileKey(name, "1-b"), 0)
	must(t, errors.Join(d.PutFile(disk.FileKey(name, "1-a"), content(0)), d.Sync(), d.Close()))
	for _, store := range first[1:] {
		r.start(store)
		r.await("the directory to open", func() bool { return r.report(store).Group != nil })
		must(t, os.Remove(r.path(store, "packs")))
	}
	r.start("a")
	for _, store := range first[1:] {
		r.await("the deletion to arrive", func() bool {
			_, err := ask(t.Context(), r.stores.peers, store, fileRequest(opFetch, disk.FileKey(name, "1-b"), nil))
			return errors.Is(err, disk.ErrDeleted)
		})
	}
	if files, err := r.ListFiles(t.Context(), name); err != nil || len(files) != 1 {
		t.Fatalf("listed %v: %v", files, err)
	}
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp() // the file has left, so they lack nothing
	r.mustHave(numbers)
}
