package cluster

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"paddock/internal/base/health"
)

func TestSlowWorkersLeaveTwoThirdsAtWorkInTwoDomains(t *testing.T) {
	random, evictions := rand.New(rand.NewPCG(1, 1)), 0
	for range 2000 {
		members := make([]Member, 1+random.IntN(12))
		for i := range members {
			members[i] = Member{Name: fmt.Sprint(i), Role: Worker, Domain: fmt.Sprint(random.IntN(3)), State: []State{Up, Up, Up, Up, Drained, Down}[random.IntN(6)]}
			if random.IntN(2) == 0 {
				members[i].Slow, members[i].SlowTurn = "slow", random.Uint64N(100)
			}
		}
		takeOutSlow(members)
		count, domains := map[State]int{}, map[string]bool{}
		for _, m := range members {
			count[m.State]++
			if m.State == Up {
				domains[m.Domain] = true
			}
			if m.State == Slow && m.Slow == "" {
				t.Fatalf("a worker that is well is out: %+v", members)
			}
		}
		evictions += count[Slow]
		if count[Slow] > 0 && (3*count[Up] < 2*(len(members)-count[Down]) || len(domains) < 2) {
			t.Fatalf("too many are out: %+v", members)
		}
	}
	if evictions < 500 {
		t.Errorf("only %d went out", evictions)
	}
}

func TestAWorkerThatIsOutStaysOutWhenAnotherTurnsSlow(t *testing.T) {
	members := []Member{
		{Name: "a", Role: Worker, State: Up, Domain: "a", Slow: "later", SlowTurn: 2},
		{Name: "b", Role: Worker, State: Up, Domain: "b", Slow: "earlier", SlowTurn: 1},
		{Name: "c", Role: Worker, State: Up, Domain: "c"},
	}
	takeOutSlow(members)
	if members[0].State != Up || members[1].State != Slow {
		t.Errorf("%+v", members)
	}
}

func TestALargeFleetKeepsNineTenthsAtWork(t *testing.T) {
	for workers, want := range map[int]int{30: 10, 60: 10, 1000: 100} {
		members := make([]Member, workers)
		for i := range members {
			members[i] = Member{Name: fmt.Sprint(i), Role: Worker, State: Up, Domain: fmt.Sprint(i), Slow: "overloaded", SlowTurn: 1}
		}
		takeOutSlow(members)
		if out := len(slices.DeleteFunc(members, func(m Member) bool { return m.State != Slow })); out != want {
			t.Errorf("%d of %d slow workers are out, not %d", out, workers, want)
		}
	}
}

func TestAWorkerThatCrawlsTakesThePlaceOfOneThatIsOnlySlow(t *testing.T) {
	members := []Member{
		{Name: "a", Role: Worker, State: Up, Domain: "a", Slow: "earlier", SlowTurn: 1},
		{Name: "b", Role: Worker, State: Up, Domain: "b"},
		{Name: "c", Role: Worker, State: Up, Domain: "c"},
	}
	n := &Node{config: Config{Logger: slog.New(slog.DiscardHandler)}, session: new(session), self: members[1]}
	n.view.publish(&View{Live: true, Members: members})
	for _, crawling := range []bool{false, true} {
		n.announceSpeed("later", crawling, false)
		now := []Member{members[0], n.member(), members[2]}
		if takeOutSlow(now); (now[1].State == Slow) != crawling || (now[0].State == Slow) == crawling {
			t.Errorf("crawling is %v: %+v", crawling, now)
		}
	}
}

func TestAZoneThatFlapsGoesOutWhole(t *testing.T) {
	t.Parallel()
	for flapping, want := range map[int][3]int{1: {34, 0, 0}, 3: {34, 3, 3}} { // in so many zones
		var members []Member
		for i := range 100 {
			m := Member{Name: fmt.Sprint("w", i), Role: Worker, Domain: fmt.Sprintf("z%d/h%d", i%3, i), State: Up}
			if i%3 < flapping {
				m.Slow, m.Flapping = health.Flaps, true
			}
			members = append(members, m)
		}
		takeOutSlow(members)
		var out [3]int
		for i, m := range members {
			if m.State == Slow {
				out[i%3]++
			}
		}
		if out != want {
			t.Errorf("with %d zones flapping, %v went out", flapping, out)
		}
	}
}

func TestAViewHasVerdictsInPlaceOfComplaints(t *testing.T) {
	about := []health.Complaint{{About: "a", Why: "its fsyncs", Crawls: true}}
	for _, live := range []bool{true, false} {
		view := &View{Live: live}
		for _, name := range []string{"a", "b", "c"} {
			var heard Member
			sent := Member{Name: name, Role: Worker, State: Up, Domain: name, Edition: Edition, Complaints: map[string][]health.Complaint{"b": about, "c": about}[name]}
			if must(t, decode("a member", encode(sent), &heard)); !heard.equal(sent) {
				t.Errorf("%+v came back as %+v", sent, heard)
			}
			view.Members = append(view.Members, heard)
		}
		takeOutSlow(view.Members)
		if a, placed := view.Members[0], view.Fleet()[0]; a.State != Slow || a.Slow != "its fsyncs" || !placed.Slow || placed.Crawls != live || view.Members[1].Complaints != nil {
			t.Errorf("the view is %+v, and its fleet begins with %+v", view, placed)
		}
	}
}
