package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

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
	link
	limit int
	spare sync.Pool // of *Call

	// Guarded by the link's mutex.
	slots   []*Call   // nil if free
	free    []int     // the latest last
	heard   time.Time // when the worker last sent a frame, or last owed no answer
	retired bool
}

// A Call is a request that has been sent. Its answer belongs to the reading goroutine until done is signalled.
type Call struct {
	client *Client
	slot   int
	answer []byte
	tail   io.Writer // for all of the answer but its first part, or nil
	err    error
	done   chan struct{}
	follow func(ran time.Duration) // guarded by the link's mutex
	ended  bool                    // its caller has seen that signal
}

// NewClient starts to use an upgraded connection, for at most limit calls at a time.
func NewClient(socket io.ReadWriteCloser, limit int) *Client {
	c := &Client{limit: min(limit, maxSlots)}
	c.spare.New = func() any { return &Call{client: c, done: make(chan struct{}, 1)} }
	c.open(socket)
	go c.listen()
	return c
}

// Call is [Client.Start] and then [Call.Wait].
func (c *Client) Call(ctx context.Context, r Request[string]) (Answer, error) {
	call, err := c.Start(r, nil, nil)
	if err != nil {
		return Answer{}, err
	}
	return call.Wait(ctx)
}

// Start sends a request, or fails with [ErrNotSent]. Its answer may use room, which may be nil. The caller must wait for it.
// Unless tail is nil, it gets all but the first part of a long answer that is no refusal. It should neither fail nor block.
func (c *Client) Start(r Request[string], room []byte, tail io.Writer) (*Call, error) {
	k, head := r.appendHead(make([]byte, 0, headRoom))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inUse() == 0 {
		c.heard = time.Now()
	}
	if c.retired || c.inUse() == c.limit || len(head)+len(r.Body) > maxPayload || time.Since(c.heard) > maxQuiet {
		return nil, ErrNotSent
	}
	if len(c.free) == 0 {
		c.free, c.slots = append(c.free, len(c.slots)), append(c.slots, nil)
	}
	call := c.spare.Get().(*Call)
	call.slot, c.free = c.free[len(c.free)-1], c.free[:len(c.free)-1]
	call.answer, call.tail, c.slots[call.slot] = room[:0], tail, call
	c.send(k, call.slot, head, r.Body)
	return call, nil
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

// Follow passes on the worker's further reports of how long the call's SQL has run. hear must not block.
func (call *Call) Follow(hear func(ran time.Duration)) {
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
			call.answer, call.tail = nil, io.Discard // the room is the caller's again
			c.send(kindCancel, call.slot, nil, nil)
		}
		return Answer{}, context.Cause(ctx)
	}
	answer, err := call.answer, call.err
	*call = Call{client: c, done: call.done}
	c.spare.Put(call)
	if err != nil {
		return Answer{}, err
	}
	return readAnswer(answer)
}

func (c *Client) inUse() int { return len(c.slots) - len(c.free) }

func (c *Client) listen() {
	var err error
	for err == nil {
		var f frame
		if f, err = c.read(); err == nil {
			err = c.take(f)
		}
	}
	c.close(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	for _, call := range c.slots {
		if call != nil {
			call.err = fmt.Errorf("the shared connection broke: %w", c.cause)
			c.finish(call)
		}
	}
}

func (c *Client) take(f frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard = time.Now()
	switch {
	case f.kind == kindRetire:
		c.retired = true
	case f.kind != kindPart && f.kind != kindAnswer && f.kind != kindRunning, f.slot >= len(c.slots), c.slots[f.slot] == nil:
		return errProtocol
	case f.kind == kindRunning:
		if hear := c.slots[f.slot].follow; hear != nil {
			hear(time.Duration(wire.NewReader(f.payload).Uint()) * time.Millisecond)
		}
	default:
		call := c.slots[f.slot]
		call.add(f.payload)
		if f.kind == kindAnswer {
			c.finish(call)
		}
	}
	if c.retired && c.inUse() == 0 {
		return errRetired
	}
	return nil
}

func (call *Call) add(part []byte) {
	if call.tail == io.Discard || call.tail != nil && len(call.answer) > 0 && wire.NewReader(call.answer).Int() == http.StatusOK {
		_, _ = call.tail.Write(part)
	} else {
		call.answer = append(call.answer, part...)
	}
}

// finish frees a call's slot, and hands it back to its caller.
func (c *Client) finish(call *Call) {
	c.slots[call.slot], c.free = nil, append(c.free, call.slot)
	call.done <- struct{}{}
}

// Retired says whether the connection will take no more calls.
func (c *Client) Retired() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.retired
}

// Retire closes the connection once its calls have ended.
func (c *Client) Retire() {
	c.mu.Lock()
	idle := c.inUse() == 0
	c.retired = true
	c.mu.Unlock()
	if idle {
		c.close(errRetired)
	}
}

// Break closes the connection now, and fails its calls.
func (c *Client) Break(cause error) { c.close(cause) }
