package websocket

import (
	"encoding/binary"
	"time"
)

// Over HTTP, what a client sends in one breath arrives as one pipeline. Here it is several messages, which may come apart.
// A client answers a ping only once it has finished what it was sending, so the pong shows where its breath ends.

// echoWait is how long a client that answers no pings holds itself up.
const echoWait = time.Second

// echoes counts a socket's pings.
type echoes struct {
	asked, heard uint64
	waiting      []*stream
}

// askEcho sends a ping, and returns its number.
func (s *socket) askEcho() uint64 {
	s.asked++
	number := s.asked
	s.control(opPing, binary.BigEndian.AppendUint64(nil, number))
	s.after(echoWait, func() { s.passEcho(number) })
	return number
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
