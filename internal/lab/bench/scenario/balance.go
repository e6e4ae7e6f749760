package scenario

import (
	"context"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

const (
	movesPerMinute = 500
	fillWithin     = 3 * time.Minute
	calmSeconds    = 30
	fairShare      = 0.7 // of the mean, from which a new worker counts as filled
)

// Balance adds a worker to a cluster under uneven load, and watches the balancer fill it and then
// keep still. After that it asks for 500 moves in a minute.
type Balance struct {
	Tenants int
	Rate    float64
}

// Run implements Scenario.
func (c Balance) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	return perform(ctx, lab, 3, func(s *stage) error {
		tenants, err := s.open(ctx, "tenant", c.Tenants, bench.SmallLedger)
		if err != nil {
			return err
		}
		moved, err := s.open(ctx, "moved", movesPerMinute, bench.SmallLedger)
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaAny)
		if err != nil {
			return err
		}
		s.Open("post", c.Rate, postUnevenly(ctx, d, tenants))
		s.Open("moved", movesPerMinute, postToAny(ctx, d, moved))
		s.Await(ctx, settle)
		if err := fillNewWorker(ctx, s, tenants); err != nil {
			return err
		}

		from, workers := s.Second(), s.workers()
		s.Log.Printf("making %d moves in a minute", len(moved))
		<-s.Each("move", len(moved), time.Minute/movesPerMinute, func(i int) load.Outcome {
			next := workers[(slices.Index(workers, moved[i].Writer())+1)%len(workers)]
			_, err := s.Admin.MoveTenant(ctx, moved[i].Name, next)
			return bench.Failure(err)
		})
		end := s.Second()
		s.atMost("p99 while the balancer works, ms", s.waits(settle, from, "post").P99, 20)
		s.atMost("others' p99 at 500 moves a minute, ms", s.waits(from, end, "post").P99, 20)
		s.note("slowest commit of a moved tenant, ms", s.waits(from, end, "moved").Max)
		s.note("slowest call to move, ms", s.waits(from, end+1, "move").Max)
		s.noFailures()
		return nil
	})
}

func fillNewWorker(ctx context.Context, s *stage, tenants []*bench.Tenant) error {
	added, err := s.Local.AddWorker(ctx)
	if err != nil {
		return err
	}
	s.Log.Printf("added %s", added.Name)
	start := time.Now()
	for ; time.Since(start) < fillWithin; time.Sleep(time.Second) {
		commits, open, err := shares(ctx, s)
		if err != nil {
			return err
		}
		if commits[added.Name] >= fairShare && open[added.Name] >= fairShare {
			break
		}
	}
	s.atMost("the new worker has 70% of its share after, s", time.Since(start).Seconds(), fillWithin.Seconds())

	s.Await(ctx, s.Second()+calmSeconds)
	settled := countMoves(tenants)
	s.Await(ctx, s.Second()+calmSeconds)
	s.note("moves until 30 s later", settled)
	s.note("moves in the next 30 s", countMoves(tenants)-settled)
	commits, open, err := shares(ctx, s)
	s.note("most commits of a worker, over the mean", highest(commits))
	s.note("most open tenants of a worker, over the mean", highest(open))
	return err
}

// shares returns each worker's commits and open tenants, as multiples of the mean.
func shares(ctx context.Context, s *stage) (commits, open map[string]float64, err error) {
	nodes, err := s.Admin.Nodes(ctx)
	nodes = slices.DeleteFunc(nodes, func(n api.Node) bool { return n.Role != api.RoleWorker })
	overMean := func(load func(api.Node) float64) map[string]float64 {
		share, sum := map[string]float64{}, 0.0
		for _, n := range nodes {
			sum += load(n)
		}
		for _, n := range nodes {
			share[n.Name] = load(n) * float64(len(nodes)) / max(sum, 1)
		}
		return share
	}
	return overMean(func(n api.Node) float64 { return n.CommitsPerS }), overMean(func(n api.Node) float64 { return float64(n.OpenTenants) }), err
}

func highest(shares map[string]float64) (most float64) {
	for _, share := range shares {
		most = max(most, share)
	}
	return most
}

func countMoves(tenants []*bench.Tenant) (moves float64) {
	for _, t := range tenants {
		moves += float64(t.Moves())
	}
	return moves
}
