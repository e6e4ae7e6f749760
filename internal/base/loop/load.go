//go:build linux

package loop

import (
	"math"
	"runtime"
	"time"
)

const (
	window = 50 * time.Millisecond
	// A loop that has run busyRuns jobs and tasks within a window is busy for the next. A request alone makes about four.
	busyRuns = 300
	// It needs runsPerSummons for each time that a goroutine brought it work. Those that it answers want its thread.
	runsPerSummons = 40
	// slack is the factor of the square-root rule of queues. One runner does for up to 0.6 of a core, two for 1.4, and eight for 6.7.
	slack = 0.5
	// Between these shares of its cores, a process comes to need the work that long rounds save, more than the time that they cost.
	tightFrom, tightAt = 0.55, 0.8
)

// A load tells how many runners the loop needs, whether they should keep their threads, and how long their rounds should be.
type load struct {
	runs, summons int64 // in this window
	worked        time.Duration
	windowStart   time.Duration

	width int // runners that stay when they have nothing to do
	busy  bool
	round time.Duration // the shortest
}

func (l *load) add(worked time.Duration) {
	l.runs++
	l.worked += worked
}

// measure says whether a window has ended.
func (l *load) measure(now time.Duration, cores int) bool {
	length := now - l.windowStart
	if length < window {
		return false
	}
	often, used := l.runs*int64(window) >= busyRuns*int64(length), l.worked.Seconds()/length.Seconds()
	width := min(int(math.Ceil(used+slack*math.Sqrt(used))), cores)
	busy := often && (width > 1 || l.runs > l.summons*runsPerSummons) && runtime.GOMAXPROCS(0) > 1
	if *l = (load{windowStart: now, width: 1, busy: busy}); busy {
		l.width = max(width, 1)
		l.round = time.Duration(float64(longestRound) * min(max((used/float64(cores)-tightFrom)/(tightAt-tightFrom), 0), 1))
	}
	return true
}
