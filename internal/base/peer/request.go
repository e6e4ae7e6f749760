package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/buffer"
	"paddock/internal/base/parallel"
)

// maxRequests bounds the handlers that one connection can have running.
const maxRequests = 16384

var errReplied = errors.New("the call has already had its reply")

// A Request is a call being handled. Only its handler may use it, and only until that returns.
type Request struct {
	From string // the caller's authenticated name
	Body []byte // the handler's to keep, unless it gives a quick reply

	conn    *conn
	id      uint32
	kind    Kind
	handler func(*Request) error
	ctx     context.Context
	cancel  context.CancelFunc
	ended   bool

	// Guarded by the connection's mutex.
	unread   int           // the cost of the chunks that the caller has yet to read
	credited chan struct{} // made by the first Write
}

// maxPooledBody is the largest body whose memory is used again.
const maxPooledBody = 16 << 10

// requestPool has the requests that had a [Request.QuickReply], with their bodies' memory and their contexts.
var requestPool = sync.Pool{New: func() any {
	r := new(Request)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}}

// Handle has handler run for each call of kind k. It may block. Returning ends the reply, and an
// error reaches the caller as a [*RemoteError].
func (t *Transport) Handle(k Kind, handler func(*Request) error) {
	t.Accept(k, func(r *Request) { r.HandOver(handler) })
}

// Accept is Handle for calls that need no goroutine. start runs on the loop,
// and must not block. The request lasts until [Request.QuickReply] succeeds, or it is handed over.
func (t *Transport) Accept(k Kind, start func(*Request)) { t.handlers[k].Store(&start) }

// HandOver leaves an accepted request to a handler, as [Transport.Handle] would have.
func (r *Request) HandOver(handler func(*Request) error) {
	r.handler = handler
	r.conn.link.t.crew.Go(r)
}

// QuickReply sends an accepted request's whole reply, unless that would have to wait. If it succeeds,
// the request, its body and its context may no longer be used.
func (r *Request) QuickReply(parts ...[]byte) (sent bool) {
	c := r.conn
	c.mu.Lock()
	if totalSize(parts) > chunkSize || c.queued() > queueWait {
		c.mu.Unlock()
		return false
	}
	c.hold(header{typ: frameReply, call: r.id}, parts)
	delete(c.requests, r.id)
	c.flush()
	c.mu.Unlock()
	switch {
	case r.ctx.Err() != nil:
	case cap(r.Body) > maxPooledBody:
		buffer.Release(r.Body)
	default:
		*r = Request{Body: r.Body[:0], ctx: r.ctx, cancel: r.cancel}
		requestPool.Put(r)
	}
	return true
}

// Context ends when the caller gives up, the connection breaks, or the handler returns.
func (r *Request) Context() context.Context { return r.ctx }

// Reply sends the parts, and ends the reply.
func (r *Request) Reply(parts ...[]byte) error {
	if totalSize(parts) <= chunkSize {
		return r.end(frameReply, parts...)
	}
	for _, part := range parts {
		if _, err := r.Write(part); err != nil {
			return err
		}
	}
	return r.end(frameReply)
}

// Write sends the next part of the reply. It blocks while the caller is behind in reading.
func (r *Request) Write(b []byte) (n int, err error) {
	if r.ended {
		return 0, errReplied
	}
	for chunk := range slices.Chunk(b, chunkSize) {
		for !r.reserve(chunkCost(chunk)) {
			select {
			case <-r.credited:
			case <-r.ctx.Done():
				return n, r.ctx.Err()
			}
		}
		if err := r.send(frameChunk, chunk); err != nil {
			return n, err
		}
		n += len(chunk)
	}
	return n, r.ctx.Err()
}

// chunkCost is a chunk's share of the window. The floor bounds the number of tiny chunks.
func chunkCost(chunk []byte) int { return max(len(chunk), 1<<10) }

func (r *Request) reserve(cost int) bool {
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	if r.credited == nil {
		r.credited = make(chan struct{}, 1)
	}
	if r.unread+cost > r.conn.link.lane.window() {
		return false
	}
	r.unread += cost
	return true
}

func (r *Request) end(typ frameType, parts ...[]byte) error {
	if r.ended {
		return errReplied
	}
	r.ended = true
	return r.send(typ, parts...)
}

func (r *Request) send(typ frameType, parts ...[]byte) error {
	c := r.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.awaitRoom(r.ctx, false)
	if err == nil {
		c.enqueue(header{typ: typ, call: r.id}, parts...)
	}
	if typ != frameChunk {
		delete(c.requests, r.id)
		if r.credited != nil {
			c.streamed = time.Now()
		}
	}
	return err
}

func (r *Request) run() {
	defer r.cancel()
	// Sending fails only if the caller has gone, or has had its reply.
	if err := r.handler(r); err != nil {
		_ = r.end(frameError, []byte(err.Error()))
	} else {
		_ = r.end(frameReply)
	}
}

func (c *conn) serve(h header, body payload) {
	r := requestPool.Get().(*Request)
	r.From, r.Body, r.conn, r.id = c.link.node, body.keep(r.Body), c, h.call
	var start *func(*Request)
	if h.kind < kindCount {
		start = c.link.t.handlers[h.kind].Load()
	}
	if c.register(r, h.kind, start != nil) {
		(*start)(r)
	}
}

func (c *conn) register(r *Request, k Kind, served bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var reason []byte
	switch {
	case c.cause != nil:
		return false
	case !served:
		reason = fmt.Appendf(nil, "it doesn't serve calls of kind %d, or not yet", k)
	case len(c.requests) >= maxRequests:
		reason = fmt.Appendf(nil, "it is handling %d calls from this node already", maxRequests)
	default:
		c.requests[r.id], r.kind = r, k
		return true
	}
	c.enqueue(header{typ: frameReject, call: r.id}, reason)
	return false
}

func (c *conn) cancelRequest(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.requests[id]; r != nil {
		r.cancel()
	}
}

func (c *conn) creditRequest(id uint32, cost int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.requests[id]; r != nil {
		r.unread -= cost
		parallel.Signal(r.credited)
	}
}
