package watermark

import (
	"fmt"
	"slices"
	"testing"
)

func TestNoWorkerTradesMarksWithManyAndNewsReachesAllInFewSteps(t *testing.T) {
	t.Parallel()
	for workers, depth := range map[int]int{1: 0, 33: 1, 34: 2, 1057: 2} {
		var all []Worker
		for i := range workers {
			all = append(all, Worker{Name: fmt.Sprintf("w%04d", i)})
		}
		seen, callers := map[string]*Topology{}, map[string]int{}
		for i, w := range all {
			own := NewTopology(w, slices.Concat(all[:i], all[i+1:]))
			seen[w.Name] = own
			for _, other := range append(slices.Clone(own.Neighbours), own.Parent) {
				callers[other]++
			}
		}
		for name, at := range seen {
			steps, root := 0, name
			for ; at.Parent != ""; steps++ {
				if root, at = at.Parent, seen[at.Parent]; at.Relays != (at.Parent != "") {
					t.Fatalf("of %d, the parent %s has %+v", workers, root, at)
				}
			}
			if root != "w0000" || steps > depth || callers[name] > 2*fanOut {
				t.Fatalf("of %d, %s is %d steps below %s, and has %d callers", workers, name, steps, root, callers[name])
			}
		}
	}
}

func TestAFrontierIsMirroredAsFarAwayAsAPromptWorkerIs(t *testing.T) {
	t.Parallel()
	got := NewTopology(Worker{Name: "a", Domain: "east/1"}, []Worker{
		{"b", "east/1", true}, {"c", "east/2", true}, {"d", "west/1", false}, {"e", "west/2", true},
	}).Mirrors
	if !slices.Equal(got, []string{"e", "c", "b"}) {
		t.Errorf("it tries %v", got)
	}
}
