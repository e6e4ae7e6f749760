package scenario

import (
	"context"
	"slices"
	"sync/atomic"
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

// Overload offers several times the load that the cluster can take, from one second to the next.
// Beside that, a few tenants each post once a second.
type Overload struct {
	Tenants  int
	Duration time.Duration
	Times    float64
	Peak     float64 // measured if zero
	Kill     bool    // a worker, half-way through
}

const lightTenants, lightRate = 50, 1 // postings a second, each

// Run implements Scenario.
func (c Overload) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	workers := 3
	if c.Kill {
		workers++
	}
	return perform(ctx, lab, workers, func(s *stage) error {
		// Placed, so that the balancer changes no lease.
		tenants, err := s.open(ctx, "tenant", c.Tenants, bench.SmallLedger, s.workers()...)
		if err != nil {
			return err
		}
		light, err := s.open(ctx, "light", lightTenants, bench.SmallLedger, s.workers()[1:]...)
		if err != nil {
			return err
		}
		if c.Kill {
			if err := s.Avoid(s.Local.Node(s.workers()[0]).URL); err != nil {
				return err
			}
		}
		return c.play(ctx, s, tenants, light)
	})
}

func (c Overload) play(ctx context.Context, s *stage, tenants, light []*bench.Tenant) error {
	victim := s.Local.Node(s.workers()[0])
	safe := slices.DeleteFunc(slices.Clone(s.tenants), func(t *bench.Tenant) bool { return c.Kill && t.Writer() == victim.Name })
	leases, err := s.leases(ctx, safe)
	if err != nil {
		return err
	}
	d, err := s.Driver(bench.ViaAny)
	if err != nil {
		return err
	}
	post, peak := postUnevenly(ctx, d, tenants), c.Peak
	if peak == 0 {
		peak = s.peak(ctx, post)
	}
	others, err := s.begin(bench.ViaAny) // with connections of their own, as other applications have
	if err != nil {
		return err
	}
	// The generator falls behind once its connections are all in use, so waits count from the send here.
	var sent, longest atomic.Int64
	s.Open("post", c.Times*peak, func() load.Outcome {
		start := time.Now()
		o := post()
		sent.Add(1)
		for wait, known := int64(time.Since(start)), longest.Load(); wait > known && !longest.CompareAndSwap(known, wait); {
			known = longest.Load()
		}
		return o
	})
	s.Open("light", lightTenants*lightRate, postToAny(ctx, others, light))
	end := bench.Seconds(c.Duration)
	s.Await(ctx, end/2)
	if c.Kill {
		go victim.Kill()
	}
	s.Await(ctx, end)
	s.note("sent, times the peak", float64(sent.Load())/float64(end)/peak)

	s.logSeconds(0, end, "post")
	s.logSeconds(0, end, "light")
	worst := s.Stop().Window(0, end).Finished
	for second := range end {
		worst = min(worst, s.Stop().Window(second, second+1).Finished)
	}
	s.atLeast("goodput, % of the peak", 100*float64(s.Stop().Window(0, end).Finished)/float64(end)/peak, 80)
	s.note("in the worst second, %", 100*float64(worst)/peak)
	s.atMost("longest wait for an answer or a refusal, ms", bench.MS(time.Duration(longest.Load())), 10_000)
	s.note("light tenants' p99, ms", s.waits(0, end, "light").P99)
	s.atMost("light tenants' failed requests", float64(s.waits(0, end, "light").Failed), 0)
	after, err := s.leases(ctx, safe)
	if c.Kill { // a lease also rises when it gets another standby
		leases, after = 0, movesOf(safe)
	}
	s.atMost("healthy writers replaced", after-leases, 0)
	if !c.Kill && err == nil {
		var memory uint64
		memory, err = s.peakMemory()
		s.note("a worker's peak memory, MB", float64(memory)/1e6)
	}
	return err
}

// movesOf returns how often the tenants' answers came from another writer than the one before.
func movesOf(tenants []*bench.Tenant) (moves float64) {
	for _, t := range tenants {
		moves += float64(t.Moves())
	}
	return moves
}
