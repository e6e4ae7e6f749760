package pages

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestATableBehavesLikeAMap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, pages := range []uint32{3, 20, 700} {
		var got table
		want, stride := map[uint32]uint64{}, uint32(1)
		for step := range 30_000 {
			switch number, hash := random.Uint32N(pages)*stride, random.Uint64(); {
			case step%5000 == 0:
				got.empty()
				clear(want)
				stride = 1 << random.IntN(20)
			case random.IntN(4) < 1+step/1000%3:
				got.remove(number)
				delete(want, number)
			default:
				got.put(number, version{hash: hash})
				want[number] = hash
			}
			if number := random.Uint32N(pages) * stride; got.at(number).hash != want[number] || got.count != len(want) {
				t.Fatalf("step %d: page %d is %+v, among %d", step, number, got.at(number), got.count)
			}
		}
		listed := map[uint32]uint64{}
		for number, v := range got.all {
			listed[number] = v.hash
			got.remove(number)
		}
		if !maps.Equal(listed, want) {
			t.Fatalf("%d pages were listed, of %d", len(listed), len(want))
		}
	}
}

// A large transaction's pages go from one table to another, under the tenant's lock.
func TestCopyingATableTakesFewStepsForEachPage(t *testing.T) {
	t.Parallel()
	const pages = 75_000
	var from, to table
	for number := range uint32(pages) {
		from.put(number, version{})
	}
	steps := 0
	for number, v := range from.all {
		to.put(number, v)
		for i := home(number); to.slots[i&(len(to.slots)-1)].number != number; i++ {
			steps++
		}
	}
	if to.count != pages || steps > 20*pages {
		t.Fatalf("%d pages took %d steps each", to.count, steps/pages)
	}
}
