package store

import (
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/pulse"
	"paddock/internal/store/quorum"
)

const (
	followEvery = 20 * time.Millisecond
	passPause   = 500 * time.Millisecond // between passes over one peer's data
)

var passRetries = backoff.Policy{First: passPause / 4, Last: 2 * passPause}

// untilSet returns a period that is short while a store is starting.
func untilSet(started *atomic.Bool) func() time.Duration {
	return func() time.Duration {
		if started.Load() {
			return watchEvery
		}
		return followEvery
	}
}

// insist tries until step succeeds, or else the node stops.
func (n *node) insist(what string, step func() error) bool {
	for range passRetries.Tries(n.ctx) {
		err := step()
		if err == nil {
			return true
		}
		n.Logger.Debug(what, "error", err)
	}
	return false
}

// follow goes through a peer's heads and files after this store has started, and again whenever
// the peer has restarted or says that this store has missed something.
func (n *node) follow(l *link) {
	for range pulse.Varying(n.ctx, untilSet(&n.caughtUp)) {
		latest := l.report()
		if latest == nil || l.inStep() {
			continue
		}
		if l.taken.Load() != nil { // the core starts the first scan by itself
			n.heads.with(func(core *quorum.Store) { core.Rescan(l.index) })
		}
		if !n.heads.awaitScan(n.ctx, l.index) || slices.Contains(n.files.links, l) && !newPass(n, l).run() {
			return
		}
		l.taken.Store(&latest.Offer)
		parallel.Signal(n.heard)
		if passedAll(n.links) {
			n.count("caught up with its peers")
		}
		ctxtime.Sleep(n.ctx, passPause)
	}
}

func passedAll(links []*link) bool {
	return !slices.ContainsFunc(links, func(l *link) bool { return l.taken.Load() == nil })
}

// hasAllFiles says whether a holder has every file that it has ever confirmed. That takes none of the stores that only vote.
func (n *node) hasAllFiles() bool { return n.caughtUp.Load() || passedAll(n.files.links) }

// count notes that the store has every head and file that it has ever confirmed, and how it knows.
func (n *node) count(how string) {
	if n.caughtUp.CompareAndSwap(false, true) {
		n.Logger.Info(how)
		n.metrics.catchingUp.Set(0)
		if n.CaughtUp != nil {
			n.CaughtUp()
		}
	}
}
