package gate

import (
	"math"
	"math/bits"
	"time"

	"paddock/internal/base/timing"
)

// MaxWait is the longest wait at a gate. It holds a failover's burst.
const MaxWait = timing.Promise / 2

const (
	classes  = 17
	halfLife = 2 * time.Second
	// What a request adds to its tenant's tally. One that is refused counts a little, which tells a
	// tenant that asks for ten times its share from one that asks for just that.
	admittedWeight, refusedWeight = 4, 1

	// underWayBonus is how many classes ahead a request goes whose refusal would waste earlier work.
	underWayBonus = 4
	maxBypasses   = 16

	// Up to lightClass, a tenant has had a request or two a second. Its requests aren't refused to make room or
	// to warn their clients, as long as at most fewLight wait in that class and those ahead of it.
	lightClass, fewLight = 5, 256
	// throttledWait is how long a request waits whose client sends fewer when it is refused.
	throttledWait = 150 * time.Millisecond
	// sweepGap is how late a request may be refused whose own patience has ended.
	sweepGap = 50 * time.Millisecond
)

// A queue orders the requests that wait at a gate. A tenant's class is the logarithm of how many it
// has lately had admitted. The lowest class goes first and the highest is refused first, so tenants
// that ask for more than their share get equal shares, and the others get all that they ask for.
type queue struct {
	length, tallies int
	standing        time.Duration

	waiting  int
	classes  [classes][2]line // the throttled, and the others
	emptyAt  time.Duration    // when it last was
	tally    []uint16         // made when first needed
	halvedAt time.Duration
	sweepAt  time.Duration // no request's patience ends before then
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
	tally        uint32
	since, until time.Duration
	verdict      func(Ticket, bool)
}

// push adds a request. trim then says which to refuse, perhaps this one.
func (q *queue) push(tenantHash uint64, r Request, now time.Duration, verdict func(Ticket, bool)) {
	if q.waiting == 0 {
		q.emptyAt = now
	}
	q.forget(now)
	w := waiter{uint32(tenantHash % uint64(q.tallies)), now, now + r.Patience, verdict}
	class := bits.Len16(q.tally[w.tally])
	if r.UnderWay {
		class = max(0, class-underWayBonus)
	}
	q.tally[w.tally] = min(q.tally[w.tally], math.MaxUint16-admittedWeight) + admittedWeight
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
	q.forget(now)
	tally := &q.tally[tenantHash%uint64(q.tallies)]
	if *tally >= maxBypasses*admittedWeight {
		return false
	}
	*tally += admittedWeight
	return true
}

func (q *queue) forget(now time.Duration) {
	if q.tally == nil {
		q.tally, q.halvedAt = make([]uint16, q.tallies), now
	}
	if halvings := (now - q.halvedAt) / halfLife; halvings > 0 {
		for i := range q.tally {
			q.tally[i] >>= halvings
		}
		q.halvedAt = now
	}
}

// pop returns the next to admit. The queue must not be empty.
func (q *queue) pop() waiter {
	for class := 0; ; class++ {
		throttled, others := &q.classes[class][0], &q.classes[class][1]
		switch {
		case len(*others) > 0 && (len(*throttled) == 0 || (*others)[0].since <= (*throttled)[0].since):
			return q.takeOldest(others)
		case len(*throttled) > 0:
			return q.takeOldest(throttled)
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
		if class <= lightClass && upTo <= fewLight {
			waits = [2]time.Duration{MaxWait, MaxWait}
		}
		for lane, wait := range waits {
			line := &q.classes[class][lane]
			upTo -= len(*line)
			for len(*line) > 0 && (q.waiting > q.length || now-(*line)[0].since > wait) {
				refused = append(refused, q.takeOldest(line))
			}
		}
	}
	for _, w := range refused[from:] {
		q.tally[w.tally] -= min(q.tally[w.tally], admittedWeight-refusedWeight)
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
