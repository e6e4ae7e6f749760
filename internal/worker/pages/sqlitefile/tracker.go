package sqlitefile

import (
	"io"

	"github.com/RoaringBitmap/roaring/v2"
)

// maxOwners bounds what a tracker remembers of its searches.
const maxOwners = 1024

// A Tracker follows a database from one state to the next, for a copy that gets only scrubbed pages. It says which
// pages that copy needs, and gives each as [Scrubbed] would. Pages count from 1. The zero value is ready for Start or Step.
//
// The pages that changed aren't enough. SQLite may use a free page again, or more of a chain's last one, with the
// very bytes that it had left there, and the copy has zeros for those.
type Tracker struct {
	layout
	ends     map[uint32]int    // last pages of chains, and the bytes that they use
	surveyed roaring.Bitmap    // pages whose chains are all in ends
	touched  []uint32          // pages that are likely to have the chains that are asked for, until they are surveyed
	owners   map[uint32]uint32 // for a chain's last page, where a search once found its cell
}

// Start gives a new tracker its state, or any other a new way to read the same. Those pages are about to be asked for.
func (t *Tracker) Start(file *io.SectionReader, wanted *roaring.Bitmap) error {
	if err := t.use(file); err != nil {
		return err
	}
	if t.touched = wanted.ToArray(); t.free != nil {
		return nil
	}
	return t.readFreelist()
}

func (t *Tracker) use(file *io.SectionReader) error {
	t.file, t.ends, t.touched = file, map[uint32]int{}, nil
	t.surveyed.Clear()
	return t.readHeader()
}

// Step moves the tracker to the next state, in which the given pages differ or are new. It returns those to send.
// A page that has become free isn't among them.
//
// Embedded replicas store how many pages they were sent, so the result for a given commit must never change.
func (t *Tracker) Step(before, after *io.SectionReader, changed *roaring.Bitmap) (*roaring.Bitmap, error) {
	if t.file == nil {
		if err := t.Start(before, roaring.New()); err != nil {
			return nil, err
		}
	}
	old := t.layout
	old.file, old.parsed = before, btreePage{}
	if err := t.use(after); err != nil {
		return nil, err
	}
	needed := changed.Clone()
	if len(old.other) != len(t.other) || old.usable != t.usable || old.hasPointerMaps() != t.hasPointerMaps() {
		needed.AddRange(1, uint64(t.count)+1)
		return needed, t.readFreelist()
	}
	if old.header.field(freelistAt) != t.header.field(freelistAt) || changed.Intersects(old.trunks) {
		if err := t.readFreelist(); err != nil {
			return nil, err
		}
		needed.Or(old.free)
		needed.Or(roaring.Xor(old.trunks, t.trunks))
	}
	needed.AndNot(t.free)
	needed.AddRange(uint64(old.count)+1, uint64(t.count)+1)
	needed.RemoveRange(uint64(t.count)+1, roaring.MaxRange)
	return needed, t.addChainEnds(&old, needed)
}

// addChainEnds adds the last page of each chain that has a new cell, or a new link.
func (t *Tracker) addChainEnds(old *layout, needed *roaring.Bitmap) error {
	known := map[overflow]bool{}
	var chains []overflow
	var links []uint32
	for number := range roaring.Values(needed) {
		cells, formerLink, err := old.pointers(number)
		if err != nil {
			return err
		}
		for _, chain := range cells {
			known[chain] = true
		}
		cells, next, err := t.pointers(number)
		switch {
		case err != nil:
			return err
		case len(cells) > 0:
			chains, t.touched = append(chains, cells...), append(t.touched, number)
		case next != formerLink:
			links = append(links, next)
		}
	}
	var walked roaring.Bitmap
	for _, chain := range chains {
		if !known[chain] {
			links = append(links, chain.first)
		}
	}
	for _, number := range links {
		for number > 1 && number <= t.count && walked.CheckedAdd(number) {
			if err := t.read(number, t.other); err != nil {
				return err
			}
			if link(t.other) == 0 {
				needed.Add(number)
			}
			number = link(t.other)
		}
	}
	return nil
}

// Page reads a page of the present state, scrubbed.
func (t *Tracker) Page(number uint32, dst []byte) error {
	if err := t.read(number, dst); err != nil {
		return err
	}
	return t.scrub(number, dst, t.chainEnd)
}

// chainEnd looks for the cell whose chain ends at a page. That is usually on one that changed too. But SQLite overwrites
// a long row in place, and then the search spreads from the page, since it takes a row's pages from near each other.
func (t *Tracker) chainEnd(number uint32) (_ int, err error) {
	misses := func(candidate uint32) bool {
		if err == nil && t.ends[number] == 0 {
			err = t.survey(candidate)
		}
		return err == nil && t.ends[number] == 0
	}
	for misses(t.owners[number]) && len(t.touched) > 0 && misses(t.touched[0]) {
		t.touched = t.touched[1:]
	}
	for distance := uint32(1); distance < t.count && misses(0); distance++ {
		for _, candidate := range [...]uint32{number - distance, number + distance} {
			if !misses(candidate) {
				t.remember(number, candidate)
				break
			}
		}
	}
	return t.ends[number], err
}

func (t *Tracker) remember(end, owner uint32) {
	if t.owners == nil || len(t.owners) >= maxOwners {
		t.owners = map[uint32]uint32{}
	}
	t.owners[end] = owner
}

// survey notes where the chains of a page's cells end. It passes over a number that is no page's.
func (t *Tracker) survey(number uint32) error {
	if number == 0 || number > t.count || !t.surveyed.CheckedAdd(number) {
		return nil
	}
	cells, _, err := t.pointers(number)
	room := int64(t.usable - 4)
	for _, chain := range cells {
		for chain.bytes > room && chain.bytes <= t.file.Size() && chain.first > 1 && chain.first <= t.count {
			if err := t.read(chain.first, t.other); err != nil {
				return err
			}
			chain = overflow{link(t.other), chain.bytes - room}
		}
		if chain.bytes <= room {
			t.ends[chain.first] = 4 + int(chain.bytes)
		}
	}
	return err
}
