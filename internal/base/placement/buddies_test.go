package placement

import (
	"fmt"
	"testing"
)

func TestBuddiesAreInOtherZonesIfThoseCanBearIt(t *testing.T) {
	t.Parallel()
	for sizes, want := range map[[3]int][3]int{ // by zone, of which the worker is in the first
		{30, 30, 30}: {0, 4, 4},
		{2, 2, 2}:    {1, 2, 2},
		{30, 30, 0}:  {0, 8, 0},
		{30, 30, 7}:  {0, 8, 0},
		{30, 30, 8}:  {0, 4, 4},
		{30, 1, 1}:   {8, 0, 0},
		{30, 8, 0}:   {0, 8, 0},
		{4, 1, 0}:    {3, 1, 0},
		{1, 30, 0}:   {0, 8, 0},
	} {
		var names []string
		for zone, size := range sizes {
			for i := range size {
				names = append(names, fmt.Sprintf("%d/h%d", zone, i))
			}
		}
		var got [3]int
		for _, name := range Buddies(Apart(names[0])[0], Apart(names...)) {
			got[name[0]-'0']++
		}
		if got != want {
			t.Errorf("in zones of %v, the buddies are %v", sizes, got)
		}
	}
}

func BenchmarkBuddies(b *testing.B) {
	fleet := inZones(1000, 3)
	for b.Loop() {
		Buddies(fleet[0], fleet)
	}
}

func BenchmarkHomes(b *testing.B) {
	homes := NewHomes(inZones(1000, 3))
	for b.Loop() {
		homes.Of("acme")
	}
}

func BenchmarkStandbys(b *testing.B) {
	w := Writer{Domain: "a/1", Want: 2, Buddies: candidates("b/1 c/1 b/2 c/2 b/3 c/3 b/4 c/4")}
	for b.Loop() {
		w.Standbys("acme", nil)
	}
}
