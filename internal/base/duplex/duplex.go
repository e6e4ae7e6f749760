// Package duplex drives a connection by callbacks. It passes on the bytes that arrive, and sends all that
// was queued meanwhile in one write. On the [loop] an idle connection has no goroutine and no buffer.
package duplex

import (
	"crypto/tls"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"paddock/internal/base/loop"
	"paddock/internal/base/rawconn"
)

// A Receiver takes what a connection reads. Its methods must not block, and never run at once.
type Receiver interface {
	// Receive returns how many of the bytes it has used. It gets the rest again with the next that arrive, or after
	// [Conn.Again]. They are valid only until it returns, and it may change those that it uses.
	Receive(in []byte) (used int)
	// Ended says that no more will arrive. From then on it follows every call of Receive.
	Ended(cause error)
}

// A Guest is a Receiver that has taken over one of a server's connections.
type Guest interface {
	Receiver
	// Leave asks it to close that connection in its own way. It may be asked again.
	Leave(why Notice)
}

// A Notice is why a server wants a connection closed.
type Notice int

// The notices.
const (
	Idle     Notice = iota // nothing has arrived for long
	Full                   // nothing has arrived lately, and other clients wait for a place
	Stalled                // the client has stopped reading
	Stopping               // the server is about to stop
	Replaced               // another server has the port, and this one stays only for sessions that couldn't move there
)

// A Conn is one end of a connection. It is safe for concurrent use, and must be closed.
type Conn struct {
	stream       io.ReadWriteCloser
	socket       *loop.Socket // beneath the stream; nil if goroutines drive that
	receiver     Receiver
	offer, flush func() // each has its work done soon

	reading  sync.Mutex
	held     []byte      // what the receiver has left
	reach    int         // see [Conn.ReadUpTo]
	ended    error       // why no more will arrive
	eased    sync.Cond   // held has shrunk
	pending  atomic.Bool // the receiver has bytes or an end to look at, or is looking
	arrivals atomic.Uint64
	asked    atomic.Int64 // when the first write since the last arrival began, since born; 0 if none has

	fresh    atomic.Bool // the writer hasn't been told of the queue
	mu       sync.Mutex
	queue    *[]byte   // nil while it is empty
	room     int       // how much may be unsent
	wanted   bool      // somebody has found no room
	roomy    sync.Cond // there is room again, or the connection is closed
	whenSent func()
	cause    error // why it is closed
}

// New returns a connection that does nothing until [Conn.Start]. socket is the stream itself, or what lies beneath its TLS.
// If that is nil, two goroutines drive the stream in place of the loop, as suits a library in somebody else's program.
func New(stream io.ReadWriteCloser, socket *loop.Socket) *Conn {
	c := &Conn{stream: stream, socket: socket, reach: MaxHeld, room: maxUnsent}
	c.eased.L, c.roomy.L = &c.reading, &c.mu
	if socket != nil {
		c.offer, c.flush = socket.ReadAgain, loop.NewTask(c.write).Defer
		socket.NeverBlock(c.flush)
	} else {
		c.useGoroutines()
	}
	return c
}

// Unpace is [rawconn.Unpace] for the socket beneath the stream, if there is one.
func (c *Conn) Unpace() {
	var beneath any = c.stream
	if secure, is := beneath.(*tls.Conn); is {
		beneath = secure.NetConn()
	}
	if c.socket != nil {
		beneath = c.socket
	}
	if socket, is := beneath.(syscall.Conn); is {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = rawconn.Unpace(raw) // it fails only if the connection has closed, or isn't TCP
		}
	}
}

// Start begins to read.
func (c *Conn) Start(r Receiver) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.receiver = r; c.socket != nil {
		c.socket.OnReadable(c.read)
	} else {
		go c.readOn()
	}
}

// Release gives back a stream on the loop, blocking again, once all is sent. Only [Receiver.Receive] may call it, and is
// then called no more. then gets the bytes that it has left, and must not block.
func (c *Conn) Release(then func(unread []byte)) {
	c.receiver = nil
	c.afterSending(func() {
		c.reading.Lock()
		defer c.reading.Unlock()
		c.socket.OnReadable(nil)
		c.socket.NeverBlock(nil)
		then(c.held)
	})
}

// Finish closes the connection once all is sent.
func (c *Conn) Finish() { c.afterSending(func() { c.Close(io.EOF) }) }

func (c *Conn) afterSending(do func()) {
	c.mu.Lock()
	c.whenSent = do
	c.mu.Unlock()
	c.flush()
}

// Close drops what is unsent, and ends the reading. Only the first cause counts.
func (c *Conn) Close(cause error) {
	c.mu.Lock()
	first := c.cause == nil
	if first {
		c.cause, c.queue = cause, nil
	}
	c.roomy.Broadcast()
	c.mu.Unlock()
	if first {
		_ = c.stream.Close()
		c.flush()
		c.offer()
	}
}

func (c *Conn) closed() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cause
}
