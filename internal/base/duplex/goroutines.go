package duplex

import (
	"cmp"
	"runtime"

	"paddock/internal/base/parallel"
)

// useGoroutines drives a stream that blocks.
func (c *Conn) useGoroutines() {
	due := make(chan struct{}, 1)
	c.flush = func() { parallel.Signal(due) }
	c.offer = func() { go c.take(nil, nil) }
	go func() {
		for c.closed() == nil {
			<-due
			runtime.Gosched() // so that whoever is runnable joins the batch
			c.write()
		}
	}()
}

func (c *Conn) readOn() {
	for room := make([]byte, MaxHeld); c.awaitUse(); {
		n, err := c.stream.Read(room)
		c.noteArrival()
		c.take(room[:n], err)
	}
}

// awaitUse returns once the receiver has left little, and says whether more may arrive.
func (c *Conn) awaitUse() bool {
	c.reading.Lock()
	defer c.reading.Unlock()
	for len(c.held) >= MaxHeld && c.ended == nil {
		c.eased.Wait()
	}
	return c.ended == nil
}

func (c *Conn) take(in []byte, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if len(c.held) > 0 {
		in = append(c.held, in...)
	}
	c.ended = cmp.Or(c.ended, c.closed(), err)
	c.pass(in)
	c.eased.Signal()
}
