package main

import "math/bits"

// Proposed: full leases, whose commits wait for all three members (W1-W4), as a part of worker.go's model.
//
// A writer gets rid of a late standby by T6, which worker.go has. With drops it may also publish one
// record in storage that drops the standby for all its tenants. No claim fences that record, so it may be sent and
// settle at any time. Other tenants only share it, so one tenant is enough here.

// But for the first three, the zero value of each switch is the rule in journal/overlapping-failures.md.
type fullCommits struct {
	full     bool // a lease of three members is full
	switches bool // or not, as its writer chooses
	drops    bool

	twoDisksFirst   bool // W1, naive: T4 still asks for two disks
	anyAnswers      bool // W2, naive: a removed worker, or another directory, is one of the two
	bothLost        bool // W2 off: both may be lost
	byOwnSetting    bool // W3, naive: a takeover goes by the cluster's setting, and not by the head
	tightenInPlace  bool // W3, naive: a lease becomes full while it serves
	dropUnread      bool // W4 off: takeovers don't read the record
	readBeforeFence bool // W4, naive: they read it at any time after the claim
	dropUnsettled   bool // W4 off: the writer goes on once it has sent the record
	dropUnconfirmed bool // W4, naive: it goes on once the record is settled
}

const everyone = 0b111

// How far a drop has come.
const (
	notDropped = iota
	dropSent
	dropSettled
	dropInForce
)

func (m *workerModel) underEachCommitRule(s workerState) []workerState {
	if !m.full || s.lease[1].members != everyone {
		return []workerState{s}
	}
	full := s
	full.lease[1].proposed.full = true
	if m.switches {
		return []workerState{s, full}
	}
	return []workerState{full}
}

// ackedByAll is W1 and W4, for a full lease.
func (m *workerModel) ackedByAll(l *leaseState) uint8 {
	p := l.proposed
	a, b, c := l.replica[0].acked, l.replica[1].acked, l.replica[2].acked
	switch {
	case m.twoDisksFirst && l.phase == attaching:
		return max(min(a, b), min(a, c), min(b, c))
	case p.drop == dropInForce, p.drop == dropSettled && m.dropUnconfirmed, p.drop == dropSent && m.dropUnsettled:
		return min(l.replica[l.writer].acked, l.replica[p.stays].acked)
	}
	return min(a, b, c)
}

// anyTwo is W2, for the takeover l from the members of old.
func (m *workerModel) anyTwo(l, old *leaseState) bool {
	two := l.proposed.answers.own
	if m.anyAnswers {
		two = l.heard
	}
	if m.drops && !m.dropUnread {
		two &= l.proposed.answers.beforeRead
	}
	return (old.proposed.full || m.byOwnSetting) && bits.OnesCount8(two) >= 2 && (two&^m.lostSoFar(l) != 0 || m.bothLost)
}

func (m *workerModel) fullCommitSteps(s, t *workerState, n uint8, do doFunc) {
	if !m.full {
		return
	}
	l, pt := &s.lease[n], &t.lease[n].proposed
	if first := headOf(n, 0); m.switches && l.phase == attaching && first > s.settled && !has(s.sent, first) {
		pt.full = false
		do("lease %d is to commit on two disks", n, 0, 0)
	}
	if m.tightenInPlace && l.phase == serving && l.members == everyone {
		pt.full = true
		do("lease %d becomes full", n, 0, 0)
	}
	if m.drops {
		m.dropSteps(s, t, n, do)
	}
}

func (m *workerModel) dropSteps(s, t *workerState, n uint8, do doFunc) {
	l, p, pt := &s.lease[n], s.lease[n].proposed, &t.lease[n].proposed
	switch {
	case l.phase == fencing:
		// A record that is only sent may be missed, which is the worse case.
		if s.at(l.from).proposed.drop < dropSettled && (bits.OnesCount8(p.answers.own) >= 2 || m.readBeforeFence) {
			if pt.answers.beforeRead = p.answers.own; m.readBeforeFence {
				pt.answers.beforeRead = everyone
			}
			do("lease %d reads the old writer's record, and finds no drop", n, 0, 0)
		}
	case p.drop == notDropped && p.full && l.phase == serving:
		for w := range uint8(3) {
			if w != l.writer {
				pt.drop, pt.stays = dropSent, 3-w-l.writer
				do("lease %d sends a record that drops worker %d", n, w, 0)
			}
		}
	case p.drop == dropSent:
		pt.drop = dropSettled
		do("the record of lease %d is settled", n, 0, 0)
	case p.drop == dropSettled && l.phase >= serving && l.replica[p.stays].state == open:
		pt.drop = dropInForce
		do("worker %d confirms that its replica of lease %d is open", p.stays, n, 0)
	}
}
