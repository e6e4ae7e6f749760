package mux

import (
	"sync"

	"paddock/internal/base/loop"
)

// A Vigil gives up the late verdicts of all clients, with one timer on the loop. A busy proxy nearly always awaits
// some verdict, and one of Go's timers for each connection would wake two threads every few milliseconds.
type Vigil struct {
	timer *loop.Timer

	mu      sync.Mutex
	clients []*Client // to look at when the timer fires
}

// ProcessVigil returns the one Vigil, which lasts as long as the loop.
var ProcessVigil = sync.OnceValues(func() (v *Vigil, err error) {
	v = new(Vigil)
	v.timer, err = loop.NewTimer(v.look)
	return v, err
})

func (v *Vigil) add(c *Client) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.clients = append(v.clients, c); len(v.clients) == 1 {
		v.timer.Reset(leastPatience)
	}
}

func (v *Vigil) look() {
	v.mu.Lock()
	clients := v.clients
	v.clients = nil
	v.mu.Unlock()
	for _, c := range clients {
		c.giveUpLate()
	}
}
