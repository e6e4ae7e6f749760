package main

// A read meets a writer whose last call to storage has taken effect, while the reply is late (C5, C8, R4, F3). One writer, one read,
// and two standbys. The writer may regroup (T6), put the tenant to sleep or delete it. A successor, with standbys of its own, acts on
// whichever head storage has: it wakes the tenant, creates one of its name, or takes it over. It then acknowledges a write.
//
// It takes from worker.go that a takeover keeps every commit, and from beside.go how a proxy names a replica.

// The zero value of each switch but the first is the rule in docs/internals/protocol.md.
type lateModel struct {
	finisher uint8

	whileSleeping   bool // F3 off: the writer answers until it hears that its cold head is settled
	whileDeleting   bool // F3 off: or its tombstone
	whileRegrouping bool // R4 off: it relies on new replicas before it hears that their head is settled
	whileFenced     bool // T2 off: it answers after a move has fenced it
}

// Who hears the standby's word.
const (
	byWriter = iota
	byStandby
	byProxy
)

// The heads that the writer may send. The first two have replicas.
const (
	firstHead = iota
	regroupedHead
	coldHead
	tombstoneHead
)

type lateState struct {
	sent, stored, known uint8    // the writer's last head, the one in storage, and the last that it knows to be settled
	lineup              uint8    // the head whose replicas it writes to
	open                [2]uint8 // by such a head, the standbys whose replicas are
	fenced              bool

	claimed, overtaken bool // by the successor

	arrived, missed  bool  // the read has, and it was after the successor's write
	vouched, awaited uint8 // the heads for which a standby's word has come, and whose word the answer waits for
}

func (m *lateModel) initial() []lateState { return []lateState{{open: [2]uint8{firstHead: 0b11}}} }

func (m *lateModel) next(s *lateState, emit func(step, *lateState)) {
	t := *s
	do := func(text string) {
		emit(step{text: text}, &t)
		t = *s
	}
	s.writerSteps(&t, do)
	s.successorSteps(&t, do)
	m.readSteps(s, &t, do)
}

func (s *lateState) writerSteps(t *lateState, do func(string)) {
	if !s.fenced && s.sent == firstHead {
		t.sent, t.lineup, t.open[regroupedHead] = regroupedHead, regroupedHead, 0b11
		do("the writer attaches new standbys, and sends their head")
	}
	if !s.fenced && s.sent == s.known && s.sent < coldHead {
		t.sent = coldHead
		do("the writer sends a cold head")
		t.sent = tombstoneHead
		do("the writer sends a tombstone")
	}
	if !s.claimed {
		t.stored = s.sent
		do("storage takes the head")
	}
	t.known = s.stored
	do("storage's reply reaches the writer")
}

func (s *lateState) successorSteps(t *lateState, do func(string)) {
	t.claimed = true
	do("the successor claims the name")
	t.fenced = s.claimed
	do("the successor fences the writer")
	for head := range s.open {
		for standby := range 2 {
			t.open[head] &^= 1 << standby
			do("a standby closes a replica")
		}
	}
	if s.claimed && (s.stored >= coldHead || s.fenced || s.open[s.stored] == 0) {
		t.overtaken = true
		do("the successor acknowledges a write")
	}
}

func (m *lateModel) readSteps(s, t *lateState, do func(string)) {
	if !s.arrived {
		t.arrived, t.missed = true, s.overtaken
		do("the read arrives")
		return
	}
	if s.awaited == 0 && m.admits(s) {
		t.awaited = 1 << s.lineup
		do("the writer runs the read")
	}
	for head, open := range s.open {
		if m.finisher == byStandby {
			open &= 1 // the one that forwarded the read
		}
		if open != 0 && (s.awaited != 0 || m.finisher == byProxy) { // only a proxy asks ahead
			t.vouched |= 1 << head
			do("a standby finds its replica open")
		}
	}
}

// admits is the one guard, whoever finishes the answer.
func (m *lateModel) admits(s *lateState) bool {
	switch {
	case s.fenced && !m.whileFenced:
		return false
	case s.sent == s.known:
		return s.known < coldHead
	default:
		return [...]bool{regroupedHead: m.whileRegrouping, coldHead: m.whileSleeping, tombstoneHead: m.whileDeleting}[s.sent]
	}
}

func (m *lateModel) broken(s *lateState) string {
	switch {
	case !s.missed || s.vouched&s.awaited == 0:
		return ""
	case s.stored == tombstoneHead:
		return "a deleted tenant answers for a new one"
	default:
		return "a stale read"
	}
}

func lateCases() (all []testCase) {
	for finisher, who := range []string{byWriter: "writer", byStandby: "standby", byProxy: "proxy"} {
		late := func(name string, m lateModel) testCase {
			m.finisher = uint8(finisher)
			return caseOf("late/"+name+"/"+who, 14, &m)
		}
		all = append(all,
			late("ok", lateModel{}),
			late("off/F3-sleeping", lateModel{whileSleeping: true}),
			late("off/F3-deleting", lateModel{whileDeleting: true}),
			late("off/R4-regrouping", lateModel{whileRegrouping: true}),
			late("off/T2-moved", lateModel{whileFenced: true}))
	}
	return all
}
