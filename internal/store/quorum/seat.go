package quorum

import (
	"slices"

	"paddock/internal/base/fault"
	"paddock/internal/base/voting"
)

// seats is V3. A voter may have answered from an old disk until it had merged from all its peers. After that another
// disk may go back, and a slow call could count both. So it has caught up only once every call from before has ended.
type seats struct {
	asking  bool
	granted []bool   // by peer: it has ended its calls for this start
	taken   []uint64 // by peer: its last start for which this store has done so
	changes uint64
}

// CaughtUp says whether the store has merged from all its peers, and no call counts what it answered before.
func (s *Store) CaughtUp() bool {
	if !voting.OutvotesOldDisk(s.size()) {
		return s.Merged()
	}
	return !slices.Contains(s.seats.granted, false)
}

// Reseated counts the times that a store of the group has caught up. Answers that this store gathers outside
// [Store.Call] are a quorum only if the count stays the same from before the first until after the last (V4).
func (s *Store) Reseated() uint64 { return s.seats.changes }

// seekSeat follows the fsync of all that the peers had.
func (s *Store) seekSeat() {
	if voting.OutvotesOldDisk(s.size()) && !s.seats.asking {
		s.seats.asking = true
		s.reseat()
		s.askSeat()
	}
}

func (s *Store) awaitsSeat() bool { return s.seats.asking && !s.CaughtUp() }

func (s *Store) askSeat() {
	for p, granted := range s.seats.granted {
		if !granted {
			s.send(p, message{kind: askSeat, start: s.cfg.Start})
		}
	}
}

func (s *Store) onAskSeat(p int, m message) {
	if s.seats.taken[p] != m.start {
		s.seats.taken[p] = m.start
		s.reseat()
	}
	s.send(p, message{kind: seatReply, start: m.start})
}

// reseat ends the calls that this store leads. Their clients send them again.
func (s *Store) reseat() {
	s.seats.changes++
	for id := s.calls.oldest; id < s.calls.next && !fault.Off(fault.V3); id++ {
		if c := s.calls.running[id]; c != nil && c.applied {
			c.finish(Answer{Result: Unavailable})
		}
	}
}
