package zones

import (
	"context"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ToggleCap is the signal by which a relay's process begins to apply its plan's cap, or ends that.
const ToggleCap = syscall.SIGUSR1

const (
	// capQueue is how much a capped link holds. A sender waits beyond that, much as TCP would for its losses.
	capQueue = 200 * time.Millisecond
	// cappedRead keeps one connection from taking the whole queue.
	cappedRead = 4 << 10
)

// A cappedLink is one direction of all that joins the last zone to the others.
type cappedLink struct {
	on   *atomic.Bool
	rate float64 // bytes a second

	mu     sync.Mutex
	idleAt time.Time
}

// caps is the links out of the last zone, and into it.
type caps struct {
	on      atomic.Bool
	out, in cappedLink
}

func (c *caps) follow(ctx context.Context, rate float64) {
	c.out.on, c.out.rate, c.in.on, c.in.rate = &c.on, rate, &c.on, rate
	toggles := make(chan os.Signal, 1)
	signal.Notify(toggles, ToggleCap)
	go func() {
		defer signal.Stop(toggles)
		for {
			select {
			case <-toggles:
				c.on.Store(!c.on.Load())
			case <-ctx.Done():
				return
			}
		}
	}()
}

// between returns the link from one zone to another, or nil if no cap applies to it.
func (c *caps) between(from, to int) *cappedLink {
	switch {
	case c.out.on == nil:
	case from == Count-1:
		return &c.out
	case to == Count-1:
		return &c.in
	}
	return nil
}

func (l *cappedLink) capped() bool { return l != nil && l.on.Load() }

// limit returns the part of a buffer to read into.
func (l *cappedLink) limit(buffer []byte) []byte {
	if l.capped() {
		return buffer[:cappedRead]
	}
	return buffer
}

// send waits for room in the queue, and returns when so many bytes will have left it.
func (l *cappedLink) send(bytes int) time.Time {
	const headers = 66 // of a packet
	now := time.Now()
	if !l.capped() {
		return now
	}
	l.mu.Lock()
	if l.idleAt.Before(now) {
		l.idleAt = now
	}
	l.idleAt = l.idleAt.Add(time.Duration(float64(bytes+headers) / l.rate * float64(time.Second)))
	sent := l.idleAt
	l.mu.Unlock()
	time.Sleep(sent.Sub(now) - capQueue)
	return sent
}
