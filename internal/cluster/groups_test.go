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

var errDown = errors.New("down")

// twoGroups keeps the tenant "far" in a second group.
type twoGroups struct {
	unchecked
	later storage.Storage
	down  *[2]atomic.Bool // by group
}

func (twoGroups) ReadMap(context.Context) error { return nil }

func (twoGroups) MapVersion() uint64 { return 1 }

func (twoGroups) GroupOf(name string) int { return strings.Count(name, "far") }

func (g twoGroups) of(name string) storage.Storage {
	return []storage.Storage{g.unchecked, g.later}[g.GroupOf(name)]
}

func (g twoGroups) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if g.down[g.GroupOf(name)].Load() {
		return storage.State{}, errDown
	}
	return g.of(name).Read(ctx, name, opts...)
}

func (g twoGroups) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	return g.of(name).Publish(ctx, name, head, opts...)
}

func TestAnOldCopyOfALaterGroupIsRefused(t *testing.T) {
	dir, first, own, old, down := t.TempDir(), founded(t), memory.New(), memory.New(), new([2]atomic.Bool)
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
	down[1].Store(true)
	run(old, func(_ *Node, b *Binding) {
		must(t, read(b, "near"))
		down[1].Store(false)
		if err := readAfterOutage(t, b, "far"); !errors.Is(err, storage.ErrWrongStorage) || b.Wrong() == nil {
			t.Errorf("the old group gave %v, and the verdict is %v", err, b.Wrong())
		}
	})
	run(own, func(_ *Node, b *Binding) { must(t, read(b, "far")) })
}

// readAfterOutage passes over the failure of a shared read that began during the outage.
func readAfterOutage(t *testing.T, b *Binding, name string) error {
	for {
		if _, err := b.Storage().Read(t.Context(), name); !errors.Is(err, errDown) {
			return err
		}
	}
}
