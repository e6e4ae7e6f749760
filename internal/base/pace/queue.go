package pace

import (
	"container/list"
	"errors"
	"hash/maphash"
	"math/bits"
	"time"

	"paddock/internal/base/timing"
)

// MaxWait is the longest that a request waits at a worker's or a client's gate for requests. It holds a failover's burst.
const MaxWait = timing.Promise / 2

// ErrRefused means that a gate has turned the work away.
var ErrRefused = errors.New("too much work is waiting")

const (
	// A rank that waits is due a turn after so many of the others.
	mostPassedOver = 7

	classes = 18 // the first is for blocking work
	// What a request adds to its tenant's tally. One that is refused counts a little, which tells a
	// tenant that asks for ten times its share from one that asks for just that.
	admittedWeight, refusedWeight = 4, 1
	// underWayBonus is how many classes ahead a request goes whose refusal would waste earlier work.
	underWayBonus = 4

	// Up to lightTally, a tenant has had a request or two a second. Its requests aren't refused to make room or
	// to warn their clients, as long as that spares at most fewLight.
	lightTally, fewLight = 8 * admittedWeight, 256
	heavyTally           = 4 * lightTally
	// throttledWait is how long a request waits whose client sends fewer when it is refused.
	throttledWait = 150 * time.Millisecond
	// sweepGap is how late a refusal may come.
	sweepGap = 50 * time.Millisecond
)

// Work is what a gate needs to know of it. The zero value is background work that waits for as long as it takes.
type Work struct {
	Rank      Rank
	Tenant    string
	Patience  time.Duration // the longest that it may wait, if not 0
	Urgent    bool          // it is overdue at once
	UnderWay  bool          // refusing it would waste earlier work
	Blocking  bool          // other work waits until it is done, so it goes first in its rank
	InOrder   bool          // it is part of a backlog that will end, so it goes by its arrival, and has all of its patience
	Throttled bool          // its client had better hear of an overload soon
}

// A queue orders the work that waits at a gate: by rank, by class, and by arrival. A tenant's class is the logarithm of how
// much it has lately had admitted. The last in that order is refused first, so tenants
// that ask for more than their share get equal shares, and the others get all that they ask for.
type queue struct {
	*Config

	waiting     int
	ranks       [ranks]ranked
	last        *waiter
	lastHash    uint64
	emptyAt     time.Duration // when it last was
	heavyUntil  time.Duration // a heavy tenant has lately had to wait
	strictness  int           // how often lightTally is halved for sparing
	strictUntil time.Duration
	spared      int // in this trim
	sweepAt     time.Duration
}

// ranked is the work of one rank.
type ranked struct {
	waiting, passedOver int
	classes             *[classes][2]list.List // of *waiter, the oldest first: the throttled, and the others
}

type waiter struct {
	Work
	hash       uint64 // of the tenant
	charged    int64  // the half-life in which its tenant was
	since, due time.Duration
	verdict    func(Turn, bool)
	turn       Turn

	line  *list.List // nil once it has left
	place *list.Element
	class int // of that line
}

var seed = maphash.MakeSeed()

// push adds work. trim then says which to refuse, perhaps this.
func (q *queue) push(work Work, now time.Duration, verdict func(Turn, bool)) *waiter {
	if q.waiting == 0 {
		q.emptyAt, q.sweepAt = now, never
	}
	if work.Patience != 0 {
		q.sweepAt = min(q.sweepAt, now+sweepGap)
	}
	w := &waiter{Work: work, hash: maphash.String(seed, work.Tenant), since: now, due: never, verdict: verdict}
	if w.Urgent {
		w.due = now
	} else if q.Overdue > 0 {
		w.due = now + q.Overdue
	}
	w.charged = q.Tallies.forget()
	if q.Tallies.of(w.hash) > heavyTally {
		q.heavyUntil = now + MaxWait
	}
	if w.hash != q.lastHash {
		q.last, q.lastHash = w, w.hash
	}
	q.insert(w)
	q.Tallies.add(w.hash, admittedWeight)
	return w
}

func (q *queue) classOf(w *waiter) (class, kind int) {
	class, kind = 1+bits.Len16(q.Tallies.of(w.hash)), 1
	if w.InOrder {
		class = 1 + underWayBonus
	}
	switch {
	case w.Blocking:
		class = 0
	case w.UnderWay:
		class = max(1, class-underWayBonus)
	case w.Throttled:
		kind = 0
	}
	return class, kind
}

// insert puts w at the back of its tenant's class.
func (q *queue) insert(w *waiter) {
	class, kind := q.classOf(w)
	r := &q.ranks[w.Rank]
	if r.classes == nil {
		r.classes = new([classes][2]list.List)
	}
	w.line, w.class = &r.classes[class][kind], class
	w.place = w.line.PushBack(w)
	r.waiting++
	q.waiting++
}

// remove says whether w was still waiting.
func (q *queue) remove(w *waiter) bool {
	if w.line == nil {
		return false
	}
	w.line.Remove(w.place)
	w.line = nil
	if q.last == w {
		q.last = nil
	}
	q.ranks[w.Rank].waiting--
	q.waiting--
	return true
}

func oldest(line *list.List) *waiter {
	if line.Len() == 0 {
		return nil
	}
	return line.Front().Value.(*waiter)
}

// first returns the rank's next waiter, or nil.
func (r *ranked) first() *waiter {
	for class := 0; r.waiting > 0; class++ {
		switch throttled, other := oldest(&r.classes[class][0]), oldest(&r.classes[class][1]); {
		case other != nil && (throttled == nil || other.since <= throttled.since):
			return other
		case throttled != nil:
			return throttled
		}
	}
	return nil
}

// next returns the waiter whose turn it is, or nil. A flood's first requests come before their tenants' tallies have risen,
// and would keep light tenants waiting for seconds. So each is classed again when it reaches the front.
func (q *queue) next() *waiter {
	for w := q.front(); w != nil; w = q.front() {
		if class, _ := q.classOf(w); class <= w.class {
			return w
		}
		q.remove(w)
		q.insert(w)
	}
	return nil
}

func (q *queue) front() (w *waiter) {
	for i := len(q.ranks) - 1; i >= 0; i-- {
		if r := &q.ranks[i]; r.waiting > 0 && (w == nil || r.passedOver >= mostPassedOver) {
			w = r.first()
		}
	}
	return w
}

// newest returns the last tenant to come if it still waits and has the rank of next, and otherwise next.
func (q *queue) newest(next *waiter) *waiter {
	if q.last != nil && q.last.Rank == next.Rank {
		return q.last
	}
	return next
}

// firstDue returns whichever rank's next waiter is overdue soonest. The queue must not be empty.
func (q *queue) firstDue() (w *waiter) {
	for i := range q.ranks {
		if first := q.ranks[i].first(); first != nil && (w == nil || first.due <= w.due) {
			w = first
		}
	}
	return w
}

// admit removes a waiter that goes in.
func (q *queue) admit(w *waiter) {
	q.remove(w)
	for i := range q.ranks {
		if r := &q.ranks[i]; r.waiting > 0 {
			r.passedOver++
		}
	}
	q.ranks[w.Rank].passedOver = 0
}

func (q *queue) isLight(w *waiter) bool {
	return q.Tallies != nil && q.Tallies.of(w.hash) <= lightTally
}

// favours says whether w is a light tenant's, and it is heavy ones that keep it waiting.
func (q *queue) favours(w *waiter, now time.Duration) bool { return now < q.heavyUntil && q.isLight(w) }

// trim appends those that have to be refused.
func (q *queue) trim(refused []*waiter, now time.Duration) []*waiter {
	sweeps := now >= q.sweepAt // any waiter's own patience may have ended, wherever it stands
	if sweeps {
		q.sweepAt = now + sweepGap
	}
	waits := [2]time.Duration{throttledWait, never}
	if q.Standing > 0 && now-q.emptyAt > MaxWait {
		waits[1] = q.Standing
	}
	period := q.Tallies.forget() // only what is left of a charge is given back, or a flood's refusals would make its tenants light
	q.spared = 0
	for _, r := range q.ranks {
		for class := classes - 1; r.waiting > 0 && class >= 0; class-- {
			for kind, wait := range waits {
				for place := r.classes[class][kind].Front(); place != nil; {
					w := place.Value.(*waiter)
					place = place.Next()
					// To refuse a light tenant's stock client would neither make room nor warn anyone.
					surplus := q.Length > 0 && q.waiting > q.Length || now-w.since > wait && !w.InOrder && (kind == 0 || !q.isLight(w))
					if surplus && !q.spares(w, now) || w.Patience != 0 && now-w.since >= w.Patience {
						q.remove(w)
						q.Tallies.add(w.hash, -((admittedWeight - refusedWeight) >> max(period-w.charged, 0)))
						refused = append(refused, w)
						continue
					}
					if sweeps {
						q.promote(w)
					} else if !surplus {
						break
					}
				}
			}
		}
	}
	return refused
}

// promote moves a light tenant's work ahead as its tally fades, or later arrivals would keep passing it.
func (q *queue) promote(w *waiter) {
	if class, _ := q.classOf(w); class < w.class && q.isLight(w) {
		q.remove(w)
		q.insert(w)
	}
}

// spares says whether w is a light tenant's. While many such wait, only the lightest of them count.
func (q *queue) spares(w *waiter, now time.Duration) bool {
	if now >= q.strictUntil {
		q.strictness = 0
	}
	if q.Tallies == nil || q.Tallies.of(w.hash) >= (lightTally+1)>>q.strictness {
		return false
	}
	if q.spared++; q.spared%fewLight == 0 {
		q.strictness, q.strictUntil = q.strictness+1, now+halfLife
	}
	return true
}
