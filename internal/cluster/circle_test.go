package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/peer"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

func TestNoWorkerTradesMarksWithManyAndNewsReachesAllInFewSteps(t *testing.T) {
	t.Parallel()
	for workers, depth := range map[int]int{1: 0, 33: 1, 34: 2, 1057: 2} {
		view := &View{}
		for i := range workers {
			view.Members = append(view.Members, Member{Name: fmt.Sprintf("w%04d", i), Role: Worker})
		}
		circles, callers := map[string]*circle{}, map[string]int{}
		for _, m := range view.Members {
			c := circleOf(view, m.Name)
			circles[m.Name] = c
			for _, other := range append(c.some(workers), c.parent) {
				callers[other]++
			}
		}
		for name, c := range circles {
			steps, root := 0, name
			for ; c.parent != ""; steps++ {
				if root, c = c.parent, circles[c.parent]; c.relays != (c.parent != "") {
					t.Fatalf("of %d, the parent %s has %+v", workers, root, c)
				}
			}
			if root != "w0000" || steps > depth || callers[name] > 2*fanOut {
				t.Fatalf("of %d, %s is %d steps below %s, and has %d callers", workers, name, steps, root, callers[name])
			}
		}
	}
}

// counted returns storage that counts its calls.
func counted(s storage.Storage, calls *atomic.Int64) storage.Storage {
	return storage.Intercept(s, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		calls.Add(1)
		return run(ctx)
	})
}

// unwatched returns a binding that looks at storage only when it is told to.
func unwatched(t *testing.T, name string, s storage.Bindable) *Binding {
	b := &Binding{node: join(t, name, t.TempDir()), storage: s, labelled: true}
	must(t, b.loadMark(nil))
	b.confirmed.Store(true)
	return b
}

type remapped struct {
	twoGroups
	version *uint64
}

func (s remapped) MapVersion() uint64 { return *s.version }

func TestAWriteInALaterGroupCostsTheFirstOnlyAfterAMove(t *testing.T) {
	t.Parallel()
	var version uint64
	b := unwatched(t, "a", remapped{twoGroups{unchecked{founded(t)}, memory.New(), new([2]atomic.Bool)}, &version})
	for i, step := range []struct {
		name    string
		version uint64
		owed    bool
	}{{"far", 1, true}, {"far", 1, false}, {"near", 1, true}, {"far", 2, true}, {"far", 2, false}} {
		version = step.version
		must(t, b.Storage().Publish(t.Context(), step.name, storagetest.Head(1, uint64(i))))
		if b.marks.owed.Swap(false) != step.owed {
			t.Errorf("step %d: %+v", i, step)
		}
	}
}

func TestOnlyALookoutReadsWhatIsNotInDoubtAndItWarnsTheOthers(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	ctx, s := t.Context(), twoGroups{unchecked{counted(founded(t), &calls)}, counted(memory.New(), &calls), new([2]atomic.Bool)}
	lookout, other := unwatched(t, "a", s), unwatched(t, "b", s)
	other.node.change(func() { other.node.roster.announced(lookout.node.member()) })
	other.node.rebuild()
	for _, b := range []*Binding{lookout, other} {
		b.landmarks.Leave(olddisk.Landmark{Name: "far", Version: storagetest.Head(1, 1).Version}, 0)
		b.node.term.readAt.Store(int64(clock.Uptime() + time.Hour))
	}
	if must(t, other.look(ctx, 1, false, false)); calls.Load() > 0 {
		t.Errorf("it made %d calls", calls.Load())
	}
	if err := lookout.judge(lookout.look(ctx, 0, true, false)); !errors.Is(err, storage.ErrWrongStorage) {
		t.Fatalf("the lookout found %v", err)
	}
	for start := time.Now(); len(other.landmarks.InDoubt()) == 0 && time.Since(start) < time.Minute; {
		other.tellParent(ctx)
	}
	if err := other.look(ctx, 0, false, false); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the other found %v", err)
	}
}

func TestSettlingAnOldHeadLeavesTheLandmarksAlone(t *testing.T) {
	t.Parallel()
	ctx, later := t.Context(), memory.New()
	s := twoGroups{unchecked{founded(t)}, later, new([2]atomic.Bool)}
	b := unwatched(t, "a", s)
	must(t, later.Publish(ctx, "far-old", storagetest.Head(1, 1)))
	must(t, b.Storage().Publish(ctx, "far-new", storagetest.Head(1, 1)))
	_, err := storage.SettledHead(ctx, b.Storage(), "far-old")
	must(t, err)
	s.down[1].Store(true) // another caller's read fails between a read and its settling
	_, _ = b.Storage().Read(ctx, "far-old")
	s.down[1].Store(false)
	must(t, b.Storage().Publish(ctx, "far-old", storagetest.Head(1, 1), storage.Settling))
	if sought := b.landmarks.Sought(); len(sought) != 1 || sought[0].Name != "far-new" {
		t.Errorf("the landmarks are %v", sought)
	}
}

func TestARumourThatWaitedOnItsWayDisplacesNoLaterLandmark(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), twoGroups{unchecked{founded(t)}, memory.New(), new([2]atomic.Bool)}
	parent, child := unwatched(t, "a", s), unwatched(t, "b", s)
	child.node.change(func() { child.node.roster.announced(parent.node.member()) })
	child.node.rebuild()
	publish := func(b *Binding, name string) { must(t, b.Storage().Publish(ctx, name, storagetest.Head(1, 1))) }
	newest := func() string {
		one, _ := parent.landmarks.Newest(1)
		return one.Name
	}
	publish(parent, "far-first")
	for i, start := 0, time.Now(); newest() == "far-first"; i++ {
		if time.Since(start) > time.Minute {
			t.Fatal("the child's news never counted")
		}
		publish(child, fmt.Sprint("far-", i))
		child.tellParent(ctx)
	}

	parent.node.peers.Handle(peer.Mark, func(r *peer.Request) error { // as if it were paused
		publish(parent, "far-last")
		time.Sleep(100 * time.Millisecond)
		return parent.tellMark(r)
	})
	if child.exchange(ctx, "a"); newest() != "far-last" {
		t.Errorf("the newest landmark is %s", newest())
	}
}

func TestAWorkerThatOnlyHeardOfALandmarkStillKnowsItAfterRestarts(t *testing.T) {
	t.Parallel()
	ctx, dir, first, own := t.Context(), t.TempDir(), founded(t), memory.New()
	run := func(later storage.Storage, use func(*Binding) error) error {
		n, err := Join(config("a", dir))
		must(t, err)
		defer n.Close()
		b, err := n.UseStorage(twoGroups{unchecked{first}, later, new([2]atomic.Bool)}, "")
		must(t, err)
		return use(b)
	}
	read := func(b *Binding) error {
		_, err := b.Storage().Read(ctx, "far-other")
		return err
	}
	head := storagetest.Head(2, 1)
	must(t, own.Publish(ctx, "far", head))
	must(t, run(own, func(b *Binding) error {
		b.landmarks.Hear(map[int]olddisk.Rumour{1: {Landmark: olddisk.Landmark{Name: "far", Version: head.Version}}}, 0)
		return read(b)
	}))
	must(t, run(own, read))
	if err := run(memory.New(), read); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("an old copy gave %v", err)
	}
}

func TestANoteTakesOneCallAndNeverLowersARivals(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	ctx, l := t.Context(), label{Worker: "a"}
	b := unwatched(t, "a", unchecked{counted(founded(t), &calls)})
	first := b.noteLog(ctx, l, lease.Head{}, 10)
	calls.Store(0)
	second, made := b.noteLog(ctx, l, first, 20), calls.Load()
	rival := b.noteLog(ctx, l, lease.Head{}, 40)
	got := []uint64{notedOffset(first), notedOffset(second), notedOffset(rival), notedOffset(b.noteLog(ctx, l, second, 30))}
	stored, err := b.readNote(ctx, l)
	if must(t, err); !slices.Equal(got, []uint64{10, 20, 40, 40}) || stored != 40 || made != 1 {
		t.Errorf("the notes were %v, storage has %d, and the second took %d calls", got, stored, made)
	}
}

func TestARecentRecordCostsNoReadAndIsNeverOlderThanPromised(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	s := memory.New()
	r := &Records{node: join(t, "a", t.TempDir()), storage: counted(s, &calls), turn: make(chan struct{}, 1)}
	r.record.publish(&Record{})
	remove(t, open(t, join(t, "b", t.TempDir()), s), "x")
	for _, age := range []time.Duration{-time.Hour, RecentFor} {
		r.readAt.Store(new(time.Now().Add(-age)))
		record, err := r.Recent(t.Context())
		if must(t, err); (len(record.Removed) > 0) != (age > 0) || (calls.Load() > 0) != (age > 0) {
			t.Errorf("%v after a read, it made %d calls and has %q", age, calls.Load(), record.Removed)
		}
	}
}
