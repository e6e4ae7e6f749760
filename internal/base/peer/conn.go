package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"paddock/internal/base/buffer"
	"paddock/internal/base/level"
	"paddock/internal/base/loop"
)

const (
	// Calls and replies wait while this much is queued, and messages are dropped beyond the limit.
	queueWait  = 2 << 20
	queueLimit = 32 << 20
	// Unhurried messages wait for company only until they make this much.
	maxHeld = 16 << 10
	// longTransfer is how many bytes would hold up the loop for too long.
	longTransfer = 128 << 10
)

// A conn is one connection. It queues messages from the moment that its dial starts.
type conn struct {
	link        *link
	channel                   // set before opened closes
	opened      chan struct{} // closed once the handshake has succeeded
	late        chan struct{} // closed if its dial takes long
	closed      chan struct{}
	writer      *loop.Task
	activity    activity
	sendingBody chan struct{} // full while a large body is sent
	padDue      time.Duration // by [Transport.BeatInDoubt]
	counted     Traffic       // by [Transport.Traffic]

	mu        sync.Mutex
	cause     error         // why it closed
	queue     *[]byte       // whole frames, or nil
	due       bool          // the writer has been told of them
	room      chan struct{} // if anyone waits: closed when it is worth looking again
	pings     pings
	written   bool          // since the last tick
	beatDue   time.Duration // if not 0, when the heartbeat in the queue is to go alone
	toldLevel level.Level
	twinning
	lastCall uint32
	calls    map[uint32]*call    // ours, awaiting replies
	requests map[uint32]*Request // the peer's, being handled
	streamed time.Time           // when the last reply in chunks ended
}

func newConn(l *link) *conn {
	c := &conn{
		link:        l,
		opened:      make(chan struct{}),
		late:        make(chan struct{}),
		closed:      make(chan struct{}),
		sendingBody: make(chan struct{}, 1),
		calls:       map[uint32]*call{},
		requests:    map[uint32]*Request{},
	}
	c.writer = loop.NewTask(c.writeQueue)
	return c
}

// open starts the connection on a finished handshake, or closes the channel.
func (c *conn) open(ch channel) error {
	if err := ch.socket.joinLoop(c.writer.Soon); err != nil {
		return err
	}
	c.channel = ch
	outdated, err := c.link.t.track(c)
	if errors.Is(err, errSuperseded) {
		_ = ch.write(appendFrame(nil, header{typ: frameSuperseded}, nil)) // if it is lost, the peer dials again
	}
	if errors.Is(err, errRewound) {
		_ = ch.write(appendFrame(nil, header{typ: frameRewound}, nil)) // likewise
	}
	if err != nil {
		ch.socket.Close()
		return err
	}
	for _, old := range outdated {
		old.close(errRestarted)
	}
	ch.socket.raw.OnReadable(newInbox(c).read)
	c.writer.Defer()
	return nil
}

func (c *conn) isOpen() bool { return isClosed(c.opened) }

func (c *conn) dialIsLate() bool { return isClosed(c.late) && !c.isOpen() }

func isClosed(ch chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

func (c *conn) err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cause
}

// close fails our calls and cancels the peer's. Only the first cause counts.
func (c *conn) close(cause error) {
	c.mu.Lock()
	if c.cause != nil {
		c.mu.Unlock()
		return
	}
	c.cause, c.queue = cause, nil
	c.mu.Unlock()
	close(c.closed)
	if !c.isOpen() {
		return
	}
	c.socket.Close()
	c.link.t.untrack(c)
	c.link.lost(c)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.failCalls(cause)
	for _, r := range c.requests {
		r.cancel()
	}
}

// failCalls ends all our calls. The caller holds mu.
func (c *conn) failCalls(cause error) {
	err := fmt.Errorf("%w (%s: %s)", ErrBroken, c.link.node, cause.Error()) // not wrapped: EOF would look like a whole reply
	for _, call := range c.calls {
		call.cancel(err)
	}
}

// A departure says when a message leaves.
type departure byte

const (
	withCompany departure = iota
	atOnce
)

func (c *conn) sendMessage(k Kind, parts [][]byte, when departure) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.successor != nil && c.link.current.Load() != c { // the caller found c just before it changed over
		return c.successor.sendMessage(k, parts, when)
	}
	if c.cause != nil || c.queued() > queueLimit {
		return false
	}
	c.probedAt = 0
	c.activity.messaged.Store(true)
	c.hold(header{typ: frameMessage, kind: k}, parts)
	if when == atOnce || c.queued() > maxHeld {
		c.flush()
	}
	return true
}

// awaitRoom returns once the queue is short, or, if impatient, the peer is silent. The caller holds
// mu, which is released meanwhile.
func (c *conn) awaitRoom(ctx context.Context, impatient bool) error {
	return c.awaitQueueOf(ctx, queueWait, impatient)
}

func (c *conn) awaitQueueOf(ctx context.Context, bytes int, impatient bool) error {
	for c.cause == nil {
		if impatient && c.link.t.Health().Silent(c.link.node) {
			return errSilent
		}
		if c.queued() <= bytes {
			break
		}
		if c.room == nil {
			c.room = make(chan struct{})
		}
		room := c.room
		c.mu.Unlock()
		select {
		case <-room:
		case <-c.closed:
		case <-ctx.Done():
		}
		c.mu.Lock()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return c.cause
}

func (c *conn) queued() int {
	if c.queue == nil {
		return 0
	}
	return len(*c.queue)
}

// enqueue appends a frame to the queue, and has it written. The caller holds mu.
func (c *conn) enqueue(h header, parts ...[]byte) {
	c.hold(h, parts)
	c.flush()
}

func (c *conn) hold(h header, parts [][]byte) {
	if c.cause != nil {
		return
	}
	if c.queue == nil {
		c.queue = newBuffer()
	}
	c.tellLevel()
	if size := len(*c.queue) + headerSize + totalSize(parts); size > max(cap(*c.queue), buffer.Piece) {
		old := *c.queue
		*c.queue = append(buffer.Take(max(size, 2*cap(old))), old...)
		buffer.Release(old)
	}
	*c.queue = appendFrame(*c.queue, h, parts)
}

// flush has the queue written at the end of the loop's round. The caller holds mu.
func (c *conn) flush() {
	if c.queue != nil && !c.due {
		c.due = true
		c.writer.Defer()
	}
}

// writeQueue runs again once the connection has opened, or its socket has drained.
func (c *conn) writeQueue() {
	if !c.isOpen() || c.socket.raw.Unsent() > 0 {
		return
	}
	c.mu.Lock()
	batch := c.takeQueue()
	c.mu.Unlock()
	if batch == nil {
		return
	}
	defer freeBuffer(batch)
	if len(*batch) > longTransfer {
		loop.Block()
	}
	if err := c.write(*batch); err != nil {
		c.close(err)
	}
}

// takeQueue returns the frames to write, or nil. The caller holds mu and writing.
func (c *conn) takeQueue() *[]byte {
	if c.queue != nil {
		c.addPings()
		c.written = true
		c.link.t.metrics.writes.Inc()
		c.link.t.metrics.sent.Add(float64(len(*c.queue)))
	}
	batch := c.queue
	c.queue, c.due, c.beatDue = nil, false, 0
	c.activity.receiving.Store(false)
	c.wakeWaiters()
	return batch
}

func (c *conn) wakeWaiters() {
	if c.room != nil {
		close(c.room)
		c.room = nil
	}
}

// Write buffers are shared, so that an idle connection holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func newBuffer() *[]byte { return buffers.Get().(*[]byte) }

func freeBuffer(b *[]byte) {
	if cap(*b) > 2*bulkBody {
		buffer.Release(*b)
		return
	}
	*b = (*b)[:0]
	buffers.Put(b)
}
