package main

// The first group goes back to a copy during a move (M4 to M6): one slot, two movers that may stop between any two
// calls, a client, and an operator. Each group is one register, which store.go justifies.
//
// The invariant: the group that the first group's map names has the latest write that was confirmed, unless the
// operator has given that up.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type rollbackModel struct {
	plainPublish bool // off: a publish of the map outlives the start that granted its claim
	plainSettle  bool // off: the first group settles a map that it doesn't have
	checkEarly   bool // naive: the mover reads the new group's copy before it claims
	reopenAny    bool // M5, naive: a group that is ahead takes back a slot that its old group serves
	noCopy       bool // M6 off: a group that is ahead opens a sealed batch as it is
	anyCopy      bool // off: the new group takes any map of a later lease
}

// How far the slot has come.
const (
	slotServed = iota
	slotSealed
	slotOpen
)

const (
	mapLeases  = 4
	slotWrites = 2
)

// A mover's next call.
const (
	moverReads = iota
	moverSettles
	moverUpdates
	moverClaims
	moverChecks
	moverPublishes
	moverAnnounces
	moverCopies
	moverAdopts
	moverOpensOwn
)

type mapHead struct{ lease, stage uint8 }

// A slotHead is a tenant's. Lease numbers are used again after a roll-back, and writes aren't.
type slotHead struct{ lease, write uint8 }

type groupState struct {
	promised uint8
	stores   mapHead
	tenant   slotHead
}

func (g *groupState) publish(head mapHead) bool {
	if head.lease < g.promised {
		return false
	}
	if g.promised = head.lease; head.lease > g.stores.lease {
		g.stores = head
	}
	return true
}

type moverState struct {
	call    uint8
	goal    uint8 // the stage that it is making
	theirs  uint8 // that of the new group's copy
	ahead   bool  // its group has the slot, and the first group has forgotten that (M5)
	alone   bool  // its group has seen other moves that the first has forgotten, so it changes only its own copy (M6)
	granted bool  // the first group's present start knows its claim
	head    mapHead
	carried slotHead
}

type rollbackState struct {
	first, later, copy groupState
	copied, putBack    bool
	writes, latest     uint8
	latestInCopy       uint8
	movers             [2]moverState
}

func (*rollbackModel) initial() []rollbackState { return []rollbackState{{}} }

func (m *rollbackModel) next(s *rollbackState, emit func(step, *rollbackState)) {
	t := *s
	do := func(text string, mover uint8) {
		emit(step{text: text, a: mover}, &t)
		t = *s
	}
	switch {
	case !s.copied:
		t.copied, t.copy, t.latestInCopy = true, s.first, s.latest
		do("the operator copies the first group", 0)
	case !s.putBack:
		t.putBack, t.first, t.movers[0].granted, t.movers[1].granted = true, s.copy, false, false
		if s.copy.stores.stage == slotServed {
			t.latest = s.latestInCopy
		}
		do("the operator puts the copy back", 0)
	}
	if s.first.promised < mapLeases {
		t.first.publish(mapHead{s.first.promised + 1, s.first.stores.stage})
		do("someone changes the map for another slot", 0)
	}
	if g := t.server(); g != nil && s.writes < slotWrites {
		t.writes++
		t.latest, g.tenant = t.writes, slotHead{g.tenant.lease + 1, t.writes}
		do("the client writes", 0)
	}
	for i := range uint8(2) {
		t.movers[i] = moverState{}
		do("mover %d gives up", i)
		do(m.call(&t, &t.movers[i]), i)
		if s.movers[i].call == moverReads { // its store is behind its group, if only in other slots
			t.movers[i] = moverState{call: moverSettles, head: s.first.stores}
			do("mover %d reads the map, and finds its own behind", i)
		}
		if s.movers[i].call == moverReads && s.putBack && s.later.stores.stage == slotSealed && s.first.stores.stage == slotSealed {
			if t.movers[i] = (moverState{call: moverCopies, alone: true}); m.noCopy {
				t.movers[i].call = moverOpensOwn
			}
			do("mover %d finds its group ahead in other slots, and this one sealed in both maps", i)
		}
	}
}

// call makes a mover's next call. After one that fails, it starts again.
func (m *rollbackModel) call(t *rollbackState, v *moverState) (text string) {
	ok := true
	switch v.call {
	case moverReads:
		text, v.head = "mover %d reads the maps", t.first.stores
		switch own := t.later.stores.stage; {
		case own == slotOpen && v.head.stage != slotOpen:
			v.call, v.goal, v.ahead = moverClaims, slotOpen, true
		case own > v.head.stage || own == slotOpen:
			ok = false
		case own < v.head.stage:
			v.call = moverSettles
		default:
			v.call, v.goal, v.theirs = moverClaims, slotSealed, own
		}
	case moverSettles:
		text, v.call = "mover %d settles the map that it read", moverUpdates
		ok = (m.plainSettle || t.first.stores == v.head) && t.first.publish(v.head)
	case moverUpdates:
		text, ok = "mover %d gives the new group that map", false
		m.announce(t, v.head)
	case moverClaims:
		text, v.call, v.granted = "mover %d claims the map", moverChecks, true
		if ok = t.first.promised < mapLeases; ok {
			t.first.promised++
			v.head = mapHead{t.first.promised, t.first.stores.stage}
		}
	case moverChecks:
		if text, v.call = "mover %d checks the new group's copy", moverPublishes; !m.checkEarly {
			v.theirs = t.later.stores.stage
		}
		ok = v.theirs <= v.head.stage && (v.head.stage != slotOpen || v.goal == slotOpen)
		if v.ahead {
			ok = v.head.stage == slotSealed || m.reopenAny
		}
		if v.head.stage+1 == v.goal || v.ahead {
			v.head.stage = v.goal
		}
	case moverPublishes:
		text, v.call = "mover %d publishes the map", moverAnnounces
		ok = (m.plainPublish || v.granted || t.first.stores == v.head) && t.first.publish(v.head)
	case moverAnnounces:
		text, v.call = "mover %d announces the map", moverCopies
		ok = m.announce(t, v.head) && v.goal == slotSealed
	case moverCopies:
		text, v.call, v.carried = "mover %d reads the tenant's head", moverAdopts, t.first.tenant
		ok = t.first.stores.stage == slotSealed
	case moverAdopts:
		text, v.call, v.goal, v.theirs = "mover %d adopts it", moverClaims, slotOpen, t.later.stores.stage
		if v.carried.lease > t.later.tenant.lease {
			t.later.tenant = v.carried
		}
		if v.alone {
			*v = moverState{call: moverOpensOwn}
		}
	case moverOpensOwn:
		text, ok, t.later.stores.stage = "mover %d opens the slot in its group's copy", false, slotOpen
	}
	switch { // forgetting what it is done with saves states
	case !ok:
		*v = moverState{}
	case v.call == moverCopies:
		*v = moverState{call: v.call, alone: v.alone}
	case v.call == moverClaims:
		*v = moverState{call: v.call, goal: v.goal, theirs: v.theirs, ahead: v.ahead}
	case v.call == moverAnnounces:
		v.granted = false
	}
	if !m.checkEarly {
		v.theirs = 0
	}
	return text
}

func (m *rollbackModel) announce(t *rollbackState, head mapHead) bool {
	return (m.anyCopy || head.stage >= t.later.stores.stage) && t.later.publish(head)
}

// server returns the group that answers a client who goes by the first group's map, if one does.
func (s *rollbackState) server() *groupState {
	switch {
	case s.first.stores.stage == slotServed:
		return &s.first
	case s.first.stores.stage == slotOpen && s.later.stores.stage == slotOpen:
		return &s.later
	}
	return nil
}

func (*rollbackModel) broken(s *rollbackState) string {
	if g := s.server(); g != nil && g.tenant.write != s.latest {
		return "the tenant lacks a confirmed write, or has one that was given up"
	}
	return ""
}
