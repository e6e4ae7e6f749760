package oldcopy

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/storage/storagetest"
)

// Package cluster has the tests that need a worker's enrolment, record or eras.

// bare returns a guard with no disk and no peers.
func bare(ctx context.Context, s storage.Storage) *Guard {
	g := &Guard{ctx: ctx, cfg: Config{Worker: "a", Storage: s, Cluster: new(worker)}, groups: oneGroup{}}
	g.marks, g.enrolments.byWorker = watermark.NewSet(g.groupOf, watermark.Mark{}, nil), map[string]lease.Version{}
	return g
}

func TestComparingManyMarksTakesAsLongAsOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := bare(t.Context(), storage.Intercept(memory.New(), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			time.Sleep(time.Second)
			return run(ctx)
		}))
		began := time.Now()
		_, err := g.checkEnrolments(t.Context(), map[string]lease.Version{"a": {}, "b": {}, "c": {Lease: 1}, "d": {}})
		if took := time.Since(began); took != time.Second || !errors.Is(err, storage.ErrWrongStorage) {
			t.Errorf("after %v: %v", took, err)
		}
		if _, kept := g.enrolments.all()["c"]; !kept {
			t.Error("the mark that storage fell short of is forgotten")
		}
	})
}

func TestACallAfterAnOutageOutlastsASharedReadThatWasLostInIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		g := bare(t.Context(), storage.Intercept(memory.New(), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			if calls.Add(1) == 1 {
				<-ctx.Done()
				return ctx.Err()
			}
			return run(ctx)
		}))
		m := watermark.Mark{Name: "far"}
		go func() { _ = g.find(t.Context(), m) }()
		time.Sleep(time.Second)
		must(t, g.find(t.Context(), m))
	})
}

func TestAnOutageOfTheFirstGroupHoldsUpOnlyItsOwnCalls(t *testing.T) {
	t.Parallel()
	f, dir, first := newFleet(t), t.TempDir(), &swappable{Storage: memory.New()}
	s := &twoGroups{Storage: first, later: memory.New()}
	w := f.start("a", dir, s)
	must(t, w.raise(t.Context(), storagetest.Head(1, 1)))
	w.stop()
	w = f.start("a", dir, s)
	must(t, w.call("near"))

	s.down[0].Store(true)
	eventually(t, "the outage is noticed", func() bool { return len(w.marks.InDoubt()) > 0 })
	must(t, w.call("far"))

	first.swapped.Store(true)
	s.down[0].Store(false)
	if err := w.callAfterOutage("near"); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the first call to an old copy after the outage gave %v", err)
	}
}

func TestAnIdleWorkerGoesByOthersMarksAfterAnOutage(t *testing.T) {
	t.Parallel()
	f, first := newFleet(t), &swappable{Storage: memory.New()}
	s := &twoGroups{Storage: first, later: memory.New()}
	busy, idle := f.start("busy", t.TempDir(), s), f.start("idle", t.TempDir(), s, "busy")
	must(t, errors.Join(busy.call("near"), idle.call("near"), busy.raise(t.Context(), storagetest.Head(1, 1))))

	s.down[0].Store(true)
	eventually(t, "the other worker's mark is in doubt", func() bool { return len(idle.marks.InDoubt()) >= 2 })
	first.swapped.Store(true)
	s.down[0].Store(false)
	if err := idle.callAfterOutage("near"); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the old copy gave %v", err)
	}
}

func TestIdleWorkersKnowTheNewestMarkOfOneThatTheyNeverAsk(t *testing.T) {
	t.Parallel()
	f, s := newFleet(t), &swappable{Storage: memory.New()}
	root, busy, idle := f.start("w0", t.TempDir(), s), f.start("w1", t.TempDir(), s, "w0"), f.start("w2", t.TempDir(), s, "w0")
	must(t, errors.Join(root.call("near"), busy.call("near"), idle.call("near"), busy.raise(t.Context(), storagetest.Head(1, 1))))
	eventually(t, "the mark has spread", func() bool { return len(idle.marks.Gossip(0)) > 0 })
	if _, err := idle.Storage().Claim(t.Context(), "near", 1); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the copy gave %v", err)
	}
}

func TestAWriteInALaterGroupCostsTheFirstOnlyAfterAMove(t *testing.T) {
	t.Parallel()
	s := newGroups()
	w := newFleet(t).open("a", t.TempDir(), s)
	for i, step := range []struct {
		name    string
		version uint64
		due     bool
	}{{"far", 1, true}, {"far", 1, false}, {"near", 1, true}, {"far", 2, true}, {"far", 2, false}} {
		s.version.Store(step.version)
		must(t, w.Storage().Publish(t.Context(), step.name, storagetest.Head(1, uint64(i))))
		if w.marks.TakeRaise() != step.due {
			t.Errorf("step %d: %+v", i, step)
		}
	}
}

func TestOnlyAFullRoundReadsWhatIsNotInDoubtAndItWarnsTheOthers(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	f, ctx, s := newFleet(t), t.Context(), &twoGroups{Storage: counted(memory.New(), &calls), later: counted(memory.New(), &calls)}
	full, other := f.open("a", t.TempDir(), s), f.open("b", t.TempDir(), s, "a")
	for _, w := range []*worker{full, other} {
		w.marks.Leave(watermark.Mark{Name: "far", Version: storagetest.Head(1, 1).Version}, 0)
	}
	if must(t, other.round(ctx, 1, false, false)); calls.Load() > 0 {
		t.Errorf("it made %d calls", calls.Load())
	}
	if err := full.judge(full.round(ctx, 0, true, false)); !errors.Is(err, storage.ErrWrongStorage) {
		t.Fatalf("the full round found %v", err)
	}
	eventually(t, "the other is warned", func() bool {
		other.tellParent(ctx)
		return len(other.marks.InDoubt()) > 0
	})
	if err := other.round(ctx, 0, false, false); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the other found %v", err)
	}
}

func TestSettlingAnOldHeadLeavesTheMarksAlone(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), newGroups()
	w := newFleet(t).open("a", t.TempDir(), s)
	must(t, s.later.Publish(ctx, "far-old", storagetest.Head(1, 1)))
	must(t, w.Storage().Publish(ctx, "far-new", storagetest.Head(1, 1)))
	_, err := storage.SettledHead(ctx, w.Storage(), "far-old")
	must(t, err)
	s.down[1].Store(true) // another caller's read fails between a read and its settling
	_ = w.call("far-old")
	s.down[1].Store(false)
	must(t, w.Storage().Publish(ctx, "far-old", storagetest.Head(1, 1), storage.Settling))
	if sought := w.marks.Sought(); len(sought) != 1 || sought[0].Name != "far-new" {
		t.Errorf("the marks are %v", sought)
	}
}

func TestGossipThatWaitedOnItsWayDisplacesNoLaterMark(t *testing.T) {
	t.Parallel()
	f, ctx, s := newFleet(t), t.Context(), newGroups()
	parent, child := f.open("a", t.TempDir(), s), f.open("b", t.TempDir(), s, "a")
	publish := func(w *worker, name string) { must(t, w.Storage().Publish(ctx, name, storagetest.Head(1, 1))) }
	newest := func() string {
		m, _ := parent.marks.Newest(1)
		return m.Name
	}
	publish(parent, "far-first")
	i := 0
	eventually(t, "the child's news counts", func() bool {
		i++
		publish(child, fmt.Sprint("far-", i))
		child.tellParent(ctx)
		return newest() != "far-first"
	})

	parent.cfg.Peers.Handle(peer.Mark, func(r *peer.Request) error { // as if it were paused
		publish(parent, "far-last")
		time.Sleep(100 * time.Millisecond)
		return parent.answer(r)
	})
	if child.exchange(ctx, "a"); newest() != "far-last" {
		t.Errorf("the newest mark is %s", newest())
	}
}

func TestAWorkerThatOnlyHeardOfAMarkStillKnowsItAfterRestarts(t *testing.T) {
	t.Parallel()
	f, dir, own, head := newFleet(t), t.TempDir(), newGroups(), storagetest.Head(2, 1)
	run := func(s storage.Storage, heard map[int]watermark.Aged) error {
		w := f.start("a", dir, s)
		defer w.stop()
		w.marks.Hear(heard, 0)
		return w.call("far-other")
	}
	must(t, own.Publish(t.Context(), "far", head))
	must(t, run(own, map[int]watermark.Aged{1: {Mark: watermark.Mark{Name: "far", Version: head.Version}}}))
	must(t, run(own, nil))
	if err := run(newGroups(), nil); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("an old copy gave %v", err)
	}
}
