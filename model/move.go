package main

import "math/bits"

// Moving a slot to a new group (M1-M3), as more steps of the store group in store.go. Each half is
// checked apart, under all of that file's faults.
//
// At the old group, a seal is one more call. The mover then reads two stores that have caught up, or all three, at
// different times, and what it has read is all that the new group will know. The invariants:
//   - That copy has every number ever won, every head ever settled, and every file ever confirmed.
//   - Once the copy is made, no two stores confirm a lease: the new group may have granted the next.
//
// At the new group, an adopt call brings that copy, and other calls start once the slot is open. The
// invariants of store.go must then hold as if this group had itself settled the adopted head.

// A register's marks. Stores merge them as they do the rest (S2).
const (
	sealed  = 1 << iota // the store's map says that the slot is leaving
	hasFile             // the store has the tenant's one file
)

var (
	seal    = call{kind: sealCall}
	putFile = call{kind: putCall}
)

// adopt brings a head, and the promise of its lease.
func adopt(lease, seq uint8) call { return call{adoptCall, headOf(lease, seq), 0} }

// The zero value of each switch but the first is the rule in docs/internals/protocol.md.
type moveSwitches struct {
	orAllThree bool // the mover may also read all three stores, caught up or not, as it does for files

	copyBeforeSettled bool // M1, naive: it is enough that the stores which are read have the seal
	copyUnsealed      bool // M2 off: once the seal is settled, any two stores will do
	copyOne           bool // M2 off: one sealed store will do
	copyWhileMerging  bool // M2 off: a store that is catching up gives what it has
	noSecondLook      bool // M2 off: a store confirms a file with no look at the seal after storing it
	allThreeAnyTime   bool // M2, naive: three stores that haven't all caught up will do, whatever restarts between the reads
	openEarly         bool // M3 off: the slot opens once one store has adopted it
}

type moveState struct {
	read   uint8 // the stores that the mover has read while they were caught up
	recent uint8 // those that it has read in any state since the last restart of any
	copy   register
	done   bool
}

func (m *storeModel) applyMove(r *register, c call) bool {
	switch c.kind {
	case sealCall:
		r.marks |= sealed
	case putCall: // the store passed the fence some time before
		if r.marks&sealed != 0 && !m.noSecondLook {
			return false
		}
		r.marks |= hasFile
	case adoptCall:
		*r = r.merge(register{promised: c.n / 2, head: c.n})
	}
	return true
}

func (m *storeModel) opened(adoption callState) bool {
	return adoption.phase == callWon || m.openEarly && adoption.synced
}

func (m *storeModel) succeeded(s *storeState, c call) bool {
	for k, o := range m.calls {
		if o == c && s.call[k].phase == callWon {
			return true
		}
	}
	return false
}

// copyFrom is the mover's read of store i.
func (x storeStep) copyFrom(i uint8) {
	n, move := x.s.node[i], &x.t.move
	serving, isSealed := n.need == 0, x.shownToMover(n).marks&sealed != 0

	mayCopy := x.succeeded(x.s, seal) || x.copyBeforeSettled
	counts := serving || x.copyWhileMerging
	if mayCopy && !move.done && (counts || x.orAllThree) && (isSealed || x.copyUnsealed) {
		if x.orAllThree {
			move.recent |= 1 << i
		}
		if counts {
			move.read |= 1 << i
		}
		move.copy = move.copy.merge(n.mem)
		if bits.OnesCount8(move.read) == 2 || move.recent == 7 || x.copyOne {
			// From here on, every lease that this group knows may be superseded.
			move.read, move.recent, move.done, x.t.won, x.t.low = 0, 0, true, 255, 0
		}
		x.do("the mover copies from store %d", i, 0, 0)
	}
}

func (m *storeModel) brokenByMove(s *storeState) string {
	if !s.move.done {
		return ""
	}
	for k := range m.calls {
		if m.wins(s, k) > s.move.copy.promised {
			return "the new group may grant a number again"
		}
	}
	if s.settled>>(s.move.copy.head+1) != 0 {
		return "the new group lacks a settled head"
	}
	if m.succeeded(s, putFile) && s.move.copy.marks&hasFile == 0 {
		return "the new group lacks a confirmed file"
	}
	return ""
}
