//go:build linux

package loop

import (
	"time"

	"paddock/internal/base/threads"
)

// expectFor covers a client's next request, with its pause of a few tenths of a millisecond, and the answer to that.
const expectFor = 600 * time.Microsecond

// Expect says that a packet is about to come, for which a queue is waiting. For a moment, one runner that has nothing to do then
// keeps looking at the sockets. To wake a thread that sleeps takes longer than to run a statement (journal/shorter-turns.md).
//
// It is for work on the loop, and wakes nobody. It costs a core at most, and does nothing in a process that has none to spare.
func Expect() {
	if l := started.Load(); l != nil {
		l.expectedBy.Store(int64(clock() + expectFor))
	}
}

// spins says whether a runner that is about to wait should call spin first. The caller holds mu.
func (l *loop) spins() bool {
	return !l.spinning && l.load.round == 0 && threads.Cores() > 1 && time.Duration(l.expectedBy.Load()) > clock()
}

// spin says whether any event has come while one was expected.
func (l *loop) spin(r *runner) (heard bool) {
	for !heard && time.Duration(l.expectedBy.Load()) > clock() {
		heard = l.poller.poll(&r.batch, 0)
	}
	return heard
}
