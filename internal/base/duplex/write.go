package duplex

import (
	"sync"
	"time"
)

// maxUnsent is how much may wait to be sent before a connection is crowded, unless [Conn.CrowdAt] says less.
const maxUnsent = 256 << 10

var queues = sync.Pool{New: func() any { return new([]byte) }}

// Send queues the parts in a row. It never blocks, so the caller must bound what is unsent.
func (c *Conn) Send(parts ...[]byte) {
	c.Queue(parts...)
	c.Flush()
}

// Queue is Send for a caller that holds a busy mutex. It must call [Conn.Flush] once it has released that.
func (c *Conn) Queue(parts ...[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queue == nil && c.cause == nil {
		c.queue = queues.Get().(*[]byte)
		c.fresh.Store(true)
	}
	if c.queue != nil {
		for _, part := range parts {
			*c.queue = append(*c.queue, part...)
		}
	}
}

// Flush has what is queued written soon. It never blocks.
func (c *Conn) Flush() {
	if c.fresh.Load() && c.fresh.Swap(false) {
		c.flush()
	}
}

// Unsent returns how many bytes wait in this process.
func (c *Conn) Unsent() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unsent()
}

func (c *Conn) unsent() (n int) {
	if c.queue != nil {
		n = len(*c.queue)
	}
	if c.socket != nil && c.cause == nil {
		n += c.socket.Unsent()
	}
	return n
}

// CrowdAt lowers how much may be unsent before the connection is crowded. It comes before [Conn.Start].
func (c *Conn) CrowdAt(bytes int) { c.room = bytes }

// Crowded says whether so much is unsent that the receiver should take no more. It is then asked again once there is room.
func (c *Conn) Crowded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.crowded()
}

func (c *Conn) crowded() bool {
	crowded := c.unsent() > c.room
	c.wanted = c.wanted || crowded
	return crowded
}

// AwaitRoom returns once the connection isn't crowded, and says whether it is still open.
func (c *Conn) AwaitRoom() (open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.crowded() {
		c.roomy.Wait()
	}
	return c.cause == nil
}

// write never runs twice at once.
func (c *Conn) write() {
	c.mu.Lock()
	batch := c.queue
	c.queue = nil
	c.mu.Unlock()
	if batch != nil {
		c.asked.CompareAndSwap(0, int64(time.Since(born)))
		if _, err := c.stream.Write(*batch); err != nil {
			c.Close(err)
		}
		if *batch = (*batch)[:0]; cap(*batch) <= 2*maxUnsent {
			queues.Put(batch)
		}
	}
	c.mu.Lock()
	if c.wanted && !c.crowded() {
		c.wanted = false
		c.roomy.Broadcast()
		defer c.Again()
	}
	if c.whenSent != nil && c.unsent() == 0 {
		defer c.whenSent()
		c.whenSent = nil
	}
	c.mu.Unlock()
}
