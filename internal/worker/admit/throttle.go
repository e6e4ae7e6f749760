package admit

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/gate"
)

const (
	// writingFactor makes the writer's gate the wider one, since a refusal costs less before the request
	// is forwarded. It closes when many workers send to one.
	writingFactor = 2
	// lengthFactor is how many requests may wait for each that may be under way at most.
	lengthFactor = 32
	// bypassFactor is how many requests may be under way uncounted for each that counts, while commits wait too long.
	bypassFactor = 2
	// staleAfter is for how long a commit speaks for the worker.
	staleAfter = time.Second
	// spanFactor is for how many times a commit's delay a request counts as under way. A forward takes two.
	spanFactor = 6
)

// A Throttle has a worker's two gates, and narrows them while commits wait too long, by its [delayLaw].
// It is safe for concurrent use.
type Throttle struct {
	Receiving *gate.Gate // for the requests of the worker's clients
	Writing   *gate.Gate // for those of its tenants

	congested func(delay time.Duration)
	lag       func() time.Duration

	mu      sync.Mutex
	law     delayLaw
	notedAt time.Duration // the last commit
}

// NewThrottle returns a Throttle that keeps at most so many of its clients' requests under way.
// It calls congested whenever commits have waited too long, and asks lag how long round trips to other
// nodes take, if that is unusually long. Neither may block.
func NewThrottle(most int, congested func(delay time.Duration), lag func() time.Duration) *Throttle {
	t := &Throttle{congested: congested, lag: lag, law: delayLaw{most: float64(most), limit: float64(min(most, restingLimit))}}
	newGate := func(factor float64) *gate.Gate {
		return gate.New(gate.Config{Size: t.size(factor), Standing: standingWait, Tallies: 1 << 17})
	}
	t.Receiving, t.Writing = newGate(1), newGate(writingFactor)
	return t
}

func (t *Throttle) size(factor float64) gate.Size {
	return gate.Size{Limit: int(factor * t.law.limit), Length: int(lengthFactor * factor * t.law.most), Span: spanFactor * max(t.law.delay, t.lag())}
}

// note takes in how long an answer has just waited for its standby and the disks.
func (t *Throttle) note(wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.notedAt = unixNow()
	t.add(wait, t.notedAt)
}

// noteOther takes in how long an answer took that waited for no standby here. A worker with only those has no other
// reason to raise its limit. A slow one says nothing, since its SQL may be why.
func (t *Throttle) noteOther(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now := unixNow(); now-t.notedAt > staleAfter && took < usualTarget {
		t.add(took, now)
	}
}

// refresh ends a narrowing that no commit has confirmed lately: the worker may have lost all its tenants to its cause.
// But if the links lag, the commits are only late, and requests must count for as long as those now take.
func (t *Throttle) refresh() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lag() > 0 || unixNow()-t.notedAt > staleAfter && t.law.forget() {
		t.resize()
	}
}

func unixNow() time.Duration { return time.Duration(time.Now().UnixNano()) }

func (t *Throttle) resize() {
	t.Receiving.Resize(t.size(1))
	t.Writing.Resize(t.size(writingFactor))
}

func (t *Throttle) add(wait, at time.Duration) {
	if !t.law.add(wait, at) {
		return
	}
	t.law.endRound(max(float64(t.Receiving.Busiest()), float64(t.Writing.Busiest())/writingFactor), at)
	t.resize()
	if t.law.cutAt == at {
		t.congested(t.law.delay)
	}
}

// mayBypass says whether another request may pass a gate uncounted, beside so many. A request whose route is
// only unknown looks as if it will be held, and in a large fleet that is most of them.
func (t *Throttle) mayBypass(others int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	calm := unixNow()-t.law.cutAt > overloadLasts && t.lag() == 0
	return calm || float64(others) < bypassFactor*t.law.limit
}

// Report adds the throttle and its gates to the metrics.
func (t *Throttle) Report(to prometheus.Registerer) {
	Report(to, "receiving", t.Receiving)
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
