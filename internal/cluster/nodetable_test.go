package cluster

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/health"
)

func workers(n int) (members []Member) {
	for i := range n {
		members = append(members, Member{Name: fmt.Sprint("w", i), Role: Worker, State: Up})
	}
	return members
}

func countDown(r *nodeTable) (down int) {
	for _, m := range r.members {
		if !m.Up() {
			down++
		}
	}
	return down
}

// Sessions that lose their coordinator together expire over one renewal period.
func TestExpiriesCountUnlessHalfComeTogether(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := workers(rapid.IntRange(3, 40).Draw(t, "members"))
		lost := members[:rapid.IntRange(1, len(members)).Draw(t, "lost")]
		start, r := time.Second, newNodeTable(members, health.New("self", nil))
		for i, m := range lost {
			now := start + renewEvery*time.Duration(i)/time.Duration(len(lost))
			r.expired(m.Name, now)
			r.settle(now)
		}
		want := len(lost)
		if 2*len(lost) >= len(members) {
			want = 0
		}
		for now := start + renewEvery; now < start+health.MassGrace; now += time.Second / 2 {
			r.settle(now)
		}
		if got := countDown(r); got != want {
			t.Fatalf("%d are down, want %d", got, want)
		}
		r.settle(start + health.MassGrace + renewEvery)
		if countDown(r) != len(lost) {
			t.Fatalf("in the end %d are down, want %d", countDown(r), len(lost))
		}
	})
}

func TestAFreshCoordinatorGivesNodesTimeToRegister(t *testing.T) {
	members, start := workers(6), time.Second
	r := newNodeTable(members[:5], health.New("self", nil))
	r.reset(members[:4], members, start)
	r.settle(start + freshGrace/2)
	if !r.members["w4"].Up() || r.members["w5"].Up() {
		t.Errorf("w4 was up, and w5 is known only from the past: %v", r.members)
	}
	r.settle(start + freshGrace)
	if r.members["w4"].Up() {
		t.Error("w4 never registered, and is still up")
	}
}

func TestWishesShapeTheList(t *testing.T) {
	members := workers(3)
	list := newNodeTable(members, health.New("self", nil)).list(members[0], &Record{Removed: []string{"w1"}, Draining: []string{"w2"}})
	if len(list) != 2 || list[0].State != Up || list[1].Name != "w2" || list[1].State != Draining {
		t.Errorf("got %v", list)
	}
}

func TestHearsayChangesNoKnownMemberAndMustBeBorneOut(t *testing.T) {
	all := workers(8)
	r := newNodeTable(all[:6], health.New("self", nil))
	stale := all[0]
	stale.Addr = "elsewhere"
	r.heardOf([]Member{stale, all[6], all[7]}, 0)
	if !r.members["w0"].equal(all[0]) || len(r.members) != len(all) || countDown(r) != 0 {
		t.Fatalf("it holds %+v", r.members)
	}
	r.announced(all[6])
	r.settle(freshGrace)
	if r.members["w7"].Up() || countDown(r) != 1 {
		t.Errorf("with a coordinator it holds %+v", r.members)
	}
}
