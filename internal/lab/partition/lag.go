package partition

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// resendAfter is Linux's shortest wait before it sends a lost packet again.
const resendAfter = 200 * time.Millisecond

// A Lag is what a bad link does to all that one node sends.
type Lag struct {
	Delay time.Duration
	Loss  float64 // the share of writes that are held back as if they had to be sent again, with all that follow them
	Rate  float64 // if not 0, the bytes a second that all its connections share, in one queue that drops nothing
}

// Slow gives a node's links the lag, until heal is called.
func (n *Network) Slow(node string, lag Lag) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lags[node] = lag
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.lags, node)
	}
}

// delay draws the delay of one write. It asks who the sender is only if that matters.
func (n *Network) delay(sender func() string, size int) time.Duration {
	n.mu.Lock()
	anyLag := len(n.lags) > 0
	n.mu.Unlock()
	if !anyLag {
		return 0
	}
	node := sender()
	n.mu.Lock()
	defer n.mu.Unlock()
	lag := n.lags[node]
	if lag.Rate > 0 {
		const headers = 66 // of a packet
		queued := max(time.Until(n.idleAt[node]), 0) + time.Duration(float64(size+headers)/lag.Rate*float64(time.Second))
		n.idleAt[node] = time.Now().Add(queued)
		lag.Delay += queued
	}
	if rand.Float64() < lag.Loss {
		return lag.Delay + resendAfter
	}
	return lag.Delay
}

// A delayLine writes in order, and each write at its own time. It costs nothing until one is delayed.
type delayLine struct {
	dst     net.Conn
	queue   chan delayed
	running sync.WaitGroup
}

type delayed struct {
	data []byte
	due  time.Time
}

func (l *delayLine) write(data []byte, delay time.Duration) error {
	if l.queue == nil && delay == 0 {
		_, err := l.dst.Write(data)
		return err
	}
	if l.queue == nil {
		l.queue = make(chan delayed, 1024)
		l.running.Go(l.run)
	}
	l.queue <- delayed{bytes.Clone(data), time.Now().Add(delay)}
	return nil
}

func (l *delayLine) run() {
	for d := range l.queue {
		time.Sleep(time.Until(d.due))
		_, _ = l.dst.Write(d.data) // the other direction's read fails too, and ends the relay
	}
}

// close returns once all is written.
func (l *delayLine) close() {
	if l.queue != nil {
		close(l.queue)
		l.running.Wait()
	}
}
