package health

import (
	"fmt"
	"testing"
	"time"

	"paddock/internal/base/timing"
)

func TestOnlyAProbeThatGoesUnansweredMakesANodeSilent(t *testing.T) {
	const review = 200 * time.Millisecond
	table := New("self", nil)
	for _, node := range []string{"paused", "uploading", "well"} {
		table.Probe(node, 0, 0)
	}
	table.Answered("well", time.Millisecond, time.Millisecond)
	for now := review; now < 10*time.Second; now += review {
		table.Transferring("uploading", now)
		table.Review(now)
		for _, node := range []string{"paused", "uploading", "well", "never probed"} {
			if want := node == "paused" && now > timing.GiveUp; table.Silent(node) != want || table.Reachable(node) == want {
				t.Fatalf("at %v, %s is silent: %v", now, node, !want)
			}
		}
	}
	table.Connected("paused")
	if !table.Reachable("paused") {
		t.Error("a handshake didn't end the silence")
	}
}

func TestAPartnerWhoseHeartbeatsHaveStoppedIsNotAsked(t *testing.T) {
	table, now, pings := New("self", nil), time.Duration(0), 0
	monitor := Monitor{table, func() time.Duration { return now }, func(string) { pings++ }}
	run := func(long time.Duration) {
		for end := now + long; now < end; now += 50 * time.Millisecond {
			table.Beats(1, false, now)
			table.Watch("paused")
			table.Watch("unable")
			table.Hear("unable", Heartbeat{})
		}
	}
	if run(timing.Silence); !monitor.Reachable("paused") {
		t.Error("it is given up too soon")
	}
	if run(timing.Probe); monitor.Reachable("paused") || !monitor.Reachable("unable") || pings != 1 {
		t.Error("only the partner that sends no heartbeats should be avoided, and probed")
	}
	if table.Answered("paused", time.Millisecond, now); !monitor.Reachable("paused") {
		t.Error("its answer changes nothing")
	}
}

func TestAProcessThatWasStalledBlamesNobody(t *testing.T) {
	table := New("self", nil)
	table.Probe("b", 0, 0)
	table.Watch("b")
	const woke = 3 * time.Second
	table.Review(woke)
	table.Beats(1, false, woke)
	if table.Silent("b") || table.Watch("b").Down {
		t.Error("b is blamed")
	}
}

func TestProbesOfAllNodesShareOneBudget(t *testing.T) {
	table, probes := New("self", nil), 0
	for now := time.Duration(0); now < 10*time.Second; now += 100 * time.Millisecond {
		for i := range 1000 {
			if table.Probe(fmt.Sprint(i), timing.Probe/2, now) {
				probes++
			}
		}
	}
	if probes < 1900 || probes > 2100 {
		t.Errorf("%d probes in 10 s, want about 200 a second", probes)
	}
}

func TestLosingStoresAndCoordinatorsIsNoLastingCongestion(t *testing.T) {
	table := New("self", nil)
	congestedAt := func(now time.Duration) bool {
		for i := range congestedDomains {
			table.Probe(fmt.Sprint(i), 0, now)
		}
		table.Review(now)
		return table.Congested(now)
	}
	if congestedAt(0) || !congestedAt(time.Second) {
		t.Fatal("at first they should look congested")
	}
	table.SetTrouble(Isolated, true)
	if congestedAt(2 * time.Second) {
		t.Error("an isolated worker blames the network")
	}
	table.SetTrouble(Isolated, false)
	if congestedAt(timing.StormSilence + time.Second) {
		t.Error("nodes that are gone count as slow")
	}
}
