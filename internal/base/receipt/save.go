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
	// Version 1 lists only segments, each a loose volume. Before version 3, made keys' receipts have no txid.
	bookFormat = 3
	// mergeAt is how many segments of one level make one of the next. It is above the number of
	// checkpoints that a stamped key outlives, so only hot tenants ever rewrite those.
	mergeAt = 14
	// bindAt is how many loose volumes a partition may have before the oldest are bound. Those then merge
	// no more, so the latest stay loose. A tenant with few keys never gets so many.
	bindAt = maxSlots + mergeAt
)

// OpenBook returns the book that was last saved to source. It reads only the IndexSection.
func OpenBook(ctx context.Context, source Source) (*Book, error) {
	section, err := source(ctx, IndexSection)
	if err != nil {
		return nil, err
	}
	b, in := NewBook(source), wire.NewReader(section)
	read, withTXIDs := readVolume, false
	switch {
	case in.Skip([]byte{1}):
		read = readLooseVolume
	case !in.Skip([]byte{2}):
		in.Version("a tenant's receipts", bookFormat)
		withTXIDs = true
	}
	b.before, b.sections = in.Int(), in.Uint()
	b.made.read(in, withTXIDs)
	for _, s := range b.partitions() {
		s.horizon = in.Int()
		volumes := make([]volume, in.Len())
		for i := range volumes {
			volumes[i] = read(in)
		}
		s.setVolumes(volumes)
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("section %s: %w", IndexSection, err)
	}
	return b, nil
}

func (b *Book) partitions() [2]*partition { return [2]*partition{&b.stamped, &b.plain} }

// A Saving is a book's share of one checkpoint.
type Saving struct {
	// Sections are to be stored by name. One that is nil is to be dropped, and those not mentioned stay.
	Sections map[string][]byte

	book       *Book
	txid       lease.TXID
	now        Time
	named      uint64
	partitions [2]partition // as they will be
}

// Save prepares the sections for a checkpoint at txid, and leaves out what has expired. The book
// must have every receipt up to txid. It changes only with [Saving.Done]. One Save runs at a time.
func (b *Book) Save(ctx context.Context, txid lease.TXID, now Time) (*Saving, error) {
	v := &Saving{Sections: map[string][]byte{}, book: b, txid: txid, now: b.lifetime(now)}
	b.mu.Lock()
	b.made.prune(v.now)
	made := b.made.append(nil, txid)
	v.named, v.partitions = b.sections, [2]partition{b.stamped, b.plain}
	b.mu.Unlock()

	var partitions []byte
	for i := range v.partitions {
		s := &v.partitions[i]
		if err := v.update(ctx, s); err != nil {
			return nil, err
		}
		partitions = s.append(partitions)
	}
	v.Sections[IndexSection] = index(v.now.Open, v.named, made, partitions)
	return v, nil
}

// index returns the [IndexSection].
func index(open int64, named uint64, made, partitions []byte) []byte {
	return slices.Concat(wire.Uint(wire.Int([]byte{bookFormat}, open), named), made, partitions)
}

func (s *partition) append(b []byte) []byte {
	b = wire.Len(wire.Int(b, s.horizon), len(s.volumes))
	for _, volume := range s.volumes {
		b = volume.append(b)
	}
	return b
}

// update prunes s, merges and binds some of its segments, and turns its recent receipts into new ones.
func (v *Saving) update(ctx context.Context, s *partition) (err error) {
	old, volumes := s.sections(), s.prune(v.now)
	firstLoose := len(volumes)
	for firstLoose > 0 && !volumes[firstLoose-1].bound {
		firstLoose--
	}
	bound, loose := slices.Clip(volumes[:firstLoose]), volumes[firstLoose:]
	if len(loose) >= bindAt {
		volume, err := v.bind(ctx, loose[:maxSlots])
		if err != nil {
			return err
		}
		bound, loose = append(bound, volume), loose[maxSlots:]
	}
	if loose, err = v.merge(ctx, loose); err != nil {
		return err
	}
	s.setVolumes(slices.Concat(bound, loose, v.cut(upTo(s.recent.entries, v.txid), 0, v.now.date())))

	kept := s.sections()
	for name := range old {
		if !kept[name] {
			v.Sections[name] = nil
		}
	}
	return nil
}

// bind makes one volume of loose ones.
func (v *Saving) bind(ctx context.Context, loose []volume) (_ volume, err error) {
	segments, slots := make([]*segment, len(loose)), make([][]uint64, len(loose))
	for i := range loose {
		segments[i] = loose[i].segments[0]
	}
	bound := newVolume(segments...)
	giveBack, err := v.book.keeper.Borrow(ctx, bound.keys*makingBytes)
	if err != nil {
		return volume{}, err
	}
	defer giveBack()
	for i, g := range segments {
		if slots[i], err = g.loadFingerprints(ctx, v.book.source); err != nil {
			return volume{}, err
		}
	}
	bound.number, bound.bound = v.name(), true
	t, stored := newTable(slots...)
	bound.table.Store(t.keptBy(v.book.keeper, stored))
	v.Sections[bound.indexSection()] = stored
	return bound, nil
}

// merge replaces mergeAt of the loose volumes by one, if it can.
func (v *Saving) merge(ctx context.Context, loose []volume) ([]volume, error) {
	from, found := mergeable(loose)
	if !found {
		return loose, nil
	}
	size := 0
	for _, volume := range loose[from : from+mergeAt] {
		size += volume.segments[0].raw
	}
	giveBack, err := v.book.keeper.Borrow(ctx, 2*size)
	if err != nil {
		return nil, err
	}
	defer giveBack()
	var entries []byte
	var last *segment
	for _, volume := range loose[from : from+mergeAt] {
		last = volume.segments[0]
		more, err := last.loadEntries(ctx, v.book.source)
		if err != nil {
			return nil, err
		}
		entries = append(entries, more...)
	}
	return slices.Replace(loose, from, from+mergeAt, v.cut(entries, last.level+1, last.at)...), nil
}

// mergeable finds mergeAt neighbours of one level that fit in one segment.
func mergeable(loose []volume) (from int, found bool) {
	size := 0
	for i := range loose {
		g := loose[i].segments[0]
		if g.level != loose[from].segments[0].level {
			from, size = i, 0
		}
		for size += g.raw; size > segmentBytes && from < i; from++ {
			size -= loose[from].segments[0].raw
		}
		if i-from+1 == mergeAt {
			return from, true
		}
	}
	return 0, false
}

// cut makes new segments of entries, each a loose volume.
func (v *Saving) cut(entries []byte, level int, at date) (volumes []volume) {
	for len(entries) > 0 {
		g := &segment{number: v.name(), level: level, at: at}
		fingerprints, rest := g.fill(entries, v.Sections)
		loose := newVolume(g)
		t, stored := newTable(fingerprints)
		loose.table.Store(t.keptBy(v.book.keeper, stored))
		volumes, entries = append(volumes, loose), rest
	}
	return volumes
}

// name returns a number that no section has had.
func (v *Saving) name() uint64 {
	v.named++
	return v.named - 1
}

// Done says that the sections are stored, so the book can free the receipts that they hold.
func (v *Saving) Done() {
	b := v.book
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sections = v.named
	for i, s := range b.partitions() {
		recent := s.recent.after(v.txid)
		*s = v.partitions[i]
		s.recent = recent
	}
}
