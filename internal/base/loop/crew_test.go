//go:build linux

package loop

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestHelpComesOnlyWhereItIsWorthAThread(t *testing.T) {
	t.Parallel()
	const cores = 4
	little, some, much := backlog{any: true, length: wakeAfter}, backlog{any: true, length: 2 * helpAfter}, backlog{any: true, waited: time.Second}
	for name, c := range map[string]struct {
		crew
		backlog
		width int
		want  help
	}{
		"a quiet loop with a burst":          {crew{active: 1}, some, 1, noHelp},
		"a quiet loop that is behind":        {crew{active: 1}, much, 1, callRunner},
		"a busy loop with little to do":      {crew{active: 1, waiting: 1}, little, 2, noHelp},
		"a busy loop with a burst":           {crew{active: 1, waiting: 1}, some, 2, ringBell},
		"the same, with the bell rung":       {crew{active: 1, waiting: 1, rung: true}, some, 2, noHelp},
		"the same, with none that waits":     {crew{active: 1}, some, 2, callRunner},
		"a burst that three can share":       {crew{active: 3, waiting: 1}, backlog{any: true, length: 3 * wakeAfter}, 4, noHelp},
		"a runner on its way":                {crew{active: 1, coming: 1}, much, 4, noHelp},
		"all cores at work":                  {crew{active: cores}, much, cores, noHelp},
		"work from a goroutine":              {crew{waiting: 1}, little, 1, standIn},
		"a block with nothing else to do":    {crew{waiting: 1}, backlog{}, 1, noHelp},
		"a block that leaves nobody to look": {crew{}, backlog{}, 1, callRunner},
	} {
		if got := c.needs(c.backlog, c.width, cores, false); got != c.want {
			t.Errorf("%s gets help %d, want %d", name, got, c.want)
		}
	}
}

// The loop has an idle runner to call only while none is coming.
func TestNoWorkIsLeftToNobodyAndRunnersAreCalledOneAtATime(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		count := func(name string) int { return rapid.IntRange(0, 3).Draw(t, name) }
		c := crew{active: count("active"), waiting: count("waiting"), coming: count("coming"), rung: count("rung") == 0}
		b := backlog{any: count("any") > 0, waited: time.Duration(count("waited")) * helpAfter / 2}
		switch help := c.needs(b, 1+count("width"), 1+count("cores"), count("full") == 0); help {
		case noHelp:
			if c.size() == 0 || b.any && c.active+c.coming == 0 {
				t.Error("nobody comes")
			}
		case ringBell:
			if c.waiting == 0 || c.rung {
				t.Error("nobody would hear the bell")
			}
		case callRunner, standIn:
			if c.coming > 0 {
				t.Error("a second runner is called")
			}
		}
	})
}

func TestOnAFullMachineHelpComesOnlyOnceTheLoopIsBehind(t *testing.T) {
	t.Parallel()
	c := crew{active: 1}
	for waited, want := range map[time.Duration]help{2 * helpAfter: noHelp, 2 * behindAfter: callRunner} {
		if got := c.needs(backlog{any: true, waited: waited}, 1, 4, true); got != want {
			t.Errorf("a wait of %v gets help %d, want %d", waited, got, want)
		}
	}
}
