package cluster

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

// twoGroups keeps the tenant "far" in a second group, which may be down.
type twoGroups struct {
	unchecked
	later storage.Storage
	down  *atomic.Bool
}

func (twoGroups) ReadMap(context.Context) error { return nil }

func (twoGroups) GroupOf(name string) int { return strings.Count(name, "far") }

func (g twoGroups) of(name string) storage.Storage {
	return []storage.Storage{g.unchecked, g.later}[g.GroupOf(name)]
}

func (g twoGroups) Read(ctx context.Context, name string) (storage.State, error) {
	if g.down.Load() && g.GroupOf(name) > 0 {
		return storage.State{}, errors.New("down")
	}
	return g.of(name).Read(ctx, name)
}

func (g twoGroups) Publish(ctx context.Context, name string, head lease.Head) error {
	return g.of(name).Publish(ctx, name, head)
}

func TestAnOldCopyOfALaterGroupIsRefused(t *testing.T) {
	dir, first, own, old, down := t.TempDir(), memory.New(), memory.New(), memory.New(), new(atomic.Bool)
	run := func(later storage.Storage, use func(*Node, *Binding)) {
		n, err := Join(config("a", dir))
		must(t, err)
		defer n.Close()
		b, err := n.UseStorage(twoGroups{unchecked{first}, later, down}, "")
		must(t, err)
		use(n, b)
	}
	read := func(b *Binding, name string) error {
		_, err := b.Storage().Read(t.Context(), name)
		return err
	}
	must(t, old.Publish(t.Context(), "far", storagetest.Head(1, 1)))
	run(own, func(n *Node, b *Binding) {
		<-open(t, n, b.Storage()).Enrolled()
		must(t, b.Storage().Publish(t.Context(), "far", storagetest.Head(2, 1)))
	})
	down.Store(true)
	run(old, func(_ *Node, b *Binding) {
		must(t, read(b, "near"))
		down.Store(false)
		if err := read(b, "far"); !errors.Is(err, storage.ErrWrongStorage) || b.Wrong() == nil {
			t.Errorf("the old group gave %v, and the verdict is %v", err, b.Wrong())
		}
	})
	run(own, func(_ *Node, b *Binding) { must(t, read(b, "far")) })
}
