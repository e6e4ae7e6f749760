package scenario

import (
	"context"
	"time"

	"paddock/internal/lab/bench"
)

// stallMS is the target for p99.9.
const stallMS = 25

// Soak posts at half of the peak, for long enough to see stalls and what keeps growing.
type Soak struct {
	Tenants  int
	Rate     float64 // 0 for half of the peak
	Duration time.Duration
}

// Run implements Scenario.
func (c Soak) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	const samples = 10
	return perform(ctx, lab, 3, func(s *stage) error {
		tenants, err := s.open(ctx, "tenant", c.Tenants, bench.SmallLedger)
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaAny)
		if err != nil {
			return err
		}
		request, rate := postUnevenly(ctx, d, tenants), c.Rate
		if rate == 0 {
			rate = s.peak(ctx, request) / 2
		}
		s.Open("post", rate, request)
		from, step := s.Second()+1, max(bench.Seconds(c.Duration)/samples, 1)
		var taken [samples]footprint
		for i := range taken {
			s.Await(ctx, from+(i+1)*step)
			if taken[i], err = s.footprint(ctx); err != nil {
				return err
			}
			waits := bench.Summarize(s.Window(from+i*step, from+(i+1)*step))
			s.Log.Printf("%d s: p99 %.1f, p99.9 %.1f, longest %.0f ms; %s", (i+1)*step, waits.P99, waits.P999, waits.Max, taken[i])
			s.logStalls(from+i*step, from+(i+1)*step)
		}

		end, half, last := from+samples*step, taken[samples/2-1], taken[samples-1]
		all := s.waits(from, end)
		s.note("offered, commits/s", rate)
		s.note("p50, ms", all.P50)
		s.note("p99, ms", all.P99)
		s.atMost("p99.9, ms", all.P999, stallMS)
		s.note("longest wait, ms", all.Max)
		s.noFailures()
		s.noteFootprint(half, " halfway", c.Tenants)
		s.noteFootprint(last, " at the end", c.Tenants)
		commits := float64(max(s.waits(from+samples/2*step, end).Succeeded, 1))
		s.note("written to storage in the second half, bytes a commit", (last.written-half.written)/commits)
		s.note("live data added in the second half, bytes a commit", (last.live-half.live)/commits)
		return nil
	})
}

// logStalls gives the time of each bad second, to set beside the nodes' logs and the machine's.
func (s *stage) logStalls(from, to int) {
	for second := from; second < to; second++ {
		if waits := bench.Summarize(s.Window(second, second+1)); waits.P99 > stallMS {
			at := time.Now().Add(time.Duration(second-s.Second()) * time.Second)
			s.Log.Printf("  a stall at about %s: p99 %.0f, longest %.0f ms", at.Format(time.TimeOnly), waits.P99, waits.Max)
		}
	}
}

func (s *stage) noteFootprint(f footprint, when string, tenants int) {
	s.note("live data"+when+", MB", f.live/1e6)
	s.note("workers' memory"+when+", MB", f.memory/1e6)
	s.note("workers' page caches"+when+", MB", f.pages/1e6)
	s.note("workers' logs"+when+", MB", f.logs/1e6)
	s.note("workers' disk caches beyond live data"+when+", MB", (f.caches-f.live)/1e6)
	s.note("a store's disk beyond live data"+when+", MB", (f.store-f.live)/1e6)
	s.note("files per tenant"+when, f.files/float64(tenants))
}
