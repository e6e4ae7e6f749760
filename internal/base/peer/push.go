package peer

import (
	"sync"

	"paddock/internal/base/rawconn"
)

// To wake a connection's writing goroutine costs more than the write, since Go wakes a thread for it. So
// whoever has a small frame writes it, unless the connection is hectic. Its writer then gathers many.
const (
	maxPush = 16 << 10
	// hecticPushes is how many pushes in one tick make a connection hectic for the next: 4,000 a second.
	hecticPushes = 800
)

// pushing is guarded by the connection's mutex.
type pushing struct {
	listed bool // in the transport's unpushed
	pushes int  // since the last tick
	hectic bool // there were too many in the one before
}

// unpushed has the connections with messages that await [Transport.Push].
type unpushed struct {
	mu    sync.Mutex
	conns []*conn
}

// Queue is [Transport.Send] for a caller that holds a lock or has more to send, and will call [Transport.Push].
func (t *Transport) Queue(to string, k Kind, parts ...[]byte) bool {
	return t.send(to, k, parts, atPush)
}

// awaitPush is called with c.mu held.
func (c *conn) awaitPush() {
	if c.listed {
		return
	}
	c.listed = true
	u := &c.link.t.unpushed
	u.mu.Lock()
	defer u.mu.Unlock()
	u.conns = append(u.conns, c)
}

// Push sends what was queued. It never blocks.
func (t *Transport) Push() {
	for c := t.unpushed.take(); c != nil; c = t.unpushed.take() {
		c.mu.Lock()
		c.listed = false
		c.unlockAndPush()
	}
}

func (u *unpushed) take() (c *conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if last := len(u.conns) - 1; last >= 0 {
		c, u.conns[last], u.conns = u.conns[last], nil, u.conns[:last]
	}
	return c
}

// unlockAndPush writes the queue if that needs no wait, and otherwise has the writer do so.
func (c *conn) unlockAndPush() {
	c.pushes++
	suits := c.queue != nil && c.queued() <= maxPush && !c.due && !c.hectic && c.isOpen()
	if !suits || !c.writing.TryLock() {
		c.flush()
		c.mu.Unlock()
		return
	}
	batch := c.takeQueue()
	c.mu.Unlock()
	c.socket.cork()
	_, err := c.tls.Write(*batch)
	freeBuffer(batch)
	if err == nil && c.socket.tryUncork() {
		c.writing.Unlock()
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due = true // the writer sends the rest, or meets the error
	signal(c.wake)
	c.writing.Unlock()
}

// tryUncork is uncork, unless that would have to wait or fails. What it couldn't send is still held.
func (s *socket) tryUncork() (sent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := rawconn.TryWrite(s.Conn, *s.held)
	if n < len(*s.held) {
		*s.held = append((*s.held)[:0], (*s.held)[n:]...)
		return false
	}
	freeBuffer(s.held)
	s.held = nil
	return true
}
