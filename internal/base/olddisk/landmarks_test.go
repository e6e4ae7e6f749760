package olddisk

import (
	"testing"
	"time"
)

func TestRecalledLandmarksKeepTheirOrderAndGiveWayToNewOnes(t *testing.T) {
	t.Parallel()
	start := func() *Landmarks { return NewLandmarks(func(string) int { return 1 }, Landmark{}, nil) }
	restarted := func(name string, times int, down time.Duration) *Landmarks {
		l := start()
		l.Leave(Landmark{Name: name}, 0)
		for range times {
			saved := l.Rumours(time.Second)
			l = start()
			l.Recall(saved, down)
		}
		return l
	}
	inOrder := []*Landmarks{restarted("a day ago", 1, 24*time.Hour), restarted("lately", 50, time.Second), restarted("now", 0, 0)}
	for i, later := range inOrder[1:] {
		want, _ := later.Newest(1)
		later.Hear(inOrder[i].Rumours(0), 0)
		inOrder[i].Hear(later.Rumours(0), 0)
		if got, _ := inOrder[i].Newest(1); got != want {
			t.Errorf("%q displaced %q", got.Name, want.Name)
		}
	}
}
