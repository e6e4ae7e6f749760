package scenario

import (
	"context"
	"fmt"
	"time"

	"paddock/internal/lab/bench"
)

// Moves hands a hot tenant from worker to worker.
type Moves struct {
	SizeMB int64
	Moves  int
	Rate   float64 // commits a second
}

// Run implements Scenario.
func (c Moves) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	return perform(ctx, lab, 5, func(s *stage) error {
		workers := s.workers()
		hot, err := s.open(ctx, "hot", 1, c.SizeMB*1e6, workers[0])
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaAny)
		if err != nil {
			return err
		}
		s.Open("hot", c.Rate, postToAny(ctx, d, hot))
		s.Await(ctx, settle)
		var slowest time.Duration
		for i := range c.Moves {
			start := time.Now()
			if _, err := s.Admin.MoveTenant(ctx, hot[0].Name, workers[(i+1)%len(workers)]); err != nil {
				return fmt.Errorf("move %d: %w", i+1, err)
			}
			slowest = max(slowest, time.Since(start))
			time.Sleep(time.Second)
		}
		end := s.Second() + 1
		s.Await(ctx, end)

		before, during := s.waits(1, settle), s.waits(settle, end)
		s.atMost("slowest commit, ms", during.Max, 50)
		s.note("slowest commit before the moves, ms", before.Max)
		s.note("p99, ms", during.P99)
		s.note("p99 before the moves, ms", before.P99)
		s.note("slowest call to move, ms", bench.MS(slowest))
		s.noFailures()
		return nil
	})
}
