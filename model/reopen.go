package main

// A cold open in one write (T7): two rivals, a janitor and one standby, on storage with a compare-and-swap.
//
// The tenant is cold under lease 1. Each rival reads the head, and then either claims lease 2 as T1 has
// it, or attaches under that number with no claim and tries the one write. The janitor holds lease 1,
// and may still publish a shorter history and delete what that leaves out. Once one rival has the
// number, everything is as in worker.go, so this checks only that the other leaves no trace.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type reopenModel struct {
	plainPublish bool // naive: an ordinary publish, which takes any number that isn't too low
	anyHead      bool // off: the number must be free, but the head may have changed
	writeEarly   bool // naive: it may write files from T4 on, as after a claim
	shareReplica bool // naive: a standby takes any attach of its replica's lease for a repeated one
}

const (
	hasNotRead = iota
	hasRead
	hasClaimed
	hasHead
)

type rivalState struct {
	phase   uint8
	seq     uint8 // of the cold head that it builds on
	replica uint8 // the standby's, or 0
}

type reopenState struct {
	promised, seq uint8 // seq is the cold head's
	rivals        [2]rivalState
	fileOf        uint8 // the set of rivals that have written the file 2-0
}

func (m *reopenModel) initial() []reopenState { return []reopenState{{promised: 1}} }

func (m *reopenModel) next(s *reopenState, emit func(step, *reopenState)) {
	t := *s
	do := func(text string, rival uint8) {
		emit(step{text: text, a: rival}, &t)
		t = *s
	}
	if s.promised == 1 {
		t.seq = 1
		do("the janitor shortens the history", 0)
	}
	for i := range uint8(2) {
		r := s.rivals[i]
		if r.phase == hasNotRead {
			if s.promised == 1 {
				t.rivals[i] = rivalState{phase: hasRead, seq: s.seq}
				do("rival %d reads the cold head", i)
			}
			continue
		}
		if r.phase == hasRead && s.promised == 1 {
			t.promised, t.rivals[i].phase, t.rivals[i].seq = 2, hasClaimed, s.seq
			do("rival %d claims lease 2", i)
		}
		if r.phase != hasHead && r.replica == 0 {
			t.rivals[i].replica = 1 + i
			if other := s.rivals[1-i].replica; other != 0 && m.shareReplica {
				t.rivals[i].replica = other
			}
			do("rival %d attaches the standby", i)
		}
		free := s.promised == 1 && (s.seq == r.seq || m.anyHead)
		if r.phase == hasClaimed || r.phase == hasRead && (free || m.plainPublish) {
			t.promised, t.rivals[i].phase = 2, hasHead
			do("rival %d publishes its head", i)
		}
		if r.phase >= hasClaimed || m.writeEarly {
			t.fileOf |= 1 << i
			do("rival %d writes a file", i)
		}
	}
}

func (m *reopenModel) broken(s *reopenState) string {
	a, b := s.rivals[0], s.rivals[1]
	switch {
	case a.phase >= hasClaimed && b.phase >= hasClaimed:
		return "two writers have one lease"
	case s.fileOf == 0b11:
		return "a file is written twice"
	case a.replica != 0 && a.replica == b.replica:
		return "a replica takes records from two writers"
	case a.phase == hasHead && a.seq != s.seq || b.phase == hasHead && b.seq != s.seq:
		return "a head names a deleted file"
	}
	return ""
}
