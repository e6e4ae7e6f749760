package duplex

import (
	"time"

	"paddock/internal/base/loop"
)

// Gather returns a flush that waits while other sockets have something to read.
func (c *Conn) Gather() func() {
	var since time.Time
	var t *loop.Task
	t = loop.NewTask(func() {
		if since.IsZero() {
			since = time.Now()
		}
		if c.Unsent() > 0 && time.Since(since) < 150*time.Microsecond && loop.Poll() {
			t.Defer()
			return
		}
		since = time.Time{}
		c.write()
	})
	return t.Defer
}

// Trials sets them up.
func (c *Conn) Trials() {
	if c.later = c.flush; loop.Trial("i") {
		c.later = c.Gather()
	}
	if loop.Trial("I") {
		c.flush = c.Gather()
		c.later = c.flush
	}
}

// SendLater is Send for what can wait.
func (c *Conn) SendLater(parts ...[]byte) { c.add(parts); c.later() }

// WakeAt is the socket's.
func (c *Conn) WakeAt(n int) { c.socket.WakeAt(n) }

// ReadNow reads what wasn't announced.
func (c *Conn) ReadNow() { c.socket.Doubt(); c.read() }
