package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"paddock/internal/call"
	"paddock/internal/rawconn"
)

const (
	// stallTimeout is how long a client may leave a body at a standstill, in either direction.
	// Meanwhile it holds memory here, and perhaps a snapshot at the writer.
	stallTimeout = time.Minute
	hangUpPoll   = time.Second
	// lingerTime lets a client that is still sending read its refusal, before the reset.
	lingerTime = 500 * time.Millisecond
)

// A listener's connections are *conn.
type listener struct {
	net.Listener
	tls  *tls.Config // or nil
	idle time.Duration
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: rawconn.Wrap(socket), patience: l.idle}
	if l.tls != nil {
		c.Conn = tls.Server(c.Conn, l.tls)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		c.watch(raw)
	}
	return c, nil
}

// A conn is a client's connection. Its context ends when the client hangs up, which stops SQL that
// nobody waits for. fasthttp itself doesn't notice until it next reads.
type conn struct {
	net.Conn
	ctx    context.Context
	cancel context.CancelFunc
	unread atomic.Bool // the last request's body wasn't read to its end

	patience        time.Duration // of the next read
	readBy, writeBy deadline
}

// A deadline is the one that a socket has. It is moved only when it is off by over a hundredth, so
// a busy connection rarely touches its timers.
type deadline struct{ time.Time }

func (d *deadline) move(after time.Duration) (moved bool) {
	if moved = d.IsZero() || (time.Until(d.Time)-after).Abs() > after/100; moved {
		d.Time = time.Now().Add(after)
	}
	return moved
}

func (c *conn) Read(p []byte) (int, error) {
	if c.readBy.move(c.patience) {
		_ = c.SetReadDeadline(c.readBy.Time) // if it fails, so will the read
	}
	return c.Conn.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	if c.writeBy.move(stallTimeout) {
		_ = c.SetWriteDeadline(c.writeBy.Time)
	}
	return c.Conn.Write(p)
}

func connOf(x *fasthttp.RequestCtx) *conn { return x.Conn().(*conn) }

func (c *conn) watch(raw syscall.RawConn) {
	time.AfterFunc(hangUpPoll, func() {
		events := 0
		err := raw.Control(func(fd uintptr) { events, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) })
		if err != nil || events > 0 {
			c.cancel()
			return
		}
		c.watch(raw)
	})
}

func (c *conn) Close() error {
	c.cancel()
	if c.unread.Load() {
		time.AfterFunc(lingerTime, func() { _ = c.Conn.Close() })
		return nil
	}
	return c.Conn.Close()
}

// A requestBody may take any time, as long as it keeps moving. It fails if it is cut short, where
// fasthttp's just ends.
type requestBody struct {
	conn   *conn
	stream io.Reader // nil if there is no body
	left   int       // negative if the length wasn't announced
}

func newRequestBody(x *fasthttp.RequestCtx) requestBody {
	b := requestBody{connOf(x), x.RequestBodyStream(), x.Request.Header.ContentLength()}
	b.conn.unread.Store(b.stream != nil && b.left != 0)
	return b
}

func (b *requestBody) Read(p []byte) (int, error) {
	if b.stream == nil {
		return 0, io.EOF
	}
	idle := b.conn.patience
	b.conn.patience = stallTimeout
	n, err := b.stream.Read(p)
	b.conn.patience = idle
	if b.left -= n; errors.Is(err, io.EOF) {
		if b.left > 0 {
			return n, io.ErrUnexpectedEOF
		}
		b.conn.unread.Store(false)
	}
	return n, err
}

// An answerBody is a streamed answer, which may likewise take any time. fasthttp has it write itself,
// cuts the connection if that fails, and closes it in any case.
type answerBody struct {
	call.Answer
	started bool
}

var _ fasthttp.BodyWriterTo = (*answerBody)(nil)

func (*answerBody) SupportsBodyWriteTo() bool { return true }
func (*answerBody) Read([]byte) (int, error)  { return 0, errors.ErrUnsupported }

func (b *answerBody) WriteTo(w io.Writer) (int64, error) {
	b.started = true
	_, _ = w.Write(b.Body) // if it fails, so will the rest, which must run anyway
	return 0, b.Rest(w)    // fasthttp doesn't use the count
}

func (b *answerBody) Close() error {
	if !b.started {
		b.Abandon()
	}
	return nil
}
