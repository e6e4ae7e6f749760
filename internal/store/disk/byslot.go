package disk

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/store/slots"
)

// Heads are kept by name, for listings. A move wants those of a few slots, and under their seal it can't wait for a search of all.

// bySlotNote says that the table bySlot has every name.
const bySlotNote Note = "by slot"

const indexedAtOnce = 4096

func slotKey(name string) []byte { return bySlot.key(SlotPrefix(slots.Of(name)) + name) }

// IndexSlots fills that table, unless it is full. The directory must have a log, so that new names enter it by themselves.
func (d *Disk) IndexSlots(ctx context.Context) error {
	if d.Note(bySlotNote, new(bool)) {
		return nil
	}
	for names := range d.pagesOfNames() {
		d.write(func(b *pebble.Batch) {
			for _, name := range names {
				_ = b.Set(slotKey(name), nil, nil)
			}
		})
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return d.SetNote(bySlotNote, true)
}

// pagesOfNames yields the keys of Heads a page at a time, so that slow work pins no old version of the database.
func (d *Disk) pagesOfNames() iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		for from := ""; ; {
			var names []string
			for name := range d.Scan(Heads, from) {
				if names = append(names, name); len(names) == indexedAtOnce {
					break
				}
			}
			if len(names) == 0 || !yield(names) {
				return
			}
			from = After(names[len(names)-1])
		}
	}
}

// occupied returns, in order, those of the slots that have a key in a table whose keys begin with their slots.
// One seek passes a whole run of empty slots, and what has been deleted in them.
func (d *Disk) occupied(t Table, these []int) (found []int) {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: t.key(""), UpperBound: (t + 1).key("")})
	if !d.check(err) {
		return nil
	}
	for i, slot := range slices.Sorted(slices.Values(these)) {
		prefix := t.key(SlotPrefix(slot))
		if (i == 0 || bytes.Compare(it.Key(), prefix) < 0) && !it.SeekGE(prefix) {
			break
		}
		if bytes.HasPrefix(it.Key(), prefix) {
			found = append(found, slot)
		}
	}
	d.check(it.Close())
	return found
}

// indexedIn returns a slot's names from one on. Some may have no head any more.
func (d *Disk) indexedIn(slot int, from string) (names []string) {
	prefix := SlotPrefix(slot)
	for key := range d.Scan(bySlot, prefix+from) {
		name, within := strings.CutPrefix(key, prefix)
		if !within {
			break
		}
		names = append(names, name)
	}
	return names
}

// NamesIn yields the names that some slots have, in no order. The slots are in order.
func (d *Disk) NamesIn(these []int) iter.Seq[string] {
	pages := d.pagesOfNames()
	if d.Note(bySlotNote, new(bool)) {
		pages = func(yield func([]string) bool) {
			for _, slot := range d.occupied(bySlot, these) {
				if !yield(d.indexedIn(slot, "")) {
					return
				}
			}
		}
	}
	return func(yield func(string) bool) {
		for names := range pages {
			for _, name := range names {
				if _, wanted := slices.BinarySearch(these, slots.Of(name)); wanted && !yield(name) {
					return
				}
			}
		}
	}
}

// HeadsIn is a scan of Heads that may leave out the names of all but a few slots.
func (d *Disk) HeadsIn(these []int, from string) iter.Seq2[string, []byte] {
	if !d.Note(bySlotNote, new(bool)) {
		return d.Scan(Heads, from)
	}
	var names []string
	for _, slot := range d.occupied(bySlot, these) {
		names = append(names, d.indexedIn(slot, from)...)
	}
	return d.headsOf(names)
}

// headsOf yields those of the names that have heads, in order.
func (d *Disk) headsOf(names []string) iter.Seq2[string, []byte] {
	slices.Sort(names)
	return func(yield func(string, []byte) bool) {
		for _, name := range slices.Compact(names) {
			if value, ok := d.get(Heads, name); ok && !yield(name, value) {
				return
			}
		}
	}
}
