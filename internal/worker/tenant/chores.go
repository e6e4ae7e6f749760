package tenant

import (
	"context"
	"errors"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/pulse"
	"paddock/internal/worker/tenant/lifecycle"
)

// sleepEvery is the time between two batches of tenants that go to sleep.
const sleepEvery = 50 * time.Millisecond

// newSleeps returns the queue of tenants that are only idle. They can wait, and after a storm there are
// thousands. If memory runs short, they count as urgent chores.
// They go in batches, since one that shares no packet or fsync costs three times as much. A larger batch would itself be a stall.
func newSleeps(cores int) *queue {
	n := float64(cores)
	gate := pace.NewGate(pace.Config{Limits: pace.Limits{Floor: n, Usual: n, Ceiling: 2 * n}, Span: sleepEvery})
	return newQueue(gate, func(t *tenant) {
		t.tend()
		for range pulse.Every(t.host.ctx, sleepEvery) {
			break // so all the turns end, and the next begin, together
		}
	})
}

// tend is the job of the host's chores.
func (t *tenant) tend() {
	t.saver.dateBacklog()
	now := t.host.now()
	if ended(t.tenure) || now < t.saver.retry.get() {
		return
	}
	ctx, cancel := context.WithTimeout(pace.WithRank(t.host.ctx, pace.Background), workTimeout)
	defer cancel()
	var err error
	switch {
	case t.mustClose(now):
		err = t.closeKeyless(ctx)
	case t.isIdle(now):
		_, err = t.sleep(ctx, lifecycle.IdleSleep)
	case t.saver.isDue(now) || t.saver.isUntidy(now):
		_, err = t.saver.checkpoint(ctx)
	}
	if err == nil || errors.Is(err, lifecycle.ErrInUse) || ended(t.tenure) || t.host.ctx.Err() != nil {
		return
	}
	if t.saver.retry.get() == 0 {
		t.host.cfg.Logger.Warn("a checkpoint failed, and will be retried", "tenant", t.name, "err", err)
	}
	t.saver.retry.set(t.host.now() + jitter(retryPause))
}
