package websocket

import (
	"time"

	"paddock/internal/base/duplex"
)

const (
	helloWait = 10 * time.Second
	// A socket is sent a frame within two ticks of silence. Gateways commonly close one after 60 s.
	tickEvery = 20 * time.Second
	// cancelAfter lets the calls of a client that has gone end by themselves, since only their batons can close their streams.
	cancelAfter = 500 * time.Millisecond
	// linger lets a client that is still sending read why it was closed, before the reset.
	linger = 500 * time.Millisecond
)

const notRun = ". Requests that got no answer were not run"

var (
	closeStopping = &closure{codeGoingAway, "the server is stopping" + notRun}
	closeIdle     = &closure{codeGoingAway, "the socket was idle, and the server needs its room" + notRun}
	closeFull     = &closure{codeTryLater, "the tenant has its share of the memory for WebSockets" + notRun}
	closeUnread   = &closure{codePolicy, "the client doesn't read its answers, so the rest were dropped. Their requests may have been applied"}
	closeCut      = &closure{codeFailure, "the server had to close the socket while a cursor was open. Its batch may have been applied"}
	closeBroken   = &closure{codeFailure, "the connection or an answer was cut short. Requests that got no answer may have been applied"}
)

// life is how near a socket is to its end.
type life struct {
	helloTimer *time.Timer
	ticking    bool
	spoke      bool     // since the last tick, or step of a drain
	leaving    *closure // once set, no further request runs
	over       bool     // nothing more is sent
}

func (s *socket) keepTicking() {
	if s.ticking {
		return
	}
	s.ticking = true
	s.after(tickEvery, func() {
		switch {
		case s.spoke:
		case len(s.streams)+s.calls > 0:
			s.control(opPing, nil)
		default:
			s.control(opPong, nil) // which gets no reply, so the listener still sees that the client is idle
		}
		s.ticking, s.spoke = false, false
		if !s.over || s.calls > 0 || s.conn.Unsent() > 0 { // whose memory is given back at a tick
			s.keepTicking()
		}
	})
}

func (s *socket) Leave(why duplex.Notice) {
	s.mu.Lock()
	defer s.unlock()
	switch {
	case why == duplex.Stalled:
		s.hangUp(closeUnread)
	case why == duplex.Stopping, why == duplex.Replaced && len(s.streams) == 0: // a client that keeps a stream opens no other socket
		if !s.draining {
			s.beginDrain()
		}
	case why == duplex.Full && s.atRest(), why == duplex.Idle && s.claimed > 0 && len(s.streams)+s.calls == 0:
		s.leave(closeIdle)
	}
}

// atRest says whether the socket has no call under way, no cursor that has begun, and no open transaction.
func (s *socket) atRest() bool {
	if s.calls > 0 || s.owesResults() {
		return false
	}
	for _, st := range s.streams {
		if st.inTransaction() {
			return false
		}
	}
	return true
}

// leave drops the requests that haven't begun, and closes the streams. The client is told why once the others have their answers.
func (s *socket) leave(why *closure) {
	if s.leaving != nil {
		return
	}
	if s.owesResults() { // any other code says that it was not run
		why = closeCut
	}
	if s.leaving = why; !s.refusing {
		s.frames = assembler{}
	}
	for id := range s.texts {
		s.closeText(id)
	}
	for id := range s.cursors {
		s.closeCursor(id)
	}
	s.due, s.waiting = append(s.due, s.waiting...), nil
	for _, st := range s.streams {
		st.wake()
	}
	s.streams = nil
}

// hangUp is leave, but sends no more answers.
func (s *socket) hangUp(why *closure) {
	if s.over {
		return
	}
	s.leave(why)
	s.sendClose(why)
	s.over, s.behind, s.withheld = true, nil, nil
	s.stopRefusing()
	time.AfterFunc(cancelAfter, s.cancel)
	time.AfterFunc(linger, s.conn.Finish)
}

func (s *socket) Ended(error) {
	s.mu.Lock()
	defer s.unlock()
	s.hangUp(closeBroken)
	s.conn.Finish()
}
