package main

import (
	"cmp"
	"slices"
)

// Six voters for heads, with quorums of four and no wait at a start (V1-V4, V6). One tenant, and two calls.
//
// A voter that restarts on its own disk is only a pause here, and the end of the calls that it leads. One at a time comes back with any
// older state, answers at once, and counts as bad until it has caught up. Then the next may, any number of times.
// With newDirectories, a voter may instead start empty, or two at one moment, as when a zone is replaced.
// A forwarded call may arrive at any time, any number of times, or never. To apply and to fsync are one step: store.go has them apart.
//
// The voters are alike, so a state keeps them sorted, and steps don't name them. The invariants are those of store.go.

// But for calls and newDirectories, the zero value of each switch is the rule in docs/internals/protocol.md.
type voterModel struct {
	calls          [2]call
	newDirectories uint8

	readThree     bool  // V1 off: a read needs only meet every quorum
	skipPeers     uint8 // V2, naive: a voter has caught up without this many of its five peers
	answersStand  bool  // V3, naive: what it answered before it caught up still counts
	clientGathers bool  // V4, naive: a client reads four voters by itself
	newVotes      bool  // V6 off: a new directory answers before it has merged
	inTurn        bool  // S4 off: a second directory may be emptied while the first merges
}

const (
	readCall    = adoptCall + 1
	voterQuorum = 4
)

// A voter's answer to a call.
const (
	unanswered = iota
	answeredWithout
	answeredWith // it had what the other call writes
)

// What the bad voter still needs of a voter.
const (
	needsNothing = iota
	needsTelling
	needsMerging
)

type voter struct {
	has    uint8 // the set of calls whose writes it has. Rival claims write the same
	leads  uint8 // a set of calls
	answer [2]uint8
	bad    bool
	needs  uint8
	fresh  uint8 // as a set: which of the new directories it is on, until it has merged
	owes   uint8 // the set of new directories that have yet to merge from it
}

type voterState struct {
	voter  [6]voter
	phase  [2]uint8
	missed bool // the second call returned without the first's write
}

func (m *voterModel) initial() []voterState { return []voterState{{}} }

func (v voter) key() int {
	key := int(v.has) | int(v.leads)<<2 | int(v.answer[0])<<4 | int(v.answer[1])<<6 | int(v.needs)<<8 | int(v.fresh)<<10 | int(v.owes)<<12
	if v.bad {
		return -key - 1
	}
	return key
}

// apply returns v's answer to call k, or unanswered if it refuses.
func (m *voterModel) apply(v *voter, k uint8) uint8 {
	if v.fresh != 0 && !m.newVotes {
		return unanswered
	}
	for o, c := range m.calls {
		if c.kind == claimCall && has(v.has, uint8(o)) && m.calls[k].kind != readCall {
			return unanswered
		}
	}
	if m.calls[k].kind != readCall {
		v.has |= 1 << k
	}
	if k == 1 && has(v.has, 0) {
		return answeredWith
	}
	return answeredWithout
}

func (s *voterState) end(k, phase uint8) {
	s.phase[k] = phase
	for i := range s.voter {
		s.voter[i].leads &^= 1 << k
		s.voter[i].answer[k] = unanswered
	}
}

func (m *voterModel) next(s *voterState, emit func(step, *voterState)) {
	t := *s
	do := func(text string, n uint8) {
		slices.SortFunc(t.voter[:], func(a, b voter) int { return cmp.Compare(a.key(), b.key()) }) // the bad one first
		emit(step{text: text, a: n}, &t)
		t = *s
	}
	for k := range uint8(2) {
		m.callSteps(s, &t, k, do)
	}
	for i, v := range s.voter {
		for kept := range v.has + 1 {
			if kept&^v.has == 0 && kept != v.has && v.fresh == 0 && (v.bad || s.calm()) {
				t.age(i, kept)
				do("a voter restarts with an old disk, which has the writes of calls %02b", kept)
			}
		}
	}
	if s.voter[0].bad {
		m.catchUpSteps(s, &t, do)
	}
	for d := range m.newDirectories {
		m.directorySteps(s, &t, d, do)
	}
}

// directorySteps are V6, for new directory d.
func (m *voterModel) directorySteps(s, t *voterState, d uint8, do func(string, uint8)) {
	on := slices.IndexFunc(s.voter[:], func(v voter) bool { return has(v.fresh, d) })
	for i, v := range s.voter {
		if on < 0 && !s.voter[0].bad && v.fresh == 0 && (s.calm() || s.owed() == 5 || m.inTurn) {
			t.restart(i)
			for p := range t.voter {
				t.voter[p].owes |= 1 << d
			}
			t.voter[i].has, t.voter[i].fresh, t.voter[i].owes = 0, 1<<d, v.owes
			do("a voter starts on new directory %d", d)
		}
		if has(v.owes, d) {
			t.voter[on].has, t.voter[i].owes = s.voter[on].has|v.has, v.owes&^(1<<d)
			if !slices.ContainsFunc(t.voter[:], func(v voter) bool { return has(v.owes, d) }) {
				t.voter[on].fresh = 0
			}
			do("new directory %d merges from a voter", d)
		}
	}
}

func (m *voterModel) callSteps(s, t *voterState, k uint8, do func(string, uint8)) {
	reads := m.calls[k].kind == readCall
	if reads && s.phase[0] != callWon {
		return // it may return anything
	}
	var answers, highest uint8
	for i, v := range s.voter {
		if v.answer[k] != unanswered {
			answers, highest = answers+1, max(highest, v.answer[k])
		}
		vt := &t.voter[i]
		switch answer := m.apply(vt, k); {
		case answer == unanswered:
		case s.phase[k] == callNew:
			if t.phase[k], vt.answer[k] = callRunning, answer; !reads || !m.clientGathers {
				vt.leads |= 1 << k
			}
			do("a voter gets call #%d, and applies it first", k)
		case s.phase[k] != callRunning:
			do("a voter applies call #%d late", k)
		case v.bad:
			vt.answer[k] = answer
			do("the voter with the old disk answers call #%d", k)
		default:
			vt.answer[k] = answer
			do("a voter answers call #%d", k)
		}
	}
	if answers >= voterQuorum || answers == 3 && reads && m.readThree {
		t.end(k, callWon)
		t.missed = s.missed || k == 1 && highest != answeredWith
		do("call #%d succeeds", k)
	}
}

// calm says that every voter has caught up.
func (s *voterState) calm() bool { return !s.voter[0].bad && s.owed() == 0 }

// owed counts the merges that new directories have yet to make.
func (s *voterState) owed() (merges int) {
	for _, v := range s.voter {
		merges += count(v.owes)
	}
	return merges
}

func (s *voterState) restart(i int) {
	for k := range uint8(2) {
		if has(s.voter[i].leads, k) {
			s.end(k, callDead)
		}
	}
}

// age restarts voter i on an old disk.
func (s *voterState) age(i int, kept uint8) {
	s.restart(i)
	for p := range s.voter {
		s.voter[p].needs = needsMerging
	}
	s.voter[i].has, s.voter[i].bad, s.voter[i].needs = kept, true, needsTelling
}

// catchUpSteps are V2 and V3, for voter 0.
func (m *voterModel) catchUpSteps(s, t *voterState, do func(string, uint8)) {
	var unmerged, untold uint8
	for i, v := range s.voter {
		if v.needs == needsMerging {
			unmerged++
			t.voter[0].has, t.voter[i].needs = s.voter[0].has|v.has, needsTelling
			do("it merges from a voter that has the writes of calls %02b", v.has)
		}
	}
	if unmerged > m.skipPeers {
		return
	}
	for i, v := range s.voter {
		if v.needs == needsNothing || m.answersStand || v.leads == 0 { // to tell the others changes nothing here
			continue
		}
		untold++
		t.voter[i].needs = needsNothing
		for k := range uint8(2) {
			if has(v.leads, k) {
				t.voter[0].answer[k] = unanswered
			}
		}
		do("the leader of calls %02b takes its new seat, and forgets its answers", v.leads)
	}
	if untold == 0 {
		for i := range t.voter {
			t.voter[i].bad, t.voter[i].needs = false, needsNothing
		}
		do("it has caught up", 0)
	}
}

func (m *voterModel) broken(s *voterState) string {
	switch {
	case s.phase != [2]uint8{callWon, callWon}:
	case m.calls[0] == m.calls[1]:
		return "two claims won the same number"
	case s.missed && m.calls[1].kind == readCall:
		return "a read missed a call that had succeeded"
	case s.missed:
		return "a claim missed a settled head"
	}
	return ""
}

func voterCases() []testCase {
	c := func(name string, m voterModel, calls ...call) testCase {
		m.calls = [2]call(calls)
		return caseOf("voters/"+name, 20+int(m.newDirectories), &m)
	}
	files := func(name string, m fileModel) testCase { return caseOf("voters/"+name, 21, &m) }
	read := call{kind: readCall}
	return []testCase{
		c("ok/publish-claim", voterModel{}, race...),
		c("ok/rival-claims", voterModel{}, rival...),
		c("ok/publish-read", voterModel{}, publish(1, 1), read),
		c("ok/claim-read", voterModel{}, claim(2), read),
		c("off/V1-read-three", voterModel{readThree: true}, publish(1, 1), read),
		c("naive/V2-never-catches-up", voterModel{skipPeers: 5}, race...),
		c("naive/V2-four-peers", voterModel{skipPeers: 1}, race...),
		c("naive/V3-answers-stand", voterModel{answersStand: true}, race...),
		c("naive/V4-client-gathers", voterModel{clientGathers: true}, publish(1, 1), read),
		c("ok/new-directories", voterModel{newDirectories: 2}, publish(1, 1), read),
		c("ok/new-directories-rivals", voterModel{newDirectories: 2}, rival...),
		c("off/V6-new-votes", voterModel{newDirectories: 2, newVotes: true}, publish(1, 1), read),
		c("off/S4-in-turn", voterModel{newDirectories: 2, inTurn: true}, publish(1, 1), read),
		files("ok/files", fileModel{}),
		files("naive/V5-own-look", fileModel{ownLook: true}),
		files("off/V5-look-first", fileModel{lookFirst: true}),
		files("naive/V5-any-two", fileModel{listAnyTwo: true}),
	}
}
