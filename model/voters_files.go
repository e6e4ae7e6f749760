package main

// Files on three of six voters (V5). One file, its three holders, and a mover.
//
// It takes from voters.go that a read of a quorum sees a settled seal, and that two holders may both have missed it.
// Holders restart any number of times, and take files before they have caught up. One at a time comes back without the file.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type fileModel struct {
	ownLook    bool // V5, naive: each holder looks at its own map for the seal, as in M2
	lookFirst  bool // V5 off: the quorum is read before the file is stored
	listAnyTwo bool // V5, naive: two holders give a listing, caught up or not
}

type fileHolder struct {
	has, bad bool
	need     uint8 // the peers still to merge from
}

type fileState struct {
	holder [3]fileHolder

	phase, first, stored uint8 // of the call, which the first holder leads
	looked               bool  // it found no seal

	sealed         bool
	listed, recent uint8 // as in moveState
	copied, done   bool
}

func (m *fileModel) initial() []fileState { return []fileState{{}} }

func (m *fileModel) next(s *fileState, emit func(step, *fileState)) {
	t := *s
	do := func(text string, i uint8) {
		if t.phase != callRunning {
			t.first, t.stored, t.looked = 0, 0, false
		}
		if t.done {
			t.listed, t.recent = 0, 0
		}
		emit(step{text: text, a: i}, &t)
		t = *s
	}
	t.sealed = true
	do("the seal is settled", 0)
	if s.phase == callRunning && (count(s.stored) >= 2 || m.lookFirst) && (!s.sealed || m.ownLook) {
		t.looked = true
		do("the first holder finds no seal", 0)
	}
	if s.phase == callRunning && count(s.stored) >= 2 && s.looked {
		t.phase = callWon
		do("the file is confirmed", 0)
	}
	for i := range uint8(3) {
		if s.phase == callNew {
			t.phase, t.first = callRunning, i
		}
		t.holder[i].has, t.stored = true, s.stored|1<<i
		do("holder %d stores the file", i)

		m.holderFaults(s, &t, i, do)
		if h := s.holder[i]; s.sealed && !s.done {
			if t.recent, t.copied = s.recent|1<<i, s.copied || h.has; h.need == 0 || m.listAnyTwo {
				t.listed |= 1 << i
			}
			t.done = count(t.listed) == 2 || t.recent == everyone
			do("the mover lists holder %d", i)
		}
	}
}

func (m *fileModel) holderFaults(s, t *fileState, i uint8, do func(string, uint8)) {
	h, ht := s.holder[i], &t.holder[i]
	restart := func(text string) {
		if ht.need, t.recent = everyone&^(1<<i), 0; s.phase == callRunning && s.first == i {
			t.phase = callDead
		}
		do(text, i)
	}
	restart("holder %d restarts")
	if !s.holder[(i+1)%3].bad && !s.holder[(i+2)%3].bad {
		ht.has, ht.bad = false, true
		restart("holder %d restarts with an old disk")
	}
	for p, peer := range s.holder {
		if has(h.need, uint8(p)) {
			ht.has, ht.need = h.has || peer.has, h.need&^(1<<p)
			ht.bad = h.bad && ht.need != 0
			do("holder %d merges from a peer", i)
		}
	}
}

func (m *fileModel) broken(s *fileState) string {
	switch {
	case s.phase != callWon:
	case !s.holder[0].has && !s.holder[1].has && !s.holder[2].has:
		return "a confirmed file is lost"
	case s.done && !s.copied:
		return "the new group lacks a confirmed file"
	}
	return ""
}
