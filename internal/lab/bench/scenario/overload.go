package scenario

import (
	"context"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// peak returns the commits a second that the cluster takes in a short closed loop.
func (s *stage) peak(ctx context.Context, request load.Request) float64 {
	const clients, seconds = 512, 10
	g := load.New(time.Now())
	g.Closed("peak", clients, request)
	g.Await(ctx, settle+seconds)
	peak := float64(g.Stop().Window(settle, settle+seconds).Finished) / seconds
	s.Log.Printf("the peak is %.0f commits a second", peak)
	s.note("peak, commits/s", peak)
	return peak
}

// Overload offers twice the load that the cluster can take, and counts the takeovers that causes.
type Overload struct {
	Tenants  int
	Duration time.Duration
}

// Run implements Scenario.
func (c Overload) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	return perform(ctx, lab, 3, func(s *stage) error {
		// Placed, so that the balancer changes no lease.
		tenants, err := s.open(ctx, "tenant", c.Tenants, bench.SmallLedger, s.workers()...)
		if err != nil {
			return err
		}
		leases, err := s.leases(ctx, tenants)
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaAny)
		if err != nil {
			return err
		}
		request := postUnevenly(ctx, d, tenants)
		rate := 2 * s.peak(ctx, request)
		from := s.Second() + 1
		end := from + bench.Seconds(c.Duration)
		s.Open("post", rate, request)
		s.Await(ctx, end)
		footprint, err := s.footprint(ctx)
		if err != nil {
			return err
		}
		s.note("the workers' memory, MB", footprint.memory/1e6)

		s.note("offered, commits/s", rate)
		s.note("served, commits/s", float64(s.Stop().Window(from, end).Finished)/float64(end-from))
		after, err := s.leases(ctx, tenants)
		s.atMost("takeovers", after-leases, 0)
		return err
	})
}
