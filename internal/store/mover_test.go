package store

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"paddock/internal/base/peer/peertest"
	"paddock/internal/storage/storagetest"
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
		r.await(store+" to serve", func() bool { return r.report(store).Current })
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
	r.found()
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

// copyGroup returns a function that puts the copy back, and gives the rig a client that knows nothing later.
func (r *rig) copyGroup(group []string) (putBack func()) {
	r.found()
	restart := func(change func(dir string)) {
		for _, store := range group {
			r.stop(store)
		}
		for _, store := range group {
			change(r.path(store))
			r.start(store)
		}
	}
	restart(func(dir string) { must(r, os.CopyFS(dir+".copy", os.DirFS(dir))) })
	return func() {
		restart(func(dir string) { must(r, errors.Join(os.RemoveAll(dir), os.Rename(dir+".copy", dir))) })
		r.Client = r.newClient("later")
	}
}

func TestAGroupThatStorageHasForgottenIsAddedAgainOnlyWhenEmpty(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	putBack := r.copyGroup(first)
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	putBack()
	if err := r.AddGroup(t.Context(), second); !errors.Is(err, ErrBadGroup) || !strings.Contains(err.Error(), "empty directories") {
		t.Fatalf("adding it with its data: %v", err)
	}
	for _, store := range second {
		r.stop(store)
	}
	for _, store := range second {
		r.wipe(store)
	}
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
}

// The copy is from the start of the move, so nobody has to add the group again.
func TestNoSlotMovesIntoAHistoryThatWasGivenUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	_, numbers := firstBatch(t, 1)
	name := tenant(numbers[0])
	r.seal(nil)
	putBack := r.copyGroup(first)
	for _, store := range second {
		r.start(store)
	}
	r.awaitUp()
	must(t, r.Publish(t.Context(), name, storagetest.Head(9, 0)))
	putBack()
	must(t, r.Publish(t.Context(), name, storagetest.Head(2, 0)))
	for range 200 { // so that the map's lease passes that of the second group's copy
		r.seal(nil)
	}
	r.await("the move to end or be refused", func() bool {
		all, err := r.Status(t.Context())
		return err == nil && len(all) == 6 && (all[3].Owed == 0 || all[3].Detail == errAhead.Error())
	})
	if state, err := r.Read(t.Context(), name); err != nil || state.Head.Lease != 2 || r.GroupOf(name) != 0 {
		t.Fatalf("the tenant has %+v in group %d: %v", state, r.GroupOf(name), err)
	}
}

func TestAMoveNeverTakesAnotherFileOfTheSameNameForACopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	_, numbers := firstBatch(t, 1)
	name := tenant(numbers[0])
	r.plant(second, numbers)
	must(t, r.PutFile(t.Context(), name, 1, "1-a", content(2)))
	must(t, r.AddGroup(t.Context(), second))
	r.await("the move to end or fail", func() bool {
		return r.ReadMap(t.Context()) == nil && r.GroupOf(name) == 1 || r.report("d").Storage != 0 && r.report("d").Able && !r.report("d").Leads
	})
	got := make([]byte, len(content(2)))
	if err := r.ReadFile(t.Context(), name, "1-a", 0, got); err != nil || !bytes.Equal(got, content(2)) {
		t.Fatalf("the file has changed: %v", err)
	}
}
