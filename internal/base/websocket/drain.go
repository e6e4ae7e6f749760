package websocket

import (
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// Hrana has no message that asks a client for another socket, and stock clients send nothing again. So a stopping server must
// close a socket while no call is on its way. Most calls follow an answer. It therefore withholds each answer that leaves no
// transaction open, and sends them all with the close. journal/bugs/stopping-server-fails-busy-socket.md has what that can't prevent.

const (
	// A socket is closed once it has been quiet for a step. After hasteAfter any moment at rest will do.
	// At the end of a round it gets its answers after all, since a transaction may be waiting for one.
	drainStep, hasteAfter, drainRound = 50 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond
	// After drainFreely only its open transactions go on, and after drainAtMost they are rolled back.
	drainFreely, drainAtMost = 2 * time.Second, 5 * time.Second
	// maxWithheld is what Node.js takes in one read.
	maxWithheld = 60 << 10
)

// lastWord ends a client at once. @libsql/client would notice the close only after its callers had acted on their answers.
var lastWord = appendMessage(nil, helloError(api.Errorf(api.Unavailable, "%s", closeStopping.reason)), nil)

// A drain is the state of a socket whose server is stopping.
type drain struct {
	draining    bool
	hasty       bool
	withholding bool      // what is sent just now
	withheld    []byte    // frames
	finishing   bool      // only open transactions go on
	waiting     []*stream // whose requests are held back by that
}

func (s *socket) keepDraining(waited time.Duration) {
	arrivals := s.conn.Arrivals()
	s.spoke = false
	s.after(drainStep, func() {
		waited += drainStep
		s.hasty, s.finishing = waited%drainRound >= hasteAfter, waited >= drainFreely
		if s.leaving != nil || waited >= drainAtMost || s.mayStop() && (s.finishing || !s.spoke && s.conn.Arrivals() == arrivals) {
			s.leave(closeStopping)
			return
		}
		if waited%drainRound == 0 {
			s.release(0)
		}
		s.keepDraining(waited)
	})
}

// mayStop also waits for a stream that has had no request, since a client opens that of a transaction before its first statement.
func (s *socket) mayStop() bool {
	if !s.atRest() {
		return false
	}
	for _, st := range s.streams {
		if len(st.queue) > 0 || len(st.baton) == 0 && !st.expired {
			return s.finishing
		}
	}
	return true
}

// withhold keeps back what respond sends, if the socket is draining and the stream is then in no transaction.
func (st *stream) withhold(respond func()) {
	before := len(st.withheld)
	st.withholding = st.draining
	respond()
	if st.withholding = false; len(st.withheld) > before && (hrana.Held(st.baton) || len(st.withheld) > maxWithheld) {
		st.release(before)
	} else if st.hasty && st.mayStop() {
		st.leave(closeStopping)
	}
}

// release sends what is withheld, from that byte on.
func (s *socket) release(from int) {
	if s.taken {
		s.behind = append(s.behind, s.withheld[from:]...)
	} else {
		s.transmit(nil, nil, s.withheld[from:])
	}
	s.withheld = s.withheld[:from]
}

// sendClose sends the close in one write with the answers that were withheld.
func (s *socket) sendClose(why *closure) {
	var answers []byte
	if !s.taken { // else a long answer is being cut short
		answers = s.withheld
	}
	if len(answers) > 0 && why == closeStopping {
		answers = append(answers, lastWord...)
	}
	payload := why.payload()
	s.transmit(answers, appendHeader(nil, opClose, true, len(payload)), payload)
}
