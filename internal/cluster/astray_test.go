package cluster

import "testing"

func TestAStoreThatRestartsIsNotTakenForTwo(t *testing.T) {
	for starts, want := range map[[3]uint64]bool{{1, 2, 1}: true, {1, 2, 2}: false, {1, 2, 0}: false, {1, 1, 1}: false, {1, 0, 1}: false, {0, 2, 0}: false} {
		looks := 0
		if got := twoRun("a", "b", func(string) uint64 { looks++; return starts[looks-1] }); got != want {
			t.Errorf("%v gave %v", starts, got)
		}
	}
}
