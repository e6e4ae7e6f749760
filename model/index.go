package main

import (
	"cmp"
	"slices"
)

// The stores' index of leases (S6), in a group of three or six. One tenant opens and goes cold, a rival may claim it, and a client lists the leases.
//
// A call reaches each store at any time, or never. A store may merge from any other at any time. One at a time comes back with any older
// state, until it has caught up. Meanwhile it answers only if it is one of six. store.go and voters.go show that no call counts two old
// disks, so here a call is settled once a quorum has its head, and a listing starts again when a store has caught up.
//
// The invariant: once a listing has left the tenant out, no claim that begins later finds its lease.

// But for stores, the zero value of each switch is the rule in docs/internals/protocol.md.
type indexModel struct {
	stores uint8

	coldLeaves   bool // naive: a cold head takes the tenant out of the index
	anyHead      bool // off: the news that a head is settled takes out whatever head a store has
	mergeSkips   bool // off: a head that comes by a merge isn't indexed
	readSuffices bool // naive: where the indexes differ, a cold head counts although a claim keeps it from being settled
}

const (
	noHead = iota
	firstCold
	leased
	laterCold
)

type indexStore struct {
	head                  uint8
	indexed, claimed, bad bool
	paged                 bool // it has given the listing its page
}

const (
	listingPages = iota
	listingResolves
	listingLeftOut
)

type indexState struct {
	store   [6]indexStore
	settled uint8 // the latest head that is
	listing uint8
	rows    uint8 // the set of heads on the pages, where noHead stands for a page without the tenant
}

func (m *indexModel) initial() []indexState { return []indexState{{}} }

func (s indexStore) key() uint8 {
	key := s.head
	for _, bit := range []bool{s.indexed, s.claimed, s.bad, s.paged} {
		if key <<= 1; bit {
			key++
		}
	}
	return key
}

func (m *indexModel) answers(s indexStore) bool { return !s.bad || m.stores == 6 }

// quorumOf says whether such stores, among those that answer, make a quorum.
func (m *indexModel) quorumOf(s *indexState, such func(indexStore) bool) bool {
	var votes uint8
	for _, store := range s.store[:m.stores] {
		if m.answers(store) && such(store) {
			votes++
		}
	}
	return votes > m.stores/2
}

func (m *indexModel) any(s *indexState, such func(indexStore) bool) bool {
	return slices.ContainsFunc(s.store[:m.stores], such)
}

func (m *indexModel) take(s *indexStore, head uint8) {
	if head > s.head {
		s.head, s.indexed = head, head == leased || !m.coldLeaves
	}
}

func (s *indexState) dropPages() {
	for i := range s.store {
		s.store[i].paged, s.rows = false, 0
	}
}

func (m *indexModel) next(s *indexState, emit func(step, *indexState)) {
	t := *s
	do := func(text string, n uint8) {
		slices.SortFunc(t.store[:m.stores], func(a, b indexStore) int { return cmp.Compare(a.key(), b.key()) })
		emit(step{text: text, a: n}, &t)
		t = *s
	}
	if m.quorumOf(s, func(store indexStore) bool { return store.head > s.settled && !store.claimed }) {
		t.settled++
		do("head %d is settled", t.settled)
	}
	for i := range m.stores {
		m.storeSteps(s, &t, i, do)
		m.faults(s, &t, i, do)
	}
	m.listingSteps(s, &t, do)
}

func (m *indexModel) storeSteps(s, t *indexState, i uint8, do func(string, uint8)) {
	store, next := s.store[i], &t.store[i]
	for head := uint8(firstCold); head <= laterCold; head++ {
		if head <= s.settled+1 && !store.claimed {
			m.take(next, head)
			do("a store takes head %d", head)
		}
		if head > store.head && m.any(s, func(peer indexStore) bool { return peer.head == head }) {
			m.take(next, head)
			next.indexed = next.indexed && !m.mergeSkips
			do("a store merges head %d", head)
		}
		if head != leased && head <= s.settled && (head == store.head || m.anyHead) {
			next.indexed = false
			do("a store hears that head %d is settled", head)
		}
	}
	if s.settled < leased {
		return
	}
	next.claimed = true
	do("a store promises a later lease", 0)
	if s.listing == listingPages && m.answers(store) && !store.paged {
		row := uint8(noHead)
		if store.indexed {
			row = store.head
		}
		next.paged, t.rows = true, s.rows|1<<row
		do("a store lists head %d", row)
	}
}

func (m *indexModel) faults(s, t *indexState, i uint8, do func(string, uint8)) {
	store, next := s.store[i], &t.store[i]
	for head := range store.head + 1 {
		if !m.any(s, func(peer indexStore) bool { return peer.bad }) {
			*next = indexStore{bad: true, paged: store.paged}
			m.take(next, head)
			do("a store comes back with head %d", head)
		}
	}
	if store.bad {
		for _, peer := range s.store {
			m.take(next, peer.head)
			next.claimed = next.claimed || peer.claimed
		}
		next.bad = false
		t.dropPages()
		do("it has caught up", 0)
	}
}

func (m *indexModel) listingSteps(s, t *indexState, do func(string, uint8)) {
	if s.listing == listingPages && s.rows != 1<<leased && m.quorumOf(s, func(store indexStore) bool { return store.paged }) {
		if t.listing = listingResolves; count(s.rows) == 1 {
			t.listing = listingLeftOut
		}
		t.dropPages()
		do("the listing has its pages", 0)
	}
	seen := m.any(s, func(store indexStore) bool { return store.head == laterCold })
	if s.listing == listingResolves && (s.settled == laterCold || m.readSuffices && seen && m.any(s, func(store indexStore) bool { return store.claimed })) {
		t.listing = listingLeftOut
		do("the pages differed, and the listing finds the head cold", 0)
	}
}

func (m *indexModel) broken(s *indexState) string {
	if s.listing == listingLeftOut && m.quorumOf(s, func(store indexStore) bool { return store.head <= leased }) {
		return "a claim can find a lease that the listing left out"
	}
	return ""
}

func indexCases() []testCase {
	c := func(name string, m indexModel) testCase { return caseOf("index/"+name, 12+2*int(m.stores), &m) }
	return []testCase{
		c("ok/three", indexModel{stores: 3}),
		c("ok/six", indexModel{stores: 6}),
		c("naive/S6-cold-leaves", indexModel{stores: 3, coldLeaves: true}),
		c("naive/S6-read-suffices", indexModel{stores: 3, readSuffices: true}),
		c("off/S6-any-head", indexModel{stores: 3, anyHead: true}),
		c("off/S6-merges", indexModel{stores: 3, mergeSkips: true}),
	}
}
