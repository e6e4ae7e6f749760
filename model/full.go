package main

// Full heads, under which a commit waits for all three members (W1-W4), as a part of worker.go's model.
//
// A lease may send any number of heads that only set or clear the mark. The model keeps just whether a claim could return a full one, and
// lets a takeover assume the worst: that its own claim did, even if that head was sent after the claim.

// But for the first three, the zero value of each switch is the rule in docs/internals/protocol.md.
type fullHeads struct {
	full     bool // lease 1 begins with a full head, and a later lease may send one
	switches bool // and each writer changes its mind at any time, as when a standby is late or the setting changes
	twins    bool // the old disk may be a copy that answers a fence while its worker runs on elsewhere

	markAtOnce          bool // W1, naive: the mark doesn't wait for the third member to have what is committed
	markSkipsFloor      bool // W1, naive: or what T4 had to cover
	markSkipsDelegated  bool // W1, naive: or what was delegated
	delegatesWhileBound bool // W2 off: C8 goes on as before
	freeOnceSent        bool // W2, naive: two disks do again once the head without the mark is sent
	anyAnswers          bool // W3, wider than it is built: a removed worker, or another directory, is one of the two
	bothLost            bool // W3 off: both may be lost
	bySetting           bool // W3, naive: a takeover goes by the cluster's setting, and not by the head
	oneConfirms         bool // W4 off: one standby's word confirms a read
	delegatesReads      bool // W4, naive: the writer asks both, but still leaves a read to a standby or the proxy
}

// fullness is a lease's state under those rules.
type fullness struct {
	wanted    bool  // its writer waits for all three, in order to send a full head or to keep one
	bound     bool  // it must (W2)
	cleared   bool  // the last head that it sent has no mark
	claimable bool  // a claim may return a full head
	onTwo     uint8 // what it had committed when it began to wait for all three
}

const everyone = 0b111

// commitRule returns what the acknowledgements commit, given what two members and what all three have acknowledged.
func (f fullness) commitRule(two, three uint8) uint8 {
	if f.wanted || f.bound {
		return max(three, f.onTwo)
	}
	return two
}

func (m *workerModel) underEachCommitRule(s workerState) []workerState {
	if !m.full || s.lease[1].members != everyone {
		return []workerState{s}
	}
	full := s
	full.lease[1].variant.fullness = fullness{wanted: true, bound: true, claimable: true}
	if m.switches {
		return []workerState{s, full}
	}
	return []workerState{full}
}

// anyTwo is W3, for the takeover l from the members of old.
func (m *workerModel) anyTwo(l, old *leaseState) bool {
	two := l.variant.answers.own
	if m.anyAnswers {
		two = l.heard
	}
	return (old.variant.claimable || m.bySetting) && count(two) >= 2 && (two&^m.lostSoFar(l) != 0 || m.bothLost)
}

// twinSteps has a copy of member w's directory answer the takeover n, with any part of its log. That fences nothing.
func (m *workerModel) twinSteps(s, t *workerState, n, w uint8, do doFunc) {
	l, lt := &s.lease[n], &t.lease[n]
	r := s.at(l.from).replica[w]
	for end := r.base; m.twins && !s.badUsed && end <= r.end; end++ {
		t.badUsed, lt.heard, lt.variant.answers.own = true, l.heard|1<<w, l.variant.answers.own|1<<w
		if r.base <= s.at(l.from).checkpoint[l.from%2] {
			lt.longest, lt.readable = max(l.longest, end), max(l.readable, end)
		}
		do("lease %d hears from a copy of worker %d, whose log ends at txid %d", n, w, end)
	}
}

// wordsNeeded is W4: how many standbys must confirm a read.
func (m *workerModel) wordsNeeded(l *leaseState) int {
	if l.variant.bound && !m.oneConfirms {
		return 2
	}
	return 1
}

// mayMark is W1.
func (m *workerModel) mayMark(l *leaseState) bool {
	onAll := min(l.replica[0].acked, l.replica[1].acked, l.replica[2].acked)
	if l.ownSettled != 0 {
		onAll = max(onAll, l.checkpoint[l.ownSettled%2])
	}
	return (onAll >= l.variant.onTwo || m.markAtOnce) && (onAll >= l.floor || m.markSkipsFloor) && (onAll >= l.delegated || m.markSkipsDelegated)
}

func (m *workerModel) fullHeadSteps(s, t *workerState, n uint8, do doFunc) {
	l, f, ft := &s.lease[n], s.lease[n].variant.fullness, &t.lease[n].variant.fullness
	if !m.full || l.members != everyone || l.phase < attaching {
		return
	}
	if !f.wanted {
		if ft.wanted = true; l.phase >= serving {
			ft.onTwo = m.committed(l)
		}
		do("lease %d begins to wait for all three", n, 0, 0)
	} else if m.switches {
		ft.wanted = false
		do("lease %d would rather commit on two", n, 0, 0)
	}
	if f.wanted && m.mayMark(l) {
		*ft = fullness{wanted: true, bound: true, claimable: true}
		do("lease %d sends a full head", n, 0, 0)
	}
	if !f.wanted && f.bound {
		ft.cleared, ft.bound = true, !m.freeOnceSent
		do("lease %d sends a head without the mark", n, 0, 0)
	}
	if f.cleared && s.promised == n {
		ft.cleared, ft.bound, ft.claimable = false, false, false
		do("that head of lease %d is settled", n, 0, 0)
	}
}

func fullCases() []testCase {
	c := func(name string, bits int, leases, records, checkpoints uint8, f fullHeads, m workerModel) testCase {
		f.full, f.switches = true, true
		return under("full", variants{fullHeads: f}, name, bits, leases, records, checkpoints, m)
	}
	var plain workerModel
	all := variants{wholeness{proofs: true}, fullHeads{full: true, switches: true}, earlierVersions{earlier: true}}
	return []testCase{
		c("ok", 24, 2, 1, 1, fullHeads{}, delegating),
		c("ok/big", 27, 2, 2, 2, fullHeads{}, delegating),
		c("ok/big", 29, 3, 1, 0, fullHeads{}, workerModel{droppedIsSilent: true}),
		c("ok/unread-notes", 24, 2, 1, 1, fullHeads{}, unreadNotes),
		c("ok/unread-notes/big", 27, 2, 2, 1, fullHeads{}, unreadNotes),
		c("ok/strangers", 24, 2, 1, 1, fullHeads{}, workerModel{strangers: true}),
		under("full", all, "ok/with-all-others", 24, 2, 1, 1, delegating),
		under("full", all, "ok/with-all-others/big", 27, 2, 2, 1, delegating),
		oneSilent("full/ok/power-one-worker", 16, 2, variants{fullHeads: fullHeads{full: true}}),
		// Once a writer may go back to two disks, a tenant can be left waiting. To serve it anyway is naive/W3-by-setting.
		oneSilent("full/off/power-one-worker-on-two-disks", 20, 2, variants{fullHeads: fullHeads{full: true, switches: true}}),
		oneSilent("full/ok/by-setting-would-not-wait", 20, 2, variants{fullHeads: fullHeads{full: true, switches: true, bySetting: true}}),
		c("ok/twins", 24, 2, 1, 1, fullHeads{twins: true}, delegating),
		c("ok/twins/big", 29, 3, 1, 0, fullHeads{twins: true}, workerModel{droppedIsSilent: true}),
		c("off/W4", 22, 2, 1, 0, fullHeads{twins: true, oneConfirms: true}, plain),
		c("naive/W4-delegates", 22, 2, 1, 0, fullHeads{twins: true, delegatesReads: true}, delegating),
		under("full", variants{wholeness{proofs: true}, fullHeads{twins: true}, earlierVersions{}}, "ok/twins-on-two-disks", 24, 2, 1, 1, delegating),
		c("naive/W1-at-once", 22, 2, 1, 0, fullHeads{markAtOnce: true}, plain),
		c("naive/W1-skips-delegated", 22, 2, 1, 0, fullHeads{markSkipsDelegated: true}, delegating),
		under("full", variants{fullHeads: fullHeads{full: true, markSkipsFloor: true}}, "naive/W1-skips-recovered/big", 26, 3, 1, 0, plain),
		c("off/W2-delegates", 22, 2, 1, 0, fullHeads{delegatesWhileBound: true}, delegating),
		c("naive/W2-once-sent", 22, 2, 1, 0, fullHeads{freeOnceSent: true}, plain),
		c("ok/one-word-without-twins", 24, 2, 1, 1, fullHeads{oneConfirms: true}, delegating),
		c("naive/W3-any-answers", 22, 2, 1, 0, fullHeads{anyAnswers: true, oneConfirms: true}, plain),
		c("ok/any-answers", 22, 2, 1, 0, fullHeads{anyAnswers: true}, plain),
		c("off/W3-both-lost", 22, 2, 1, 0, fullHeads{bothLost: true}, unreadNotes),
		c("naive/W3-by-setting", 22, 2, 1, 0, fullHeads{bySetting: true}, plain),
	}
}
