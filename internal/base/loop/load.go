//go:build linux

package loop

import (
	"time"

	"paddock/internal/base/threads"
)

const (
	window = 50 * time.Millisecond
	// A loop that has run busyRuns jobs and tasks within a window is busy for the next. A request alone makes about four.
	busyRuns = 300
	// It needs runsPerSummons for each time that a goroutine brought it work. Those that it answers want its thread.
	runsPerSummons = 40
	// margin gives one runner for up to 0.6 of a core, two for 1.4, and eight for 6.7. Twice as much costs a tenth more CPU, for the same p99.
	margin = 0.5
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
	full  bool          // it is busy, and so are all the machine's cores
	round time.Duration // the shortest
}

func (l *load) add(worked time.Duration) {
	l.runs++
	l.worked += worked
}

func (l *load) windowEnded(now time.Duration) bool { return now-l.windowStart >= window }

// measure begins the next window. Of the threads that Go has just now, it leaves one to other goroutines.
//
// Spare runners halve the waits while they find free cores. On a full machine they only make each other dearer,
// so there one stays, and the others come once work has queued (journal/full-machines.md).
func (l *load) measure(now time.Duration, cores, goThreads int, full bool) {
	length := now - l.windowStart
	often, used := l.runs*int64(window) >= busyRuns*int64(length), l.worked.Seconds()/length.Seconds()
	width := min(threads.Needed(used, margin), cores, goThreads-1)
	busy := often && (width > 1 || width == 1 && l.runs > l.summons*runsPerSummons)
	switch *l = (load{windowStart: now, width: 1, busy: busy, full: busy && full}); {
	case l.full:
		l.round = tightRound
	case busy:
		tight := (used/float64(cores) - tightFrom) / (tightAt - tightFrom)
		l.width, l.round = width, time.Duration(float64(tightRound)*min(max(tight, 0), 1))
	}
}
