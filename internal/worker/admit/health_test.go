package admit

import (
	"sync/atomic"
	"time"

	"paddock/internal/base/health"
)

// A testHealth is a real table, with one partner. It ticks whenever it is asked for the state.
type testHealth struct {
	*health.Table
	born              time.Time
	ticks             atomic.Int64
	failed, congested atomic.Bool // the partner has; commits have ever queued
}

func newTestHealth() *testHealth {
	return &testHealth{Table: health.New("self", nil), born: time.Now()}
}

func (h *testHealth) State() health.State {
	const tick = 25 * time.Millisecond
	for next := h.ticks.Load(); time.Duration(next)*tick <= time.Since(h.born) && h.ticks.CompareAndSwap(next, next+1); next++ {
		h.Beats(1, false, time.Duration(next)*tick)
		if h.Watch("partner"); !h.failed.Load() {
			h.Hear("partner", health.Heartbeat{Able: true})
		}
	}
	return h.Table.State()
}

func (h *testHealth) CommitsQueue(delay time.Duration) {
	h.State()
	h.congested.Store(true)
	h.Table.CommitsQueue(delay)
}

var idleCores = Cores{Behind: func() time.Duration { return 0 }, Contended: func() bool { return false }}
