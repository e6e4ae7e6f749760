package scenario

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/lab/bench"
)

// Restart stops and starts every node in turn, as an upgrade does, under load from the Go client.
type Restart struct {
	Tenants int
	Rate    float64
}

// Run implements Scenario.
func (c Restart) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	return perform(ctx, lab, 4, func(s *stage) error {
		tenants, err := s.open(ctx, "tenant", c.Tenants, bench.SmallLedger)
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaWriter)
		if err != nil {
			return err
		}
		s.Open("post", c.Rate, postUnevenly(ctx, d, tenants))
		s.Await(ctx, settle)

		roles := []string{api.RoleWorker, api.RoleStore, api.RoleCoordinator}
		bounds := []int{settle} // the second in which each role's turn begins, and then the end
		var slowestStop, slowestReturn time.Duration
		for _, role := range roles {
			for _, node := range s.Local.Role(role) {
				s.Log.Printf("restarting %s", node.Name)
				start := time.Now()
				if err := node.Stop(); err != nil {
					return err
				}
				stopped := time.Now()
				if err := s.Local.Restart(ctx); err != nil {
					return err
				}
				s.awaitRedundant(ctx)
				slowestStop, slowestReturn = max(slowestStop, stopped.Sub(start)), max(slowestReturn, time.Since(stopped))
			}
			next := s.Second() + 2
			s.Await(ctx, next)
			bounds = append(bounds, next)
		}

		for i, role := range roles {
			s.atMost("longest wait while "+role+"s restart, ms", s.waits(bounds[i], bounds[i+1]).Max, 1000)
		}
		s.note("p99 throughout, ms", s.waits(settle, bounds[len(roles)]).P99)
		s.note("slowest stop, s", slowestStop.Seconds())
		s.note("slowest return to redundancy, s", slowestReturn.Seconds())
		s.noFailures()
		return nil
	})
}
