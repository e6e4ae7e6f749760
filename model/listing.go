package main

// A listing meets a slot that moves among three groups (M11). One slot, and one listing.
//
// Each group is one register, which store.go justifies. The first has the map, and the others hear of each version late, in order but
// with gaps. A group lists a slot that it owns by its own copy, sealed or not. The lister begins with any earlier map.
//
// The invariant: the listing has every write that was confirmed before it began.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type listingModel struct {
	unproved    bool // M11 off: it is enough that the group lists the slot
	ownerWillDo bool // M11, naive: it is enough that the group's copy names it as the owner, even under a seal
	provedEarly bool // M11, naive: a proof from before the listing began will do
	sealUnheard bool // M1 off: the slot may open before its old group has the seal
}

const listingMoves = 3

type listingMap struct{ owner, next uint8 }

// A lister's next step.
const (
	listingProves = iota
	listingReads
	listingDone
)

type listingState struct {
	maps        [1 + 2*listingMoves]listingMap
	last        uint8
	heard, data [3]uint8 // by group
	write       uint8    // the latest that is confirmed
	filled      uint8    // the sealed slot has been copied

	known, step uint8 // the lister's
	needs, got  uint8 // needs is 0 until the listing begins
}

func (*listingModel) initial() (all []listingState) {
	for g := range uint8(3) {
		s := listingState{write: 1}
		s.maps[0], s.data[g] = listingMap{g, g}, 1
		all = append(all, s)
	}
	return all
}

func (s *listingState) copyAt(group uint8) listingMap { return s.maps[s.heard[group]] }

func (s *listingState) publish(m listingMap) {
	s.last++
	s.maps[s.last], s.heard[0], s.filled = m, s.last, 0
}

func (m *listingModel) next(s *listingState, emit func(step, *listingState)) {
	t := *s
	do := func(text string, a uint8) {
		emit(step{text: text, a: a}, &t)
		t = *s
	}
	now := s.maps[s.last]
	for g := range uint8(3) {
		for v := s.heard[g] + 1; v <= s.last; v++ {
			t.heard[g] = v
			do("group %d hears of a later map", g)
		}
		if own := s.copyAt(g); own.owner != g && own.next != g && now.next != g {
			t.data[g] = 0
			do("group %d forgets the slot", g)
		}
		if now == (listingMap{g, g}) && s.copyAt(g) == now && s.write < 3 {
			t.write, t.data[g] = s.write+1, s.write+1
			do("a client writes at group %d", g)
		}
		if now.owner == now.next && g != now.owner && int(s.last) < 2*listingMoves {
			t.publish(listingMap{now.owner, g})
			do("a mover seals the slot for group %d", g)
		}
	}
	if now.owner != now.next && (s.heard[now.owner] == s.last || m.sealUnheard) && s.heard[now.next] == s.last {
		t.data[now.next], t.filled = s.data[now.owner], 1
		do("the mover copies the slot", 0)
	}
	if s.filled == 1 {
		t.publish(listingMap{now.next, now.next})
		do("the mover opens the slot", 0)
	}
	m.listerSteps(s, &t, do)
}

func (m *listingModel) listerSteps(s, t *listingState, do func(string, uint8)) {
	if s.step == listingDone {
		return
	}
	for v := s.known + 1; v <= s.last; v++ {
		t.known, t.step = v, listingProves
		do("the lister starts again with a later map", 0)
	}
	if s.needs == 0 {
		t.needs = s.write
		do("the listing begins", 0)
	}
	g := s.maps[s.known].owner
	own := s.copyAt(g)
	if s.step == listingProves && (s.needs > 0 || m.provedEarly) &&
		(g == 0 || m.unproved || own.owner == g && (own.next == g || m.ownerWillDo) || s.maps[s.last].owner == g) {
		t.step = listingReads
		do("the lister finds that group %d has the slot", g)
	}
	if s.step == listingReads && s.needs > 0 && own.owner == g {
		t.step, t.got = listingDone, s.data[g]
		do("group %d lists the slot", g)
	}
}

func (*listingModel) broken(s *listingState) string {
	if s.step == listingDone && s.got < s.needs {
		return "a listing lacks a write from before it began"
	}
	return ""
}

func listingCases() []testCase {
	c := func(name string, m listingModel) testCase { return caseOf("listing/"+name, 20, &m) }
	return []testCase{
		c("ok", listingModel{}),
		c("off/M11", listingModel{unproved: true}),
		c("naive/M11-owner-under-seal", listingModel{ownerWillDo: true}),
		c("naive/M11-proved-early", listingModel{provedEarly: true}),
		c("off/M1-seal-unheard", listingModel{sealUnheard: true}),
	}
}
