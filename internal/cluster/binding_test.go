package cluster

import (
	"errors"
	"testing"

	"paddock/internal/base/clusterid"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

// founded returns storage of the cluster that [config] names.
func founded(t *testing.T) storage.Storage {
	return storagetest.Found(t, memory.New(), storagetest.Cluster)
}

func identityOf(t *testing.T, s storage.Storage) storage.ID {
	t.Helper()
	identity, err := storage.ReadIdentity(t.Context(), s)
	must(t, err)
	return identity.ID()
}

// The worker has no coordinators, and hears of no other worker.
func TestANewDirectoryTakesOnlyItsClustersStorage(t *testing.T) {
	ofFirstRelease, reserved := memory.New(), memory.New()
	_, err := storage.Reserve(t.Context(), reserved)
	must(t, errors.Join(err, ofFirstRelease.Publish(t.Context(), enrolmentName("new"), storagetest.Head(1, 1))))
	for what, other := range map[string]storage.Storage{
		"empty": memory.New(), "reserved": reserved, "0.1's": ofFirstRelease, "another cluster's": storagetest.Found(t, memory.New(), clusterid.Draw()),
	} {
		dir, before := t.TempDir(), identityOf(t, other)
		n := join(t, "new", dir)
		b, err := n.UseStorage(unchecked{other}, "")
		must(t, err)
		_, err = b.Storage().Read(t.Context(), "acme")
		if l, _ := readLabel(dir); !errors.Is(err, storage.ErrWrongStorage) || l.Storage != 0 || n.member().Up() || identityOf(t, other) != before {
			t.Errorf("%s storage gave %v and has the identity %v; the label is %+v, and the worker %s", what, err, identityOf(t, other), l, n.member().State)
		}
	}
}

func TestAWorkerThatStartedBeforeTheFoundingGoesOnAfterIt(t *testing.T) {
	s, n := memory.New(), join(t, "new", t.TempDir())
	b, err := n.UseStorage(unchecked{s}, "")
	must(t, err)
	call := func() error { _, err := b.Storage().Read(t.Context(), "acme"); return err }
	if err := call(); !errors.Is(err, storage.ErrWrongStorage) {
		t.Fatal(err)
	}
	storagetest.Found(t, s, storagetest.Cluster)
	_, err = s.Claim(t.Context(), storage.IdentityName, 100) // by a repeated founding that was cut off
	if err = errors.Join(err, call()); err != nil || b.Wrong() != nil || !n.member().Up() {
		t.Errorf("got %v and %v, and the worker is %s", err, b.Wrong(), n.member().State)
	}
}
