package httpconn

import (
	"errors"
	"io"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/hrana"
)

var errEvicted = api.Errorf(api.Overloaded, "the server has as many connections as it can hold, and the request's body had stopped coming")

// A Body is a request's. It may take any time, as long as it keeps moving. It fails if it is cut short,
// where fasthttp's just ends. It is valid until the request's handler returns.
type Body struct {
	conn   *conn
	stream io.Reader // nil if there is no body
	left   int
	ahead  []byte // what has been taken from it, and is still to be read
	err    error  // the first: read again, a broken stream of chunks might pass for a sound one
}

func newBody(x *fasthttp.RequestCtx) *Body {
	c := connOf(x)
	c.body = Body{conn: c, stream: x.RequestBodyStream(), left: x.Request.Header.ContentLength()}
	c.unread.Store(c.body.stream != nil && c.body.left != 0)
	return &c.body
}

// Left returns how many bytes are still to come, or a negative number if the length wasn't announced.
func (b *Body) Left() int {
	if b.left < 0 {
		return b.left
	}
	return b.left + len(b.ahead)
}

// Ended says whether the body has been read to its end.
func (b *Body) Ended() bool { return len(b.ahead) == 0 && !b.conn.unread.Load() }

// Reattach comes before the first read of a request for SQL. If that came to a transaction's URL with no baton, it is given one.
func (b *Body) Reattach(t Target) {
	if len(t.Transaction) > 0 {
		head, _ := io.ReadAll(io.LimitReader(b, hrana.HeadBytes)) // the next read fails in the same way
		b.ahead = hrana.Reattach(head, t.Transaction)
	}
}

func (b *Body) Read(p []byte) (n int, _ error) {
	if len(b.ahead) > 0 {
		n = copy(p, b.ahead)
		b.ahead = b.ahead[n:]
		return n, nil
	}
	if b.err == nil {
		n, b.err = b.read(p)
	}
	return n, b.err
}

func (b *Body) read(p []byte) (int, error) {
	if b.stream == nil {
		return 0, io.EOF
	}
	idle := b.conn.patience
	b.conn.patience = b.conn.from.stall
	n, err := b.stream.Read(p)
	b.conn.patience = idle
	b.left -= n
	if refusal := b.conn.cutShort(); err != nil && b.left != 0 && refusal != nil {
		return n, refusal
	}
	if err == io.EOF {
		if b.left > 0 {
			return n, io.ErrUnexpectedEOF
		}
		b.conn.unread.Store(false)
	}
	return n, err
}

// ReadCloser returns a body that is read from one and closed by the other.
func ReadCloser(r io.Reader, c io.Closer) io.ReadCloser {
	return struct {
		io.Reader
		io.Closer
	}{r, c}
}

// CanStream refuses a client that knows no chunks. Without them, an answer that fails would look whole.
func CanStream(x *fasthttp.RequestCtx) error {
	if !x.Request.Header.IsHTTP11() {
		return api.Errorf(api.BadRequest, "this answer is streamed, which takes HTTP/1.1: set the client or its load balancer to that version")
	}
	return nil
}

// Stream gives the answer a body that may likewise take any time. Exactly one of write and abandon is
// called. If write fails the connection is cut, since a stock client takes a body that ends cleanly
// for a success. Ask [CanStream] first.
func Stream(x *fasthttp.RequestCtx, write func(io.Writer) error, abandon func()) {
	x.SetBodyStream(&streamedBody{write: write, abandon: abandon}, -1)
}

type streamedBody struct {
	write   func(io.Writer) error
	abandon func()
	started bool
}

var _ fasthttp.BodyWriterTo = (*streamedBody)(nil)

func (*streamedBody) SupportsBodyWriteTo() bool { return true }
func (*streamedBody) Read([]byte) (int, error)  { return 0, errors.ErrUnsupported }

func (b *streamedBody) WriteTo(w io.Writer) (int64, error) {
	b.started = true
	return 0, b.write(w) // fasthttp doesn't use the count
}

func (b *streamedBody) Close() error {
	if !b.started {
		b.abandon()
	}
	return nil
}
