package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/wire"
)

// ErrNotSent means that a call must go another way: it is too large, or the connection is full, quiet,
// retired or closed.
var ErrNotSent = errors.New("the request was not sent")

var errRetired = errors.New("the connection was retired")

// maxQuiet is how long a connection that owes answers may be silent, and still get more calls. It may
// have died unnoticed, and new calls are then better off on new connections.
const maxQuiet = 250 * time.Millisecond

// A Client is the client's end of a connection. It is safe for concurrent use.
type Client struct {
	// Timed says that the worker has chosen [Protocol], so that a request may have a clock. It is set before the first call.
	Timed bool

	conn         *duplex.Conn
	limit        int
	spare        sync.Pool // of *Call
	born         time.Time
	verdictTimer *VerdictTimer // nil unless it is trusted

	// These change under the mutex. Each request reads them for several connections, which needs none.
	inUse   atomic.Int32
	retired atomic.Bool

	mu       sync.Mutex
	slots    []*Call // nil if free
	free     []int   // the latest last
	last     Answer  // only its writer
	ticks    uint
	ticking  bool
	servedAt uint // the tick in which a call last succeeded

	inquiry
}

// Options are those of one call. Each may be nil.
type Options struct {
	// Room is memory that the answer may use.
	Room []byte
	// Tail gets all but the first part of a long answer that is no refusal. It should neither fail nor block.
	Tail io.Writer
	// Caller stands in for a goroutine that would wait from the start.
	Caller Caller
}

// A Caller hears once that it is time to wait for its call. That has ended, or has taken between one and two
// halves of [maxQuiet], or up to 2 s in a crowd. answer is nil unless that has come. Wake must not block.
type Caller interface {
	Wake(call *Call, answer *Answer)
}

// A Call is a request that has been sent. It is guarded by its client's mutex until done is signalled.
type Call struct {
	client  *Client
	slot    int
	with    Options // whose Room holds the answer's bytes so far
	tick    uint    // the client's, at the start
	answer  Answer
	err     error
	done    chan struct{}
	follow  Follower
	borrows bool // its request
	running bool // the worker has said so
	ended   bool // its caller knows
}

// NewClient starts to use an upgraded connection, for at most limit calls at a time. It takes a verdict timer if and only if the worker has answered [Trusted].
func NewClient(conn *duplex.Conn, limit int, verdictTimer *VerdictTimer) *Client {
	c := &Client{conn: conn, limit: min(limit, maxSlots), born: time.Now(), verdictTimer: verdictTimer}
	c.spare.New = func() any { return &Call{client: c, done: make(chan struct{}, 1)} }
	conn.Unpace()
	conn.Start((*listener)(c))
	return c
}

// Call is [Client.Start] and then [Call.Wait].
func (c *Client) Call(ctx context.Context, r Request[string]) (Answer, error) {
	call, err := c.Start(r, Options{})
	if err != nil {
		return Answer{}, err
	}
	return call.Wait(ctx)
}

// Start sends a request, or fails with [ErrNotSent]. It never blocks. Somebody must wait for the call.
func (c *Client) Start(r Request[string], with Options) (*Call, error) {
	k, head := r.appendHead(make([]byte, 0, headRoom))
	defer c.conn.Flush() // which may wake a thread, and so holds no mutex
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retired.Load() || int(c.inUse.Load()) == c.limit || len(head)+len(r.Body) > maxPayload || c.inUse.Load() > 0 && c.conn.Silent(maxQuiet) {
		return nil, ErrNotSent
	}
	if len(c.free) == 0 {
		c.free, c.slots = append(c.free, len(c.slots)), append(c.slots, nil)
	}
	call := c.spare.Get().(*Call)
	call.slot, c.free = c.free[len(c.free)-1], c.free[:len(c.free)-1]
	c.inUse.Add(1)
	with.Room = with.Room[:0]
	call.with, call.tick, call.borrows, c.slots[call.slot] = with, c.ticks, r.Borrow, call
	if with.Caller != nil && !c.ticking {
		c.ticking = true
		time.AfterFunc(maxQuiet/2, c.wakeSlow)
	}
	queue(c.conn, k, call.slot, head, r.Body)
	return call, nil
}

// wakeSlow wakes the callers that were waiting at its last run already. A crowd of them at a worker that serves others is
// only a queue, and to watch over each would take the cores from serving it. So then it wakes a few, and leaves the rest for a while.
// If those few give the worker up, they break the connection for all.
func (c *Client) wakeSlow() {
	const few, unservedTicks, mostTicks = 32, 3, 16
	c.mu.Lock()
	woken := 0
	for _, call := range c.slots {
		if call == nil || call.with.Caller == nil || call.tick == c.ticks {
			continue
		}
		if woken < few || c.ticks-c.servedAt >= unservedTicks || call.running || c.ticks-call.tick >= mostTicks {
			defer call.with.Caller.Wake(call, nil)
			call.with.Caller = nil
			woken++
		}
	}
	c.ticks++
	if c.ticking = c.inUse.Load() > 0; c.ticking {
		time.AfterFunc(maxQuiet/2, c.wakeSlow)
	}
	c.mu.Unlock()
}

// EndsBefore waits until the call has ended, or ctx has, or late is closed. It says whether the call has.
func (call *Call) EndsBefore(ctx context.Context, late <-chan struct{}) bool {
	if !call.ended {
		select {
		case <-call.done:
			call.ended = true
		case <-ctx.Done():
		case <-late:
		}
	}
	return call.ended
}

// A Follower hears how a call gets on. It must not block.
type Follower interface {
	Running(ran time.Duration) // its SQL
	Arriving()                 // a part of a long answer has come
}

// Follow passes on the call's further progress.
func (call *Call) Follow(hear Follower) {
	call.client.mu.Lock()
	defer call.client.mu.Unlock()
	call.follow = hear
}

// Wait returns the answer, and is the call's last use. After an error, the request may have run.
func (call *Call) Wait(ctx context.Context) (Answer, error) {
	c := call.client
	if !call.EndsBefore(ctx, nil) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.slots[call.slot] == call {
			call.with = Options{Tail: io.Discard} // the room is the caller's again
			send(c.conn, kindCancel, call.slot, nil, nil)
		}
		return Answer{}, context.Cause(ctx)
	}
	answer, err := call.answer, call.err
	*call = Call{client: c, done: call.done}
	c.spare.Put(call)
	return answer, err
}

// A listener is a Client as a [duplex.Receiver].
type listener Client

func (l *listener) Receive(in []byte) int {
	c := (*Client)(l)
	now := time.Since(c.born)
	used, err := eachFrame(in, func(f frame) error { return c.take(f, now) })
	if err != nil {
		l.Ended(err)
		return len(in)
	}
	return used
}

func (l *listener) Ended(cause error) {
	c := (*Client)(l)
	c.conn.Close(cause)
	c.mu.Lock()
	c.retired.Store(true)
	defer c.dropQuestions()
	for _, call := range c.slots {
		if call != nil {
			call.err = fmt.Errorf("the shared connection broke: %w", cause)
			defer call.wake(c.finish(call))
		}
	}
	c.mu.Unlock()
}

func (c *Client) take(f frame, now time.Duration) (err error) {
	if f.kind == kindVerdict {
		return c.hear(f, now)
	}
	c.mu.Lock()
	switch {
	case f.kind == kindRetire:
		c.retired.Store(true)
	case f.kind != kindPart && f.kind != kindAnswer && f.kind != kindRunning, f.slot >= len(c.slots), c.slots[f.slot] == nil:
		err = errProtocol
	case f.kind == kindRunning:
		c.slots[f.slot].running = true
		if hear := c.slots[f.slot].follow; hear != nil {
			hear.Running(time.Duration(wire.NewReader(f.payload).Uint()) * time.Millisecond)
		}
	default:
		call := c.slots[f.slot]
		if call.with.add(f.payload); call.follow != nil {
			call.follow.Arriving()
		}
		if f.kind == kindAnswer {
			call.answer, call.err = readAnswer(call.with.Room, &c.last, call.borrows, c.Trusted())
			if call.answer.Status == http.StatusOK {
				c.servedAt = c.ticks
			}
			defer call.wake(c.finish(call))
		}
	}
	if c.retired.Load() && c.inUse.Load() == 0 {
		err = errRetired
	}
	c.mu.Unlock()
	return err
}

func (o *Options) add(part []byte) {
	if o.Tail == io.Discard || o.Tail != nil && len(o.Room) > 0 && wire.NewReader(o.Room).Int() == http.StatusOK {
		_, _ = o.Tail.Write(part)
	} else {
		if len(part) > cap(o.Room)-len(o.Room) {
			o.Room = slices.Grow(o.Room, len(o.Room)+len(part)) // append would copy a long answer five times over
		}
		o.Room = append(o.Room, part...)
	}
}

// finish frees a call's slot, and hands it back. It returns what [Call.wake] needs once the mutex is released.
func (c *Client) finish(call *Call) Caller {
	c.slots[call.slot], c.free = nil, append(c.free, call.slot)
	c.inUse.Add(-1)
	return call.with.Caller
}

func (call *Call) wake(caller Caller) {
	if caller == nil {
		call.done <- struct{}{}
		return
	}
	if call.ended = true; call.err != nil {
		caller.Wake(call, nil)
	} else {
		caller.Wake(call, &call.answer)
	}
}

// Room returns the share of its places for calls that are free.
func (c *Client) Room() float64 {
	return float64(c.limit-int(c.inUse.Load())) / float64(c.limit)
}

// Retired says whether the connection will take no more calls.
func (c *Client) Retired() bool { return c.retired.Load() }

// Retire closes the connection once its calls have ended.
func (c *Client) Retire() {
	c.mu.Lock()
	idle := c.inUse.Load() == 0
	c.retired.Store(true)
	c.mu.Unlock()
	if idle {
		c.conn.Close(errRetired)
	}
}

// Break closes the connection now, and fails its calls.
func (c *Client) Break(cause error) { c.conn.Close(cause) }
