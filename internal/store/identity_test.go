package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/storage"
	"paddock/internal/store/slots"
)

func TestALaterGroupOnEmptyDirectoriesAnswersNothing(t *testing.T) {
	r := newRig(t, first, second)
	r.found()
	r.Bind(rigID)
	r.fill(0, 20)
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()

	restart := func(between func(dir string) error) {
		for _, store := range second {
			r.stop(store)
			must(t, between(r.path(store)))
		}
		for _, store := range second {
			r.start(store)
		}
	}
	restart(func(dir string) error { return os.Rename(dir, dir+".own") })
	for i := range 20 {
		moved := r.known.Load().Owner[slots.Of(tenant(i))] == 1
		if _, err := r.Read(t.Context(), tenant(i)); errors.Is(err, storage.ErrWrongStorage) != moved {
			t.Fatalf("%s (in the second group: %v): %v", tenant(i), moved, err)
		}
	}
	all, err := r.Status(t.Context())
	must(t, err)
	if !slices.ContainsFunc(all, func(s NodeStatus) bool { return s.State == Misplaced }) {
		t.Errorf("the status is %+v", all)
	}
	restart(func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".own", dir)) })
	r.check(20)
}

// newEmptiedRig has lost the directories of its second group, whose stores all know that.
func newEmptiedRig(t *testing.T) (r *rig, putBack func()) {
	r = newRig(t, first, second)
	r.fill(0, 20)
	putBack = r.copyGroup(first)
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	r.unmount(second...)
	for _, store := range second {
		r.start(store)
	}
	for _, store := range second {
		r.await(store+" to miss its group's slots", func() bool { return r.report(store).Emptied })
	}
	return r, putBack
}

func TestAStoreIsNoLongerMisplacedOnceItsPeersHaveTheirDirectories(t *testing.T) {
	t.Parallel()
	r, _ := newEmptiedRig(t)
	r.stop("e")
	r.remount("d")
	r.remount("e")
	r.await("the third store to join", func() bool { return r.report("f").Storage != 0 })
	if r.report("f").Emptied {
		t.Fatal("it is still misplaced")
	}
	r.awaitUp()
	r.check(20)
}

func TestAnEmptiedGroupThatStorageHasForgottenCanBeAddedAgain(t *testing.T) {
	t.Parallel()
	r, putBack := newEmptiedRig(t)
	putBack()
	for _, store := range second {
		r.await(store+" to see that it is in no map", func() bool { got := r.report(store); return got.Current && !got.Emptied })
	}
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	r.check(20)
}

func TestAStoreRefusesAnotherClustersDirectory(t *testing.T) {
	t.Parallel()
	r := newFoundedRig(t)
	r.stop("a")
	peers := r.network.Start("a")
	err := Run(t.Context(), Config{Cluster: rigID + 1, First: first, Dir: r.path("a"), Peers: peers, Metrics: prometheus.NewRegistry()})
	if err == nil || !strings.Contains(err.Error(), rigID.String()) {
		t.Errorf("got %v", err)
	}
	must(t, peers.Close())
	r.start("a")
	r.awaitUp()
	r.check(1)
}
