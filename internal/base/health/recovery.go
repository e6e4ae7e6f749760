package health

import (
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/timing"
)

// A recovery is the first [timing.Recovery] after a partner has gone down. The worker then has a backlog that will end
// by itself, unlike a flood's. As long again passes before the next, so partners that keep failing don't make it the rule.
type recovery struct {
	recovering  atomic.Bool
	recoveredAt time.Duration // when the last one ended, or will
}

func (t *Table) noteRecovery() {
	lost := func(p *partner) bool { return p.Down && t.tickAt-p.Since < timing.Silence && t.watched(p) }
	if (t.recoveredAt == 0 || t.tickAt >= t.recoveredAt+timing.Recovery) && slices.ContainsFunc(t.partners, lost) {
		t.recoveredAt = t.tickAt + timing.Recovery
	}
	t.recovering.Store(t.tickAt < t.recoveredAt)
}

// Recovering says whether a partner has lately gone down. It takes no lock.
func (t *Table) Recovering() bool { return t.recovering.Load() }
