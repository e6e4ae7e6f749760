package pages

import (
	"math"
	"math/bits"
)

// A table holds versions by page number. The lock of its DB guards it, and their frames. The zero table is empty.
//
// It is a hash table of one flat array. A tenant's is seldom in the CPU's cache, and a Go map costs up to
// five misses there for each page that is read, where this costs one.
type table struct {
	slots []version // a power of two of them, or none
	count int
	taken int // slots that aren't vacant
}

// What a slot holds. A search goes on past one whose version was removed, so versions move only when one is added.
const (
	vacant = iota
	removed
	filled
)

// home is where the search for a page starts. Four in a row lie side by side, as they may be one of SQLite's.
func home(number uint32) int { return int(uint64(number/4)*0x9e3779b97f4a7c15>>32)*4 + int(number%4) }

// slot returns the one that has a page, or else the vacant one where its search ends. There must be slots.
func (t *table) slot(number uint32) *version {
	for i := home(number); ; i++ {
		if v := &t.slots[i&(len(t.slots)-1)]; v.slot == vacant || v.number == number {
			return v
		}
	}
}

func (t *table) get(number uint32) (_ version, found bool) {
	if t.count > 0 {
		if v := t.slot(number); v.slot == filled {
			return *v, true
		}
	}
	return version{}, false
}

// at returns the zero version for a page that has none.
func (t *table) at(number uint32) version {
	v, _ := t.get(number)
	return v
}

func (t *table) put(number uint32, v version) {
	if 4*t.taken >= 3*len(t.slots) {
		t.fit()
	}
	s := t.slot(number)
	if s.slot == vacant {
		t.taken++
	}
	if s.slot != filled {
		t.count++
	}
	*s = v
	s.number, s.slot = number, filled
}

func (t *table) remove(number uint32) {
	if _, found := t.get(number); found {
		t.slot(number).slot = removed
		t.count--
	}
}

// all yields each page, in no order. Meanwhile versions may be removed, but not put.
//
// It leaps about, since in the order of their slots the pages would pile up in one part of a smaller table that they are put into.
func (t *table) all(yield func(uint32, version) bool) {
	leap := int(float64(len(t.slots))/math.Phi) | 1
	for i := 0; i < len(t.slots) && t.count > 0; i++ {
		if v := &t.slots[i*leap&(len(t.slots)-1)]; v.slot == filled && !yield(v.number, *v) {
			return
		}
	}
}

// fit gives t the room that its versions need, with some to spare.
func (t *table) fit() {
	old := t.slots
	t.slots, t.taken = make([]version, max(stagedPages, 1<<bits.Len(uint(t.count+t.count/2)))), t.count
	for _, v := range old {
		if v.slot == filled {
			*t.slot(v.number) = v
		}
	}
}

// empty removes all versions, which must have been freed or moved. Walking a table costs by its room, so only a small one keeps that.
func (t *table) empty() {
	if len(t.slots) > 2*stagedPages {
		t.slots = nil
	} else if t.taken > 0 {
		clear(t.slots)
	}
	t.count, t.taken = 0, 0
}
