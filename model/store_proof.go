package main

// How a store proves that its disk is current (P4-P7). One store, on either of two hosts, and what its two peers keep about it.
//
// The store may crash at any step, a host may reboot, and the peers restart with or without a proof. Any one of the three at a
// time may come back with any disk that it ever had, until it has caught up or is proved. Catching up brings back all that the store had
// acknowledged, as store.go shows. A ticket may reach its holder late, and more than once.
//
// The invariant is that a store which serves has all that it ever acknowledged. proved_stores.go builds on that.

// But for the first three, the zero value of each switch is the rule in docs/internals/protocol.md.
type storeProofModel struct {
	writes, incarnations uint8 // bounds
	oneDown              bool  // peer 1 is silent, and the only faults are crashes and planned reboots

	noProofs             bool // S2 alone
	ackFirst             bool // P4 off: acknowledge, then write the witness
	byOffset             bool // P4, naive: any disk with as many writes passes
	witnessUnproved      bool // P4, naive: a store writes the witness before it has caught up
	noPeer               bool // P5, naive: the witness is proof enough
	anyIncarnation       bool // P5 off: the disk may have a later incarnation than the witness
	incarnationAtOnePeer bool // P6 off: one peer has the new incarnation
	incarnationInTurn    bool // P6, naive: a peer that has restarted since it took the incarnation still counts
	cleanStopMark        bool // P7, naive: the ticket is on the store's own disk
	keepWitness          bool // P7 off: a store that leaves a ticket keeps its witness
	bothHolders          bool // P7, naive: it tries the other peer too
	spendLazily          bool // P7 off: the holder answers before it has fsynced the ticket's end
	keepTickets          bool // P7, naive: a holder keeps its tickets through a start with no proof
	lateTicket           bool // P7 off: it takes a ticket from a former start
}

// A position names all that a disk has. As a witness or a ticket, the zero value is none.
type position struct {
	incarnation uint8 // rises whenever the store starts with no proof
	writes      uint8 // a set
}

const (
	storeDown = iota
	storeStarted
	storeSeating    // it has heard from both peers, and has a new incarnation on its own disk
	storeCatchingUp // both peers have that incarnation. It serves what it has merged, with no witness
	storeRedeemed   // it has spent its ticket, and has no witness yet
	storeServing
	storeStopping
)

type proofPeer struct {
	incarnation, witnessed uint8 // the second is the incarnation that its own witness covers
	ticket, spent          position
	need                   uint8 // as it catches up: 1 for the store, 2 for the other peer
	bad                    bool
}

type storeProofState struct {
	phase             uint8
	disk              position
	bad               bool
	witness, away     position // on this host, and on the other
	done, incarnation uint8    // the peers that it has heard from, or told, and the highest incarnation that they had
	sent              position // a ticket on its way
	holder            uint8
	peer              [2]proofPeer

	written, acked uint8 // how many writes there were, and the set of those acknowledged
	had            uint8 // the set of every set of writes that the disk has had
}

func (m *storeProofModel) initial() []storeProofState {
	first := position{incarnation: 1}
	return []storeProofState{{phase: storeServing, disk: first, witness: first, peer: [2]proofPeer{{incarnation: 1, witnessed: 1}, {incarnation: 1, witnessed: 1}}, had: 1}}
}

// A proofStep builds the successors of state s, one at a time, in t.
type proofStep struct {
	*storeProofModel
	s, t *storeProofState
	emit func(step, *storeProofState)
}

func (x proofStep) do(text string, n uint8) {
	if x.t.had |= 1 << x.t.disk.writes; x.t.phase != x.s.phase {
		x.t.done, x.t.incarnation = 0, 0
	}
	for p := range x.t.peer {
		if peer := &x.t.peer[p]; peer.need == 0 {
			peer.witnessed = peer.incarnation
		}
	}
	x.emit(step{text: text, a: n}, x.t)
	*x.t = *x.s
}

func (m *storeProofModel) next(s *storeProofState, emit func(step, *storeProofState)) {
	t := *s
	x := proofStep{m, s, &t, emit}
	switch s.phase {
	case storeDown:
		x.whileDown()
	case storeServing:
		x.whileServing()
	case storeCatchingUp:
		if s.written < m.writes {
			t.disk.writes, t.acked, t.written = s.disk.writes|1<<s.written, s.acked|1<<s.written, s.written+1
			x.do("the store fsyncs and acknowledges write %d", s.written)
		}
		t.disk.writes |= s.acked
		t.phase, t.bad, t.witness = storeServing, false, t.disk
		x.do("the store has caught up, and writes the witness", 0)
	case storeRedeemed:
		t.phase, t.witness = storeServing, s.disk
		x.do("the store writes the witness, and serves", 0)
	case storeStarted:
		if m.witnessUnproved {
			t.witness = s.disk
			x.do("the store writes the witness", 0)
		}
	}
	// A crash while the proof passes between the host and the holder loses it, and S2 applies.
	handsOver := s.phase == storeRedeemed || s.phase == storeStopping && s.peer[s.holder].ticket != s.sent
	if !m.oneDown || !handsOver {
		t.phase = storeDown
		x.do("the store's process ends", 0)
	}
	for p := range uint8(2) {
		if p == 0 || !m.oneDown {
			x.prove(p)
			x.sit(p)
			x.hold(p)
			x.peerFaults(p)
		}
	}
}

func (x proofStep) whileServing() {
	s, t := x.s, x.t
	if s.written < x.writes {
		t.disk.writes, t.written = s.disk.writes|1<<s.written, s.written+1
		x.do("the store fsyncs write %d", s.written)
	}
	t.witness = s.disk
	x.do("the store writes the witness", 0)
	if t.acked |= s.witness.writes; x.ackFirst {
		t.acked |= s.disk.writes
	}
	x.do("the store acknowledges", 0)
	for p := range uint8(2) {
		if x.noProofs || p == 1 && x.oneDown {
			continue
		}
		if t.phase, t.sent, t.holder = storeStopping, s.disk, p; !x.keepWitness {
			t.witness = position{}
		}
		x.do("the store stops serving, and sends a ticket to peer %d", p)
	}
}

func (x proofStep) whileDown() {
	s, t := x.s, x.t
	t.phase = storeStarted
	x.do("the store starts", 0)
	if x.oneDown { // a planned reboot changes nothing, since the witness is already gone
		return
	}
	t.witness = position{}
	x.do("the host reboots", 0)
	t.witness, t.away = s.away, s.witness
	x.do("the disk goes to the other host", 0)
	for writes := range uint8(8) {
		for incarnation := uint8(1); incarnation <= x.incarnations && has(s.had, writes) && !s.peer[0].bad && !s.peer[1].bad; incarnation++ {
			if old := (position{incarnation, writes}); old != s.disk && incarnation <= max(s.disk.incarnation, s.peer[0].incarnation, s.peer[1].incarnation) {
				t.disk, t.bad = old, true
				x.do("the store gets an old disk, with writes %03b", writes)
			}
		}
	}
}

// matches says whether the disk has all that a witness or a ticket names.
func (x proofStep) matches(proof position) bool {
	disk := x.s.disk
	reached := proof.writes&^disk.writes == 0 || x.byOffset && count(disk.writes) >= count(proof.writes)
	return !x.noProofs && proof.incarnation != 0 && reached && (proof.incarnation == disk.incarnation || x.anyIncarnation)
}

// prove is P5, and the second half of P7.
func (x proofStep) prove(p uint8) {
	s, t, peer := x.s, x.t, x.s.peer[p]
	if s.phase != storeStarted {
		return
	}
	if w := s.witness; x.matches(w) && (peer.incarnation <= w.incarnation || x.noPeer) {
		t.phase, t.bad, t.witness = storeServing, false, s.disk
		x.do("peer %d knows no later incarnation than the witness, so the store serves", p)
	}
	if x.matches(peer.ticket) && peer.need == 0 && peer.incarnation <= peer.ticket.incarnation {
		t.phase, t.bad, t.peer[p].ticket, t.peer[p].spent = storeRedeemed, false, position{}, peer.ticket
		if !x.lateTicket {
			t.sent, t.holder = position{}, 0 // S5 refuses the start that sent it
		}
		x.do("the store redeems its ticket at peer %d", p)
	}
	if x.cleanStopMark && s.disk == peer.spent {
		t.phase = storeRedeemed
		x.do("the store finds the mark of a clean stop", 0)
	}
}

// sit is P6.
func (x proofStep) sit(p uint8) {
	s, t := x.s, x.t
	switch t.done |= 1 << p; s.phase {
	case storeStarted:
		if t.incarnation = max(s.incarnation, s.peer[p].incarnation); t.done == 0b11 {
			t.phase, t.disk = storeSeating, position{max(t.incarnation, s.disk.incarnation) + 1, s.disk.writes}
		}
		if t.disk.incarnation <= x.incarnations {
			x.do("the store hears from peer %d", p)
		}
	case storeSeating:
		if t.peer[p].incarnation = max(s.peer[p].incarnation, s.disk.incarnation); t.done == 0b11 || x.incarnationAtOnePeer {
			t.phase = storeCatchingUp
		}
		x.do("peer %d fsyncs the store's new incarnation", p)
	}
	*t = *s
}

// hold is the first half of P7.
func (x proofStep) hold(p uint8) {
	if x.s.sent.incarnation != 0 && x.s.peer[p].need == 0 && (p == x.s.holder || x.bothHolders) {
		x.t.peer[p].ticket = x.s.sent
		x.do("peer %d fsyncs the ticket", p)
	}
}

func (x proofStep) peerFaults(p uint8) {
	s, peer, pt := x.s, x.s.peer[p], &x.t.peer[p]
	if x.spendLazily && peer.need == 0 {
		pt.ticket = peer.spent
		x.do("peer %d crashes, and is proved", p) // which otherwise changes nothing
	}
	if x.oneDown {
		return
	}
	restarted := func(text string) {
		if s.phase == storeSeating && !x.incarnationInTurn {
			x.t.done &^= 1 << p
		}
		x.do(text, p)
	}
	restart := func(text string, incarnation uint8, ticket position, bad bool) {
		if *pt = (proofPeer{incarnation: incarnation, witnessed: peer.witnessed, spent: peer.spent, need: 0b11, bad: bad}); x.keepTickets {
			pt.ticket = ticket
		}
		restarted(text)
	}
	if peer.need != 0 && !s.bad && !s.peer[1-p].bad {
		*pt = proofPeer{incarnation: max(peer.witnessed, s.peer[1-p].incarnation), spent: peer.spent}
		restarted("peer %d goes back to the disk that it last witnessed, and the other peer vouches for it")
	}
	restart("peer %d restarts with no proof", peer.incarnation, peer.ticket, peer.bad)
	for incarnation := uint8(1); incarnation <= peer.incarnation && !s.bad && !s.peer[1-p].bad; incarnation++ {
		restart("peer %d restarts with an old disk", incarnation, peer.spent, true)
	}
	merge := func(text string, from, incarnation uint8) {
		pt.incarnation, pt.need = max(peer.incarnation, incarnation), peer.need&^from
		pt.bad = peer.bad && pt.need != 0
		x.do(text, p)
	}
	if s.phase != storeDown {
		merge("peer %d merges from the store", 1, s.disk.incarnation)
	}
	merge("peer %d merges from the other peer", 2, s.peer[1-p].incarnation)
}

func (m *storeProofModel) broken(s *storeProofState) string {
	if s.phase == storeServing && s.acked&^s.disk.writes != 0 {
		return "a store serves without a write that it acknowledged"
	}
	return ""
}

// withOneDown asks of every state whether the store can serve again while a peer stays silent.
func (m storeProofModel) withOneDown() model[storeProofState] {
	m.oneDown = true
	return recovering[storeProofState]{
		model:  &m,
		within: func(*storeProofState) bool { return true },
		stuck: func(s *storeProofState) string {
			anyStep := func(_, _ *storeProofState) bool { return true }
			if !reaches(&m, *s, anyStep, func(t *storeProofState) bool { return t.phase == storeServing }) {
				return "the store waits for a silent peer"
			}
			return ""
		},
	}
}
