package threads

import "time"

const (
	sampleEvery = 25 * time.Millisecond
	// memory is about how long the use of the cores is averaged over.
	memory = 100 * time.Millisecond
	// busyShare of the threads' time in use doubles them.
	busyShare = 0.8
	// quietShare of half of them in use, for quietFor, halves them.
	quietShare = 0.75
	quietFor   = time.Second
	// leastOverhead is how many times as much the same work costs on several threads as on one, at least.
	leastOverhead = 1.25

	// A sample that is this late, or finds this many goroutines waiting for each thread, shows a stall
	// or a burst. Neither can wait for an average.
	lateAfter      = 8 * time.Millisecond
	crowdPerThread = 32
	// wideFor is how long such a sign keeps a thread on every core.
	wideFor = 250 * time.Millisecond
)

// A sample is what the process did since the one before.
type sample struct {
	length, used time.Duration
	late         time.Duration // its timer
	runnable     int           // goroutines
}

// A governor decides how many threads to run.
type governor struct {
	cores    int
	steady   int           // the threads that the average load needs
	load     float64       // in cores
	quiet    time.Duration // for how long half as many would have done
	wide     time.Duration // for how much longer it runs all
	longWork bool
}

func newGovernor(cores int) governor { return governor{cores: cores, steady: 1} }

func (g *governor) threads() int {
	switch {
	case g.longWork:
		return 2 * g.cores
	case g.wide > 0:
		return g.cores
	default:
		return g.steady
	}
}

func (g *governor) widen(length time.Duration) { g.wide = max(g.wide, length) }

func (g *governor) observe(s sample) {
	g.wide = max(g.wide-s.length, 0)
	if s.late > lateAfter || s.runnable > crowdPerThread*g.steady {
		g.widen(wideFor)
	}
	g.load += (s.used.Seconds() - g.load*s.length.Seconds()) / max(memory, s.length).Seconds()
	half, loadOnHalf := g.steady/2, g.load
	if half <= 1 {
		half, loadOnHalf = 1, g.load/leastOverhead
	}
	switch {
	case g.load > busyShare*float64(g.steady):
		g.steady, g.quiet = min(2*g.steady, g.cores), 0
	case loadOnHalf >= quietShare*float64(half):
		g.quiet = 0
	case g.quiet < quietFor:
		g.quiet += s.length
	default:
		g.steady, g.load, g.quiet = half, loadOnHalf, 0
	}
}
