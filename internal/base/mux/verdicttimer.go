package mux

import (
	"sync"
	"time"

	"paddock/internal/base/loop"
)

// A VerdictTimer gives up the late verdicts of many clients, with one timer. A busy proxy nearly always awaits
// some verdict, and one of Go's timers for each connection would wake two threads every few milliseconds.
type VerdictTimer struct {
	set func(after time.Duration)

	mu      sync.Mutex
	clients []*Client // to look at when the timer fires
}

// NewVerdictTimer returns one for connections that goroutines drive. It holds nothing while no verdict is awaited.
func NewVerdictTimer() *VerdictTimer {
	v := new(VerdictTimer)
	v.set = func(after time.Duration) { time.AfterFunc(after, v.look) }
	return v
}

// LoopVerdictTimer returns the one for connections on the loop, which lasts as long as that.
var LoopVerdictTimer = sync.OnceValues(func() (*VerdictTimer, error) {
	v := new(VerdictTimer)
	timer, err := loop.NewTimer(v.look)
	if err != nil {
		return nil, err
	}
	v.set = timer.Reset
	return v, nil
})

func (v *VerdictTimer) add(c *Client) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.clients = append(v.clients, c); len(v.clients) == 1 {
		v.set(leastPatience)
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
