package threads

import (
	"math"
	"time"
)

const (
	// A process that uses less than idleLoad of a core takes its samples rarely, since they would be most of its work.
	sampleEvery, idleSampleEvery = 25 * time.Millisecond, 200 * time.Millisecond
	idleLoad                     = 0.05
	// memory is about how long the use of the cores is averaged over.
	memory = 250 * time.Millisecond
	// Threads are given up once fewer would have done for quietFor, even with slack times the load.
	quietFor = time.Second
	slack    = 1.1
	// leastOverhead is how many times as much the same work costs on several threads as on one, at least.
	leastOverhead = 1.25

	// A sample that is this late, or finds the threads this busy, shows a stall or a burst. Neither can wait for an average.
	lateAfter = 8 * time.Millisecond
	fullShare = 0.9
	// wideFor is how long such a sign keeps a thread on every core.
	wideFor = 250 * time.Millisecond
)

// A sample is what the process did since the one before.
type sample struct {
	length, used time.Duration
	late         time.Duration // its timer
}

// A governor decides how many threads to run.
type governor struct {
	cores  int
	steady int           // the threads that the average load needs
	load   float64       // in cores
	quiet  time.Duration // for how long fewer would have done
	wide   time.Duration // for how much longer it runs all
}

func newGovernor(cores int) governor { return governor{cores: cores, steady: 1} }

func (g *governor) threads() int {
	if g.wide > 0 {
		return g.cores
	}
	return g.steady
}

func (g *governor) sampleEvery() time.Duration {
	if g.load < idleLoad {
		return idleSampleEvery
	}
	return sampleEvery
}

// Needed is the square-root rule of queues: with so many threads, a load of so many cores seldom finds all of them busy.
// The larger the margin, the more seldom.
func Needed(load, margin float64) int { return max(int(math.Ceil(load+margin*math.Sqrt(load))), 1) }

// needed gives one thread for up to 0.4 of a core, two for 1, and four for 2.5.
func (g *governor) needed(load float64) int { return min(Needed(load, 0.95), g.cores) }

func (g *governor) widen(length time.Duration) { g.wide = max(g.wide, length) }

func (g *governor) observe(s sample) {
	full := s.used.Seconds() > fullShare*float64(g.threads())*s.length.Seconds()
	g.wide = max(g.wide-s.length, 0)
	if s.late > lateAfter || full {
		g.widen(wideFor)
	}
	g.load += (s.used.Seconds() - g.load*s.length.Seconds()) / max(memory, s.length).Seconds()
	fewer, loadOnFewer := g.needed(slack*g.load), g.load
	if g.needed(g.load/leastOverhead) == 1 {
		fewer, loadOnFewer = 1, g.load/leastOverhead
	}
	switch {
	case g.needed(g.load) > g.steady:
		if g.threads() == 1 {
			g.load *= leastOverhead // or until the average has caught up, one would seem to do again
		}
		g.steady, g.quiet = g.needed(g.load), 0
	case fewer >= g.steady:
		g.quiet = 0
	case g.quiet < quietFor:
		g.quiet += s.length
	default:
		g.steady, g.load, g.quiet = fewer, loadOnFewer, 0
	}
}
