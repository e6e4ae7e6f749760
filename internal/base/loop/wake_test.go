//go:build linux

package loop

import (
	"testing"
	"time"
)

// pass ends so many windows, in each of which the loop works for half of its eight cores, and gets help so often and so late.
func pass(l *load, windows, helps int, took time.Duration) {
	for range windows {
		for range helps {
			l.wakes.ask(l.windowStart + 1)
			l.wakes.arrive(l.windowStart + 1 + took)
		}
		l.runs, l.worked = 10*busyRuns, 4*window
		l.measure(l.windowStart+window, 8, 9)
	}
}

func TestSpareRunnersStayOnlyWhileHelpComesSoon(t *testing.T) {
	t.Parallel()
	var l load
	for _, step := range []struct {
		name           string
		windows, helps int
		took           time.Duration
		width          int
		patience       time.Duration
	}{
		{"free cores", 20, 50, 50 * time.Microsecond, 5, helpAfter},
		{"a shortage", 3, 50, time.Millisecond, 1, behindAfter},
		{"a long one", 100, 50, time.Minute, 1, behindAfter},
		{"no need of help", 10, 0, 0, 5, helpAfter},
	} {
		pass(&l, step.windows, step.helps, step.took)
		if got := l.wakes.helpAfter(); l.width != step.width || got != step.patience || !l.busy {
			t.Errorf("after %s, %d runners stay and more come after %v, want %d and %v; busy: %v", step.name, l.width, got, step.width, step.patience, l.busy)
		}
	}
}

func TestOnlyHelpThatWasAskedForIsTimed(t *testing.T) {
	t.Parallel()
	var w wakes
	w.arrive(time.Second)
	w.ask(2 * time.Second)
	w.ask(2*time.Second + slowWake/2)
	w.arrive(2*time.Second + slowWake)
	w.arrive(3 * time.Second)
	if w.count != 1 || w.total != slowWake {
		t.Errorf("%d wakes took %v, want one of %v", w.count, w.total, slowWake)
	}
}
