package websocket

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
	"paddock/internal/base/trace"
)

// A pipeline takes further requests up to these, so that it still fits a shared connection.
const maxJoined, maxJoinedBytes = 64, 16 << 10

var (
	errNoStream    = api.Errorf(api.BadRequest, "the stream isn't open")
	errManyStreams = api.Errorf(api.Overloaded, "a socket can have %d open streams", maxStreams)
	errHasCursor   = api.Errorf(api.BadRequest, "the stream has an open cursor: close that first")
)

// A request is one that must reach the writer.
type request struct {
	id      int32
	call    trace.ID // that was refused, with this request in it
	json    []byte
	padding int // see [socket.encode]
	by      *greeting
	cursor  *cursor // that it opens, if any
	wait    wait
}

// A stream has one call at a time.
type stream struct {
	*socket
	baton      []byte
	by         *greeting // its last request's
	queue      []request
	sent       int  // how many of those the call has
	busy       bool // with a call
	listed     bool // among those that wait
	rolledBack bool // its socket is leaving, and takes its transaction with it
	cursor     *cursor

	calledAt  time.Time
	closeWait wait

	closing, closeSent, closed bool
	closeID                    int32
	bar                        bar
}

func (s *socket) openStream(m *hrana.Message) *closure {
	switch {
	case s.streams[m.Stream] != nil:
		return closing(codeViolation, "the stream %d is already open", m.Stream)
	case len(s.streams) == maxStreams:
		s.fail(m.ID, 0, errManyStreams)
		return nil
	case s.streams == nil:
		s.streams = map[int32]*stream{}
	}
	s.streams[m.Stream] = &stream{socket: s}
	s.held += streamOverhead
	s.acknowledge(m.ID, m.Type)
	return nil
}

func (s *socket) closeStream(m *hrana.Message) {
	st := s.streams[m.Stream]
	if st == nil {
		s.succeed(m.ID, m.Type) // its opening may have failed
		return
	}
	delete(s.streams, m.Stream)
	if st.cursor != nil {
		s.closeCursor(st.cursor.id)
	}
	st.closing, st.closeID, st.by, st.closeWait = true, m.ID, s.greeting, s.beginWait()
	st.wake()
}

func (s *socket) enqueue(m *hrana.Message) (bad *closure) {
	r, st := request{id: m.ID, by: s.greeting, wait: s.beginWait()}, s.streams[m.Stream]
	if r.json, r.padding, bad = s.encode(m); bad == nil && m.Type == hrana.OpenCursor {
		r.cursor, bad = s.newCursor(m.Cursor, st)
	}
	switch {
	case bad != nil:
	case st == nil:
		s.refuse(r, errNoStream)
	case st.cursor != nil:
		s.refuse(r, errHasCursor)
	default:
		st.queue, st.by, st.cursor = append(st.queue, r), r.by, r.cursor
		s.held += len(r.json) + requestOverhead
		st.wake()
	}
	return bad
}

func (s *socket) refuse(r request, why *api.Error) {
	s.fail(r.id, r.call, why)
	if r.cursor != nil {
		r.cursor.end(why)
	}
}

// wake has the stream looked at when the socket is unlocked.
func (st *stream) wake() {
	if len(st.due) == 0 || st.due[len(st.due)-1] != st {
		st.due = append(st.due, st)
	}
}

func (st *stream) inTransaction() bool {
	mark, _ := hrana.CutMark(st.baton)
	return mark == hrana.Open
}

// nextCall returns no call if the stream has nothing to send now.
func (st *stream) nextCall() call {
	if st.busy || st.closed {
		return call{}
	}
	closing := st.closing || st.leaving != nil
	if st.leaving != nil {
		st.rolledBack = st.rolledBack || st.inTransaction()
		st.dropUnrun()
	}
	st.dropBarred()
	switch {
	case len(st.queue) == 0 && !closing:
	case len(st.queue) == 0 && (st.closeSent || !hrana.Held(st.baton)):
		st.end()
	case len(st.queue) > 0 && st.finishing && !hrana.Held(st.baton):
		if !st.listed {
			st.listed, st.waiting = true, append(st.waiting, st)
		}
	default:
		st.busy, st.calledAt = true, time.Now()
		st.calls++
		return st.compose(closing)
	}
	return call{}
}

// compose makes a call of the front of the queue.
//
// The writer refuses what a pipeline's own close would undo, but here that close is a message of its own, and may come at any
// later time. So a stream's first request goes by itself, and the writer is told that a close may follow.
func (st *stream) compose(closing bool) call {
	c, size := call{ctx: st.ctx, request: mux.Request[[]byte]{Tenant: st.Tenant, Token: st.by.token}, to: st}, 0
	for st.sent = 0; st.sent < min(len(st.queue), maxJoined); st.sent++ {
		first, r := &st.queue[0], &st.queue[st.sent]
		if r != first && (len(st.baton) == 0 || size+len(r.json) > maxJoinedBytes || r.by != first.by || r.cursor != nil || first.cursor != nil) {
			break
		}
		c.request.Token, size = r.by.token, size+len(r.json)+1
	}
	if c.request.Patience = st.closeWait.patience(c.request.Token); st.sent > 0 {
		c.request.Patience = st.queue[0].wait.patience(c.request.Token)
	}
	body := append(make([]byte, 0, len(st.baton)+size+64), '{')
	if len(st.baton) > 0 {
		body = append(append(append(body, `"baton":"`...), st.baton...), `",`...)
	}
	if st.sent == 0 {
		c.ctx = context.WithoutCancel(c.ctx) // it rolls back for a client that may have gone
	} else if r := st.queue[0]; r.cursor != nil {
		c.request.Tag = trace.Tag{}.Named()
		r.cursor.begun, r.cursor.call, r.cursor.by = true, c.request.Tag.ID, r.by
		c.request.Body, c.request.Cursor, c.to = append(append(append(body, `"client":"websocket","batch":`...), r.json...), '}'), true, r.cursor
		return c
	}
	if st.closeSent = closing && st.sent == len(st.queue); !st.closeSent && len(st.baton) == 0 {
		body = append(body, `"may_close":true,`...)
	}
	body = append(body, `"requests":[`...)
	for _, r := range st.queue[:st.sent] {
		body = append(append(body, r.json...), ',')
	}
	if st.closeSent {
		body = append(body, `{"type":"close"},`...)
	}
	body = append(body[:len(body)-1], "]}"...)
	c.request.Body = body
	return c
}

// dropUnrun empties the queue of a stream whose socket is leaving.
func (st *stream) dropUnrun() {
	for _, r := range st.queue {
		if st.turnAway(r.id, st); r.cursor != nil {
			r.cursor.end(errCursorUnrun)
		}
	}
	st.drop(len(st.queue), nil)
}

// drop takes requests off the front of the queue. They fail, unless why is nil.
func (st *stream) drop(n int, why *api.Error) {
	for _, r := range st.queue[:n] {
		st.held -= len(r.json) + requestOverhead
		if why != nil {
			st.refuse(r, why)
		} else if r.cursor != nil {
			r.cursor.end(nil)
		}
	}
	clear(st.queue[:n])
	if n == len(st.queue) {
		st.queue = st.queue[:0]
	} else {
		st.queue = st.queue[n:]
	}
}

func (st *stream) setBaton(baton []byte) {
	st.held += len(baton) - len(st.baton)
	if st.baton = baton; len(baton) == 0 {
		st.bar = expired
	}
}

// endCall lets the stream go on.
func (st *stream) endCall() {
	st.busy, st.sent = false, 0
	st.calls--
	st.wake()
}

func (st *stream) end() {
	st.setBaton(nil)
	st.held -= streamOverhead
	if st.closed = true; st.closing {
		st.withhold(func() { st.succeed(st.closeID, hrana.CloseStream) })
	}
}
