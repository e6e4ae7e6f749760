package main

// A group grows from three stores to six (V7). One write, and reads that begin after it has succeeded.
//
// Stores 0 to 2 are the old ones. The operator restarts any store at any time, and gives an old one either list. One store at a time comes back
// with an older disk, which may be from before the growth, until it has caught up. To take an incarnation is one step, since all peers must have it
// at one time (P6), and so is a call, which store.go and voters.go take apart.
//
// The invariant: once the write has succeeded, no stores that lack it make a quorum, by either list.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type growthModel struct {
	anyList        bool // V7 off: a store sits and merges with peers that have the other list
	shrinks        bool // V7 off: a directory that knows of six may start as one of three
	oldStampCounts bool // V6, naive: a directory that has caught up among three votes at once among six, as do the new ones
}

const (
	oldThree = 0b000111
	allSix   = 0b111111
)

// Each field is a set of stores.
type growthState struct {
	wide           uint8 // that run with the list of six
	seated, voting uint8
	has, bad       uint8
	knowsSix       uint8 // whose directories have an incarnation of a new store
	stamped        uint8 // whose directories last caught up among six
	succeeded      bool
}

func (*growthModel) initial() []growthState {
	return []growthState{{wide: allSix &^ oldThree, seated: oldThree, voting: oldThree}}
}

// list returns the group as a store was told it, and those of its members that were told the same.
func (s *growthState) list(i uint8) (group, agreeing uint8) {
	if has(s.wide, i) {
		return allSix, s.wide
	}
	return oldThree, oldThree &^ s.wide
}

// carries says whether some of these stores make a quorum. A store that votes answers a forwarded call whatever list its leader has.
func (s *growthState) carries(these uint8) bool {
	these &= s.voting
	return these&s.wide != 0 && count(these) >= voterQuorum || these&^s.wide != 0 && count(these&oldThree) >= 2
}

func (m *growthModel) next(s *growthState, emit func(step, *growthState)) {
	t := *s
	do := func(text string, i uint8) {
		emit(step{text: text, a: i}, &t)
		t = *s
	}
	for these := range uint8(allSix + 1) {
		if these&^s.voting == 0 && s.carries(these) && !s.succeeded {
			t.has, t.succeeded = these, true
			do("the write succeeds at the stores %06b", these)
		}
	}
	for i := range uint8(6) {
		m.restarts(s, &t, i, do)
		m.joins(s, &t, i, do)
	}
}

func (m *growthModel) restarts(s, t *growthState, i uint8, do func(string, uint8)) {
	me := uint8(1) << i
	restart := func(text string) {
		t.seated, t.voting = s.seated&^me, s.voting&^me
		do(text, i)
	}
	t.wide |= me
	restart("store %d restarts with the list of six")
	if has(oldThree, i) && (!has(s.knowsSix, i) || m.shrinks) {
		t.wide &^= me
		restart("store %d restarts with the list of three")
	}
	if s.bad&^me == 0 {
		t.bad, t.has = me, s.has&^me
		restart("store %d restarts on a disk from before the write")
		t.bad, t.knowsSix, t.stamped = me, s.knowsSix&^me, s.stamped&^me
		restart("store %d restarts on a disk from before the growth")
	}
}

func (m *growthModel) joins(s, t *growthState, i uint8, do func(string, uint8)) {
	me := uint8(1) << i
	group, agreeing := s.list(i)
	if m.anyList {
		agreeing = group
	}
	resumes := group == allSix && (has(s.stamped, i) || m.oldStampCounts) && count(agreeing) >= voterQuorum
	proved := group == oldThree && !has(s.bad, i) && count(agreeing) >= 2
	if resumes || proved {
		t.seated, t.voting = s.seated|me, s.voting|me
		do("store %d votes at once", i)
	}
	if agreeing == group {
		if t.seated |= me; !has(oldThree, i) {
			t.knowsSix = oldThree
		}
		do("store %d takes an incarnation at all its peers", i)
	}
	if s.seated&group == group { // only a store with a seat gives its state
		if s.has&group != 0 {
			t.has |= me
		}
		if s.knowsSix != 0 {
			t.knowsSix |= me & oldThree
		}
		t.voting, t.bad, t.stamped = s.voting|me, s.bad&^me, s.stamped&^me|s.wide&me
		do("store %d catches up with all its peers", i)
	}
}

func (*growthModel) broken(s *growthState) string {
	if s.succeeded && s.carries(^s.has) {
		return "a read can miss a write that had succeeded"
	}
	return ""
}

func growthCases() []testCase {
	c := func(name string, m growthModel) testCase { return caseOf("growth/"+name, 21, &m) }
	return []testCase{
		c("ok", growthModel{}),
		c("off/V7-any-list", growthModel{anyList: true}),
		c("off/V7-shrinks", growthModel{shrinks: true}),
		c("naive/V6-old-stamp", growthModel{oldStampCounts: true}),
	}
}
