package main

// The read lease of the write turn's holder (H1-H5 in docs/internals/protocol.md), on top of worker.go's model.
//
// One transaction has the turn of lease 1's tenure, at the writer or at a standby. Takeovers, restarts, old disks, removed
// workers, changes of standbys, sleep and full heads are worker.go's own steps, and this model only delays some of them.
// There are no records: a lease that serves is taken to have committed a write and a revocation at once.
//
// Time passes in ticks, and a frozen clock misses them. Whoever waits goes by true time, since a clock that stops there
// is only one more delay. The holder never restarts, since that would end its transaction, but a copy may answer in its name.

// But for the first five, the zero value of each switch is the rule in the protocol.
type readLeaseModel struct {
	base    workerModel
	holders uint8 // the members that may have the turn
	ticks   uint8 // how long a read lease lasts
	frozen  uint8 // the clocks that may miss ticks
	atCost  bool  // judge only a transaction's first answer, since the guarantees let two frozen clocks give later ones

	confirmedOnce   bool // H1 off: a transaction's first confirmation lasts for ever
	fromAnswer      bool // H1, naive: a read lease counts from when its grant arrives
	inherited       bool // H1, naive: a transaction may begin on the read lease of the one before
	byStorage       bool // H1, naive: a writer with no standby takes one from storage's confirmation
	twoWhileFull    bool // H1, naive: holder and grantor are enough, although W4 asks for all three
	unseenSettings  bool // H1, naive: the borrower needn't have taken the writer's latest settings
	ownClockOnly    bool // H2 off
	callerClockOnly bool // H2 off
	laterReading    bool // H2, naive: it counts from the caller's latest reading, and not from one that preceded the question
	outlastsFence   bool // H3 off: a fence doesn't end it
	outlastsLease   bool // H3, naive: a writer keeps it with its transactions when it takes over from itself
	outlastsSleep   bool // H3 off: a writer keeps it after it has sent a cold head
	outlastsReturn  bool // H3 off: the borrower still answers once it has returned the loan
	keepsGivenUp    bool // H3 off: the writer still answers once it has told its standbys that it holds none
	anyRelease      bool // H3, naive: that word needn't say up to which round
	endsLoanAtOnce  bool // H4 off
	revokesAtOnce   bool // H4, naive: a change of settings takes no turn, so it needn't wait
	sleepsAtOnce    bool // H4, naive: nor need a cold head
	anyReturn       bool // H4, naive: a return needn't name its loan
	ignoresWriter   bool // H5 off: T2(a) doesn't wait
	ignoresStandbys bool // H5 off: T2(b) doesn't wait
	firstStandby    bool // H5, naive: T2(b) goes by one standby's report
	trustsRestarted bool // H5, naive: the other ways wait only for what intact members report
	selfNeedNotWait bool // H5, naive: T6 doesn't wait, since the writer remembers its grant
	waitsAfterHead  bool // H5, naive: the wait comes before the first answer, and not before the head
}

// The clocks that time a read lease.
const (
	ownClock = iota
	callerClock
)

// A readLease is one that is held, or has been asked for.
type readLease struct {
	lease uint8    // of the holder's replica, or 0 if there is none
	left  [2]uint8 // by each clock
}

type readLeaseState struct {
	workerState
	holder  uint8
	current uint8 // the latest lease of the tenure

	held, asked readLease
	words       uint8 // the members that have answered the question
	granted     bool
	twoWillDo   bool // W4 didn't apply when it was granted

	owed      [4][3]uint8 // by lease and grantor: what is left of its grant
	releasing uint8       // the standbys to which word is on its way that the writer holds none
	wait      [4]uint8    // by lease: what is left of its takeover's wait

	ended, returned, revoked bool
	late                     bool // the caller has read its clock for a statement that must not be answered
}

func (m *readLeaseModel) initial() (all []readLeaseState) {
	for _, w := range m.base.initial() {
		for holder := range uint8(3) {
			if has(m.holders&w.lease[1].members, holder) {
				all = append(all, readLeaseState{workerState: w, holder: holder, current: 1})
			}
		}
	}
	return all
}

func (m *readLeaseModel) next(s *readLeaseState, emit func(step, *readLeaseState)) {
	if m.over(s) {
		return
	}
	t := new(readLeaseState)
	*t = *s
	do := func(text string, a, b, c uint8) {
		m.forget(t)
		emit(step{text, a, b, c}, t)
		*t = *s
	}
	base := m.base
	base.steady |= 1 << s.holder
	base.next(&s.workerState, func(st step, after *workerState) {
		if t.workerState = *after; m.follow(s, t) {
			do(st.text, st.a, st.b, st.c)
		}
		*t = *s
	})
	m.tick(t, 0)
	do("a tick passes", 0, 0, 0)
	if m.frozen != 0 {
		m.tick(t, m.frozen)
		do("a tick passes, but not on a frozen machine", 0, 0, 0)
	}
	m.grantSteps(s, t, do)
	m.releaseSteps(s, t, do)
	m.lenderSteps(s, t, do)
	if !m.overtaken(s) {
		return
	}
	if t.late = true; !m.atCost {
		do("a statement reaches the caller, which reads its clock", 0, 0, 0)
		return
	}
	if !m.inherited {
		t.held, t.asked = readLease{}, readLease{}
	}
	do("the BEGIN of the holder's next transaction reaches the caller", 0, 0, 0)
}

// over says whether the holder has no read lease, and can never get one.
func (m *readLeaseModel) over(s *readLeaseState) bool {
	if s.returned {
		return !m.outlastsReturn
	}
	if s.held != (readLease{}) || s.granted {
		return false
	}
	switch l := &s.lease[s.current]; l.phase {
	case stopped: // unless it takes over from itself
		for n := s.current + 1; n <= s.promised; n++ {
			if s.lease[n].phase == fencing && s.lease[n].writer == l.writer {
				return false
			}
		}
		return s.promised == m.base.leases
	case dead:
		return true
	}
	return s.ended
}

func (m *readLeaseModel) tick(t *readLeaseState, missed uint8) {
	down := func(left *uint8) { *left -= min(*left, 1) }
	if t.late {
		missed |= 1 << callerClock // the statement carries its reading
	}
	for clock := range uint8(2) {
		if !has(missed, clock) && !m.confirmedOnce {
			if down(&t.held.left[clock]); !m.fromAnswer {
				down(&t.asked.left[clock])
			}
		}
	}
	for n := range t.wait {
		down(&t.wait[n])
		for w := range t.owed[n] {
			down(&t.owed[n][w])
		}
	}
}

// inTime is H2.
func (m *readLeaseModel) inTime(r readLease) bool {
	return (r.left[ownClock] > 0 || m.callerClockOnly) && (r.left[callerClock] > 0 || m.ownClockOnly)
}

// forget merges states that differ in nothing that matters.
func (m *readLeaseModel) forget(t *readLeaseState) {
	if !m.inTime(t.held) || t.held.lease == 0 && !m.outlastsLease {
		t.held = readLease{}
	}
	if t.asked.lease == 0 || !m.inTime(t.asked) && !m.laterReading {
		t.asked, t.words, t.granted, t.twoWillDo = readLease{}, 0, false, false
	}
	for n := range t.wait {
		if t.lease[n].phase == dead {
			t.wait[n] = 0
		}
	}
}

// grantSteps are H1. A borrower's first question is its request for the loan.
func (m *readLeaseModel) grantSteps(s, t *readLeaseState, do doFunc) {
	if l := &s.lease[s.current]; l.replica[s.holder].state == open && !s.returned {
		t.asked, t.words, t.granted, t.twoWillDo = readLease{s.current, [2]uint8{m.ticks, m.ticks}}, 1<<s.holder, false, false
		do("worker %d asks for a read lease, after a request with the caller's reading", s.holder, 0, 0)
	}
	n := s.asked.lease
	if n == 0 {
		return
	}
	l := &s.lease[n]
	if m.laterReading {
		t.asked.left[callerClock] = m.ticks
		do("another request brings a later reading", 0, 0, 0)
	}
	for w := range uint8(3) {
		if has(s.words, w) || l.replica[w].state != open {
			continue
		}
		twoWillDo := s.twoWillDo || m.base.wordsNeeded(l) == 1 && l.phase == serving
		if s.granted || s.holder == l.writer { // any round may confirm a writer, even before the one that grants
			t.words, t.twoWillDo = s.words|1<<w, twoWillDo
			do("worker %d confirms that its replica is open", w, 0, 0)
		}
		if !s.granted && m.mayGrant(s, l, w) {
			t.words, t.granted, t.twoWillDo, t.owed[n][w] = s.words|1<<w, true, twoWillDo, m.ticks
			if !m.anyRelease {
				t.releasing &^= 1 << w
			}
			do("worker %d grants it", w, 0, 0)
		}
	}
	alone := m.byStorage && l.standbys() == 0 && s.promised == n
	if alone || s.granted && (s.twoWillDo || m.base.wordsNeeded(l) == 1 && l.phase == serving || s.words == everyone || m.twoWhileFull) {
		t.held, t.asked = s.asked, readLease{}
		do("worker %d has its read lease", s.holder, 0, 0)
	}
}

func (m *readLeaseModel) mayGrant(s *readLeaseState, l *leaseState, grantor uint8) bool {
	if s.holder == l.writer {
		return l.phase == serving
	}
	return grantor == l.writer && l.phase == serving && !s.ended && (!s.revoked || m.unseenSettings)
}

// releaseSteps are the part of H3 by which a writer gives its read lease up, as it does with each record.
func (m *readLeaseModel) releaseSteps(s, t *readLeaseState, do doFunc) {
	if s.holder != 0 || m.base.leases > 2 { // it concerns one lease, and would treble the largest cases
		return
	}
	if t.releasing = theStandbys; !m.keepsGivenUp {
		t.held, t.asked = readLease{}, readLease{}
	}
	if s.lease[s.current].phase == serving {
		do("the writer gives its read lease up", 0, 0, 0)
	}
	*t = *s
	for w := range uint8(3) {
		if has(s.releasing, w) {
			t.releasing, t.owed[s.current][w] = s.releasing&^(1<<w), 0
			do("worker %d hears of that, and forgets its grant", w, 0, 0)
		}
	}
}

// lenderSteps are H4. A writer that has the turn itself sees its own settings.
func (m *readLeaseModel) lenderSteps(s, t *readLeaseState, do doFunc) {
	if s.holder == 0 || s.ended || s.lease[s.current].phase != serving {
		return
	}
	free := s.owed[s.current][0] == 0
	if free || m.endsLoanAtOnce {
		t.ended = true
		do("the writer ends the loan, and commits a write", 0, 0, 0)
	}
	if free || m.revokesAtOnce {
		t.revoked = true
		do("the writer revokes the token", 0, 0, 0)
	}
	t.ended, t.returned = true, true
	do("the loan is returned, and the writer commits a write", 0, 0, 0)
	if m.anyReturn {
		t.ended = true
		do("the return of an earlier loan comes again, and the writer commits a write", 0, 0, 0)
	}
}

// follow applies H3 to H5 to a step of worker.go's from s to t, and says whether they allow it now.
func (m *readLeaseModel) follow(s, t *readLeaseState) bool {
	if n := s.current; t.lease[n].cold && !s.lease[n].cold {
		if s.holder != 0 && s.owed[n][0] > 0 && !m.sleepsAtOnce {
			return false
		}
		if s.holder == 0 && !m.outlastsSleep {
			t.held, t.asked = readLease{}, readLease{}
		}
	}
	for _, r := range []*readLease{&t.held, &t.asked} {
		if t.lease[r.lease].replica[s.holder].state == fenced && !m.outlastsFence {
			r.lease = 0
		}
	}
	for n := uint8(2); n <= s.promised; n++ {
		before, after := &s.lease[n], &t.lease[n]
		sendsHead, serves := has(t.sent&^s.sent, headOf(n, 0)), before.phase == attaching && after.phase == serving
		if s.wait[n] > 0 && (sendsHead && !m.waitsAfterHead || serves) {
			return false
		}
		if serves && n == s.current && m.outlastsLease && s.holder == 0 {
			t.held.lease = n
		}
		if before.phase != fencing || after.phase != attaching {
			continue
		}
		t.wait[n] = m.takeoverWait(s, before)
		if before.from/2 == s.current && s.takesOverFromItself(before) {
			if t.current = n; m.selfNeedNotWait {
				t.wait[n], t.owed[n][0] = 0, s.owed[s.current][0]
			}
		}
	}
	return true
}

// takeoverWait is H5, for a takeover that has heard enough. What a fenced member reports runs down as its grant does.
func (m *readLeaseModel) takeoverWait(s *readLeaseState, l *leaseState) uint8 {
	old, owed := s.at(l.from), s.owed[l.from/2]
	standbys := s.membersOf(l.from) &^ (1 << old.writer)
	longest := func(members uint8) (left uint8) {
		for w := range uint8(3) {
			if has(members, w) {
				left = max(left, owed[w])
			}
		}
		return left
	}
	switch writerFenced := has(l.intact, old.writer); {
	case writerFenced && (has(l.intact, s.holder) || m.ignoresWriter):
		return 0
	case writerFenced:
		return owed[old.writer]
	case l.intact&standbys != standbys && m.trustsRestarted:
		return longest(l.intact)
	case l.intact&standbys != standbys:
		return m.ticks
	case m.ignoresStandbys:
		return 0
	case m.firstStandby:
		return longest(standbys & -standbys)
	}
	return longest(standbys)
}

// overtaken says whether a client may have been told of a later commit, or that the token is revoked.
func (m *readLeaseModel) overtaken(s *readLeaseState) bool {
	for n := s.current + 1; n <= s.promised; n++ {
		if s.lease[n].phase >= serving {
			return true
		}
	}
	return s.ended || s.revoked
}

func (m *readLeaseModel) broken(s *readLeaseState) string {
	switch {
	case !s.late || s.held.lease == 0 || s.returned && !m.outlastsReturn:
		return ""
	case m.atCost:
		return "a transaction begins on a stale snapshot"
	case s.revoked:
		return "a revoked token works"
	case s.ended:
		return "a statement is answered after a later commit"
	}
	return "a superseded lease answers a later request"
}

func readLeaseCases() []testCase {
	const writer, own, callers = 1, 1 << ownClock, 1 << callerClock
	var (
		plain   = workerModel{leases: 2, checkpoints: 1, variants: variants{wholeness: wholeness{proofs: true}}}
		three   = workerModel{leases: 3, steady: everyone}
		strange = workerModel{leases: 2, strangers: true}
		full    = workerModel{leases: 2, variants: variants{fullHeads: fullHeads{full: true, switches: true, twins: true}}}
	)
	c := func(name string, bits int, base workerModel, holders uint8, m readLeaseModel) testCase {
		m.base, m.holders, m.ticks = base, holders, max(m.ticks, 1)
		return caseOf("readlease/"+name, bits, &m)
	}
	return []testCase{
		c("ok", 20, plain, everyone, readLeaseModel{}),
		c("ok/two-ticks", 21, plain, everyone, readLeaseModel{ticks: 2}),
		c("ok/frozen-holder", 21, plain, everyone, readLeaseModel{ticks: 2, frozen: own}),
		c("ok/frozen-caller", 21, plain, everyone, readLeaseModel{ticks: 2, frozen: callers}),
		c("ok/strangers", 20, strange, everyone, readLeaseModel{frozen: own}),
		c("ok/full-heads", 21, full, everyone, readLeaseModel{frozen: own}),
		c("ok/both-frozen-at-cost", 21, plain, everyone, readLeaseModel{frozen: own | callers, atCost: true}),
		c("ok/three-leases", 22, three, everyone, readLeaseModel{}),
		c("ok/three-leases-and-restarts", 24, workerModel{leases: 3, variants: plain.variants}, everyone, readLeaseModel{}),
		c("beyond/both-frozen", 20, plain, theStandbys, readLeaseModel{frozen: own | callers}),
		c("off/H1", 20, plain, theStandbys, readLeaseModel{confirmedOnce: true}),
		c("naive/H1-from-answer", 20, plain, theStandbys, readLeaseModel{fromAnswer: true}),
		c("naive/H1-inherited", 20, plain, writer, readLeaseModel{frozen: own | callers, atCost: true, inherited: true}),
		c("naive/H1-by-storage", 20, plain, writer, readLeaseModel{byStorage: true}),
		c("naive/H1-two-while-full", 20, full, theStandbys, readLeaseModel{twoWhileFull: true}),
		c("naive/H1-unseen-settings", 20, plain, theStandbys, readLeaseModel{unseenSettings: true}),
		c("off/H2-own-clock-only", 20, plain, theStandbys, readLeaseModel{frozen: own, ownClockOnly: true}),
		c("off/H2-caller-clock-only", 20, plain, theStandbys, readLeaseModel{frozen: callers, callerClockOnly: true}),
		c("naive/H2-later-reading", 20, plain, theStandbys, readLeaseModel{frozen: own, laterReading: true}),
		c("off/H3-fence", 20, plain, theStandbys, readLeaseModel{outlastsFence: true}),
		c("naive/H3-outlasts-lease", 22, three, writer, readLeaseModel{outlastsLease: true}),
		c("off/H3-sleep", 20, plain, writer, readLeaseModel{outlastsSleep: true}),
		c("off/H3-return", 20, plain, theStandbys, readLeaseModel{outlastsReturn: true}),
		c("off/H3-given-up", 20, plain, writer, readLeaseModel{keepsGivenUp: true}),
		c("naive/H3-any-release", 20, plain, writer, readLeaseModel{anyRelease: true}),
		c("off/H4", 20, plain, theStandbys, readLeaseModel{endsLoanAtOnce: true}),
		c("naive/H4-revokes-at-once", 20, plain, theStandbys, readLeaseModel{revokesAtOnce: true}),
		c("naive/H4-sleeps-at-once", 20, plain, theStandbys, readLeaseModel{sleepsAtOnce: true}),
		c("naive/H4-any-return", 20, plain, theStandbys, readLeaseModel{anyReturn: true}),
		c("off/H5-writer", 20, plain, theStandbys, readLeaseModel{ignoresWriter: true}),
		c("off/H5-standbys", 20, plain, writer, readLeaseModel{ignoresStandbys: true}),
		c("naive/H5-first-standby", 20, plain, writer, readLeaseModel{firstStandby: true}),
		c("naive/H5-trusts-restarted", 20, plain, theStandbys, readLeaseModel{trustsRestarted: true}),
		c("naive/H5-self-need-not-wait", 22, three, theStandbys, readLeaseModel{selfNeedNotWait: true}),
		c("naive/H5-after-head", 22, three, theStandbys, readLeaseModel{waitsAfterHead: true}),
	}
}
