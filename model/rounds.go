package main

// One round of confirmation for all the tenants that a writer and a standby share (R1).
//
// Two tenants, one read of each, three rounds, and one restart of the standby. Questions and answers may be lost, delayed,
// repeated or overtaken. A replica may be attached late, and may be fenced or dropped at any time.
//
// The invariant is C5 as worker.go has it: a read is confirmed only if its replica was open at some time after it arrived.

// The zero value of each switch is the rule in journal/confirming-reads.md.
type roundModel struct {
	joinInFlight bool // R1, naive: a read shares a round that was already asked
	reportOnce   bool // R1, naive: an answer has only the closings since the last answer
	anyStart     bool // R1, naive: the standby's start isn't compared
	beforeAttach bool // R1, naive: a replica counts as open until it is reported closed
	onlyFences   bool // R1, naive: a replica that was dropped isn't reported
}

const maxRounds = 3

type roundAnswer struct{ start, closed uint8 } // start 0 is no answer

// The sets are of tenants.
type roundState struct {
	start, attached, open, unreported uint8 // at the standby

	asked      uint8
	carries    [maxRounds]uint8 // the closings that each question says the writer has heard of
	answer     [maxRounds]roundAnswer
	attachedBy [2]uint8 // the start that has each replica
	known      uint8    // the writer has heard of these attaches
	closed     uint8    // and of these closings

	round   [2]uint8 // 1 + the first round that may confirm each read, once it has arrived
	wasOpen uint8
	wrong   bool
}

func (m *roundModel) initial() []roundState { return []roundState{{start: 1}} }

func (m *roundModel) next(s *roundState, emit func(step, *roundState)) {
	t := *s
	do := func(text string, n uint8) {
		for i, round := range t.round {
			if round != 0 {
				t.wasOpen |= t.open & (1 << i)
			}
		}
		emit(step{text: text, a: n}, &t)
		t = *s
	}
	for i := range uint8(2) {
		m.tenantSteps(s, &t, i, do)
	}
	if s.start == 1 {
		t.start, t.open, t.unreported = 2, 0, 0
		do("the standby restarts", 0)
	}
	if s.asked < maxRounds {
		t.asked, t.carries[s.asked] = s.asked+1, s.closed
		do("the writer asks for round %d", s.asked)
	}
	for r := range s.asked {
		t.unreported &^= s.carries[r]
		if t.answer[r] = (roundAnswer{s.start, t.unreported}); m.reportOnce {
			t.unreported = 0
		}
		do("the standby answers round %d", r)
		if s.answer[r].start != 0 {
			m.hear(&t, r)
			do("the writer gets the answer to round %d", r)
		}
	}
}

func (m *roundModel) tenantSteps(s, t *roundState, i uint8, do func(string, uint8)) {
	bit := uint8(1) << i
	if !has(s.attached, i) {
		t.attached, t.open, t.attachedBy[i] = s.attached|bit, s.open|bit, s.start
		do("the standby attaches tenant %d", i)
	} else {
		t.known |= bit
		do("the writer hears that tenant %d is attached", i)
	}
	if has(s.open, i) {
		t.open, t.unreported = s.open&^bit, s.unreported|bit
		do("the replica of tenant %d is fenced", i)
		if t.open &^= bit; !m.onlyFences {
			t.unreported |= bit
		}
		do("the replica of tenant %d is dropped", i)
	}
	if s.round[i] == 0 {
		if t.round[i] = 1 + s.asked; m.joinInFlight {
			t.round[i] = max(1, s.asked)
		}
		do("a read of tenant %d arrives", i)
	}
}

func (m *roundModel) hear(s *roundState, r uint8) {
	a := s.answer[r]
	s.closed |= a.closed
	for i := range uint8(2) {
		vouched := has(s.known, i) && (s.attachedBy[i] == a.start || m.anyStart) || !has(s.known, i) && m.beforeAttach
		if s.round[i] != 0 && s.round[i] <= 1+r && vouched && !has(s.closed, i) && !has(s.wasOpen, i) {
			s.wrong = true
		}
	}
}

func (m *roundModel) broken(s *roundState) string {
	if s.wrong {
		return "a read is confirmed by a replica that wasn't open"
	}
	return ""
}

func roundCases() []testCase {
	round := func(name string, m roundModel) testCase { return caseOf("rounds/"+name, 22, &m) }
	return []testCase{
		round("ok", roundModel{}),
		round("naive/R1-round-in-flight", roundModel{joinInFlight: true}),
		round("naive/R1-report-once", roundModel{reportOnce: true}),
		round("naive/R1-any-start", roundModel{anyStart: true}),
		round("naive/R1-before-attach", roundModel{beforeAttach: true}),
		round("naive/R1-only-fences", roundModel{onlyFences: true}),
	}
}
