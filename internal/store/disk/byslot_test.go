package disk

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"paddock/internal/storage"
	"paddock/internal/store/slots"
)

func TestASearchOfSomeSlotsFindsJustWhatTheyHave(t *testing.T) {
	d, err := Open(t.TempDir(), "a", slog.Default())
	must(t, err)
	defer d.Close()
	d.BeginLog()
	must(t, d.IndexSlots(t.Context()))
	var kept []string
	for i := range 300 {
		name, state := fmt.Sprint("t", i), storage.State{Promised: 1}
		must(t, d.PutFile(FileKey(name, "1-a"), nil))
		if d.PutState(name, storage.State{}, state); i%3 > 0 {
			kept = append(kept, name)
			continue
		}
		d.ForgetFile(FileKey(name, "1-a"))
		d.ForgetState(name, state)
	}
	slices.Sort(kept)
	for _, count := range []int{0, 1, 200, slots.Count} {
		these := rand.New(rand.NewPCG(1, 2)).Perm(slots.Count)[:count]
		var names, heads []string
		var occupied []int
		for _, name := range kept {
			if slices.Contains(these, slots.Of(name)) {
				names, occupied = append(names, name), append(occupied, slots.Of(name))
			}
		}
		for name := range d.HeadsIn(these, "") {
			heads = append(heads, name)
		}
		slices.Sort(occupied)
		if got := d.SlotsWithFiles(these); !slices.Equal(got, slices.Compact(occupied)) {
			t.Errorf("of %d slots, these have files: %v", count, got)
		}
		if slices.Sort(these); !slices.Equal(heads, names) || !slices.Equal(slices.Sorted(d.NamesIn(these)), names) {
			t.Errorf("%d slots have %v, and not %v", count, names, heads)
		}
	}
}
