package main

// The lent write turn (N1-N4), on top of worker.go's model.
//
// This model has no clock and no read lease, so it is also what holds when every clock is frozen or wrong: a writer may end
// a loan at any moment, and its borrower never hears of that. Disks, takeovers, moves, sleep and full heads are worker.go's
// own steps. This model says what each record is, and refuses some.
//
// A borrower stores nothing of a loan, so one that dies or loses its disk sends no more, or returns an empty transcript. Its
// transcript may reach any writer at any time after the loan, and any number of times. The transaction then goes on at the
// writer, whether with its COMMIT, with DDL, or with more than a record holds. That COMMIT, and the caller's resend of it, may
// come at any time too. A second loan is for the same transaction, which the caller runs again under the same key.

// But for the first two, the zero value of each switch is the rule in the protocol.
type loanModel struct {
	base  workerModel
	loans uint8

	restoreTakesNoTurn bool // N1 off: a restore or a migration changes pages while a loan stands
	numbersRestart     bool // N1, naive: each tenure counts its loans from 1
	anyPages           bool // N2 off: the borrower runs on the records that it has so far
	pagesByTXID        bool // N2, naive: or on any pages that have the loan's txid
	onlyCommits        bool // judge no answer of the borrower's, but only what commits
	unchecked          bool // N3 off: the writer doesn't compare the answers that it gets from a transcript
	anyPart            bool // N3, naive: a COMMIT needn't follow the last request that the writer has run
	returnLeavesTurn   bool // N3, naive: a returned transaction queues for the turn again
	anyLoan            bool // N3 off: any change is good
	byPosition         bool // N3, naive: a change is good if the log is where its loan left it
	noReceipt          bool // N3 off: the writer looks for no receipt, since a loan commits only once
	borrowerKnowsToken bool // N3, naive: the borrower has checked the token
	emptyAtBorrower    bool // N3, naive: the borrower answers an empty COMMIT like any statement
	emptyAnyLoan       bool // N3, naive: the writer confirms an empty COMMIT as a read, whatever became of its loan
	emptyUnconfirmed   bool // N3, naive: or answers it with no confirmation, since its loan stands
	lostLeavesLoan     bool // N4 off: to call a transaction lost doesn't end its loan
	lostUnconfirmed    bool // N4 off: a writer says so with no confirmation
	lostAtBorrower     bool // N4, naive: a borrower says so when its COMMIT gets no answer
}

// What a record is. The change of loan i is borrowed+i.
const (
	ownChange    = iota + 1 // a write at the writer, a migration or a restore
	onlyReceipt             // it takes no turn
	endsTheToken            // nor does this
	borrowed
)

type loan struct {
	tenure     uint8   // the first lease of its writer's tenure, or 0 before it is made
	number     uint8   // within that tenure
	snapshot   history // of the borrower's pages
	calledLost bool
}

// Where the transaction is that has a writer's turn.
const (
	atBorrower = iota
	returnedWhole
	returnedEmpty // by a borrower that has restarted, and forgotten what it answered
)

type loanState struct {
	workerState
	record [4][4]uint8 // by the lease that wrote it, and its txid less one
	tenure [4]uint8    // by lease: the first of its tenure, if that isn't itself
	lent   [4]uint8    // by lease: the number of the loan whose transaction has the turn, or 0
	where  [4]uint8    // by lease: where that transaction is
	loan   [2]loan

	stray history // for pagesByTXID: what a standby had taken of a log that a takeover then cut shorter

	wrongPages, overwrote, twice, usedRevoked, inPart, conflicted bool
}

func (s *loanState) tenureOf(n uint8) uint8 {
	if s.tenure[n] != 0 {
		return s.tenure[n]
	}
	return n
}

// kinds returns the set of what the records of h are, after txid from.
func (s *loanState) kinds(h history, from uint8) (set uint8) {
	for i := from; i < h.len(); i++ {
		set |= 1 << s.record[h>>(2*i)&3][i]
	}
	return set
}

const (
	anyBorrowed = 3 << borrowed
	anyChange   = 1<<ownChange | anyBorrowed
)

// outdated says whether h has other pages than the snapshot.
func (s *loanState) outdated(snapshot, h history) bool {
	shared := snapshot.len()
	for !h.extends(snapshot.upTo(shared)) {
		shared--
	}
	return (s.kinds(h, shared)|s.kinds(snapshot, shared))&anyChange != 0
}

func (m *loanModel) initial() (all []loanState) {
	for _, w := range m.base.initial() {
		if w.lease[1].members == everyone {
			all = append(all, loanState{workerState: w})
		}
	}
	return all
}

func (m *loanModel) next(s *loanState, emit func(step, *loanState)) {
	t := new(loanState)
	*t = *s
	do := func(text string, a, b, c uint8) {
		for n := range t.lent {
			if t.lease[n].phase == dead {
				t.lent[n], t.tenure[n] = 0, 0
			}
			if t.lent[n] == 0 {
				t.where[n] = atBorrower
			}
		}
		emit(step{text, a, b, c}, t)
		*t = *s
	}
	m.base.next(&s.workerState, func(st step, after *workerState) {
		if after.records > s.records {
			m.appendSteps(s, t, after, st.a, do)
			return
		}
		t.workerState = *after
		for n := uint8(2); n <= s.promised; n++ {
			if s.lease[n].phase == fencing && after.lease[n].phase == attaching {
				m.takeOver(s, t, n)
			}
		}
		do(st.text, st.a, st.b, st.c)
	})
	for n := uint8(1); n <= s.promised; n++ {
		if s.lease[n].phase == serving {
			m.lendSteps(s, t, n, do)
			m.returnSteps(s, t, n, do)
			m.resendSteps(s, t, n, do)
		}
	}
}

// takeOver follows the step in which lease n chooses its log. A loan outlasts a change of standbys.
func (m *loanModel) takeOver(s, t *loanState, n uint8) {
	l := &s.lease[n]
	if s.takesOverFromItself(l) {
		t.lent[n], t.where[n], t.tenure[n] = s.lent[l.from/2], s.where[l.from/2], s.tenureOf(l.from/2)
	}
	for w, r := range s.at(l.from).replica {
		if m.pagesByTXID && r.mem > l.longest && has(t.lease[n].standbys(), uint8(w)) {
			t.stray = s.at(l.from).hist.upTo(r.mem)
		}
	}
}

// stands says whether the writer of lease n takes loan i for the one that has its turn.
func (m *loanModel) stands(s *loanState, n, i uint8) bool {
	return s.lent[n] == s.loan[i].number && (s.loan[i].tenure == s.tenureOf(n) || m.numbersRestart)
}

// lendSteps are N1 and N2. The writer first ends any loan that stands. One that can't be confirmed runs nothing.
func (m *loanModel) lendSteps(s, t *loanState, n uint8, do doFunc) {
	l, i, number := &s.lease[n], uint8(0), uint8(1)
	for ; i < m.loans && s.loan[i].tenure != 0; i++ {
		if s.loan[i].tenure == s.tenureOf(n) {
			number++
		}
	}
	if i == m.loans || l.standbys() == 0 || !m.base.confirms(&s.workerState, n) || has(s.kinds(l.hist, 0), endsTheToken) {
		return
	}
	lend := func(text string, snapshot history) {
		t.loan[i], t.lent[n] = loan{tenure: s.tenureOf(n), number: number, snapshot: snapshot}, number
		t.where[n], t.wrongPages = atBorrower, s.outdated(snapshot, l.hist) && !m.onlyCommits
		do(text, n, i, l.hist.len())
	}
	lend("lease %d makes loan %d at txid %d", l.hist)
	if m.anyPages {
		lend("lease %d makes loan %d at txid %d, to a standby that has no record yet", 0)
	}
	if m.pagesByTXID && s.stray.len() == l.hist.len() {
		lend("lease %d makes loan %d at txid %d, to a standby whose pages have a record that the takeover dropped", s.stray)
	}
}

// returnSteps are N3's first half: the writer runs the transcript of the loan that stands, and compares its answers.
func (m *loanModel) returnSteps(s, t *loanState, n uint8, do doFunc) {
	for i := range m.loans {
		if s.loan[i].tenure == 0 || !m.stands(s, n, i) || s.where[n] != atBorrower {
			continue
		}
		t.where[n] = returnedEmpty
		do("lease %d takes loan %d back from a borrower that has forgotten it", n, i, 0)
		if s.outdated(s.loan[i].snapshot, s.lease[n].hist) && !m.unchecked {
			t.lent[n], t.conflicted = 0, !m.onlyCommits
			do("lease %d runs the transcript of loan %d, gets other answers, and rolls it back", n, i, 0)
		} else {
			t.where[n] = returnedWhole
			do("lease %d runs the transcript of loan %d, which goes on there", n, i, 0)
		}
	}
}

// goesOn says whether the writer of lease n would run a request that follows all that the borrower of loan i has answered.
func (m *loanModel) goesOn(s *loanState, n, i uint8) bool {
	return m.stands(s, n, i) && (s.where[n] == returnedWhole || s.where[n] == returnedEmpty && m.anyPart)
}

// appendSteps are all that the record may be which lease n has appended in after.
func (m *loanModel) appendSteps(s, t *loanState, after *workerState, n uint8, do doFunc) {
	h := s.lease[n].hist
	add := func(kind uint8, text string) {
		t.workerState, t.record[n][h.len()] = *after, kind
		do(text, n, h.len()+1, kind-borrowed)
	}
	add(onlyReceipt, "lease %d notes a receipt as txid %d")
	add(endsTheToken, "lease %d revokes the token as txid %d")
	t.lent[n] = 0
	add(ownChange, "lease %d ends any loan, and writes txid %d")
	if m.restoreTakesNoTurn {
		add(ownChange, "lease %d restores the tenant as txid %d")
	}
	if m.returnLeavesTurn && s.where[n] == atBorrower {
		add(ownChange, "lease %d writes txid %d while a returned transaction waits for the turn")
	}
	kinds := s.kinds(h, 0)
	hasReceipt, revoked := kinds&anyBorrowed != 0, has(kinds, endsTheToken)
	if hasReceipt && !m.noReceipt || revoked && !m.borrowerKnowsToken {
		return
	}
	for i, l := range s.loan { // N3
		if l.tenure != 0 && (m.goesOn(s, n, uint8(i)) || m.anyLoan || m.byPosition && l.snapshot == h) {
			t.lent[n], t.overwrote, t.twice, t.usedRevoked = 0, s.outdated(l.snapshot, h), hasReceipt, revoked
			t.inPart = m.anyPart && s.where[n] == returnedEmpty
			add(borrowed+uint8(i), "lease %d appends as txid %d the change of loan %d")
		}
	}
}

// mayAnswer is C4 and C5, for an answer of lease n that has no record.
func (m *loanModel) mayAnswer(s *loanState, n uint8, unconfirmed bool) bool {
	l := &s.lease[n]
	return l.phase == serving && s.shown.extends(l.hist) && (m.base.confirms(&s.workerState, n) || unconfirmed)
}

// resendSteps are N4.
func (m *loanModel) resendSteps(s, t *loanState, n uint8, do doFunc) {
	for i := range m.loans {
		if s.loan[i].tenure == 0 {
			continue
		}
		if m.lostAtBorrower {
			t.loan[i].calledLost = true
			do("the borrower of loan %d gives up, and calls it lost", i, 0, 0)
		}
		if s.kinds(s.lease[n].hist, 0)&anyBorrowed == 0 && m.mayAnswer(s, n, m.lostUnconfirmed) {
			if t.loan[i].calledLost = true; m.stands(s, n, i) && !m.lostLeavesLoan {
				t.lent[n] = 0
			}
			do("lease %d finds no receipt, and calls loan %d lost", n, i, 0)
		}
	}
}

// emptyCommits is N3: whether a COMMIT of loan i with no change would succeed if it were sent now.
func (m *loanModel) emptyCommits(s *loanState, i uint8) bool {
	for n := uint8(1); n <= s.promised; n++ {
		allowed := !has(s.kinds(s.lease[n].hist, 0), endsTheToken)
		if allowed && (m.goesOn(s, n, i) || m.emptyAnyLoan) && m.mayAnswer(s, n, m.emptyUnconfirmed) {
			return true
		}
	}
	return m.emptyAtBorrower
}

func (m *loanModel) broken(s *loanState) string {
	switch {
	case s.wrongPages:
		return "a transaction runs on other pages than the writer's"
	case s.overwrote:
		return "a commit overwrites one that it hasn't seen"
	case s.conflicted:
		return "a transaction that had the turn meets a conflict"
	case s.inPart:
		return "a part of a transaction commits"
	case s.twice:
		return "applied twice"
	case s.usedRevoked:
		return "a revoked token commits"
	}
	for i, l := range s.loan {
		since := s.kinds(s.shown, l.snapshot.len())
		switch {
		case l.tenure == 0:
		case l.calledLost && has(s.kinds(s.shown, 0), borrowed+uint8(i)):
			return "a transaction that was called lost commits"
		case since&(anyChange|1<<endsTheToken) != 0 && m.emptyCommits(s, uint8(i)):
			return "an empty COMMIT succeeds after a later commit or a revocation"
		}
	}
	return m.base.broken(&s.workerState)
}

func loanCases() []testCase {
	bounded := func(leases, records, checkpoints uint8, m workerModel) workerModel {
		m.leases, m.records, m.checkpoints = leases, records, checkpoints
		return m
	}
	var (
		calm  = bounded(1, 3, 0, workerModel{})
		one   = bounded(2, 1, 0, workerModel{})
		two   = bounded(2, 2, 0, workerModel{})
		sleep = bounded(2, 1, 1, delegating)
		full  = bounded(2, 1, 0, workerModel{variants: variants{fullHeads: fullHeads{full: true, switches: true, twins: true}}})
	)
	c := func(name string, bits int, base workerModel, loans uint8, m loanModel) testCase {
		m.base, m.loans = base, loans
		return caseOf("loan/"+name, bits, &m)
	}
	return []testCase{
		c("ok/one-lease", 20, calm, 2, loanModel{}),
		c("ok/takeover", 22, one, 2, loanModel{}),
		c("ok/two-records", 23, bounded(2, 2, 0, workerModel{steady: theStandbys}), 2, loanModel{}),
		c("ok/two-records-and-restarts", 25, two, 2, loanModel{}),
		c("ok/three-leases", 25, bounded(3, 1, 0, workerModel{steady: everyone}), 1, loanModel{}),
		c("ok/sleep-and-delegation", 23, sleep, 1, loanModel{}),
		c("ok/full-heads", 22, full, 1, loanModel{}),
		c("ok/commits-on-any-pages", 20, calm, 2, loanModel{anyPages: true, onlyCommits: true}),
		c("off/N1-restore-takes-no-turn", 20, calm, 1, loanModel{restoreTakesNoTurn: true}),
		c("naive/N1-numbers-restart", 22, two, 2, loanModel{numbersRestart: true}),
		c("off/N2", 20, calm, 1, loanModel{anyPages: true}),
		c("naive/N2-by-txid", 22, two, 1, loanModel{pagesByTXID: true}),
		c("off/N3-answers", 20, calm, 1, loanModel{anyPages: true, onlyCommits: true, unchecked: true}),
		c("naive/N3-any-part", 20, calm, 1, loanModel{anyPart: true}),
		c("naive/N3-return-leaves-turn", 20, calm, 1, loanModel{returnLeavesTurn: true}),
		c("off/N3-loan", 20, calm, 1, loanModel{anyLoan: true}),
		c("naive/N3-by-position", 20, calm, 1, loanModel{byPosition: true}),
		c("off/N3-receipt", 20, calm, 2, loanModel{noReceipt: true}),
		c("naive/N3-borrower-knows-token", 20, calm, 1, loanModel{borrowerKnowsToken: true}),
		c("naive/N3-empty-at-borrower", 20, calm, 1, loanModel{emptyAtBorrower: true}),
		c("naive/N3-empty-any-loan", 20, calm, 1, loanModel{emptyAnyLoan: true}),
		c("naive/N3-empty-unconfirmed", 20, one, 1, loanModel{emptyUnconfirmed: true}),
		c("off/N4-loan-goes-on", 20, calm, 1, loanModel{lostLeavesLoan: true}),
		c("off/N4-unconfirmed", 20, one, 1, loanModel{lostUnconfirmed: true}),
		c("naive/N4-at-borrower", 20, calm, 1, loanModel{lostAtBorrower: true}),
	}
}
