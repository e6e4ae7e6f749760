package health

import (
	"fmt"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestWaitersShareAProbe(t *testing.T) {
	table, probes := New("a", nil), 0
	for now := time.Duration(0); now < 5*time.Second; now += ms {
		if table.Probe("b", 50*ms, now) {
			probes++
		}
	}
	if absent := table.Absent("b", 4*time.Second, 5*time.Second); probes < 5 || probes > 25 || !absent {
		t.Errorf("%d probes; absent: %v", probes, absent)
	}
	table.Answered("b", ms, 5*time.Second)
	if table.Absent("b", 0, 6*time.Second) || table.Probe("b", 50*ms, 5*time.Second+ms) {
		t.Error("an answer didn't end the silence")
	}
}

func TestFitness(t *testing.T) {
	table, group := New("self", nil), []string{"well", "slow", "failed", "silent", "unable"}
	for _, node := range group {
		table.Answered(node, ms, 0)
	}
	table.EndWindow(Vitals{}, Window)
	table.Told("slow", slowDisk, 0)
	table.CallFailed("failed", 0)
	table.Probe("silent", 0, 0)
	table.Told("unable", Vitals{Unable: true}, 0)
	for now, want := range map[time.Duration][]Fitness{time.Second: {Well, Slow, Failed, Absent, Absent}, time.Minute: {Well, Well, Well, Absent, Absent}} {
		for i, node := range group {
			if got := table.Fitness(node, group, 50*ms, now); got != want[i] {
				t.Errorf("%s after %v: got %d, want %d", node, now, got, want[i])
			}
		}
	}
}

func TestOnlyManyLateDomainsAreCongestion(t *testing.T) {
	for _, c := range []struct {
		late, prompt, domains int
		want                  bool
	}{{20, 4, 8, true}, {20, 4, 3, false}, {8, 20, 8, false}} {
		table := New("self", func(node string) string { return node[:1] })
		for i := range c.late + c.prompt {
			node := fmt.Sprint(i%c.domains, "-", i)
			table.Probe(node, 0, 0)
			if i >= c.late {
				table.Answered(node, ms, ms)
			}
		}
		table.Review(time.Second)
		if table.Congested(time.Second) != c.want || table.Congested(time.Minute) {
			t.Errorf("%+v: got the opposite, or it doesn't end", c)
		}
	}
}
