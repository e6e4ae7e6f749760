package placement

import (
	"fmt"
	"strings"
	"testing"
)

func TestBuddiesAreInOtherZonesIfThoseCanBearIt(t *testing.T) {
	t.Parallel()
	for sizes, want := range map[[3]int][3]int{ // by zone, of which the worker is in the first
		{30, 30, 30}: {0, 4, 4},
		{2, 2, 2}:    {0, 2, 2},
		{30, 30, 0}:  {0, 8, 0},
		{30, 30, 7}:  {0, 8, 0},
		{30, 30, 8}:  {0, 4, 4},
		{30, 1, 1}:   {8, 0, 0},
		{30, 8, 0}:   {0, 8, 0},
		{4, 1, 0}:    {3, 1, 0},
		{1, 30, 0}:   {0, 8, 0},
	} {
		if got := buddiesByZone(sizes, ""); got != want {
			t.Errorf("in zones of %v, the buddies are %v", sizes, got)
		}
	}
}

func TestAWorkerInOneOfThreeZonesHasNoBuddyThereWhateverIsDown(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][3]int{{2, 2, 2}, {3, 3, 3}, {9, 2, 2}, {30, 7, 7}, {30, 30, 30}} {
		for _, down := range []string{"", "2", "12"} {
			if got := buddiesByZone(sizes, down); got[0] > 0 || got[1] < 2 {
				t.Errorf("in zones of %v, with %q down, the buddies are %v", sizes, down, got)
			}
		}
	}
	if got := buddiesByZone([3]int{30, 30}, "1"); got[0] != MaxBuddies {
		t.Errorf("with the only other zone down, the buddies are %v", got)
	}
}

// buddiesByZone counts those of a worker in zone 0. down has the digits of the zones that are.
func buddiesByZone(sizes [3]int, down string) (counts [3]int) {
	var fleet []Worker
	for zone, size := range sizes {
		for i := range size {
			name := fmt.Sprintf("%d/h%d", zone, i)
			fleet = append(fleet, Worker{Name: name, Domain: name, Up: !strings.Contains(down, name[:1])})
		}
	}
	for _, name := range Buddies(fleet[0], fleet) {
		counts[name[0]-'0']++
	}
	return counts
}

func BenchmarkBuddies(b *testing.B) {
	for _, zones := range []int{3, 50, 1000} {
		b.Run(fmt.Sprint(zones, " zones"), func(b *testing.B) {
			fleet := inZones(1000, zones)
			for b.Loop() {
				Buddies(fleet[0], fleet)
			}
		})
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
