package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

// vanishing is storage that gives way to another after its first read. The write that comes next is lost.
type vanishing struct {
	storage.Storage // the other
	first           storage.Storage
	calls           *atomic.Int64
}

func (s vanishing) Read(ctx context.Context, name string) (storage.State, error) {
	if s.calls.Add(1) == 1 {
		return s.first.Read(ctx, name)
	}
	return s.Storage.Read(ctx, name)
}

func (s vanishing) Publish(ctx context.Context, name string, head lease.Head) error {
	if s.calls.Add(1) == 2 {
		return errors.New("the stores are restarting")
	}
	return s.Storage.Publish(ctx, name, head)
}

// hearOf gives n a live view with these members.
func hearOf(n *Node, members ...Member) {
	n.change(func() {
		n.live = true
		for _, m := range members {
			n.roster.announced(m)
		}
	})
	n.rebuild()
}

func identityOf(t *testing.T, s storage.Storage) storage.ID {
	t.Helper()
	identity, err := storage.ReadIdentity(t.Context(), s)
	must(t, err)
	return identity.ID
}

func identified(t *testing.T) storage.Storage {
	s := memory.New()
	_, err := storage.Identify(t.Context(), s)
	must(t, err)
	return s
}

func TestANewDirectoryTakesNoStorageThatIsSwappedInAsItBinds(t *testing.T) {
	for what, other := range map[string]storage.Storage{"empty": memory.New(), "another cluster's": identified(t)} {
		own, before := identified(t), identityOf(t, other)
		n := join(t, "new", t.TempDir())
		hearOf(n, Member{Name: "old", Role: Worker, State: Up, Storage: identityOf(t, own)})
		b, err := n.UseStorage(unchecked{vanishing{other, own, new(atomic.Int64)}}, "")
		must(t, err)
		if _, err = b.Storage().Read(t.Context(), "acme"); !errors.Is(err, storage.ErrWrongStorage) || n.member().Storage != 0 {
			t.Errorf("%s storage gave %v, and the directory belongs to %v", what, err, n.member().Storage)
		}
		if after := identityOf(t, other); after != before {
			t.Errorf("%s storage got the identity %v", what, after)
		}
	}
}

// uninformed binds a new directory whose coordinators don't answer.
func uninformed(t *testing.T, s storage.Storage) *Binding {
	c := config("new", t.TempDir())
	c.Coordinators = []string{"absent"}
	n, err := Join(c)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	b, err := n.UseStorage(unchecked{s}, "")
	must(t, err)
	return b
}

func TestOnlyEmptyStorageWaitsForTheCoordinators(t *testing.T) {
	empty, ofFirstRelease := memory.New(), memory.New()
	must(t, ofFirstRelease.Publish(t.Context(), enrolmentName("old"), storagetest.Head(1, 1)))
	for _, s := range []storage.Storage{identified(t), ofFirstRelease} {
		must(t, uninformed(t, s).confirm(t.Context()))
	}
	b := uninformed(t, empty)
	if err := b.confirm(t.Context()); !errors.Is(err, errUnsureOfEmpty) || identityOf(t, empty) != 0 || b.Wrong() != nil {
		t.Errorf("empty storage gave %v and got the identity %v, and the verdict is %v", err, identityOf(t, empty), b.Wrong())
	}
}

func TestEmptyStorageWaitsForWorkersToRegisterWithCoordinatorsThatWereDown(t *testing.T) {
	b := uninformed(t, memory.New())
	b.unsureUntil = time.Now().Add(time.Hour)
	b.node.stop() // or its session would take the view back
	b.node.tasks.Wait()
	hearOf(b.node)
	if err := b.bind(t.Context()); !errors.Is(err, errUnsureOfEmpty) {
		t.Errorf("a fresh view gave %v", err)
	}
	b.unsureUntil = time.Now()
	must(t, b.bind(t.Context()))
}
