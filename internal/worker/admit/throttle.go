package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/pace"
)

const (
	// writingFactor makes the writer's gate the wider one, since a refusal costs less before the request
	// is forwarded. It closes when many workers send to one.
	writingFactor = 2
	// lengthFactor is how many requests may wait for each that may be under way at most.
	lengthFactor = 32
	// heldFactor is how many requests may be in search of a writer for each other one. In a large fleet, most routes are unknown.
	heldFactor = 2
	// In a recovery the limit grows only to one part in recoveryShare of the most, which is enough to fill the cores. The backlog then
	// waits at the gates, where transactions pass it. Beyond them it would slow each of their statements, while they hold write turns and connections.
	recoveryShare = 8
	// staleAfter is for how long a commit speaks for the worker.
	staleAfter = time.Second
	// A request counts as under way for spanFactor times a commit's delay, or twice that. A forward takes two.
	spanFactor          = 4
	leastSpan, longSpan = 4 * time.Millisecond, 250 * time.Millisecond
)

// A Throttle has a worker's gates for requests, and narrows them while commits wait too long, by its [delayLaw].
// It is safe for concurrent use. An answer takes its mutex only to end a round of the law.
type Throttle struct {
	Receiving *pace.Gate // for the requests of the worker's clients
	Searching *pace.Gate // for those of them that have to find a writer first
	Writing   *pace.Gate // for the requests of its open tenants

	// Recovering, if it is set before any use, says whether another worker has just failed. It must not block.
	Recovering func() bool

	shedAt    atomic.Int64 // when a request last was
	congested func(delay time.Duration)
	lag       func() time.Duration
	cutAt     atomic.Int64 // the law's
	notedAt   atomic.Int64 // about when the last commit ended

	mu  sync.Mutex
	law delayLaw
}

// NewThrottle returns a Throttle that keeps at most so many of its clients' requests under way.
// It calls congested whenever commits have waited too long, and asks lag how long round trips to other
// nodes take, if that is unusually long. Neither may block.
func NewThrottle(most int, congested func(delay time.Duration), lag func() time.Duration) *Throttle {
	t := &Throttle{congested: congested, lag: lag, law: delayLaw{most: float64(most), limit: float64(min(most, restingLimit))}}
	newGate := func(tallies *pace.Tallies) *pace.Gate {
		return pace.NewGate(pace.Config{Limits: pace.Fixed(1), Span: leastSpan, LongSpan: longSpan, Standing: standingWait, Tallies: tallies})
	}
	clients := pace.NewTallies(1 << 16)
	t.Receiving, t.Searching, t.Writing = newGate(clients), newGate(clients), newGate(pace.NewTallies(1<<16))
	t.law.beginRound(unixNow())
	t.resize()
	return t
}

// note takes in how long an answer has just waited for its standby and the disks.
func (t *Throttle) note(wait time.Duration) {
	now := unixNow()
	if (now - time.Duration(t.notedAt.Load())).Abs() > shortestRound {
		t.notedAt.Store(int64(now))
	}
	t.add(wait, now)
}

// noteOther takes in an answer that waited for no standby here. A worker with only those has no other
// reason to raise its limit. A slow one says nothing, since its SQL may be why.
func (t *Throttle) noteOther(began time.Time) {
	if !t.staleAt(time.Duration(began.UnixNano())) {
		return
	}
	if took := time.Since(began); took < usualTarget {
		t.add(took, unixNow())
	}
}

func (t *Throttle) staleAt(now time.Duration) bool {
	return now-time.Duration(t.notedAt.Load()) > staleAfter
}

// refresh ends a narrowing that no commit has confirmed lately: the worker may have lost all its tenants to its cause.
// But if the links lag, the commits are only late, and requests must count for as long as those now take.
func (t *Throttle) refresh() {
	if !t.mu.TryLock() {
		return // the next request that has to wait will see to it
	}
	defer t.mu.Unlock()
	if t.lag() == 0 && t.staleAt(unixNow()) {
		t.law.forget()
	}
	t.resize()
}

func unixNow() time.Duration { return time.Duration(time.Now().UnixNano()) }

func (t *Throttle) resize() {
	limit, length := int(t.law.limit), lengthFactor*int(t.law.most)
	span := max(spanFactor*max(t.law.delay, t.lag()), leastSpan)
	t.Receiving.Resize(limit, span, length)
	t.Searching.Resize(heldFactor*limit, span, length)
	t.Writing.Resize(writingFactor*limit, span, writingFactor*length)
}

func (t *Throttle) add(wait, at time.Duration) {
	if t.law.add(wait); !t.law.isOver(wait, at) || !t.mu.TryLock() {
		return
	}
	defer t.mu.Unlock()
	if !t.law.isOver(wait, at) {
		return // another has just ended it
	}
	before := t.law.limit
	t.law.endRound(max(float64(t.Receiving.Busiest()), float64(t.Writing.Busiest())/writingFactor), at)
	if t.recovering(time.Unix(0, int64(at))) {
		t.law.limit = min(t.law.limit, max(before, t.law.most/recoveryShare))
	}
	t.resize()
	if t.law.cutAt == at {
		t.cutAt.Store(int64(at))
		t.congested(t.law.delay)
	}
}

// isCalm says that no commit has lately waited too long.
func (t *Throttle) isCalm(now time.Time) bool {
	return time.Duration(now.UnixNano()-t.cutAt.Load()) > overloadLasts && t.lag() == 0
}

// Overloaded says whether a commit has lately waited too long.
func (t *Throttle) Overloaded() bool { return !t.isCalm(time.Now()) }

// recovering says whether a queue is a failure's backlog, which will end, and not a flood's.
func (t *Throttle) recovering(now time.Time) bool {
	return t.Recovering != nil && t.Recovering() && time.Duration(now.UnixNano()-t.shedAt.Load()) > overloadLasts
}

// Report adds the throttle and its gates to the metrics.
func (t *Throttle) Report(to prometheus.Registerer) {
	Report(to, "receiving", t.Receiving)
	Report(to, "searching", t.Searching)
	Report(to, "writing", t.Writing)
	gauge := func(name, help string, read func() float64) {
		promauto.With(to).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			t.mu.Lock()
			defer t.mu.Unlock()
			return read()
		})
	}
	gauge("paddock_admission_limit", "How many of its clients' requests the worker now keeps under way.", func() float64 { return t.law.limit })
	gauge("paddock_admission_delay_seconds", "The median wait of the latest commits for their standby and the disks.",
		func() float64 { return t.law.delay.Seconds() })
}
