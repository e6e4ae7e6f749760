package health

import (
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/timing"
)

// A recovery is the first [timing.Recovery] after a worker has gone down. Its partners and its clients then have a backlog that
// will end by itself, unlike a flood's. As long again passes before the next, so workers that keep failing don't make it the rule.
type recovery struct {
	recovering  atomic.Bool
	recoveredAt time.Duration // when the last one ended, or will

	queued      atomic.Bool // since the last tick
	queuedUntil time.Duration
}

func (t *Table) noteRecovery() {
	lost := func(p *partner) bool { return p.Down && t.tickAt-p.Since < timing.Silence && t.watched(p) }
	if slices.ContainsFunc(t.partners, lost) {
		t.beginRecovery(t.tickAt)
	}
	if t.queued.Swap(false) {
		t.queuedUntil = t.tickAt + 2*timing.Heartbeat
	}
	t.recovering.Store(t.tickAt < t.recoveredAt)
}

func (r *recovery) beginRecovery(now time.Duration) {
	if r.recoveredAt == 0 || now >= r.recoveredAt+timing.Recovery {
		r.recoveredAt = now + timing.Recovery
	}
}

// Recovering says whether a partner has lately gone down. It takes no lock.
func (t *Table) Recovering() bool { return t.recovering.Load() }

// NoteQueue says that a request or a failover has to wait its turn. It takes no lock.
func (t *Table) NoteQueue() { t.queued.Store(true) }

// Backlogged says whether there is a recovery, whose backlog has yet to go.
func (t *Table) Backlogged() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.Recovering() && t.tickAt < t.queuedUntil
}
