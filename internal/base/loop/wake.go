//go:build linux

package loop

import "time"

const (
	// slowWake is four times what a thread takes to come where a core is free for it.
	slowWake = 2 * wakeAfter
	// longestWake is the most that one counts for, so that a pause is soon forgotten.
	longestWake = 10 * slowWake
	// wakeWindows is about how many windows the mean covers.
	wakeWindows = 4
)

// wakes times the runners that come to help. That shows when cores are short, whoever has taken them: this process,
// its neighbours, the kernel, or a virtual machine's host.
type wakes struct {
	askedAt time.Duration // 0 unless help is on its way
	count   int64         // in this window
	total   time.Duration
	mean    time.Duration // of the last windows
}

func (w *wakes) ask(now time.Duration) {
	if w.askedAt == 0 {
		w.askedAt = now
	}
}

// arrive follows any runner's waking, asked for or not.
func (w *wakes) arrive(now time.Duration) {
	if w.askedAt != 0 {
		w.count++
		w.total += min(now-w.askedAt, longestWake)
		w.askedAt = 0
	}
}

// endWindow adds one wake that took no time, so a loop that seldom needs help forgets a shortage.
func (w *wakes) endWindow() {
	w.mean += (w.total/time.Duration(w.count+1) - w.mean) / wakeWindows
	w.count, w.total = 0, 0
}

// slow says that spare runners would come too late to shorten a wait, and take the cores from those that work.
func (w *wakes) slow() bool { return w.mean > slowWake }

// helpAfter is the past wait that is worth more runners than the load needs.
func (w *wakes) helpAfter() time.Duration { return min(max(helpAfter, 3*w.mean), behindAfter) }
