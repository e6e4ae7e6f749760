package admit

import (
	"math"
	"math/bits"
	"time"
)

const (
	classes = 17
	// tallies is how many counters the tenants are hashed to. Those that collide share a share.
	tallies  = 1 << 17
	halfLife = 2 * time.Second
	// What a request adds to its tenant's tally. One that is refused counts a little, which tells a
	// tenant that asks for ten times its share from one that asks for just that.
	admittedWeight, refusedWeight = 4, 1

	// A request waits for up to burstWait, which holds a failover's burst. In a queue that hasn't been
	// empty for that long, it waits for overloadWait. To refuse it at once would cost more: clients
	// then send their next request at once, and the refusals take the cores.
	burstWait, overloadWait = 5 * time.Second, time.Second
	// underWayBonus is how many classes ahead a request goes whose refusal would waste earlier work.
	underWayBonus = 4
	maxBypasses   = 16
)

// A queue orders the requests that wait at a gate. A tenant's class is the logarithm of how many it
// has lately had admitted. The lowest class goes first and the highest is refused first, so tenants
// that ask for more than their share get equal shares, and the others get all that they ask for.
type queue struct {
	length   int
	waiting  int
	classes  [classes][]waiter // oldest first
	emptyAt  time.Duration     // when it last was
	tally    []uint16          // made when first needed
	halvedAt time.Duration
}

type waiter struct {
	tally           uint32
	since, patience time.Duration
	verdict         func(Ticket, error)
}

// push adds a request. trim then says which to refuse, perhaps this one.
func (q *queue) push(tenantHash uint64, underWay bool, now, patience time.Duration, verdict func(Ticket, error)) {
	if q.waiting == 0 {
		q.emptyAt = now
	}
	q.forget(now)
	w := waiter{uint32(tenantHash % tallies), now, patience, verdict}
	class := bits.Len16(q.tally[w.tally])
	if underWay {
		class = max(0, class-underWayBonus)
	}
	q.tally[w.tally] = min(q.tally[w.tally], math.MaxUint16-admittedWeight) + admittedWeight
	q.classes[class] = append(q.classes[class], w)
	q.waiting++
}

// bypass counts a request that doesn't queue, if its tenant has had few.
func (q *queue) bypass(tenantHash uint64, now time.Duration) bool {
	q.forget(now)
	tally := &q.tally[tenantHash%tallies]
	if *tally >= maxBypasses*admittedWeight {
		return false
	}
	*tally += admittedWeight
	return true
}

func (q *queue) forget(now time.Duration) {
	if q.tally == nil {
		q.tally, q.halvedAt = make([]uint16, tallies), now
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
	class := 0
	for len(q.classes[class]) == 0 {
		class++
	}
	return q.takeOldest(class)
}

func (q *queue) takeOldest(class int) waiter {
	w := q.classes[class][0]
	q.classes[class][0] = waiter{}
	q.classes[class] = q.classes[class][1:]
	q.waiting--
	return w
}

// trim appends those that have to be refused.
func (q *queue) trim(refused []waiter, now time.Duration) []waiter {
	wait := burstWait
	if now-q.emptyAt > burstWait {
		wait = overloadWait
	}
	for class := classes - 1; class >= 0; class-- {
		for len(q.classes[class]) > 0 && (q.waiting > q.length || q.classes[class][0].overdue(now, wait)) {
			w := q.takeOldest(class)
			q.tally[w.tally] -= min(q.tally[w.tally], admittedWeight-refusedWeight)
			refused = append(refused, w)
		}
	}
	return refused
}

func (w waiter) overdue(now, wait time.Duration) bool { return now-w.since > min(w.patience, wait) }
