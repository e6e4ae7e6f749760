package tenant

import "time"

// leastPatience lets a request finish that got its turn at the last moment, as all do in a queue that
// never empties. It comes out of the second by which the router gives up ahead of the promise.
const leastPatience = 250 * time.Millisecond

// reportEvery is how often a request's router is told how long its SQL has run.
const reportEvery = 500 * time.Millisecond

// An allowance is the time for which a request may wait. All its waits share one deadline, but the
// time that its own work takes doesn't count.
type allowance struct {
	deadline time.Time
	left     time.Duration // when its work began; 0 until then
	busyAt   time.Duration // from its arrival until its router last heard from Busy
}

// patience returns how long the request may still wait.
func (a *allowance) patience() time.Duration {
	if a.left > 0 {
		return a.left
	}
	return max(time.Until(a.deadline), leastPatience)
}

// begin says that the request's own work begins.
func (a *allowance) begin() { a.left = a.patience() }

// Running implements [engine.Log]. The router can't tell running from waiting, and if this writer
// fails, must know how much of the request's time is left for the next. Taking turns on the cores
// counts as running, since the SQL would have to take those turns again there.
func (a *attempt) Running() {
	ran := time.Since(a.arrived) - a.trace.begun - a.sql.Standstill()
	if a.trace.begun == 0 || ran < a.Ran+reportEvery {
		return
	}
	if a.Ran = ran; a.Report != nil {
		a.Report(ran)
	}
}

// Busy implements [engine.Log]. The router gives up a delayed request that has no report. This
// one earns it no time, since what it waits for may have failed.
func (a *attempt) Busy() {
	if now := time.Since(a.arrived); now >= a.busyAt+reportEvery && a.Report != nil {
		a.busyAt = now
		a.Report(max(a.Ran, time.Nanosecond))
	}
}

// keepBusy calls Busy from another goroutine, until stop has returned.
func (a *attempt) keepBusy() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(reportEvery / 2); ; {
			select {
			case <-ticks:
				a.Busy()
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}
