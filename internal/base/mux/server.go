package mux

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/wire"
)

// A Handler starts a call, and sees to it that the slot gets one answer. The next call waits for it to
// return, and the request is valid only until then. ctx ends if the client cancels or hangs up.
type Handler func(ctx context.Context, r Request[[]byte], s *Slot)

// A Slot is the [Answerer] of a call on a shared connection.
type Slot struct {
	server *server
	number int
	ctx    context.Context // serves call after call, until one is cancelled
	cancel context.CancelFunc

	mu      sync.Mutex // so that the slot is free by the time that its client has the answer, and no report follows that
	borrows bool       // its call's request
	inUse   bool

	// Report tells the client how long the call's SQL has run. It never blocks.
	Report func(ran time.Duration)
}

type server struct {
	conn   *duplex.Conn
	handle Handler
	vouch  Judge
	ctx    context.Context
	cancel context.CancelFunc
	slots  map[int]*Slot

	inUse   atomic.Int32
	retired atomic.Bool
}

// NewServer returns the worker's end of a connection, for the caller to start that with. vouch answers the
// questions of a [Trusted] proxy, and is nil for any other client.
func NewServer(conn *duplex.Conn, handle Handler, vouch Judge) duplex.Guest {
	conn.Unpace()
	s := &server{conn: conn, handle: handle, vouch: vouch, slots: map[int]*Slot{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// errCrowded holds back a client that doesn't read its answers.
var errCrowded = errors.New("too many answers are unsent")

func (s *server) Receive(in []byte) int {
	used, err := eachFrame(in, s.take)
	if errors.Is(err, errProtocol) {
		s.Ended(err)
		return len(in)
	}
	return used
}

func (s *server) Ended(cause error) {
	s.cancel()
	s.conn.Close(cause)
}

// Leave asks the client of a worker that stops to finish its calls and hang up.
func (s *server) Leave(why duplex.Notice) {
	switch {
	case why == duplex.Stalled, why == duplex.Idle && s.inUse.Load() == 0:
		s.conn.Close(errRetired)
	case why != duplex.Idle && !s.retired.Swap(true):
		send(s.conn, kindRetire, 0, nil, nil)
	}
}

func (s *server) take(f frame) error {
	if s.ctx.Err() != nil || s.conn.Crowded() {
		return errCrowded
	}
	if s.vouch == nil && f.kind == kindBeside {
		return errProtocol
	}
	if f.kind == kindQuestion {
		return s.judge(f)
	}
	slot := s.slots[f.slot]
	if f.kind == kindCancel && slot != nil {
		slot.cancel()
		return nil
	}
	r, err := readRequest(f)
	if slot == nil || slot.ctx.Err() != nil && slot.free() {
		slot = &Slot{server: s, number: f.slot}
		slot.ctx, slot.cancel = context.WithCancel(s.ctx)
		s.slots[f.slot], slot.Report = slot, slot.report
	}
	if err != nil || !slot.occupy() {
		return errProtocol
	}
	slot.borrows = r.Borrow
	s.handle(slot.ctx, r, slot)
	return nil
}

func (s *Slot) free() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.inUse
}

func (s *Slot) occupy() (wasFree bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasFree, s.inUse = !s.inUse, true
	s.server.inUse.Add(1)
	return wasFree
}

func (s *Slot) report(ran time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inUse && !s.server.conn.Crowded() {
		send(s.server.conn, kindRunning, s.number, wire.Uint(nil, uint64(ran.Milliseconds())), nil)
	}
}

// Answer implements [Answerer]. A long answer goes in parts, so that others can pass it.
func (s *Slot) Answer(a Answer) {
	if len(a.Body) > MaxCopied {
		go s.AnswerFrom(a, bytes.NewReader(a.Body), int64(len(a.Body)))
	} else {
		s.finish(a.appendHead(make([]byte, 0, headRoom), s.borrows, s.server.vouch != nil), a.Body)
	}
}

// AnswerFrom implements [Answerer].
func (s *Slot) AnswerFrom(a Answer, body io.Reader, _ int64) {
	conn, part := s.server.conn, make([]byte, MaxCopied)
	for head := a.appendHead(nil, s.borrows, s.server.vouch != nil); ; head = nil {
		n, err := body.Read(part)
		if err != nil && err != io.EOF {
			conn.Close(err)
		}
		if !conn.AwaitRoom() || err != nil {
			s.finish(head, part[:n])
			return
		}
		send(conn, kindPart, s.number, head, part[:n])
	}
}

func (s *Slot) finish(head, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	send(s.server.conn, kindAnswer, s.number, head, body)
	s.inUse = false
	s.server.inUse.Add(-1)
}
