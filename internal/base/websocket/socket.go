// Package websocket serves Hrana over WebSocket, for workers and the proxy alike.
//
// A socket is a client of the HTTP interface on its own client's behalf. It keeps each stream's baton, and sends what
// a stream has queued as one pipeline, with the token. So the rules of tokens, keys and transactions are those of HTTP,
// and a socket outlives any writer. journal/websocket.md has the reasons.
package websocket

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
)

const (
	// freeMemory is what a socket may hold as part of its connection. Any more is claimed in steps of that size.
	freeMemory = 8 << 10
	maxStreams = 4096
	// maxHello is the limit of a first message.
	maxHello = api.MaxToken + 512
	// What each takes, apart from its JSON and its baton.
	streamOverhead, requestOverhead = 256, 96
)

// Config is what a socket needs.
type Config struct {
	// Start begins a call, as a [mux.Handler] does.
	Start  func(context.Context, mux.Request[[]byte], mux.Answerer)
	Memory *Memory
	Tenant []byte // of the URL; empty if that leaves it to the token
}

type socket struct {
	Config
	conn   *duplex.Conn
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex // guards all else, and the streams and cursors
	changed sync.Cond  // for the goroutines of long answers and cursors
	frames  assembler
	outlet
	life
	drain

	greeting *greeting // the last hello; nil before the first
	owner    string    // of its memory
	unreadAt time.Time // since when bytes have waited behind a hello, until all that has come is read

	streams   map[int32]*stream
	cursors   map[int32]*cursor
	texts     map[int32]*text
	textBytes int
	due       []*stream // may have a call to start
	calls     int       // under way
	held      int       // bytes of streams, cursors and requests
	claimed   int
}

// New returns the server's end of an upgraded connection, for the caller to start that with.
func New(conn *duplex.Conn, config Config) duplex.Guest {
	s := &socket{Config: config, conn: conn}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.changed.L = &s.mu
	s.mu.Lock()
	defer s.mu.Unlock()
	s.prompt() // with the upgrade
	s.keepTicking()
	s.helloTimer = s.after(helloWait, func() {
		if s.greeting == nil {
			s.leave(closing(codePolicy, "no hello came within %v", helloWait))
		}
	})
	return s
}

// after calls do later, with the mutex held.
func (s *socket) after(wait time.Duration, do func()) *time.Timer {
	return time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.unlock()
		do()
	})
}

// unlock ends every change of the socket. It settles the memory, and starts the calls that are due. Those may be answered at once.
func (s *socket) unlock() {
	s.claim()
	calls := s.appendDue(make([]call, 0, 4))
	if s.draining {
		s.advanceDrain()
		calls = s.appendDue(calls)
	}
	if s.leaving != nil && s.calls == 0 {
		s.hangUp(s.leaving)
		s.claim()
	}
	s.mu.Unlock()
	for _, c := range calls {
		s.Start(c.ctx, c.request, c.to)
	}
}

func (s *socket) appendDue(calls []call) []call {
	for _, st := range s.due {
		if c := st.nextCall(); c.to != nil {
			calls = append(calls, c)
		}
	}
	clear(s.due)
	s.due = s.due[:0]
	return calls
}

// A call is ready to be started.
type call struct {
	ctx     context.Context
	request mux.Request[[]byte]
	to      mux.Answerer
}

// claim brings the socket's part of the memory up to date, or closes it.
func (s *socket) claim() {
	need := s.held + s.textBytes + len(s.texts)*textOverhead + len(s.behind) + s.conn.Unsent()
	if s.greeting != nil { // or strangers could take the memory with parts of hellos
		need += len(s.frames.partial)
	}
	need -= need % freeMemory
	switch {
	case need == s.claimed:
	case s.Memory.change(s.owner, need-s.claimed):
		s.claimed = need
		s.keepTicking()
	case s.conn.Crowded() || len(s.behind) > 0:
		s.hangUp(closeUnread)
	default:
		s.stopRefusing()
		s.leave(closeFull)
	}
}

func (s *socket) Receive(in []byte) (used int) {
	s.mu.Lock()
	defer s.unlock()
	for s.leaving == nil || s.refusing {
		limit := maxHello
		if s.greeting != nil {
			limit = api.MaxRequestBytes
		}
		switch {
		case used == len(in) && len(s.frames.partial) == 0:
			s.unreadAt = time.Time{}
			return used
		case used < len(in) && s.greeting != nil && !s.greeting.accepted:
			s.unreadAt = cmp.Or(s.unreadAt, time.Now())
			return used
		case used == len(in) || s.conn.Crowded():
			return used
		}
		n, op, payload, bad := s.frames.next(in[used:], limit)
		if used += n; bad == nil {
			bad = s.take(op, payload)
		}
		if bad != nil {
			s.stopRefusing()
			s.leave(bad)
		} else if n == 0 {
			return used
		}
	}
	return len(in)
}

func (s *socket) take(op opcode, payload []byte) *closure {
	switch op {
	case opPing:
		s.control(opPong, payload)
	case opPong:
		s.takePong(payload)
	case opClose:
		s.hangUp(&closure{code: codeNormal})
		s.conn.Finish()
	case opText:
		m := hrana.Message{Uses: make([]hrana.Use, 0, 4)}
		if err := m.Decode(payload); err != nil {
			return closing(codeBadMessage, "a message isn't Hrana: %v", err)
		}
		return s.obey(&m)
	}
	return nil
}

func (s *socket) obey(m *hrana.Message) *closure {
	if s.greeting == nil && m.Type != hrana.Hello {
		return closing(codeViolation, "the first message must be a hello")
	}
	if s.refusing {
		s.decline(m)
		return nil
	}
	switch m.Type {
	case hrana.Hello:
		s.greet(bytes.Clone(m.Token))
	case hrana.OpenStream:
		return s.openStream(m)
	case hrana.CloseStream:
		s.closeStream(m)
	case hrana.StoreText:
		return s.storeText(m)
	case hrana.CloseText:
		s.closeText(m.TextID)
		s.acknowledge(m.ID, m.Type)
	case hrana.FetchCursor:
		s.fetchCursor(m)
	case hrana.CloseCursor:
		s.closeCursor(m.Cursor)
		s.succeed(m.ID, m.Type)
	default:
		return s.enqueue(m)
	}
	return nil
}
