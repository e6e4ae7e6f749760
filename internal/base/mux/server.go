package mux

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"paddock/internal/base/wire"
)

// MaxCopied is the largest body that [Slot.Answer] is sure to copy.
const MaxCopied = 16 << 10

// A Handler starts a call, and sees to it that the slot gets one answer. The next call waits for it to
// return, and the request is valid only until then. ctx ends if the client cancels or hangs up.
type Handler func(ctx context.Context, r Request[[]byte], s *Slot)

// A Slot is where a call's answer goes.
type Slot struct {
	server *server
	number int
	ctx    context.Context // serves call after call, until one is cancelled
	cancel context.CancelFunc
	inUse  bool // guarded by the link's mutex

	// Report tells the client how long the call's SQL has run. It never blocks.
	Report func(ran time.Duration)
}

type server struct {
	link
	ctx   context.Context
	slots map[int]*Slot
	inUse int // guarded by the link's mutex
}

// Serve takes calls until the client hangs up, or a read times out with none under way. Once stopping
// has ended, it asks the client to finish its calls and hang up.
func Serve(stopping context.Context, socket io.ReadWriteCloser, handle Handler) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stopping))
	defer cancel()
	s := &server{ctx: ctx, slots: map[int]*Slot{}}
	s.open(socket)
	defer s.writer.Wait()
	defer context.AfterFunc(stopping, s.retire)()
	for {
		f, err := s.read()
		if err == nil {
			err = s.take(f, handle)
		}
		if err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || s.idle()) {
			s.close(err)
			return
		}
	}
}

func (s *server) retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.send(kindRetire, 0, nil, nil)
}

func (s *server) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inUse == 0 || s.cause != nil
}

func (s *server) take(f frame, handle Handler) error {
	slot := s.slots[f.slot]
	if f.kind == kindCancel && slot != nil {
		slot.cancel()
		return nil
	}
	r, err := readRequest(f)
	if slot == nil || slot.ctx.Err() != nil && s.free(slot) {
		slot = &Slot{server: s, number: f.slot}
		slot.ctx, slot.cancel = context.WithCancel(s.ctx)
		s.slots[f.slot], slot.Report = slot, slot.report
	}
	if err != nil || !s.occupy(slot) {
		return errProtocol
	}
	handle(slot.ctx, r, slot)
	return nil
}

func (s *server) free(slot *Slot) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slot.inUse
}

// occupy also holds back a client that doesn't read its answers.
func (s *server) occupy(slot *Slot) (wasFree bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaitRoom()
	wasFree, slot.inUse = !slot.inUse, true
	s.inUse++
	return wasFree
}

func (s *Slot) report(ran time.Duration) {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	if s.inUse && len(s.server.queue) <= roomyQueue {
		s.server.send(kindRunning, s.number, wire.Uint(nil, uint64(ran.Milliseconds())), nil)
	}
}

// Answer ends the call. It never blocks. A long answer goes in parts, so that others can pass it.
func (s *Slot) Answer(a Answer) {
	if len(a.Body) > MaxCopied {
		go s.AnswerFrom(a, bytes.NewReader(a.Body))
		return
	}
	head := a.appendHead(make([]byte, 0, headRoom))
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	s.finish(head, a.Body)
}

// AnswerFrom is Answer with a body that it reads as the client takes it. It returns once that is done.
// If the body can't be read, it ends the connection.
func (s *Slot) AnswerFrom(a Answer, body io.Reader) {
	head, part := a.appendHead(nil), make([]byte, MaxCopied)
	for ended := false; !ended; head = nil {
		n, err := body.Read(part)
		if err != nil && err != io.EOF {
			s.server.close(err)
		}
		ended = err != nil
		s.sendPart(head, part[:n], ended)
	}
}

func (s *Slot) sendPart(head, part []byte, last bool) {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	s.server.awaitRoom()
	if last {
		s.finish(head, part)
	} else {
		s.server.send(kindPart, s.number, head, part)
	}
}

// finish is called with the link's mutex held.
func (s *Slot) finish(head, body []byte) {
	s.server.send(kindAnswer, s.number, head, body)
	s.inUse = false
	s.server.inUse--
}
