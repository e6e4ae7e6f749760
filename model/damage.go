package main

// Damage that nobody has seen yet (T4), as a part of worker.go's model.
//
// In place of the bad disk, the records of lease 1 rot on up to two members, once all three have them on disk. Such
// a member runs on, is intact, and reports its log's end. To read the log ends its process, and a restart finds no record.

// With hurts, again in place of the bad disk, two workers restart at any time with logs that they know to be damaged (T2).
// Each has lost the end of one replica, and may or may not know how far that went.

// With notes, a worker learns of that damage only from its note in storage, as with a disk that is a copy. Any worker
// that has restarted, on a sound disk too, may answer a fence before it has read its note.

// But for rots, hurts and notes, the zero value of each switch is the rule in docs/internals/protocol.md.
type damage struct {
	rots, hurts, notes bool

	hurtIsEmpty bool // T2, naive: a damaged log counts for what is left of it, as after a power cut
	trustUnread bool // T2, naive: a log counts as whole until its note has been read
	adoptUnread bool // T4, naive: a new replica counts the records that it shares with an earlier one as stored
}

func (m *workerModel) rotSteps(s, t *workerState, do doFunc) {
	if !m.rots || s.promised > 1 {
		return
	}
	var sound []uint8
	for w, r := range s.lease[1].replica {
		if r.end == m.records && !r.rotten {
			sound = append(sound, uint8(w))
		} else if !r.rotten {
			return
		}
	}
	for _, w := range sound {
		if len(sound) > 1 {
			t.lease[1].replica[w].rotten = true
			do("the log of worker %d rots", w, 0, 0)
		}
	}
}

// canCopy says whether the takeover l can get the log that it has chosen from the members of old.
func (m *workerModel) canCopy(l, old *leaseState) bool {
	own := old.replica[l.writer]
	return l.readable >= l.longest || m.adoptUnread && own.rotten && own.mem >= l.longest
}

// adoptRotten gives the new lease's replicas what their workers hold of old, if that is rotten and nobody looks.
func (m *workerModel) adoptRotten(l, old *leaseState) {
	for w, prior := range old.replica {
		if m.adoptUnread && prior.rotten && has(l.members, uint8(w)) {
			l.replica[w].mem, l.replica[w].rotten = min(prior.mem, l.hist.len()), true
		}
	}
}

const unknownEnd = 255

// hurtSteps damages the log of worker w, which restart has started again.
func (m *workerModel) hurtSteps(s, t *workerState, w uint8, restart func(), do doFunc) {
	for n := uint8(1); m.hurts && s.hurt < 2 && n <= s.promised; n++ {
		was := s.lease[n].replica[w]
		for end := was.base; end < was.end; end++ {
			for _, owes := range []uint8{max(was.end, was.owes), unknownEnd} {
				restart()
				r := &t.lease[n].replica[w]
				t.hurt, r.mem, r.end, r.owes = s.hurt+1, end, end, owes
				do("worker %d restarts with a damaged log, in which lease %d ends at txid %d", w, n, end)
			}
		}
	}
}

// answerUnchecked turns an answer to a fence into that of a worker that hasn't read its note.
func (m *workerModel) answerUnchecked(l *leaseState, w uint8) {
	if l.owes[w] = 0; !m.trustUnread {
		l.lost |= 1 << w
	}
}

// lostSoFar returns the members that the takeover l counts as lost: those too that may have had more than any log it has heard of.
func (m *workerModel) lostSoFar(l *leaseState) uint8 {
	lost := l.lost
	for w, owes := range l.owes {
		if owes > l.longest && !m.hurtIsEmpty {
			lost |= 1 << w
		}
	}
	return lost
}
