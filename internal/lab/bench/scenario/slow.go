package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/partition"
)

const (
	evictWithin  = 10 // seconds
	returnWithin = 2 * time.Minute
)

// Slow makes one worker of ten limp, and compares p99 with the healthy cluster's. Then it lets the worker recover.
type Slow struct {
	Fault   string
	Tenants int
	Rate    float64
	Via     bench.Via
	Seconds int  // that each p99 is measured over
	Return  bool // wait until the worker has its share back
}

var lags = map[string]partition.Lag{"delay": {Delay: 20 * time.Millisecond}, "far": {Delay: 400 * time.Millisecond}, "loss": {Loss: 0.03}}

// Run implements Scenario.
func (c Slow) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	const victim = "worker-1"
	lag, onNetwork := lags[c.Fault]
	if !onNetwork && !slices.Contains([]string{"disk", "cpu", "none"}, c.Fault) {
		return Report{}, fmt.Errorf("--fault must be delay, far, loss, disk, cpu or none, not %q", c.Fault)
	}
	dir, remove, err := lab.TempDir()
	if err != nil {
		return Report{}, err
	}
	network, plan := partition.New(), filepath.Join(dir, "plan.json")
	defer network.Close()
	if onNetwork {
		lab.Cluster.Advertise = network.Advertise
	}
	lab.Cluster.Prepare = func(n *devcluster.Node) {
		if n.Name == victim {
			n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan)
		}
	}
	report, err := perform(ctx, lab, 10, func(s *stage) error {
		network.Identify(func(name string) int { return s.Local.Node(name).PID() })
		return c.play(ctx, s, victim, func() (heal func()) {
			switch c.Fault {
			case "none":
				return func() {}
			case "cpu":
				return s.Local.Node(victim).Stutter()
			case "disk":
				writePlan(s, plan, fault.Plan{SyncDelay: 10 * time.Millisecond})
				return func() { writePlan(s, plan, fault.Plan{}) }
			default:
				return network.Slow(victim, lag)
			}
		})
	})
	return report, errors.Join(err, remove())
}

func writePlan(s *stage, path string, plan fault.Plan) {
	text, _ := json.Marshal(plan) // a plain struct
	if err := os.WriteFile(path, text, 0o600); err != nil {
		s.Log.Print(err)
	}
}

func (c Slow) play(ctx context.Context, s *stage, victim string, harm func() (heal func())) error {
	tenants, err := s.open(ctx, "tenant", c.Tenants, bench.SmallLedger)
	if err != nil {
		return err
	}
	d, err := s.begin(c.Via)
	if err != nil {
		return err
	}
	s.Open("post", c.Rate, postToAny(ctx, d, tenants))
	begin := settle + c.Seconds
	end := begin + evictWithin + c.Seconds
	out := map[string]int{} // the second in which each worker was first listed as slow
	var heal func()
	for second := settle; second < end && ctx.Err() == nil; second++ {
		s.Await(ctx, second)
		if second == begin {
			s.Log.Printf("%s is slow from now on", victim)
			heal = harm()
		}
		nodes, _ := s.Admin.Nodes(ctx) // the next second tries again
		for _, n := range nodes {
			if _, seen := out[n.Name]; n.State == api.NodeSlow && !seen {
				s.Log.Printf("%s is out: %s", n.Name, n.Slow)
				out[n.Name] = second
			}
		}
	}
	s.Await(ctx, end)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	heal()
	if c.Return {
		s.atMost("it has 70% of its share back after, s", awaitShare(ctx, s, victim).Seconds(), returnWithin.Seconds())
	}

	// The last second before the fault is left out, since its requests may meet it.
	healthy, limping := s.waits(settle, begin-1).P99, s.waits(begin+evictWithin, end).P99
	s.note("healthy p99, ms", healthy)
	s.note("p99 in the first 10 s, ms", s.waits(begin, begin+evictWithin).P99)
	s.note("p99 from then on, ms", limping)
	s.atMost("that over the healthy p99", limping/healthy, 1.25)
	at, evicted := out[victim]
	if evicted && c.Fault != "none" {
		delete(out, victim)
	}
	s.note("listed as slow after, s (0 if never)", float64(max(at-begin, 0)))
	s.atMost("healthy workers that were listed as slow", float64(len(out)), 0)
	s.noFailures()
	return nil
}

// awaitShare gives up a while after the target, which the figure then shows.
func awaitShare(ctx context.Context, s *stage, worker string) time.Duration {
	start := time.Now()
	for ; time.Since(start) < 2*returnWithin && ctx.Err() == nil; time.Sleep(time.Second) {
		if _, open, _ := shares(ctx, s); open[worker] >= fairShare {
			break
		}
	}
	return time.Since(start)
}
