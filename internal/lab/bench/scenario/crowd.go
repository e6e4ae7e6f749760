package scenario

import (
	"context"
	"math"
	"time"

	"paddock/internal/lab/bench"
)

// Crowd keeps many tenants open on one worker, and watches its memory.
type Crowd struct {
	Tenants  int
	Rate     float64
	Duration time.Duration
}

// Run implements Scenario.
func (c Crowd) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	lab.Cluster.WorkerArgs = append([]string{"--balance=false"}, lab.Cluster.WorkerArgs...)
	return perform(ctx, lab, 3, func(s *stage) error {
		writer, standby := s.Local.Node(s.workers()[0]), s.Local.Node(s.workers()[1])
		tenants, err := s.open(ctx, "crowd", c.Tenants, bench.SmallLedger, writer.Name)
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaAny)
		if err != nil {
			return err
		}
		s.Open("post", c.Rate, postToAny(ctx, d, tenants))
		var writerPeak, standbyPeak int64
		end := bench.Seconds(c.Duration)
		for second := range end {
			s.Await(ctx, second+1)
			writerPeak, standbyPeak = max(writerPeak, writer.RSS()), max(standbyPeak, standby.RSS())
		}
		var budget, spilled float64
		if err := s.addMetrics(ctx, writer, map[string]*float64{
			`paddock_budget_bytes{of="memory"}`: &budget, "paddock_pages_spilled_bytes": &spilled,
		}); err != nil {
			return err
		}
		s.atMost("the writer's peak memory, MB", float64(writerPeak)/1e6, math.Floor(budget/1e6))
		s.note("its unsaved pages on disk at the end, MB", spilled/1e6)
		var copies float64
		if err := s.addMetrics(ctx, standby, map[string]*float64{"paddock_standby_copies": &copies}); err != nil {
			s.Log.Print(err) // the program may be of a release that keeps none
		}
		s.atMost("a standby's peak memory, MB", float64(standbyPeak)/1e6, math.Floor(budget/1e6))
		s.note("its copies at the end", copies)
		s.note("p99, ms", s.waits(1, end).P99)
		s.noFailures()
		return nil
	})
}
