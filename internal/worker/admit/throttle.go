package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/health"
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
	// pressedAfter is longer than any request waits for a core on a worker that keeps up.
	pressedAfter = 10 * time.Millisecond
	// staleAfter is for how long a commit speaks for the worker.
	staleAfter = time.Second
	// A request counts as under way for spanFactor times a commit's delay, or twice that. A forward takes two.
	spanFactor          = 4
	leastSpan, longSpan = 4 * time.Millisecond, 250 * time.Millisecond
)

// Health is what a Throttle asks and tells of its worker, as a [health.Table] keeps it. No method blocks.
type Health interface {
	State() health.State
	Lag() time.Duration
	CommitsQueue(delay time.Duration)
	NoteQueue()
	NoteWait(time.Duration)
	NoteShed()
}

// Cores say what waits for a worker's cores. Neither function blocks.
type Cores struct {
	Behind    func() time.Duration // for how long the oldest request that hasn't begun has waited for one
	Contended func() bool          // a statement that has only just begun waits for a slot
}

// A Throttle has a worker's gates for requests, and narrows them while commits wait too long, by its [delayLaw].
// It is safe for concurrent use. An answer takes its mutex only to end a round of the law.
type Throttle struct {
	Receiving *pace.Gate // for the requests of the worker's clients
	Searching *pace.Gate // for those of them that have to find a writer first
	Writing   *pace.Gate // for the requests of its open tenants

	health  Health
	cores   Cores
	born    time.Time
	notedAt atomic.Int64 // about when the last commit ended

	mu  sync.Mutex
	law delayLaw
}

// NewThrottle returns a Throttle that keeps at most so many of its clients' requests under way.
func NewThrottle(most int, h Health, cores Cores) *Throttle {
	t := &Throttle{health: h, cores: cores, born: time.Now(), law: delayLaw{most: float64(most), limit: float64(min(most, restingLimit))}}
	newGate := func(tallies *pace.Tallies, behind func() time.Duration) *pace.Gate {
		return pace.NewGate(pace.Config{
			Limits: pace.Fixed(1), Span: leastSpan, LongSpan: longSpan, Behind: behind, Standing: standingWait, Overfill: 1, Tallies: tallies,
		})
	}
	clients := pace.NewTallies(1 << 16)
	t.Receiving, t.Searching, t.Writing = newGate(clients, nil), newGate(clients, nil), newGate(pace.NewTallies(1<<16), t.behind)
	t.law.beginRound(t.now())
	t.resize()
	return t
}

// behind is the writer's gate's [pace.Config.Behind]. A statement that waits for a slot is usually a report, which must leave its place
// to others. In a recovery it is a cold tenant's, and hundreds of those would each hold a connection.
func (t *Throttle) behind() time.Duration {
	if t.health.State().Recovering() && t.cores.Contended() {
		return max(t.cores.Behind(), longSpan)
	}
	return t.cores.Behind()
}

// at returns a time for the law. It began at the time of day, and follows no step of that.
func (t *Throttle) at(moment time.Time) time.Duration {
	return time.Duration(t.born.UnixNano()) + moment.Sub(t.born)
}

func (t *Throttle) now() time.Duration { return time.Duration(t.born.UnixNano()) + time.Since(t.born) }

// note takes in how long an answer has just waited for its standby and the disks.
func (t *Throttle) note(wait time.Duration) {
	now := t.now()
	if now-time.Duration(t.notedAt.Load()) > shortestRound {
		t.notedAt.Store(int64(now))
	}
	t.add(wait, now)
}

// noteOther takes in an answer that waited for no standby here. A worker with only those has no other
// reason to raise its limit. A slow one says nothing, since its SQL may be why.
func (t *Throttle) noteOther(began time.Time) {
	if !t.staleAt(t.at(began)) {
		return
	}
	if took := time.Since(began); took < usualTarget {
		t.add(took, t.now())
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
	if t.health.Lag() == 0 && t.staleAt(t.now()) {
		t.law.forget()
	}
	t.resize()
}

func (t *Throttle) resize() {
	limit, length := int(t.law.limit), lengthFactor*int(t.law.most)
	span := max(spanFactor*max(t.law.delay, t.health.Lag()), leastSpan)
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
	if t.health.State().Recovering() {
		t.law.limit = min(t.law.limit, max(before, t.law.most/recoveryShare))
	}
	t.resize()
	if t.law.cutAt == at {
		t.health.CommitsQueue(t.law.delay)
	}
}

// Pressed says whether so many requests wait, or are about to, that open transactions had better go ahead of them. Each statement of one
// would otherwise wait for all the others. Hundreds would then be open, whose connections take the pages' memory and slow everything more.
func (t *Throttle) Pressed() bool {
	return t.health.State().Recovering() || t.cores.Behind() > pressedAfter
}

// Overloaded says whether commits have lately waited too long, or the links lag.
func (t *Throttle) Overloaded() bool { return t.health.State().Overloaded() || t.health.Lag() > 0 }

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
