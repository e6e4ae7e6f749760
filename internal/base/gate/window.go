package gate

import "time"

const (
	tick = 4 * time.Millisecond
	// A request counts as under way for slowFactor times as long as the quickest have lately taken,
	// within these bounds.
	slowFactor     = 4
	minAge, maxAge = 2 * tick, 250 * time.Millisecond
	// quickestOver is how many ticks "lately" is: between one and two times this.
	quickestOver = 12

	// maxSpan is the longest that a request can count.
	maxSpan     = 2 * time.Second
	windowTicks = int64(maxSpan/tick) + 2
)

// A window bounds the requests that are under way, so that no queue inside the cluster grows long,
// be it for cores, the network or a disk.
//
// Such a queue delays every request, the quickest too. So one that takes far longer than the quickest
// is waiting for something of its own, such as a failover, its write turn or its report, and stops
// counting. No number of those can close the window. But only a later request that has been served shows that.
// Until one has, the window lets single ones in to find out, since a queue that has just formed lets nothing end.
type window struct {
	limit   int
	span    time.Duration // for which a request counts, however quick the others are
	busiest int           // the highest count lately

	count int                // in begun
	begun [windowTicks]int32 // the requests that count, by the tick of their admission
	from  int64              // the first tick in begun
	now   int64              // the last

	entered  int64 // the tick of the last admission
	overtook int64 // the latest tick in which one was admitted that has been served

	age      time.Duration    // at which a request stops counting
	quickest [2]time.Duration // in this period and the one before; 0 if none has ended
}

func (w *window) advance(now time.Duration) {
	at := int64(now / tick)
	if at <= w.now {
		return
	}
	if periods := at/quickestOver - w.now/quickestOver; periods == 1 {
		w.quickest = [2]time.Duration{0, w.quickest[0]}
	} else if periods > 1 {
		w.quickest = [2]time.Duration{}
	}
	// Rising by steps keeps a burst of slow answers, as at the end of a failover, from closing the window.
	switch quickest := earliest(w.quickest[0], w.quickest[1]); {
	case quickest > 0:
		w.age = min(max(slowFactor*quickest, minAge), w.age+w.age/4, maxAge)
	case w.count >= w.limit:
		w.age = min(w.age+w.age/4, maxAge) // nothing ends, so the quickest takes at least this long
	case w.count == 0:
		w.age = minAge
	}
	from := max(w.from, at-w.ticks(maxAge), min(at-w.ticks(w.age), w.overtook+1))
	for t := w.from; t < min(from, w.now+1); t++ {
		w.count -= int(w.begun[t%windowTicks])
		w.begun[t%windowTicks] = 0
	}
	w.from, w.now = from, at
}

// earliest is min, where 0 stands for none.
func earliest(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// ticks returns for how many a request of that age counts.
func (w *window) ticks(age time.Duration) int64 { return int64(min(max(age, w.span), maxSpan) / tick) }

func (w *window) open() bool { return w.count < w.limit || w.now-w.entered > w.ticks(w.age) }

// enter counts a request from the time of the last advance.
func (w *window) enter() {
	w.begun[w.now%windowTicks]++
	w.count++
	w.entered = w.now
	w.busiest = max(w.busiest, w.count)
}

// leave ends a request that entered at a time. Only one that was served says how long service takes.
func (w *window) leave(entered, now time.Duration, served bool) {
	if at := int64(entered / tick); at >= w.from {
		w.begun[at%windowTicks]--
		w.count--
	}
	if served {
		w.overtook = max(w.overtook, int64(entered/tick))
		w.quickest[0] = earliest(w.quickest[0], max(now-entered, 1))
	}
}
