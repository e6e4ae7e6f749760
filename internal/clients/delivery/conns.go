package delivery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"paddock/internal/clients/picker"
)

// errNoConn is in the chain of an error when the attempt ended while it waited for a connection.
var errNoConn = errors.New("waiting for a connection")

// conns keeps some of a worker's connections from the requests that may wait for a write turn. Otherwise
// those could take them all, from the transaction that has it.
type conns struct {
	reserve int
	places  chan struct{} // one for each of the other connections that is in use

	mu              sync.Mutex
	streams, placed int // answers that are being read, and how many of them have a place
}

func (s *Sender) connsTo(w *picker.Worker) *conns {
	c, ok := s.conns.Load(w)
	if !ok {
		reserve := max(1, s.config.MaxConns/16)
		c, _ = s.conns.LoadOrStore(w, &conns{reserve: reserve, places: make(chan struct{}, max(1, s.config.MaxConns-reserve))})
	}
	return c.(*conns)
}

// await takes a place, by the deadline unless that is zero.
func (c *conns) await(ctx context.Context, deadline time.Time) error {
	select {
	case c.places <- struct{}{}:
		return nil
	default:
	}
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, deadline, errThrottled)
		defer cancel()
	}
	select {
	case c.places <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", errNoConn, context.Cause(ctx))
	}
}

func (c *conns) leave() { <-c.places }

// follow counts an answer until it is closed. It keeps its request's place, if that had one, but not
// the last: its reader may make another call meanwhile.
func (c *conns) follow(body io.ReadCloser, hasPlace bool) io.ReadCloser {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.streams++
	if hasPlace && c.placed < cap(c.places)-1 {
		c.placed++
	} else if hasPlace {
		c.leave()
	}
	return &stream{body, sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.streams--; c.placed > c.streams {
			c.placed--
			c.leave()
		}
	})}
}

// reserveTaken says whether answers that are being read may have all the reserved connections.
func (c *conns) reserveTaken() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.streams-c.placed >= c.reserve
}

// A stream is an answer's body that has something to do once it is closed.
type stream struct {
	io.ReadCloser
	closed func()
}

func (s *stream) Close() error {
	defer s.closed()
	return s.ReadCloser.Close()
}
