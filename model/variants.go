package main

import (
	"math/bits"
)

// variants are the switches that whole.go, full.go and earlier.go add to worker.go's model. With the zero value it has none of them.
type variants struct {
	wholeness
	fullHeads
	earlierVersions
}

// leaseVariant is what they add to a lease's state.
type leaseVariant struct {
	short uint8 // the members whose old disks lack something that they acknowledged
	fullness
	answers variantAnswers
}

// variantAnswers are sets of the members that a takeover has fenced.
type variantAnswers struct {
	whole uint8
	own   uint8 // they answered from the directories that the head names
}

// hearVariants adds the answer of member w of old to the takeover l.
func (m *workerModel) hearVariants(l, old *leaseState, w uint8) {
	if m.isWhole(old, w) {
		l.variant.answers.whole |= 1 << w
	}
	if m.full {
		l.variant.answers.own |= 1 << w
	}
}

func count(set uint8) int { return bits.OnesCount8(set) }

func caseOf[S any](name string, bits int, m model[S]) testCase {
	return testCase{name, bits, func() result { return check(m, bits) }}
}

// under gives worker.go's model some variants, and names its case after their topic.
func under(topic string, p variants, name string, bits int, leases, records, checkpoints uint8, m workerModel) testCase {
	m.variants = p
	c := workers(name, bits, leases, records, checkpoints, m)
	c.name = topic + c.name[len("worker"):]
	return c
}

func oneSilent(name string, bits int, leases uint8, p variants) testCase {
	m := workerModel{leases: leases, records: 1, checkpoints: 1, variants: p}
	return caseOf(name, bits, m.withOneSilent())
}

var (
	delegating  = workerModel{delegation: delegation{delegates: true}}
	unreadNotes = workerModel{damage: damage{hurts: true, notes: true}}
)
