//go:build linux

package loop

import (
	"runtime"
	"time"
)

const (
	// A loop that has run busyRuns jobs and tasks within busyWindow is busy for the next. A request alone makes about four.
	busyRuns   = 600
	busyWindow = 100 * time.Millisecond
	// It needs runsPerSummons for each time that a goroutine brought it work. Those that it answers want its thread.
	runsPerSummons = 40
)

// A load tells whether the loop has so much to do that its runners should keep their threads.
type load struct {
	runs, summons int64 // in this window
	windowStart   time.Duration
	busy          bool
}

func (l *load) isBusy() bool {
	if window := clock() - l.windowStart; window > busyWindow {
		often := l.runs*int64(busyWindow) >= busyRuns*int64(window)
		*l = load{windowStart: l.windowStart + window, busy: often && l.runs > l.summons*runsPerSummons && runtime.GOMAXPROCS(0) > 1}
	}
	return l.busy
}
