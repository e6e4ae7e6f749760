package main

// The proxy confirms the lease beside a read, and not after it (R3, R4). One tenant, one read, and two standbys.
//
// Two rivals reopen the tenant under lease 2 (T7), and attach replicas of their own. The first wins. A third writer takes over
// from it with the same standbys, by T2(a), as in a move, or by T2(b). A write and a revocation of the read's token each commit
// at any time, under either lease. The proxy may ask any writer and any standby, in any order, and all may be delayed for ever.
//
// It takes from worker.go that a takeover keeps every commit, and that an answer waits for C4.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type besideModel struct {
	byLeaseNumber   bool // R3, naive: the standby vouches for a lease's number
	anyReplica      bool // R3, naive: or for any open replica of the tenant
	askedBefore     bool // R3, naive: the read shares a question that was already asked
	writerVouches   bool // R3, naive: any member may vouch, the writer too
	unsettled       bool // R4 off: a writer answers before its head is settled
	stoppedAnswers  bool // R4 off: or runs a request after it was fenced
	proxyKnowsToken bool // R4, naive: the writer leaves the token to the proxy, which has seen it work
}

// The writers.
const (
	winner = iota
	loser
	successor
)

// What may commit.
const (
	aWrite = 1 << iota
	aRevocation
)

// But for the commits, the sets are of writers.
type besideState struct {
	phase, commits [3]uint8 // by writer
	attached, open [2]uint8 // by standby
	acknowledged   uint8

	arrived  bool
	mustSee  uint8 // what was acknowledged before that
	vouched  uint8
	answerer uint8 // 1 + the writer
	saw      uint8
}

func (m *besideModel) initial() []besideState {
	return []besideState{{phase: [3]uint8{winner: attaching, loser: attaching}}}
}

func (m *besideModel) next(s *besideState, emit func(step, *besideState)) {
	t := *s
	do := func(text string, a, b, c uint8) {
		emit(step{text, a, b, c}, &t)
		t = *s
	}
	for w := range uint8(3) {
		m.leaseSteps(s, &t, w, do)
	}
	if s.phase[winner] == serving {
		t.phase[winner] = stopped
		do("writer 0 is fenced", 0, 0, 0)
	}
	closed := has(s.attached[0]&s.attached[1]&^s.open[0]&^s.open[1], winner)
	if s.phase[successor] == dead && (s.phase[winner] == stopped || s.phase[winner] == serving && closed) {
		t.phase[successor], t.commits[successor] = attaching, s.commits[winner]
		do("writer 2 gets past T2", 0, 0, 0)
	}
	m.proxySteps(s, &t, do)
}

func (m *besideModel) leaseSteps(s, t *besideState, w uint8, do doFunc) {
	for i := range uint8(2) {
		if s.phase[w] != dead && !has(s.attached[i], w) {
			t.attached[i], t.open[i] = s.attached[i]|1<<w, s.open[i]|1<<w
			do("writer %d attaches standby %d", w, i, 0)
		}
		t.open[i] &^= 1 << w
		do("standby %d closes its replica for writer %d", i, w, 0)
	}
	if s.phase[w] == attaching && w != loser {
		t.phase[w] = serving
		do("the head of writer %d is settled", w, 0, 0)
	}
	if s.phase[w] == serving && has(s.open[0]|s.open[1], w) {
		t.commits[w], t.acknowledged = s.commits[w]|aWrite, s.acknowledged|aWrite
		do("writer %d commits a write", w, 0, 0)
		t.commits[w], t.acknowledged = s.commits[w]|aRevocation, s.acknowledged|aRevocation
		do("writer %d revokes the token", w, 0, 0)
	}
}

func (m *besideModel) proxySteps(s, t *besideState, do doFunc) {
	if s.arrived || m.askedBefore {
		for i := range uint8(2) {
			t.vouched |= s.open[i]
			do("standby %d vouches for its open replicas", i, 0, 0)
		}
	}
	if !s.arrived {
		t.arrived, t.mustSee = true, s.acknowledged
		do("the read arrives at the proxy", 0, 0, 0)
		return
	}
	for w, phase := range s.phase {
		if phase == serving || phase == attaching && m.unsettled || phase == stopped && m.stoppedAnswers {
			if t.answerer, t.saw = 1+uint8(w), s.commits[w]; m.proxyKnowsToken {
				t.saw &^= aRevocation
			}
			if m.writerVouches {
				t.vouched |= 1 << w
			}
			do("writer %d answers, unconfirmed", uint8(w), 0, 0)
		}
	}
}

// passesOn is R3.
func (m *besideModel) passesOn(s *besideState) bool {
	if s.answerer == 0 {
		return false
	}
	w := s.answerer - 1
	return has(s.vouched, w) || m.anyReplica && s.vouched != 0 || m.byLeaseNumber && w == winner && has(s.vouched, loser)
}

func (m *besideModel) broken(s *besideState) string {
	switch missed := s.mustSee &^ s.saw; {
	case !m.passesOn(s):
	case missed&aWrite != 0:
		return "a stale read"
	case missed&aRevocation != 0:
		return "a revoked token works"
	}
	return ""
}
