package gate

import (
	"math/bits"
	"time"

	"paddock/internal/base/timing"
)

// MaxWait is the longest wait at a gate. It holds a failover's burst.
const MaxWait = timing.Promise / 2

const (
	classes = 17
	// What a request adds to its tenant's tally. One that is refused counts a little, which tells a
	// tenant that asks for ten times its share from one that asks for just that.
	admittedWeight, refusedWeight = 4, 1

	// underWayBonus is how many classes ahead a request goes whose refusal would waste earlier work.
	underWayBonus = 4
	maxBypasses   = 16

	// Up to lightTally, a tenant has had a request or two a second. Its requests aren't refused to make room or
	// to warn their clients, as long as at most fewLight wait in their class and those ahead of it.
	lightTally, fewLight = 8 * admittedWeight, 256
	heavyTally           = 4 * lightTally
	// throttledWait is how long a request waits whose client sends fewer when it is refused.
	throttledWait = 150 * time.Millisecond
	// sweepGap is how late a request may be refused whose own patience has ended.
	sweepGap = 50 * time.Millisecond
)

// A queue orders the requests that wait at a gate. A tenant's class is the logarithm of how many it
// has lately had admitted. The lowest class goes first and the highest is refused first, so tenants
// that ask for more than their share get equal shares, and the others get all that they ask for.
type queue struct {
	length   int
	standing time.Duration

	waiting    int
	classes    [classes][2]line // the throttled, and the others
	emptyAt    time.Duration    // when it last was
	tallies    tallies
	heavyUntil time.Duration // a heavy tenant has lately had to wait
	sweepAt    time.Duration // no request's patience ends before then
}

// A Request is what a gate needs to know of one.
type Request struct {
	Tenant    string
	Patience  time.Duration // the longest that it may wait
	UnderWay  bool          // refusing it would waste earlier work
	Throttled bool          // its client had better hear of an overload soon
}

// A line has the oldest first.
type line []waiter

type waiter struct {
	tenant       uint64
	since, until time.Duration
	verdict      func(Ticket, bool)
}

// push adds a request. trim then says which to refuse, perhaps this one.
func (q *queue) push(tenantHash uint64, r Request, now time.Duration, verdict func(Ticket, bool)) {
	if q.waiting == 0 {
		q.emptyAt = now
	}
	q.tallies.forget(now)
	w := waiter{tenantHash, now, now + min(r.Patience, MaxWait), verdict}
	tally := q.tallies.of(tenantHash)
	if tally > heavyTally {
		q.heavyUntil = now + MaxWait
	}
	class := bits.Len16(tally)
	if r.UnderWay {
		class = max(0, class-underWayBonus)
	}
	q.tallies.add(tenantHash, admittedWeight)
	line := &q.classes[class][1]
	if r.Throttled && !r.UnderWay {
		line = &q.classes[class][0]
	}
	q.sweepAt = min(q.sweepAt, max(w.until, now+sweepGap))
	*line = append(*line, w)
	q.waiting++
}

// bypass counts a request that doesn't queue, if its tenant has had few.
func (q *queue) bypass(tenantHash uint64, now time.Duration) bool {
	q.tallies.forget(now)
	if q.tallies.of(tenantHash) >= maxBypasses*admittedWeight {
		return false
	}
	q.tallies.add(tenantHash, admittedWeight)
	return true
}

func (q *queue) isLight(w waiter) bool { return q.tallies.of(w.tenant) <= lightTally }

// lightIsNext says whether a light tenant's request is next, and it is heavy ones that keep it waiting.
func (q *queue) lightIsNext(now time.Duration) bool {
	return now < q.heavyUntil && q.isLight((*q.next())[0])
}

// next returns the line whose oldest is the next to admit. The queue must not be empty.
func (q *queue) next() *line {
	for class := 0; ; class++ {
		throttled, others := &q.classes[class][0], &q.classes[class][1]
		switch {
		case len(*others) > 0 && (len(*throttled) == 0 || (*others)[0].since <= (*throttled)[0].since):
			return others
		case len(*throttled) > 0:
			return throttled
		}
	}
}

func (q *queue) takeOldest(l *line) waiter {
	w := (*l)[0]
	(*l)[0], *l = waiter{}, (*l)[1:]
	q.waiting--
	return w
}

// trim appends those that have to be refused.
func (q *queue) trim(refused []waiter, now time.Duration) []waiter {
	from := len(refused)
	if now >= q.sweepAt {
		refused = q.sweep(refused, now)
	}
	waits := [2]time.Duration{throttledWait, MaxWait}
	if now-q.emptyAt > MaxWait {
		waits[1] = q.standing
	}
	upTo := q.waiting // in this class and the lower ones
	for class := classes - 1; class >= 0; class-- {
		spares := upTo <= fewLight
		for lane, wait := range waits {
			line := &q.classes[class][lane]
			upTo -= len(*line)
			for len(*line) > 0 && (q.waiting > q.length || now-(*line)[0].since > wait) {
				if spares && q.isLight((*line)[0]) {
					break
				}
				refused = append(refused, q.takeOldest(line))
			}
		}
	}
	for _, w := range refused[from:] {
		q.tallies.add(w.tenant, refusedWeight-admittedWeight)
	}
	return refused
}

// sweep appends those whose own patience has ended, wherever they stand.
func (q *queue) sweep(refused []waiter, now time.Duration) []waiter {
	next := now + MaxWait
	for class := range q.classes {
		for lane, line := range q.classes[class] {
			kept := line[:0]
			for _, w := range line {
				if w.until <= now {
					refused = append(refused, w)
					q.waiting--
				} else {
					kept, next = append(kept, w), min(next, w.until)
				}
			}
			clear(line[len(kept):])
			q.classes[class][lane] = kept
		}
	}
	q.sweepAt = max(next, now+sweepGap)
	return refused
}
