package cluster

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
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

// switchable is storage that can be restored beneath a worker.
type switchable struct {
	storage.Storage
	now *atomic.Pointer[storage.Storage]
}

func (s switchable) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	return (*s.now.Load()).Read(ctx, name, opts...)
}

func TestAnOutageOfTheFirstGroupHoldsUpOnlyItsOwnCalls(t *testing.T) {
	dir, down, now := t.TempDir(), new([2]atomic.Bool), new(atomic.Pointer[storage.Storage])
	first := founded(t)
	work(t, dir, first, "x")
	old := copyOf(t, first)
	work(t, dir, first, "y")
	now.Store(&first)
	b, err := join(t, "a", dir).UseStorage(twoGroups{unchecked{switchable{first, now}}, memory.New(), down}, "")
	must(t, err)
	_, err = b.Storage().Read(t.Context(), "near")
	must(t, err)

	down[0].Store(true)
	for start := time.Now(); len(b.landmarks.InDoubt()) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the outage went unnoticed")
		}
	}
	_, err = b.Storage().Read(t.Context(), "far")
	must(t, err)

	now.Store(&old)
	down[0].Store(false)
	if err := readAfterOutage(t, b, "near"); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the first call to an old copy after the outage gave %v", err)
	}
}

func TestAnIdleWorkerGoesByOthersMarksAfterAnOutage(t *testing.T) {
	own, down, now := founded(t), new([2]atomic.Bool), new(atomic.Pointer[storage.Storage])
	now.Store(&own)
	var nodes []*Node
	var bindings []*Binding
	for _, name := range []string{"idle", "busy"} {
		n := join(t, name, t.TempDir())
		b, err := n.UseStorage(twoGroups{unchecked{switchable{own, now}}, memory.New(), down}, "")
		must(t, err)
		_, err = b.Storage().Read(t.Context(), "near")
		must(t, err)
		nodes, bindings = append(nodes, n), append(bindings, b)
	}
	old := copyOf(t, own)
	head := storagetest.Head(1, 1)
	must(t, own.Publish(t.Context(), enrolmentName("busy"), head))
	must(t, bindings[1].raise(t.Context(), head))
	nodes[0].change(func() { nodes[0].roster.announced(nodes[1].member()) })
	nodes[0].rebuild()

	down[0].Store(true)
	for start := time.Now(); len(bindings[0].landmarks.InDoubt()) < 2; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the other worker's mark was never put in doubt")
		}
	}
	now.Store(&old)
	down[0].Store(false)
	if err := readAfterOutage(t, bindings[0], "near"); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the old copy gave %v", err)
	}
}

// readAfterOutage passes over the failure of a shared read that began during the outage.
func readAfterOutage(t *testing.T, b *Binding, name string) error {
	for {
		if _, err := b.Storage().Read(t.Context(), name); !errors.Is(err, errDown) {
			return err
		}
	}
}

func TestACallAfterAnOutageOutlastsASharedReadThatWasLostInIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		losesFirst := storage.Intercept(memory.New(), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			if calls.Add(1) == 1 {
				<-ctx.Done()
				return ctx.Err()
			}
			return run(ctx)
		})
		b, one := &Binding{node: &Node{ctx: t.Context()}, storage: unchecked{losesFirst}}, olddisk.Landmark{Name: "far"}
		go func() { _ = b.find(t.Context(), one) }()
		time.Sleep(time.Second)
		must(t, b.find(t.Context(), one))
	})
}
