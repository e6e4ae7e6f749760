package scenario

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
	"paddock/internal/lab/partition"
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
	Tenants     int
	Duration    time.Duration
	Times       float64
	Peak        float64 // measured if zero
	Via         bench.Via
	Conns       int     // of stock clients, in all
	Kill, Pause bool    // a worker, half-way through
	Mbit        float64 // what each worker can send to other nodes, if not zero
}

const lightTenants, lightRate = 50, 1 // postings a second, each

func (c Overload) faulty() bool { return c.Kill || c.Pause }

// Run implements Scenario.
func (c Overload) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	if c.Kill && c.Pause || c.Conns < 1 || c.Mbit < 0 || c.Times <= 0 || c.Duration < time.Second {
		return Report{}, errors.New("give at most one of --kill and --pause, a --duration of 1s or more, and --times, --conns and --mbit above 0")
	}
	workers := 3
	if c.faulty() {
		workers++
	}
	network := partition.New()
	defer network.Close()
	if c.Mbit > 0 {
		lab.Cluster.Advertise = network.Advertise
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
		if c.faulty() {
			if err := s.Avoid(s.Local.Node(s.workers()[0]).URL); err != nil {
				return err
			}
		}
		s.awaitRedundant(ctx)
		time.Sleep(time.Second) // until then, workers put slow commits down to the tenants' opening
		network.Identify(func(name string) int { return s.Local.Node(name).PID() })
		for _, worker := range s.workers() {
			network.Slow(worker, partition.Lag{Rate: c.Mbit * 1e6 / 8})
		}
		return c.play(ctx, s, tenants, light)
	})
}

// driver returns the driver of the heavy tenants, and how many requests it takes at once.
func (c Overload) driver(s *stage) (bench.Driver, int, error) {
	if c.Via == bench.ViaWriter {
		d, err := s.DriverWith(c.Via, 0)
		return d, load.Unbounded, err
	}
	d, err := s.DriverWith(c.Via, c.Conns)
	return d, c.Conns, err
}

func (c Overload) play(ctx context.Context, s *stage, tenants, light []*bench.Tenant) error {
	victim := s.Local.Node(s.workers()[0])
	safe := slices.DeleteFunc(slices.Clone(s.tenants), func(t *bench.Tenant) bool { return c.faulty() && t.Writer() == victim.Name })
	leases, err := s.leases(ctx, safe)
	if err != nil {
		return err
	}
	d, outstanding, err := c.driver(s)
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
	s.Outstanding = outstanding
	var sends sendLog
	s.Open("post", c.Times*peak, sends.around(post))
	if c.Via == bench.ViaWriter { // half of them share the heavy tenants' client
		s.Open("light", lightTenants*lightRate/2, postToAny(ctx, d, light[lightTenants/2:]))
		light = light[:lightTenants/2]
	}
	s.Open("light", float64(len(light)*lightRate), postToAny(ctx, others, light))
	end := bench.Seconds(c.Duration)
	s.Await(ctx, end/2)
	switch {
	case c.Kill:
		go victim.Kill()
	case c.Pause:
		victim.Pause()
		defer victim.Resume()
	}
	s.Await(ctx, end)
	s.note("sent, times the peak", float64(sends.count.Load())/float64(end)/peak)
	c.judge(s, end, peak, &sends)

	after, err := s.leases(ctx, safe)
	if c.faulty() { // a lease also rises when it gets another standby
		leases, after = 0, movesOf(safe)
	}
	s.atMost("healthy writers replaced", after-leases, 0)
	if !c.faulty() && err == nil {
		var memory uint64
		memory, err = s.peakMemory()
		s.note("a worker's peak memory, MB", float64(memory)/1e6)
	}
	return err
}

// judge stops the load, and notes what the clients saw.
func (c Overload) judge(s *stage, end int, peak float64, sends *sendLog) {
	s.logSeconds(0, end, "post")
	s.logSeconds(0, end, "light")
	var shares []float64
	for second := range end {
		capacity := peak
		if workers := float64(len(s.workers())); c.faulty() && c.Mbit > 0 && second >= end/2 {
			capacity *= (workers - 1) / workers // a worker's link is lost with it, unlike the cores that they share
		}
		shares = append(shares, 100*float64(s.Stop().Window(second, second+1).Finished)/capacity)
	}
	var sum float64
	for _, share := range shares {
		sum += share
	}
	s.atLeast("goodput, % of the peak", sum/float64(end), 80)
	s.note("in the first second, %", shares[0])
	s.note("in the worst second, %", slices.Min(shares))
	s.atMost("longest wait for an answer or a refusal, ms", bench.MS(time.Duration(sends.longest.Load())), 10_000)
	other := s.waits(0, math.MaxInt).Failed - s.Stop().Errors[string(api.Overloaded)].Count - s.Stop().Errors[load.Unsent].Count
	s.atMost("errors other than 429", float64(other), 0)
	s.note("light tenants' p99, ms", s.waits(0, end, "light").P99)
	s.atMost("light tenants' failed requests", float64(s.waits(0, end, "light").Failed), 0)
}

// A sendLog counts waits from when requests are sent. Clients that have used up their connections fall behind
// their schedule without end, which says nothing of the cluster.
type sendLog struct{ count, longest atomic.Int64 }

func (l *sendLog) around(request load.Request) load.Request {
	return func() load.Outcome {
		start := time.Now()
		l.count.Add(1)
		o := request()
		for wait, known := int64(time.Since(start)), l.longest.Load(); wait > known && !l.longest.CompareAndSwap(known, wait); {
			known = l.longest.Load()
		}
		return o
	}
}

// movesOf returns how often the tenants' answers came from another writer than the one before.
func movesOf(tenants []*bench.Tenant) (moves float64) {
	for _, t := range tenants {
		moves += float64(t.Moves())
	}
	return moves
}
