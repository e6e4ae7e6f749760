package mux

import (
	"sync"

	"paddock/internal/base/loop"
)

// A VerdictTimer gives up the late verdicts of all clients, with one timer on the loop. A busy proxy nearly always awaits
// some verdict, and one of Go's timers for each connection would wake two threads every few milliseconds.
type VerdictTimer struct {
	timer *loop.Timer

	mu      sync.Mutex
	clients []*Client // to look at when the timer fires
}

// ProcessVerdictTimer returns the one VerdictTimer, which lasts as long as the loop.
var ProcessVerdictTimer = sync.OnceValues(func() (v *VerdictTimer, err error) {
	v = new(VerdictTimer)
	v.timer, err = loop.NewTimer(v.look)
	return v, err
})

func (v *VerdictTimer) add(c *Client) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.clients = append(v.clients, c); len(v.clients) == 1 {
		v.timer.Reset(leastPatience)
	}
}

func (v *VerdictTimer) look() {
	v.mu.Lock()
	clients := v.clients
	v.clients = nil
	v.mu.Unlock()
	for _, c := range clients {
		c.giveUpLate()
	}
}
