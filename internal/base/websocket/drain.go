package websocket

import (
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// Hrana has no message that asks a client for another socket, and stock clients send nothing again. So a stopping server must
// close a socket while no call is on its way. Most calls follow an answer. It therefore withholds each answer that leaves no
// transaction open, and sends them all with the close, once pongs have shown that no earlier answer will bring a call.
// journal/bugs/stopping-server-fails-busy-socket.md has what that can't prevent.

const (
	// A socket is closed once it has been quiet for a step. From hasteAfter into a round, any moment at rest will do.
	// At the end of a round it gets its answers after all, since a transaction may be waiting for one.
	drainStep, hasteAfter, drainRound = 50 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond
	// No round ends after lastRoundAfter, so that callers come to rest even if their calls take longer than a round.
	lastRoundAfter = 2 * time.Second
	// After drainFreely only its open transactions go on, and after drainAtMost they are rolled back.
	drainFreely, drainAtMost = 4 * time.Second, 5 * time.Second
	// closeWait is how long answers then wait for the close, which a long call may put off.
	closeWait = 500 * time.Millisecond
	// maxWithheld is what Node.js takes in one read.
	maxWithheld = 60 << 10
	// drainPing tells a drain's pongs from others.
	drainPing = "stopping"
)

var (
	errStopping = api.Errorf(api.Unavailable, "the server is stopping, so the request was not run")
	errStopped  = api.Errorf("STREAM_EXPIRED", "the server is stopping, so the request was not run, and its transaction is rolled back")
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

	refusing bool              // it is leaving, but still reads requests
	ended    map[int32]*stream // its streams by then
	unrun    []unrun           // those for which the close will speak, unless it is late
	late     bool              // it is, so nothing waits for it any more

	prompted time.Time
	pongsDue int
	pinged   bool // and the pong hasn't come
}

// An unrun is a request that a stopping server has turned away.
type unrun struct {
	id  int32
	why *api.Error
}

func (s *socket) beginDrain() {
	if s.draining = true; time.Since(s.prompted) > drainAtMost {
		s.pongsDue = 0 // so an idle client that has vanished holds up nobody
	}
	s.keepDraining(0, 0)
}

// keepDraining takes how long the drain has lasted, and its present round.
func (s *socket) keepDraining(waited, round time.Duration) {
	arrivals := s.conn.Arrivals()
	s.spoke = false
	s.after(drainStep, func() {
		waited, round = waited+drainStep, round+drainStep
		s.finishing = waited >= drainFreely
		quiet := s.caughtUp() && !s.spoke && s.conn.Arrivals() == arrivals
		if s.leaving != nil || waited >= drainAtMost || s.mayStop() && (s.finishing || quiet) {
			s.endDrain()
			return
		}
		if round >= drainRound && waited < lastRoundAfter && s.caughtUp() {
			s.release(0)
			round = 0
		}
		s.hasty = round >= hasteAfter
		s.keepDraining(waited, round)
	})
}

// endDrain runs no further request. The close follows the last call that is under way.
func (s *socket) endDrain() {
	if s.leaving == nil {
		s.refusing, s.ended = true, s.streams
	}
	s.leave(closeStopping)
	s.after(closeWait, func() {
		s.late = true
		s.release(0)
		for _, r := range s.unrun {
			s.fail(r.id, 0, r.why)
		}
		s.unrun = nil
	})
}

// decline takes a message that has come too late. A client passes the error of a fetch or a close on to calls that may have run.
func (s *socket) decline(m *hrana.Message) {
	switch {
	case m.Type == hrana.Hello, m.Type == hrana.CloseText, m.Type == hrana.CloseCursor, m.Type == hrana.CloseStream:
	case m.Type == hrana.FetchCursor && s.leaving == closeCut:
		s.fail(m.ID, 0, errCursorCut)
	default:
		s.turnAway(m.ID, s.ended[m.Stream])
	}
}

// turnAway sees to it that the client soon hears that a request was not run. Its stream may be nil.
func (s *socket) turnAway(id int32, st *stream) {
	why := errStopping
	if st != nil && (st.rolledBack || st.inTransaction()) {
		why = errStopped
	}
	switch {
	case s.late:
		s.fail(id, 0, why)
	case s.refusing:
		s.unrun = append(s.unrun, unrun{id, why})
	}
}

// stopRefusing has a socket that is leaving read no more.
func (s *socket) stopRefusing() { s.refusing, s.frames = false, assembler{} }

// prompt notes that the client has been sent something on which its callers may act.
//
// However slow it or its link is, their calls arrive before the second pong from now. One won't do: a client that
// finds an answer and a ping in the same read sends the pong first.
func (s *socket) prompt() {
	if s.prompted, s.pongsDue = time.Now(), 2; s.pinged {
		s.pongsDue++
	}
}

func (s *socket) caughtUp() bool { return s.pongsDue == 0 }

func (s *socket) takePong(payload []byte) {
	if s.pinged && string(payload) == drainPing {
		s.pinged = false
		s.pongsDue--
	}
}

// advanceDrain follows every change of a draining socket.
func (s *socket) advanceDrain() {
	switch {
	case s.leaving != nil:
	case s.hasty && s.caughtUp() && s.mayStop():
		s.endDrain()
	case !s.caughtUp() && !s.pinged:
		s.pinged = true
		s.control(opPing, []byte(drainPing))
	}
}

// mayStop also waits for a stream that has had no request, since a client opens that of a transaction before its first statement.
func (s *socket) mayStop() bool {
	if !s.atRest() {
		return false
	}
	for _, st := range s.streams {
		if len(st.queue) > 0 || len(st.baton) == 0 && st.bar != expired {
			return s.finishing
		}
	}
	return true
}

// withhold keeps back what respond sends, if the socket is draining and the stream is then in no transaction.
func (st *stream) withhold(respond func()) {
	before := len(st.withheld)
	st.withholding = st.draining && !st.late
	respond()
	if st.withholding = false; len(st.withheld) > before && (hrana.Held(st.baton) || len(st.withheld) > maxWithheld) {
		st.release(before)
	}
}

// release sends what is withheld, from that byte on.
func (s *socket) release(from int) {
	if from == len(s.withheld) {
		return
	}
	if s.prompt(); s.taken {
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
		if answers = s.withheld; why == closeStopping && s.greeting != nil {
			answers = append(answers, lastWord...)
		}
	}
	payload := why.payload()
	s.transmit(answers, appendHeader(nil, opClose, true, len(payload)), payload)
}
