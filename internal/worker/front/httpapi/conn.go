package httpapi

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/internal/base/call"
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
	from   *listener
	ctx    context.Context
	cancel context.CancelFunc
	unread atomic.Bool // the last request's body wasn't read to its end

	reads           atomic.Uint64 // begun, plus those ended: so it is odd during one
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
	c.reads.Add(1)
	defer c.reads.Add(1)
	return c.Conn.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	if c.writeBy.move(stallTimeout) {
		_ = c.SetWriteDeadline(c.writeBy.Time)
	}
	return c.Conn.Write(p)
}

func connOf(x *fasthttp.RequestCtx) *conn { return x.Conn().(*conn) }

func (c *conn) Close() error {
	c.cancel()
	c.from.open.Delete(c)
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
