package wal

import "time"

const (
	// A log is busy from this many entries a second for each of the worker's threads, at which the
	// CPU is about to run out. No single client can reach the floor.
	busyPerThread = 2000
	busyFloor     = 8000
	// rateWindow is the time over which entries are counted, so that a burst doesn't pass for load.
	rateWindow = 100 * time.Millisecond
	// busyGap is the time from one fsync of a busy log to the next.
	busyGap = time.Millisecond
)

// A pacer spaces out the fsyncs of a busy log. Each one costs CPU in the kernel, then in a round of
// acknowledgements and in the threads that those wake. A worker that is short of CPU loses more time
// to that than to waiting. Any other syncs at once.
type pacer struct {
	busyRate float64
	busy     bool
	next     time.Time // the earliest fsync, if busy

	windowAt      time.Time
	windowEntries uint64
}

func newPacer(threads int) *pacer {
	return &pacer{busyRate: float64(max(busyFloor, threads*busyPerThread))}
}

// delay returns how long to put off an fsync that is wanted now, given the log's entries so far.
func (p *pacer) delay(now time.Time, entries uint64) (wait time.Duration) {
	if elapsed := now.Sub(p.windowAt); elapsed >= rateWindow {
		p.busy = float64(entries-p.windowEntries) >= p.busyRate*elapsed.Seconds()
		p.windowAt, p.windowEntries = now, entries
	}
	if p.busy {
		wait = max(0, p.next.Sub(now))
	}
	p.next = now.Add(wait + busyGap)
	return wait
}
