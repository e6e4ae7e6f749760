package receipt

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// busy adds a segment of ten keys for each of so many half hours. They are too large to merge, as a busy tenant's are.
func (w *world) busy(halfHours int) {
	for range halfHours {
		w.elapsed += hour / 2
		for range 10 {
			if _, ran, err := w.send(w.nth(len(w.log))); !ran {
				w.Fatal(err)
			}
		}
		w.checkpoint(lease.TXID(len(w.log)), true)
		volumes := w.book.plain.volumes
		volumes[len(volumes)-1].segments[0].raw = segmentBytes
	}
}

func (w *world) nth(n int) Key { return ClientKey(Plain, fmt.Sprint(n), w.now().Wall) }

// holdsADay checks that the keys of the last day give their own answers, and that the one before has gone.
func (w *world) holdsADay() {
	first := max(len(w.log)-48*10, 0)
	for n := first; n < len(w.log); n++ {
		if answer, _, err := w.send(w.nth(n)); answer != fmt.Sprint("answer ", n) {
			w.Fatalf("key %d of %d: %q, %v", n, len(w.log), answer, err)
		}
	}
	if _, found, err := w.book.Find(context.Background(), w.nth(first-1), w.now()); found || err != nil {
		w.Fatalf("key %d of %d: found is %v, %v", first-1, len(w.log), found, err)
	}
}

func TestBoundVolumesHoldEveryKeyAndNothingThatHasExpired(t *testing.T) {
	w, bound := newWorld(t), 0
	for round := range 30 {
		w.busy(5)
		w.checkpoint(w.saved, false) // one that is never stored changes nothing
		if round%3 == 0 {
			w.reopen()
		}
		w.holdsADay()
		want := w.book.plain.sections()
		want[IndexSection] = true
		if got := slices.Sorted(maps.Keys(w.sections)); !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
			t.Fatalf("the sections are %v, and the book uses %v", got, want)
		}
		if v := w.book.plain.volumes[0]; v.bound && v.first > 0 {
			bound++
		}
	}
	if bound == 0 {
		t.Error("no bound volume has lost a segment")
	}
}

func TestAKeyWhoseSectionHasJustGoneNeverRunsAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.busy(50)
	for name, section := range maps.Clone(w.sections) {
		w.reopen()
		delete(w.sections, name)
		for _, r := range w.log {
			if _, ran, _ := w.send(r.Key); ran {
				t.Fatalf("without %s, %v ran again", name, r.Key)
			}
		}
		w.sections[name] = section
	}
}

func TestANewKeyReadsNoReceipts(t *testing.T) {
	w := newWorld(t)
	w.busy(50)
	w.reopen()
	maps.DeleteFunc(w.sections, func(name string, _ []byte) bool { return RarelyRead(name) })
	for n := range 1000 {
		if _, ran, err := w.send(w.nth(-1 - n)); !ran {
			t.Fatal(err)
		}
	}
}

func TestVersion1OfTheBookOpensAndIsBound(t *testing.T) {
	w := newWorld(t)
	w.busy(bindAt - 1)
	v1 := w.book.made.append(wire.Uint(wire.Int([]byte{1}, w.elapsed), w.book.sections), w.saved)
	for _, s := range w.book.partitions() {
		v1 = wire.Len(wire.Int(v1, s.horizon), len(s.volumes))
		for _, v := range s.volumes {
			v1 = v.segments[0].append(v1)
		}
	}
	w.sections[IndexSection] = v1
	w.reopen()
	w.busy(5)
	w.holdsADay()
	if !w.book.plain.volumes[0].bound {
		t.Error("its segments stay loose")
	}
}

func TestATableHasEachKeyInItsSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slots := rapid.SliceOfN(rapid.SliceOfN(rapid.Uint64(), 0, 40), 1, maxSlots).Draw(t, "slots")
		_, stored := newTable(slots...)
		table, err := readTable(stored, len(slices.Concat(slots...)))
		if err != nil {
			t.Fatal(err)
		}
		for slot, fingerprints := range slots {
			for _, f := range fingerprints {
				if slotsIn(table.candidates(f), f)&(1<<slot) == 0 {
					t.Fatalf("slot %d lacks %x", slot, f)
				}
			}
		}
	})
}

func FuzzBoundVolume(f *testing.F) {
	w := newWorld(f)
	w.busy(50)
	table := w.book.plain.volumes[0].indexSection()
	f.Add(w.sections[IndexSection], w.sections[table])
	f.Fuzz(func(t *testing.T, book, stored []byte) {
		sections := maps.Clone(w.sections)
		sections[IndexSection], sections[table] = book, stored
		b, err := OpenBook(t.Context(), func(_ context.Context, name string) ([]byte, error) { return sections[name], nil })
		if err != nil {
			return
		}
		if r, found, _ := b.Find(t.Context(), w.nth(100), w.now()); found && r.Key.ID != w.nth(100).ID {
			t.Fatal("found another key's receipt")
		}
	})
}

func TestVersion2OfTheBookKeepsItsMadeKeys(t *testing.T) {
	w := newWorld(t)
	key := NewMinter().Begin("a", epoch)
	v2 := wire.Len(wire.Int(wire.Uint(wire.Int([]byte{2}, 0), uint64(0)), 0), 1)
	v2 = wire.Len(wire.Int(wire.Uint(wire.Fixed(v2, key.ID.origin()), key.Floor), key.Stamp), 1)
	v2 = wire.Bytes(appendDate(wire.Uint(v2, key.ID.seq()), date{}), "first")
	w.sections[IndexSection] = append(v2, 0, 0, 0, 0) // two empty partitions
	w.reopen()
	if answer, ran, err := w.send(key); answer != "first" || ran || err != nil {
		t.Error(answer, ran, err)
	}
}
