package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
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

	// Guarded by the link's mutex.
	slots   []*waiter // nil if free
	free    []int     // the latest last
	heard   time.Time // when the worker last sent a frame, or last owed no answer
	retired bool
}

// A waiter is one call. Its answer belongs to the reading goroutine until done is closed.
type waiter struct {
	answer []byte
	err    error
	done   chan struct{}
}

// NewClient starts to use an upgraded connection, for at most limit calls at a time.
func NewClient(socket io.ReadWriteCloser, limit int) *Client {
	c := &Client{limit: min(limit, maxSlots)}
	c.open(socket)
	go c.listen()
	return c
}

// Call sends a request and waits for its answer. After any error but [ErrNotSent], it may have run.
func (c *Client) Call(ctx context.Context, r Request[string]) (Answer, error) {
	w := &waiter{done: make(chan struct{})}
	k, head := r.appendHead(make([]byte, 0, headRoom))
	slot, sent := c.begin(w, k, head, r.Body)
	if !sent {
		return Answer{}, ErrNotSent
	}
	select {
	case <-w.done:
		if w.err != nil {
			return Answer{}, w.err
		}
		return readAnswer(w.answer)
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.slots[slot] == w {
			c.send(kindCancel, slot, nil, nil)
		}
		return Answer{}, context.Cause(ctx)
	}
}

func (c *Client) begin(w *waiter, k kind, head, body []byte) (slot int, sent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inUse() == 0 {
		c.heard = time.Now()
	}
	if c.retired || c.inUse() == c.limit || len(head)+len(body) > maxPayload || time.Since(c.heard) > maxQuiet {
		return 0, false
	}
	if len(c.free) == 0 {
		c.free, c.slots = append(c.free, len(c.slots)), append(c.slots, nil)
	}
	slot, c.free = c.free[len(c.free)-1], c.free[:len(c.free)-1]
	c.slots[slot] = w
	c.send(k, slot, head, body)
	return slot, true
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
	for _, w := range c.slots {
		if w != nil {
			w.err = fmt.Errorf("the shared connection broke: %w", c.cause)
			close(w.done)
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
	case f.kind != kindPart && f.kind != kindAnswer, f.slot >= len(c.slots), c.slots[f.slot] == nil:
		return errProtocol
	default:
		w := c.slots[f.slot]
		w.answer = append(w.answer, f.payload...)
		if f.kind == kindAnswer {
			c.slots[f.slot], c.free = nil, append(c.free, f.slot)
			close(w.done)
		}
	}
	if c.retired && c.inUse() == 0 {
		return errRetired
	}
	return nil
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
