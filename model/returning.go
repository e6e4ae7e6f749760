package main

// A slot leaves a group and returns, as the operator changes the weights (M7 to M10). One slot, and one write.
//
// Group 0 is three stores. One of them hears of each map at once, and the others late, in order but with gaps. Group 1 is one
// register, which store.go justifies. A mover may give up at any step. One that was about to open the slot may do so at any later time.
//
// The invariant: whoever answers about the slot has its latest write.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type returnModel struct {
	anyStoreTakes bool // M7 off: a store confirms what a mover brings, whatever map it has
	anySeal       bool // M7 off: a store gives its data under any seal, even that of an earlier move
	sealsAnyPlan  bool // M8 off: a mover seals, though the weights have changed since it began to copy
	opensAnyMove  bool // M8 off: a mover opens whatever is sealed for its group
	anyMoveAgrees bool // M10, naive: two stores confirm a call if both serve the slot, by whichever move
	forgetsTarget bool // M9, naive: a store forgets every slot that it neither has nor is about to get under a seal
}

const (
	returnChanges = 3
	returnMaps    = 1 + 3*returnChanges
)

// A returnMap's since is the change under which the slot came to its owner, and due the one under which it is sealed.
type returnMap struct{ owner, next, target, changes, since, due uint8 }

// A mover's next step.
const (
	returnIdle = iota
	returnCopies
	returnReads
	returnFills
)

type returnMover struct {
	step, to        uint8
	under, sealedAt uint8 // versions of the map
	carried, takers uint8
}

type returnState struct {
	maps              [returnMaps]returnMap
	last              uint8
	heard, data       [3]uint8 // by store of group 0
	other, write      uint8    // group 1's data, and the latest that is confirmed
	wrote, wroteSince uint8    // the store that has taken one that isn't, and under which move
	mover             returnMover
	late              struct{ waits, since, to uint8 }
}

func (*returnModel) initial() []returnState {
	return []returnState{{data: [3]uint8{1, 1, 1}, write: 1}}
}

func (s *returnState) publish(m returnMap) {
	s.last++
	s.maps[s.last], s.heard[0] = m, s.last
}

func (m returnMap) serves(group uint8) bool { return m.owner == group && m.next == group }

func (m *returnModel) gone(now returnMap, group uint8) bool {
	return now.owner != group && now.next != group && (now.target != group || m.forgetsTarget)
}

var storePairs = [][2]uint8{{0, 1}, {0, 2}, {1, 2}}

func (m *returnModel) next(s *returnState, emit func(step, *returnState)) {
	t := *s
	do := func(text string, a uint8) {
		emit(step{text: text, a: a}, &t)
		t = *s
	}
	now := s.maps[s.last]
	if next := now; now.changes < returnChanges {
		next.changes, next.target = now.changes+1, 1-now.target
		t.publish(next)
		do("the weights give the slot to group %d", next.target)
	}
	for i := range uint8(3) {
		for v := s.heard[i] + 1; v <= s.last; v++ {
			t.heard[i] = v
			do("store %d hears of a later map", i)
		}
		if m.gone(s.maps[s.heard[i]], 0) {
			t.data[i] = 0
			do("store %d forgets the slot", i)
		}
	}
	if m.gone(now, 1) {
		t.other = 0
		do("group 1 forgets the slot", 0)
	}
	for i := range uint8(3) {
		own := s.maps[s.heard[i]]
		if s.write != 1 || !own.serves(0) {
			continue
		}
		t.data[i], t.wrote, t.wroteSince = 2, 1<<i, own.since
		do("store %d takes the client's write, and forwards it", i)
		if s.wrote&^(1<<i) != 0 && (own.since == s.wroteSince || m.anyMoveAgrees) {
			t.data[i], t.write, t.wrote, t.wroteSince = 2, 2, 0, 0
			do("store %d takes the forwarded write", i)
		}
	}
	if s.write == 1 && now.serves(1) {
		t.write, t.other, t.wrote, t.wroteSince = 2, 2, 0, 0
		do("the client writes at group 1", 0)
	}
	if s.late.waits == 1 {
		t.late.waits, t.late.since, t.late.to = 0, 0, 0
		m.open(&t, s.late.since, s.late.to)
		do("a late mover opens the slot, if it may", 0)
	}
	t.mover = returnMover{}
	do("the mover gives up", 0)
	m.moverSteps(s, &t, do)
}

func (m *returnModel) open(t *returnState, since, to uint8) {
	if now := t.maps[t.last]; now.next == to && now.owner != to && (now.since == since || m.opensAnyMove) {
		now.owner, now.since = to, now.due
		t.publish(now)
	}
}

func (m *returnModel) moverSteps(s, t *returnState, do func(string, uint8)) {
	now, v, began := s.maps[s.last], s.mover, s.maps[s.mover.under]
	switch v.step {
	case returnIdle:
		if now.owner != now.next || now.owner != now.target {
			t.mover = returnMover{step: returnCopies, to: 1 - now.owner, under: s.last, carried: [2]uint8{s.data[0], s.other}[now.owner]}
			do("the mover reads the map, and what the slot has now", 0)
		}
	case returnCopies:
		m.give(s, t, do)
		if now.since == began.since && (now.changes == began.changes || m.sealsAnyPlan) {
			if now.next != v.to {
				now.next, now.due = v.to, now.changes
				t.publish(now)
			}
			t.mover.step, t.mover.sealedAt = returnReads, t.last
			do("the mover seals the slot", 0)
		}
	case returnReads:
		m.readSealed(s, t, do)
	case returnFills:
		if m.give(s, t, do); count(v.takers) >= 2 {
			t.mover, t.late.waits, t.late.since, t.late.to = returnMover{}, 1, began.since, v.to
			do("the mover has filled the slot, and stands still", 0)
			t.mover = returnMover{}
			m.open(t, began.since, v.to)
			do("the mover has filled the slot, and opens it", 0)
		}
	}
}

// readSealed keeps the takers of the copy from before the seal, if that is still all there is.
func (m *returnModel) readSealed(s, t *returnState, do func(string, uint8)) {
	v := s.mover
	read := func(data uint8) {
		if t.mover.step, t.mover.sealedAt = returnFills, 0; data != v.carried {
			t.mover.carried, t.mover.takers = data, 0
		}
		do("the mover reads the slot under the seal", 0)
	}
	if v.to == 0 {
		if now := s.maps[s.last]; now.owner == 1 && now.next == 0 {
			read(s.other)
		}
		return
	}
	sealed := func(i uint8) bool {
		own := s.maps[s.heard[i]]
		return own.owner == 0 && own.next == 1 && (s.heard[i] >= v.sealedAt || m.anySeal)
	}
	for _, p := range storePairs {
		if max(s.heard[1], s.heard[2]) >= v.sealedAt && sealed(p[0]) && sealed(p[1]) { // the first is M1
			read(max(s.data[p[0]], s.data[p[1]]))
		}
	}
}

func (m *returnModel) give(s, t *returnState, do func(string, uint8)) {
	v := s.mover
	if v.to == 1 {
		t.other, t.mover.takers = max(s.other, v.carried), everyone
		do("group 1 takes the mover's copy", 0)
		return
	}
	for i := range uint8(3) {
		if s.heard[i] >= v.under || m.anyStoreTakes {
			t.data[i], t.mover.takers = max(s.data[i], v.carried), v.takers|1<<i
			do("store %d takes the mover's copy", i)
		}
	}
}

func (*returnModel) broken(s *returnState) string {
	if s.maps[s.last].serves(1) && s.other < s.write {
		return "group 1 lacks the latest write"
	}
	for _, p := range storePairs {
		if s.maps[s.heard[p[0]]].serves(0) && s.maps[s.heard[p[1]]].serves(0) && max(s.data[p[0]], s.data[p[1]]) < s.write {
			return "two stores of group 0 answer without the latest write"
		}
	}
	return ""
}

func returnCases() []testCase {
	c := func(name string, m returnModel) testCase { return caseOf("return/"+name, 23, &m) }
	return []testCase{
		c("ok", returnModel{}),
		c("off/M7-any-store-takes", returnModel{anyStoreTakes: true}),
		c("off/M7-any-seal", returnModel{anySeal: true}),
		c("off/M8-seals-any-plan", returnModel{sealsAnyPlan: true}),
		c("off/M8-opens-any-move", returnModel{opensAnyMove: true}),
		c("naive/M10-any-move", returnModel{anyMoveAgrees: true}),
		c("naive/M9-forgets-target", returnModel{forgetsTarget: true}),
	}
}
