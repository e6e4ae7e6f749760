package main

// A failover in one write (T7): a writer that may only seem to have failed, and its two standbys, on storage with a compare-and-swap.
//
// Each standby reads the head, and then either claims lease 2 as T1 has it, or goes on with no claim. The writer goes on committing, on a
// standby or by a checkpoint, and may claim lease 2 for itself. A write that finds the head and the promise as they were read
// could have been a claim at the time of the read, so from then on everything is as in worker.go. reopen.go has what a loser leaves behind.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type unclaimedModel struct {
	anyPromise bool // naive: the head must be as it was read, whatever has been claimed
	anyHead    bool // off: the number must be free, but the head may have changed
	noFence    bool // naive: the write is fence enough
}

const unclaimedRecords = 3

type heirState struct {
	phase      uint8
	checkpoint uint8 // of the head that it builds on
	heard      uint8 // the set of standbys that it has fenced
	longest    uint8
}

type unclaimedState struct {
	promised, checkpoint uint8
	appended, committed  uint8 // by lease 1
	renewed              bool  // its writer has claimed lease 2
	logs                 [2]uint8
	fenced               uint8
	heirs                [2]heirState
}

func (m *unclaimedModel) initial() []unclaimedState { return []unclaimedState{{promised: 1}} }

func (m *unclaimedModel) next(s *unclaimedState, emit func(step, *unclaimedState)) {
	t := *s
	do := func(text string, a, b uint8) {
		emit(step{text: text, a: a, b: b}, &t)
		t = *s
	}
	if s.appended < unclaimedRecords {
		t.appended++
		do("the writer appends txid %d", t.appended, 0)
	}
	if s.promised == 1 {
		t.checkpoint, t.committed = s.appended, s.appended
		do("the writer settles a checkpoint at txid %d", s.appended, 0)
		t.promised, t.renewed = 2, true
		do("the writer claims lease 2", 0, 0)
	}
	for i := range uint8(2) {
		if !has(s.fenced, i) && s.logs[i] < s.appended {
			t.logs[i]++
			t.committed = max(s.committed, t.logs[i])
			do("standby %d acknowledges txid %d", i, t.logs[i])
		}
		m.heirSteps(s, &t, i, do)
	}
}

func (m *unclaimedModel) heirSteps(s, t *unclaimedState, i uint8, do func(string, uint8, uint8)) {
	h := s.heirs[i]
	if s.promised == 1 && h.phase == hasNotRead {
		t.heirs[i] = heirState{phase: hasRead, checkpoint: s.checkpoint, longest: s.checkpoint}
		do("standby %d reads the head", i, 0)
	}
	if s.promised == 1 {
		t.promised, t.heirs[i] = 2, heirState{phase: hasClaimed, checkpoint: s.checkpoint, longest: s.checkpoint}
		do("standby %d claims lease 2", i, 0)
	}
	if h.phase == hasNotRead || h.phase == hasHead {
		return
	}
	for other := range uint8(2) {
		t.fenced, t.heirs[i].heard, t.heirs[i].longest = s.fenced|1<<other, h.heard|1<<other, max(h.longest, s.logs[other])
		do("standby %d fences standby %d", i, other)
	}
	free := (s.promised == 1 || m.anyPromise) && (s.checkpoint == h.checkpoint || m.anyHead)
	if (h.heard == 0b11 || m.noFence) && (h.phase == hasClaimed || free) {
		t.promised, t.heirs[i].phase = 2, hasHead
		do("standby %d publishes its head", i, 0)
	}
}

func (m *unclaimedModel) broken(s *unclaimedState) string {
	taken := s.renewed
	for _, h := range s.heirs {
		switch {
		case h.phase >= hasClaimed && taken:
			return "two writers have one lease"
		case h.phase == hasHead && h.longest < s.committed:
			return "an acknowledged commit is lost"
		}
		taken = taken || h.phase >= hasClaimed
	}
	return ""
}
