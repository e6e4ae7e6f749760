package httpconn

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// stallTimeout is how long a client may leave a body at a standstill, in either direction.
	// Meanwhile it holds memory here, and perhaps a snapshot at the writer.
	stallTimeout = time.Minute
	// lingerTime lets a client that is still sending read its refusal, before the reset.
	lingerTime = 500 * time.Millisecond
)

// A conn is a client's connection. Its context ends when the client hangs up, which stops SQL that
// nobody waits for. fasthttp itself doesn't notice until it next reads.
type conn struct {
	net.Conn
	socket   syscall.RawConn
	from     *listener
	ctx      context.Context
	cancel   context.CancelFunc
	body     Body        // of the current request
	unread   atomic.Bool // the last request's body wasn't read to its end
	leaving  atomic.Bool // it is to free its place, after any answer
	handling atomic.Bool // its handler runs, and may read for further calls while some are under way
	writing  atomic.Bool

	reads           atomic.Uint64 // begun, plus those ended: so it is odd during one
	patience        time.Duration // of the next read
	readBy, writeBy deadline
}

// A deadline is the one that a socket has. It is moved only when it is off by over a hundredth, so
// a busy connection rarely touches its timers.
type deadline struct{ time.Time }

func (d *deadline) move(after time.Duration) (moved bool) {
	moved = d.IsZero() || (time.Until(d.Time)-after).Abs() > after/100
	if moved {
		d.Time = time.Now().Add(after)
	}
	return moved
}

func (c *conn) Read(p []byte) (int, error) {
	if c.readBy.move(c.patience) {
		_ = c.SetReadDeadline(c.readBy.Time) // if it fails, so will the read
	}
	c.reads.Add(1)
	defer c.reads.Add(1)
	return c.Conn.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	if c.writeBy.move(c.from.stall) {
		_ = c.SetWriteDeadline(c.writeBy.Time) // the listener moves it on while the client takes bytes
	}
	c.writing.Store(true)
	defer c.writing.Store(false)
	return c.Conn.Write(p)
}

func connOf(x *fasthttp.RequestCtx) *conn { return x.Conn().(*conn) }

// Context returns a context that ends when the request's client hangs up.
func Context(x *fasthttp.RequestCtx) context.Context { return connOf(x).ctx }

// Client returns a way to ask whether it has done so by now. That stays valid after the request.
func Client(x *fasthttp.RequestCtx) interface{ HungUp() bool } { return connOf(x) }

func (c *conn) Close() error {
	c.cancel()
	if _, open := c.from.open.LoadAndDelete(c); open {
		<-c.from.places
	}
	if c.unread.Load() {
		time.AfterFunc(lingerTime, func() { _ = c.Conn.Close() })
		return nil
	}
	return c.Conn.Close()
}
