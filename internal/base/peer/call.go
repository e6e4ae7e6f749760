package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"paddock/internal/base/buffer"
	"paddock/internal/base/parallel"
)

// A call is the caller's end of one request. It ends with io.EOF if all went well.
type call struct {
	conn    *conn
	id      uint32
	arrived chan struct{}

	// Guarded by the connection's mutex.
	room   []byte // for the last chunk
	chunks [][]byte
	end    error
	notify func() // if set, hears of the first chunk or the end
}

var callPool = sync.Pool{New: func() any { return &call{arrived: make(chan struct{}, 1)} }}

// Call sends a request, made of the parts, and returns its whole reply. The error is [ErrNotSent],
// [ErrBroken], a [*RemoteError], or that of ctx, whose end also cancels the handler.
func (t *Transport) Call(ctx context.Context, to string, k Kind, parts ...[]byte) ([]byte, error) {
	return t.CallInto(ctx, nil, to, k, parts...)
}

// CallInto is [Transport.Call] with memory that the reply may use.
func (t *Transport) CallInto(ctx context.Context, room []byte, to string, k Kind, parts ...[]byte) ([]byte, error) {
	return t.CallWithin(ctx, room, nil, to, k, parts...)
}

// A Budget is asked, after each chunk of a reply but the last, for the bytes that it takes in all. While the reply is small, those are 0.
type Budget interface {
	Reserve(ctx context.Context, bytes int) error
}

// CallWithin is [Transport.CallInto] with a budget, which may be nil. While that waits, so does the handler.
func (t *Transport) CallWithin(ctx context.Context, room []byte, budget Budget, to string, k Kind, parts ...[]byte) ([]byte, error) {
	c, err := t.begin(ctx, room, to, k, parts)
	if err != nil {
		return nil, err
	}
	return Pending{c}.Reply(ctx, budget)
}

// A Pending is a call that has been sent. Its caller must ask for its reply.
type Pending struct{ call *call }

// TryCall sends a small call, unless that would have to wait. ready, which must not block, is called once the call is [Pending.Ready].
func (t *Transport) TryCall(room []byte, ready func(), to string, k Kind, parts ...[]byte) (_ Pending, sent bool) {
	conn := t.link(to, k.lane()).current.Load()
	if conn == nil || !conn.isOpen() || totalSize(parts) > bulkBody || t.Health().Silent(to) {
		return Pending{}, false
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if conn.cause != nil || conn.queued() > queueWait {
		return Pending{}, false
	}
	c := conn.sendCall(header{typ: frameCall, kind: k}, room, parts)
	c.notify = ready
	return Pending{c}, true
}

// Ready says whether the reply has begun to come, and whether the call has ended, so that Reply needs no wait.
func (p Pending) Ready() (begun, ended bool) {
	c := p.call
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	return c.notify == nil, c.end != nil
}

// Reply returns what [Transport.CallWithin] would, and is the call's last use.
func (p Pending) Reply(ctx context.Context, budget Budget) ([]byte, error) {
	c := p.call
	reply, err := c.collect(ctx, c.room, budget)
	if err != nil {
		c.abandon()
		return nil, err
	}
	c.conn, c.room, c.end = nil, nil, nil
	callPool.Put(c)
	return reply, nil
}

// Stream is like [Transport.Call], but the reply is read as the handler writes it, and a slow reader
// holds back only that handler. The caller must close it.
func (t *Transport) Stream(ctx context.Context, to string, k Kind, parts ...[]byte) (io.ReadCloser, error) {
	c, err := t.begin(ctx, nil, to, k, parts)
	if err != nil {
		return nil, err
	}
	return &stream{ctx: ctx, call: c}, nil
}

// connectionFor returns an open connection for a call. The peer counts as reachable while the main lane is open, so that
// carries what has no lane of its own, unless full links are the likely cause.
func (t *Transport) connectionFor(ctx context.Context, to string, l lane) (*conn, error) {
	c, err := t.link(to, l).connection()
	if err == nil && !c.isOpen() {
		err = c.awaitOpen(ctx)
	}
	if err != nil && l == bulkLane && ctx.Err() == nil && t.Health().Reachable(to) && !t.Health().Congested(t.Now()) {
		if main := t.link(to, mainLane).current.Load(); main != nil && main.isOpen() {
			return main, nil
		}
	}
	return c, err
}

func (t *Transport) begin(ctx context.Context, room []byte, to string, k Kind, parts [][]byte) (*call, error) {
	lane, size := k.lane(), totalSize(parts)
	if size > MaxBody {
		return nil, notSent(to, fmt.Errorf("its %d bytes are over the limit of %d", size, MaxBody))
	}
	if size > bulkBody {
		lane = bulkLane
	}
	conn, err := t.connectionFor(ctx, to, lane)
	if err != nil {
		return nil, notSent(to, err)
	}

	h := header{typ: frameCall, kind: k}
	if size > bulkBody {
		done, err := conn.sendBody(ctx, parts)
		if err != nil {
			return nil, notSent(to, err)
		}
		defer done()
		h.typ, parts = frameLargeCall, nil
	}

	conn.mu.Lock()
	defer conn.mu.Unlock()
	if err := conn.awaitRoom(ctx, true); err != nil {
		return nil, notSent(to, err)
	}
	return conn.sendCall(h, room, parts), nil
}

// sendCall is called with mu held.
func (c *conn) sendCall(h header, room []byte, parts [][]byte) *call {
	c.lastCall++
	sent := callPool.Get().(*call)
	sent.conn, sent.id, sent.room = c, c.lastCall, room
	c.calls[sent.id], h.call = sent, sent.id
	c.enqueue(h, parts...)
	return sent
}

func notSent(to string, cause error) error { return fmt.Errorf("%w to %s: %w", ErrNotSent, to, cause) }

func (c *conn) awaitOpen(ctx context.Context) error {
	select {
	case <-c.opened:
		return nil
	case <-c.closed:
		return c.err()
	case <-c.late:
		return errSilent
	case <-ctx.Done():
		return ctx.Err()
	}
}

// answer passes a frame of a reply to its call, if that still waits.
func (c *conn) answer(h header, p payload) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.calls[h.call]
	if call == nil {
		return
	}
	switch h.typ {
	case frameError:
		call.finish(&RemoteError{string(p.bytes)})
	case frameReject:
		call.finish(notSent(c.link.node, errors.New(string(p.bytes))))
	case frameReply:
		call.chunks = append(call.chunks, p.keep(call.room))
		call.finish(io.EOF)
	default:
		call.chunks = append(call.chunks, p.keep(nil))
		call.announce()
		return
	}
	delete(c.calls, h.call)
}

func (c *call) finish(end error) {
	c.end = end
	c.announce()
}

func (c *call) announce() {
	parallel.Signal(c.arrived)
	if c.notify != nil {
		c.notify()
		c.notify = nil
	}
}

// next waits for the next chunk of the reply. The last one comes with io.EOF.
func (c *call) next(ctx context.Context) ([]byte, error) {
	for {
		select {
		case <-c.arrived:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if chunk, err := c.take(); chunk != nil || err != nil {
			return chunk, err
		}
	}
}

func (c *call) take() (chunk []byte, err error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if len(c.chunks) == 0 {
		return nil, c.end
	}
	chunk = c.chunks[0]
	rest := copy(c.chunks, c.chunks[1:])
	c.chunks[rest], c.chunks = nil, c.chunks[:rest]
	if c.end == nil {
		c.conn.enqueue(header{typ: frameCredit, call: c.id}, binary.LittleEndian.AppendUint32(nil, uint32(chunkCost(chunk))))
	}
	if rest > 0 {
		parallel.Signal(c.arrived)
		return chunk, nil
	}
	return chunk, c.end
}

// collect returns the whole reply. One that comes in chunks is gathered in room, if it fits.
func (c *call) collect(ctx context.Context, room []byte, budget Budget) ([]byte, error) {
	var chunks [][]byte
	for size := 0; size <= MaxReply; {
		chunk, err := c.next(ctx)
		last := err == io.EOF
		switch {
		case last && chunks == nil:
			return chunk, nil
		case last:
			return gather(append(chunks, chunk), room), nil
		case err != nil:
			return nil, err
		}
		chunks, size = append(chunks, chunk), size+len(chunk)
		if budget == nil {
			continue
		}
		need := 0
		if size > bulkBody {
			need = 2 * size // for the chunks, and for their sum
		}
		if err := budget.Reserve(ctx, need); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("the reply from %s is over the limit of %d bytes", c.conn.link.node, MaxReply)
}

// gather joins a reply's chunks, and keeps their memory for others.
func gather(chunks [][]byte, room []byte) []byte {
	size, last := totalSize(chunks), chunks[len(chunks)-1]
	reply := buffer.Grow(room[:0], size)[:size]
	copy(reply[size-len(last):], last) // first, since it may lie in room
	at := 0
	for _, chunk := range chunks[:len(chunks)-1] {
		at += copy(reply[at:], chunk)
		runtime.Gosched() // as between any pieces of a large copy
		if len(chunk) == chunkSize {
			chunkPool.Put((*[chunkSize]byte)(chunk))
		}
	}
	return reply
}

// abandon cancels the handler, unless the call has ended.
func (c *call) abandon() {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.end == nil {
		c.cancel(io.ErrClosedPipe)
	}
}

// cancel ends a call that is under way, and tells its handler. The caller holds the connection's mutex.
func (c *call) cancel(cause error) {
	delete(c.conn.calls, c.id)
	c.conn.enqueue(header{typ: frameCancel, call: c.id})
	c.conn.activity.cancelled.Store(true) // or callers with short deadlines would never find a dead connection
	c.finish(cause)
}

type stream struct {
	ctx   context.Context
	call  *call
	chunk []byte
	end   error
}

func (s *stream) Read(b []byte) (int, error) {
	for len(s.chunk) == 0 {
		if s.end != nil {
			return 0, s.end
		}
		s.chunk, s.end = s.call.next(s.ctx)
	}
	n := copy(b, s.chunk)
	s.chunk = s.chunk[n:]
	return n, nil
}

func (s *stream) Close() error {
	s.call.abandon()
	return nil
}
