package main

import (
	"math/bits"
)

// Rules that are proposed, and not in force. journal/overlapping-failures.md has W.
// Once a rule is built, its file loses the prefix, and its cases go to main.go.

// proposals are the switches that proposed rules add to worker.go's model. With the zero value it has none of them.
type proposals struct {
	wholeness
	fullCommits
	earlierVersions
}

// proposedLease is what they add to a lease's state.
type proposedLease struct {
	short       uint8 // the members whose old disks lack something that they acknowledged
	full        bool
	drop, stays uint8 // how far a drop has come, and the standby that it leaves
	answers     proposedAnswers
}

// proposedAnswers are sets of the members that a takeover has fenced.
type proposedAnswers struct {
	whole      uint8
	own        uint8 // they answered from the directories that the head names
	beforeRead uint8 // and then a read of the writer's record found no drop
}

// hearProposed adds the answer of member w of old to the takeover l.
func (m *workerModel) hearProposed(l, old *leaseState, w uint8) {
	if m.isWhole(old, w) {
		l.proposed.answers.whole |= 1 << w
	}
	if m.full || m.byOwnSetting {
		l.proposed.answers.own |= 1 << w
	}
}

func count(set uint8) int { return bits.OnesCount8(set) }

func caseOf[S any](name string, bits int, m model[S]) testCase {
	return testCase{name, bits, func() result { return check(m, bits) }}
}

func proposedCases() []testCase {
	all := fullCases()
	for i := range all {
		all[i].name = "proposed/" + all[i].name
	}
	return all
}

// under gives worker.go's model some proposed rules, and names its case after their topic.
func under(topic string, p proposals, name string, bits int, leases, records, checkpoints uint8, m workerModel) testCase {
	m.proposals = p
	c := workers(name, bits, leases, records, checkpoints, m)
	c.name = topic + c.name[len("worker"):]
	return c
}

func oneSilent(name string, bits int, leases uint8, p proposals) testCase {
	m := workerModel{leases: leases, records: 1, checkpoints: 1, proposals: p}
	return caseOf(name, bits, m.withOneSilent())
}

var (
	delegating  = workerModel{delegation: delegation{delegates: true}}
	unreadNotes = workerModel{damage: damage{hurts: true, notes: true}}
)

func fullCases() []testCase {
	c := func(name string, bits int, leases, records, checkpoints uint8, f fullCommits, m workerModel) testCase {
		f.full = true
		return under("full", proposals{fullCommits: f}, name, bits, leases, records, checkpoints, m)
	}
	var plain workerModel
	all := proposals{wholeness{proofs: true}, fullCommits{full: true, switches: true, drops: true}, earlierVersions{earlier: true}}
	return []testCase{
		c("ok", 24, 2, 2, 2, fullCommits{}, plain),
		c("ok/unread-notes", 24, 2, 2, 1, fullCommits{}, unreadNotes),
		c("ok/strangers", 24, 2, 2, 2, fullCommits{}, workerModel{strangers: true}),
		c("ok/switches/big", 27, 3, 1, 0, fullCommits{switches: true}, plain),
		c("ok/drops", 21, 2, 1, 0, fullCommits{switches: true, drops: true}, plain),
		c("ok/drops/big", 26, 2, 2, 1, fullCommits{drops: true}, plain),
		c("ok/drops/big", 28, 3, 1, 0, fullCommits{drops: true}, plain),
		under("full", all, "ok/with-all-others/big", 27, 2, 2, 1, plain),
		oneSilent("full/ok/power-one-worker", 16, 2, proposals{fullCommits: fullCommits{full: true}}),
		c("naive/W1-delegated", 20, 2, 1, 0, fullCommits{}, delegating),
		c("naive/W1-two-disks-first/big", 26, 3, 1, 0, fullCommits{twoDisksFirst: true}, plain),
		c("naive/W2-any-answers", 20, 2, 1, 0, fullCommits{anyAnswers: true}, plain),
		c("off/W2-both-lost", 20, 2, 1, 0, fullCommits{bothLost: true}, unreadNotes),
		c("naive/W3-own-setting", 20, 2, 1, 0, fullCommits{switches: true, byOwnSetting: true}, plain),
		c("naive/W3-in-place", 20, 2, 1, 0, fullCommits{switches: true, tightenInPlace: true}, plain),
		c("off/W4-unread", 20, 2, 1, 0, fullCommits{drops: true, dropUnread: true}, plain),
		c("naive/W4-read-first", 20, 2, 1, 0, fullCommits{drops: true, readBeforeFence: true}, plain),
		c("off/W4-unsettled", 20, 2, 1, 0, fullCommits{drops: true, dropUnsettled: true}, plain),
		c("naive/W4-unconfirmed", 20, 2, 1, 0, fullCommits{drops: true, dropUnconfirmed: true}, plain),
	}
}
