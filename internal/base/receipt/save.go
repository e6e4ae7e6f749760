package receipt

import (
	"context"
	"fmt"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// IndexSection names the section that holds a book's horizons and lists its segments.
const IndexSection = "receipts"

const (
	bookFormat = 1
	// mergeAt is how many segments of one level make one of the next. It is above the number of
	// checkpoints that a stamped key outlives, so only hot tenants ever rewrite those.
	mergeAt = 14
)

// OpenBook returns the book that was last saved to source. It reads only the IndexSection.
func OpenBook(ctx context.Context, source Source) (*Book, error) {
	section, err := source(ctx, IndexSection)
	if err != nil {
		return nil, err
	}
	b, in := NewBook(source), wire.NewReader(section)
	in.Version("a tenant's receipts", bookFormat)
	b.before, b.sections = in.Int(), in.Uint()
	b.made.read(in)
	for _, s := range b.shelves() {
		s.horizon = in.Int()
		for range in.Len() {
			s.segments = append(s.segments, readSegment(in))
		}
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("section %s: %w", IndexSection, err)
	}
	return b, nil
}

func (b *Book) shelves() [2]*shelf { return [2]*shelf{&b.stamped, &b.plain} }

// A Saving is a book's share of one checkpoint.
type Saving struct {
	// Sections are to be stored by name. One that is nil is to be dropped, and those not mentioned stay.
	Sections map[string][]byte

	book    *Book
	txid    lease.TXID
	now     Time
	named   uint64
	shelves [2]shelf // as they will be
}

// Save prepares the sections for a checkpoint at txid, and leaves out what has expired. The book
// must have every receipt up to txid. It changes only with [Saving.Done]. One Save runs at a time.
func (b *Book) Save(ctx context.Context, txid lease.TXID, now Time) (*Saving, error) {
	v := &Saving{Sections: map[string][]byte{}, book: b, txid: txid, now: b.lifetime(now)}
	b.mu.Lock()
	b.made.prune(v.now)
	made := b.made.append(nil, txid)
	v.named, v.shelves = b.sections, [2]shelf{b.stamped, b.plain}
	b.mu.Unlock()

	var shelves []byte
	for i := range v.shelves {
		s := &v.shelves[i]
		if err := v.shelve(ctx, s); err != nil {
			return nil, err
		}
		shelves = wire.Len(wire.Int(shelves, s.horizon), len(s.segments))
		for _, g := range s.segments {
			shelves = g.append(shelves)
		}
	}
	v.Sections[IndexSection] = slices.Concat(wire.Uint(wire.Int([]byte{bookFormat}, v.now.Open), v.named), made, shelves)
	return v, nil
}

// shelve prunes s, merges some of its segments, and turns its recent receipts into new ones.
func (v *Saving) shelve(ctx context.Context, s *shelf) error {
	old := s.segments
	s.prune(v.now)
	if from, found := mergeable(s.segments); found {
		var entries []byte
		for _, g := range s.segments[from : from+mergeAt] {
			more, err := g.loadEntries(ctx, v.book.source)
			if err != nil {
				return err
			}
			entries = append(entries, more...)
		}
		last := s.segments[from+mergeAt-1]
		s.segments = slices.Replace(s.segments, from, from+mergeAt, v.cut(entries, last.level+1, last.at)...)
	}
	s.segments = append(s.segments, v.cut(upTo(s.recent.entries, v.txid), 0, v.now.date())...)

	for _, g := range old {
		if !slices.Contains(s.segments, g) {
			v.Sections[g.indexSection()], v.Sections[g.entriesSection()] = nil, nil
		}
	}
	return nil
}

// mergeable finds mergeAt neighbours of one level that fit in one segment.
func mergeable(segments []*segment) (from int, found bool) {
	size := 0
	for i, g := range segments {
		if g.level != segments[from].level {
			from, size = i, 0
		}
		for size += g.raw; size > segmentBytes && from < i; from++ {
			size -= segments[from].raw
		}
		if i-from+1 == mergeAt {
			return from, true
		}
	}
	return 0, false
}

// cut makes new segments of entries.
func (v *Saving) cut(entries []byte, level int, at date) (segments []*segment) {
	for len(entries) > 0 {
		g := &segment{number: v.named, level: level, at: at}
		v.named++
		entries = g.fill(entries, v.Sections)
		segments = append(segments, g)
	}
	return segments
}

// Done says that the sections are stored, so the book can free the receipts that they hold.
func (v *Saving) Done() {
	b := v.book
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sections = v.named
	for i, s := range b.shelves() {
		s.horizon, s.segments, s.recent = v.shelves[i].horizon, v.shelves[i].segments, s.recent.after(v.txid)
	}
}
