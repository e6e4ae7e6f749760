package duplex

import (
	"cmp"
	"sync"
	"time"

	"paddock/internal/base/loop"
	"paddock/internal/base/standstill"
)

// MaxHeld is how much a receiver may leave unused. Nothing more is read until it has used some.
const MaxHeld = 64 << 10

var readRooms = sync.Pool{New: func() any { return new([MaxHeld]byte) }}

// Again has the receiver look once more at what it has left, if anything. It never blocks.
func (c *Conn) Again() {
	if c.pending.Load() {
		c.offer()
	}
}

// ReadUpTo lowers [MaxHeld] for a connection on the loop, or raises it again. After [Conn.Start], only [Receiver.Receive] may call it.
func (c *Conn) ReadUpTo(bytes int) { c.reach = min(bytes, MaxHeld) }

// Arrivals counts the reads that have brought something.
func (c *Conn) Arrivals() uint64 { return c.arrivals.Load() }

func (c *Conn) noteArrival() {
	c.arrivals.Add(1)
	c.asked.Store(0)
}

var born = time.Now()

// Silent says whether the other end has sent nothing for so long after it was sent something. It isn't
// blamed if this process is behind with writing or reading.
func (c *Conn) Silent(long time.Duration) bool {
	asked := time.Duration(c.asked.Load())
	return asked != 0 && time.Since(born)-asked > long && (c.socket == nil || c.socket.Unread() == 0)
}

// read runs on the loop.
func (c *Conn) read() {
	if wait := standstill.Wait(); wait > 0 {
		time.AfterFunc(wait, c.offer)
		return
	}
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.receiver == nil {
		return
	}
	room := readRooms.Get().(*[MaxHeld]byte)
	defer readRooms.Put(room)
	filled, err := copy(room[:], c.held), c.ended
	for filled < c.reach && err == nil {
		var n int
		n, err = c.stream.Read(room[filled:c.reach])
		filled += n
	}
	if filled > len(c.held) {
		c.noteArrival()
	}
	if err != loop.ErrEmpty { //nolint:errorlint // nothing wraps it
		c.ended = cmp.Or(c.closed(), err)
	}
	if c.pass(room[:filled]); err == nil && len(c.held) < c.reach {
		c.offer() // after the other connections' turns
	}
}

// pass is called with the reading mutex held.
func (c *Conn) pass(in []byte) {
	c.pending.Store(true)
	used := c.receiver.Receive(in)
	if in = in[used:]; len(in) > 0 {
		c.held = append(c.held[:0], in...)
	} else {
		c.held = nil
	}
	if c.ended == nil {
		c.pending.Store(len(in) > 0)
	} else if c.receiver != nil {
		c.receiver.Ended(c.ended)
	}
}
