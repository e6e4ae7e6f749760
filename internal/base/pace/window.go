package pace

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// longestRest keeps one stalled step from stopping its kind of work.
const longestRest = 2 * time.Second

// Limits are the sizes that a window may have. A size is how many steps run at once, on average: at 0.25,
// one runs for a quarter of the time.
type Limits struct {
	Floor   float64 // what the work gets however strained clients are
	Usual   float64 // where it starts, and returns to when nothing waits
	Ceiling float64
}

// Fixed returns the limits of a window that always has one size.
func Fixed(size int) Limits { return Limits{float64(size), float64(size), float64(size)} }

// An Outcome is what a step has shown.
type Outcome byte

// The outcomes.
const (
	Unfelt Outcome = iota // widens the window, by one in each round
	Felt                  // halves it, once in each round
	Failed                // closes it to one step at once
)

// A Window bounds the steps of one kind of work. It has no lock and reads no clock: times are its
// caller's, from any one origin.
type Window struct {
	Limits
	size       float64
	running    int
	resting    []time.Duration // until when each place is kept empty, earliest first
	narrowedAt time.Duration   // steps that began earlier say nothing about the present size
}

// NewWindow returns a window of its usual size.
func NewWindow(limits Limits) Window { return Window{Limits: limits, size: limits.Usual} }

// Size returns how many steps may now run at once, on average.
func (w *Window) Size() float64 { return w.size }

// Widen raises the size to at least so much.
func (w *Window) Widen(size float64) { w.size = max(w.size, size) }

// Running returns how many steps have entered and not left.
func (w *Window) Running() int { return w.running }

// Open says whether another step may begin.
func (w *Window) Open(now time.Duration) bool {
	for len(w.resting) > 0 && w.resting[0] <= now {
		w.resting = w.resting[1:]
	}
	return w.running+len(w.resting) < places(w.size)
}

// OpenToUrgent says whether a step may begin that can't wait for clients' sake.
func (w *Window) OpenToUrgent() bool { return w.running < places(w.Ceiling) }

func places(size float64) int { return int(math.Ceil(size)) }

// Enter counts a step.
func (w *Window) Enter() { w.running++ }

// Leave ends a step. backlog says whether others wait: room that isn't used is unproven.
func (w *Window) Leave(began, now time.Duration, outcome Outcome, backlog bool) {
	w.running--
	w.adapt(began, now, outcome, backlog)
	w.rest(began, now)
}

func (w *Window) adapt(began, now time.Duration, outcome Outcome, backlog bool) {
	switch {
	case outcome == Unfelt && w.size >= w.Usual && !backlog:
		w.size = max(w.size-1/w.size, w.Usual)
	case outcome == Unfelt:
		w.size = min(w.size+min(w.size, 1/w.size), w.Ceiling)
	case outcome == Failed && w.size > max(1, w.Floor):
		w.size, w.narrowedAt = max(1, w.Floor), now
	case began >= w.narrowedAt:
		w.size, w.narrowedAt = max(w.size/2, w.Floor), now
	}
}

// rest keeps a step's place empty. A window of 1.5 has two places, each of which is empty for a quarter of the time.
func (w *Window) rest(began, now time.Duration) {
	rest := min(time.Duration(float64(now-began)*(float64(places(w.size))/w.size-1)), longestRest)
	if rest > 0 && w.running+len(w.resting) < places(w.size) {
		until := now + jitter(rest, now)
		at, _ := slices.BinarySearch(w.resting, until)
		w.resting = slices.Insert(w.resting, at, until)
	}
}

// jitter keeps nodes that were held up by the same thing from all coming back together.
func jitter(mean, seed time.Duration) time.Duration {
	return mean/2 + time.Duration(rand.NewPCG(uint64(seed), 0).Uint64()%uint64(mean+1))
}
