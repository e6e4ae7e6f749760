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
)

// A queue orders the requests that wait at a gate. A tenant's class is the logarithm of how many it
// has lately had admitted. The lowest class goes first and the highest is refused first, so tenants
// that ask for more than their share get equal shares, and the others get all that they ask for.
type queue struct {
	length, tallies int
	standing        time.Duration

	waiting  int
	classes  [classes][2]line // the impatient have their own, so that none is refused late behind one that may stay
	emptyAt  time.Duration    // when it last was
	tally    []uint16         // made when first needed
	halvedAt time.Duration
}

// A line has the oldest first.
type line []waiter

type waiter struct {
	tally           uint32
	since, patience time.Duration
	verdict         func(Ticket, bool)
}

// push adds a request. trim then says which to refuse, perhaps this one.
func (q *queue) push(tenantHash uint64, underWay bool, now, patience time.Duration, verdict func(Ticket, bool)) {
	if q.waiting == 0 {
		q.emptyAt = now
	}
	q.forget(now)
	w := waiter{uint32(tenantHash % uint64(q.tallies)), now, patience, verdict}
	class := bits.Len16(q.tally[w.tally])
	if underWay {
		class = max(0, class-underWayBonus)
	}
	q.tally[w.tally] = min(q.tally[w.tally], math.MaxUint16-admittedWeight) + admittedWeight
	line := &q.classes[class][0]
	if patience >= q.standing {
		line = &q.classes[class][1]
	}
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
		impatient, patient := &q.classes[class][0], &q.classes[class][1]
		switch {
		case len(*patient) > 0 && (len(*impatient) == 0 || (*patient)[0].since <= (*impatient)[0].since):
			return q.takeOldest(patient)
		case len(*impatient) > 0:
			return q.takeOldest(impatient)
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
	wait := MaxWait
	if now-q.emptyAt > MaxWait {
		wait = q.standing
	}
	for class := classes - 1; class >= 0; class-- {
		for lane := range q.classes[class] {
			for line := &q.classes[class][lane]; len(*line) > 0 && (q.waiting > q.length || (*line)[0].overdue(now, wait)); {
				w := q.takeOldest(line)
				q.tally[w.tally] -= min(q.tally[w.tally], admittedWeight-refusedWeight)
				refused = append(refused, w)
			}
		}
	}
	return refused
}

func (w waiter) overdue(now, wait time.Duration) bool { return now-w.since > min(w.patience, wait) }
