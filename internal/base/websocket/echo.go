package websocket

import (
	"encoding/binary"
	"time"
)

// Over HTTP, what a client sends in one breath arrives as one pipeline. Here it is several messages, which may come apart.
// A client answers a ping only once it has finished what it was sending, so the pong shows where its breath ends.

// echoWait is how long a client has for a pong. No time stands in for one, since the rest of a breath may be held up for any.
const echoWait = time.Minute

var closeNoEcho = &closure{codePolicy, "the client doesn't answer pings" + notRun}

// echoes counts a socket's pings.
type echoes struct {
	asked, heard uint64
	waiting      []*stream
	misled       bool // see [socket.heedLoss]
}

// askEcho sends a ping, and returns its number.
func (s *socket) askEcho() uint64 {
	s.asked++
	s.control(opPing, binary.BigEndian.AppendUint64(nil, s.asked))
	s.expectEcho(s.asked)
	return s.asked
}

func (s *socket) expectEcho(number uint64) {
	arrivals := s.conn.Arrivals()
	s.after(echoWait, func() {
		switch {
		case s.heard >= number:
		case s.frames.begun && s.conn.Arrivals() != arrivals: // the pong is behind a long message
			s.expectEcho(number)
		default:
			s.leave(closeNoEcho)
		}
	})
}

func (s *socket) hearEcho(payload []byte) {
	if len(payload) == 8 {
		s.passEcho(min(binary.BigEndian.Uint64(payload), s.asked))
	}
}

// passEcho has the streams that wait look again.
func (s *socket) passEcho(number uint64) {
	s.heard = max(s.heard, number)
	for _, st := range s.waiting {
		st.listed = false
		st.wake()
	}
	s.waiting = nil
}
