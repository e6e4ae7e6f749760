package httpconn

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/loop"
)

const (
	// stallTimeout is how long a client may leave a body at a standstill, in either direction.
	// Meanwhile it holds memory here, and perhaps a snapshot at the writer.
	stallTimeout = time.Minute
	// A client that is still sending would get a reset in place of its refusal. So what it sends is dropped first, within these bounds.
	lingerTime, lingerBytes = 10 * time.Second, 4 * api.MaxRequestBytes
	// lingerPause ends that for a client that has stopped sending.
	lingerPause = 500 * time.Millisecond
)

// A conn is a client's connection. Its context ends when the client hangs up, which stops SQL that
// nobody waits for. fasthttp itself doesn't notice until it next reads.
type conn struct {
	net.Conn
	socket    *loop.Socket
	raw       syscall.RawConn
	from      *listener
	ctx       context.Context
	cancel    context.CancelFunc
	body      Body // of the current request
	link      link
	earlyPart earlyPart
	unread    atomic.Bool // the last request's body wasn't read to its end
	leaving   atomic.Bool // it is to free its place, after any answer
	handling  atomic.Bool // its handler runs, or its plain request is under way
	writing   atomic.Bool
	between   atomic.Bool // nothing of its next request has been seen

	dismissed atomic.Pointer[time.Time] // when a stopping server first saw it

	ahead  []byte                          // read already, by fasthttp for the loop or the other way round
	next   func(*duplex.Conn) duplex.Guest // takes it over when fasthttp closes it
	onLoop atomic.Pointer[tenancy]

	reads           atomic.Uint64 // begun, plus those ended: so it is odd while the client is awaited
	patience        time.Duration // of the next read
	dry             bool          // the last read failed, or found the end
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

// begin puts a new connection straight on the loop, unless it needs a handshake. Thousands may come at once, and
// fasthttp would give each a stack and two buffers, only to pass it on.
func (c *conn) begin() {
	if c.from.tls != nil || c.from.server.config.Start == nil {
		go c.serve()
		return
	}
	c.between.Store(true)
	c.moveToLoop(c.newPlainGuest)
}

// serve gives the connection to fasthttp, until it closes or moves to the loop.
func (c *conn) serve() {
	c.between.Store(len(c.ahead) == 0)
	_ = c.from.server.http.ServeConn(lent{c}) // its client has been told, if it could be
	if next := c.next; next != nil {
		c.next = nil
		c.moveToLoop(next)
	} else {
		_ = c.Close()
	}
}

// lent is a connection as fasthttp has it.
type lent struct{ *conn }

func (l lent) Close() error { return nil }

// SetWriteDeadline leaves the deadline to [conn.Write].
func (l lent) SetWriteDeadline(time.Time) error { return nil }

func (c *conn) Read(p []byte) (int, error) {
	if len(c.ahead) > 0 {
		return c.readAhead(p), nil
	}
	if c.readBy.move(c.patience) {
		_ = c.SetReadDeadline(c.readBy.Time) // if it fails, so will the read
	}
	c.reads.Add(1)
	defer c.reads.Add(1)
	n, err := c.Conn.Read(p)
	c.dry = err != nil
	if n > 0 && c.between.Swap(false) && c.from.server.config.Start != nil && !c.from.stopping.Load() {
		if _, size, _ := readPlain(p[:n]); size > 0 {
			c.ahead, c.next = bytes.Clone(p[:n]), c.newPlainGuest
			return 0, io.EOF
		}
	}
	return n, err
}

// cutShort returns the refusal of a request that is incomplete since the server has stopped reading, or else nil.
func (c *conn) cutShort() error {
	switch {
	case !c.dry || !c.leaving.Load():
		return nil
	case c.from.stopping.Load():
		return errStopping
	}
	return errEvicted
}

func (c *conn) readAhead(p []byte) int {
	n := copy(p, c.ahead)
	if c.ahead = c.ahead[n:]; len(c.ahead) == 0 {
		c.ahead = nil
	}
	return n
}

func (c *conn) Write(p []byte) (int, error) {
	if c.next != nil {
		return len(p), nil // an upgrade has its own response
	}
	if c.writeBy.move(c.from.stall) {
		_ = c.SetWriteDeadline(c.writeBy.Time) // the listener moves it on while the client takes bytes
	}
	c.writing.Store(true)
	defer c.writing.Store(false)
	sent := min(c.earlyPart.end(), len(p))
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}

func connOf(x *fasthttp.RequestCtx) *conn { return x.Conn().(lent).conn }

// Context returns a context that ends when the request's client hangs up.
func Context(x *fasthttp.RequestCtx) context.Context { return connOf(x).ctx }

// A Peer is the client at the other end of a connection. It stays valid after its request.
type Peer interface {
	HungUp() bool
	RemoteAddr() net.Addr
}

// Client returns the request's.
func Client(x *fasthttp.RequestCtx) Peer { return connOf(x) }

func (c *conn) Close() error {
	c.cancel()
	c.from.forget(c)
	if c.unread.Load() {
		go linger(c.Conn)
		return nil
	}
	return c.Conn.Close()
}

func linger(c net.Conn) {
	defer c.Close()
	const piece = 16 << 10
	for began, left := time.Now(), lingerBytes; left > 0 && time.Since(began) < lingerTime; left -= piece {
		_ = c.SetReadDeadline(time.Now().Add(lingerPause)) // if it fails, so will the read
		if _, err := io.CopyN(io.Discard, c, piece); err != nil {
			return
		}
	}
	time.Sleep(lingerPause) // in which one that reads as it sends still sees its refusal
}
