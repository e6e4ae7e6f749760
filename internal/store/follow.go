package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/pulse"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

const (
	followEvery = 20 * time.Millisecond
	passPause   = 500 * time.Millisecond // between passes over one peer's data
	// cursorLag keeps a cursor behind the changes that are still on their way to this store. It would fetch a file twice, and refuse a claim whose promise it had read.
	cursorLag = 3 * time.Second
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
func (n *node) insist(what string, step func() error) {
	for range passRetries.Tries(n.ctx) {
		err := step()
		if err == nil {
			return
		}
		n.Logger.Debug(what, "error", err)
	}
}

// follow takes what a peer has after this store has started, and again whenever the peer has restarted or says that
// this store has missed something. In between it keeps its cursor near the end of the peer's log, so that those passes are short.
func (n *node) follow(l *link) {
	var earlier *report
	var earlierAt time.Time
	for range pulse.Varying(n.ctx, untilSet(&n.caughtUp)) {
		switch latest := l.report(); {
		case latest == nil || !n.seated.Load() || latest.Log != nil && latest.Log.Start == 0:
		case !l.tookAll(latest):
			if earlier = nil; !n.catchUp(l, latest) {
				continue
			}
			l.taken.Store(&latest.Offer)
			parallel.Signal(n.heard)
			if passedAll(n.links) {
				n.count("caught up with its peers")
			}
			ctxtime.Sleep(n.ctx, passPause)
		case earlier == nil || time.Since(earlierAt) >= cursorLag:
			if earlier != nil && earlier.Log != nil && *earlier.Log != *l.cursor.Load() {
				n.catchUp(l, earlier)
			}
			earlier, earlierAt = latest, time.Now()
		}
	}
}

// catchUp is K3. It takes all that a peer had when it gave a report, and says whether it has.
func (n *node) catchUp(l *link, from *report) bool {
	if from.Log == nil {
		return n.compareAll(l)
	}
	if l.cursor.Load().Start == 0 {
		l.cursor.Store(from.Log) // so that the peer keeps what comes meanwhile
		if done := n.compareAll(l); !done || !n.ranThroughout(l, from) {
			l.cursor.Store(new(disk.Position))
			return done
		}
	}
	// Even if it has no entries, this pass has the peer put the position on disk.
	err := newPass(n, l, logSpan(*l.cursor.Load(), *from.Log), *from.Log).run()
	if errors.Is(err, storage.ErrUnlisted) {
		l.cursor.Store(new(disk.Position))
	}
	if err != nil || !n.ranThroughout(l, from) || n.disk.SetNote(disk.CursorNote(l.name), from.Log) != nil {
		return false
	}
	l.cursor.Store(from.Log)
	n.heads.with(func(core *quorum.Store) { core.EndScan(l.index) })
	return true
}

// compareAll goes through all of a peer's heads and files. It fails only if the node stops.
func (n *node) compareAll(l *link) (done bool) {
	n.metrics.fullPasses.Inc()
	n.heads.with(func(core *quorum.Store) { core.Rescan(l.index) })
	if !n.heads.awaitScan(n.ctx, l.index) {
		return false
	}
	return !slices.Contains(n.files.links, l) || newPass(n, l, query{table: disk.Files, limit: pageRows}, *l.cursor.Load()).run() == nil
}

// ranThroughout says whether the peer is still the start that gave a report. Another may have answered from another directory.
func (n *node) ranThroughout(l *link, since *report) (same bool) {
	n.insist("asking store "+l.name+" for its start", func() error {
		now, err := askReport(n.ctx, n.calls, l.name)
		same = err == nil && now.Offer.Start == since.Offer.Start
		return err
	})
	return same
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
