package store

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// secrets are the random texts of one tenant: one in a file, and one in the head of its key.
type secrets struct{ name, inFile, inKey string }

func (s secrets) keyName() string { return storage.KeyPrefix + s.name + ".1" }

func keyHead(n lease.Number, settings string) lease.Head {
	return lease.Head{Version: lease.Version{Lease: n}, Tenant: lease.TenantID{1}, Deleted: settings == "", Content: lease.Content{Settings: []byte(settings)}}
}

// plantSecrets returns once all the stores of the group have them on disk.
func (r *rig) plantSecrets(name string, group []string) secrets {
	s := secrets{name, rand.Text(), rand.Text()}
	must(r, r.PutFile(r.Context(), name, 1, "1-a", []byte(s.inFile)))
	must(r, r.Publish(r.Context(), s.keyName(), keyHead(1, s.inKey)))
	for _, store := range group {
		r.await(store+" to have the secrets", func() bool {
			return r.stat(store, name) == nil && len(storagetest.FilesWith(r, r.path(store), s.inKey)) > 0
		})
	}
	return s
}

func (r *rig) filesWith(store string, s secrets) []string {
	return append(storagetest.FilesWith(r, r.path(store), s.inFile), storagetest.FilesWith(r, r.path(store), s.inKey)...)
}

// stat says whether one store has a tenant's file, its mark, or neither.
func (r *rig) stat(store, name string) error {
	_, err := ask(r.Context(), r.stores.peers, store, fileRequest(opFetch, disk.FileKey(name, "1-a"), nil))
	return err
}

func (r *rig) awaitNoTrace(stores []string, name string) {
	r.Helper()
	for _, store := range stores {
		r.await(store+" to forget the file of "+name, func() bool { return errors.Is(r.stat(store, name), storage.ErrNoFile) })
	}
}

// withShortMarks has two groups, of which the second gives up a few slots at the weight that it returns. The tenant is in one of those.
func withShortMarks(t *testing.T) (r *rig, weight int, leaving string) {
	r, weight = withGroups(t, 0, first, second), 95
	r.markLife = time.Second
	r.all(slices.Concat(first, second), func(store string) { r.stop(store); r.start(store) })
	r.awaitUp()
	next, err := r.known.Load().Weigh(1, weight)
	must(t, err)
	for i := 0; ; i++ {
		if r.GroupOf(tenant(i)) == 1 && slices.Contains(next.Owed(0), slots.Of(tenant(i))) {
			return r, weight, tenant(i)
		}
	}
}

func TestAStoreThatMissesASlotsWholeAbsenceErasesWhatWasDeletedMeanwhile(t *testing.T) {
	r, weight, name := withShortMarks(t)
	stays := tenant(r.tenantIn(0))
	s := r.plantSecrets(name, second)
	r.plantSecrets(stays, first)
	r.stop("f")
	r.weigh(1, weight)
	r.awaitNoTrace(second[:2], name)
	must(t, r.Publish(t.Context(), s.keyName(), keyHead(2, "")))
	for _, name := range []string{name, stays} {
		must(t, r.DeleteFiles(t.Context(), name, 1, []string{"1-a"}))
	}
	r.awaitNoTrace(first, stays) // which shows that both marks are old enough to go

	r.weigh(1, DefaultWeight)
	r.awaitOwned(1, func(int) bool { return r.known.Load().AtRest() })
	r.start("f")
	r.awaitUp()
	if r.stat("f", name) == nil {
		t.Fatal("the store has kept the deleted file")
	}
	for _, other := range second[:2] { // so that the store that was away is in the quorum
		r.stop(other)
		if state, err := r.Read(t.Context(), s.keyName()); err != nil || !state.Head.Deleted {
			t.Fatalf("the shredded key has %+v: %v", state, err)
		}
		r.start(other)
		r.awaitUp()
	}
	r.awaitNoTrace(slices.Concat(first, second), name)
	r.stop("f")
	r.inDirectory("f", func(d *disk.Disk) { must(t, d.Erase(t.Context())) }) // as it would within 20 s
	if left := r.filesWith("f", s); len(left) > 0 {
		t.Errorf("the secrets are still in %v", left)
	}
}

func TestADrainedStoreSaysSoOnlyOnceItsDiskHasNothing(t *testing.T) {
	r := withGroups(t, 0, first, second)
	s := r.plantSecrets(tenant(r.tenantIn(1)), second)
	wantErased := func(store string) {
		t.Helper()
		r.await(store+" to be vacated", func() bool { return r.report(store).Vacated })
		if r.stop(store); len(r.filesWith(store, s)) > 0 {
			t.Fatalf("the secrets are still in %v", r.filesWith(store, s))
		}
		r.start(store)
	}
	r.stop("f")
	must(t, os.CopyFS(r.path("copy"), os.DirFS(r.path("f"))))
	r.start("f")
	r.awaitUp()
	r.stop("f")
	r.weigh(1, 0)
	r.awaitOwned(1, func(n int) bool { return n == 0 })
	wantErased("e")

	// An old disk has its peers compare all their heads with its own, and so take those that they had forgotten.
	must(t, errors.Join(os.RemoveAll(r.path("f")), os.Rename(r.path("copy"), r.path("f"))))
	r.start("f")
	r.await("f to be vacated", func() bool { return r.report("f").Vacated })
	r.awaitUp()
	wantErased("d")
}

func TestAStoreThatHasMissedATombstoneIsNamed(t *testing.T) {
	r := withGroups(t, 0, first)
	s := r.plantSecrets("acme", first)
	r.stop(first[1])
	must(t, r.Publish(t.Context(), s.keyName(), keyHead(2, "")))
	r.await("only the stopped store to be named", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		return slices.Equal(r.WithoutTombstone(ctx, s.keyName()), first[1:2])
	})
	r.start(first[1])
	if lacking := r.WithoutTombstone(t.Context(), s.keyName()); len(lacking) > 0 {
		t.Errorf("once it is back: %q", lacking)
	}
}
