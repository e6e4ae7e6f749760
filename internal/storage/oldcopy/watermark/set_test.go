package watermark

import (
	"testing"
	"time"
)

func TestRecalledMarksKeepTheirOrderAndGiveWayToNewOnes(t *testing.T) {
	t.Parallel()
	start := func() *Set { return NewSet(func(string) int { return 1 }, Mark{}, nil) }
	restarted := func(name string, times int, down time.Duration) *Set {
		l := start()
		l.Leave(Mark{Name: name}, 0)
		for range times {
			saved := l.Gossip(time.Second)
			l = start()
			l.Recall(saved, down)
		}
		return l
	}
	inOrder := []*Set{restarted("a day ago", 1, 24*time.Hour), restarted("lately", 50, time.Second), restarted("now", 0, 0)}
	for i, later := range inOrder[1:] {
		want, _ := later.Newest(1)
		later.Hear(inOrder[i].Gossip(0), 0)
		inOrder[i].Hear(later.Gossip(0), 0)
		if got, _ := inOrder[i].Newest(1); got != want {
			t.Errorf("%q displaced %q", got.Name, want.Name)
		}
	}
}
