package pace

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Config is what a Gate needs. Only its limits must be set.
type Config struct {
	Limits

	// Work that takes long is waiting for something of its own, and mustn't keep the rest out. So it stops counting after one or two
	// times Span, if later work has been served by then. Otherwise it may stand in a queue that has just formed, and goes by
	// LongSpan instead, if that is longer. With no Span, it counts until it ends.
	Span, LongSpan time.Duration
	// Behind, if set, says for how long work that has entered has now been waiting for a core. That is no wait of its own, so it
	// doesn't count towards Span: work keeps its place until it has had its core. It must not block.
	Behind func() time.Duration

	Length int // how many may wait
	// Standing is the longest wait in a queue that hasn't been empty for [MaxWait].
	Standing time.Duration
	// Overdue is the wait after which work is bound only by the ceiling, so that work which must keep up does.
	Overdue time.Duration
	// Overfill is the share of its size by which blocking work may go beyond that.
	Overfill float64

	Tallies    *Tallies // with none, each rank goes in order of arrival
	LightLimit int      // the least limit for light tenants, while heavy ones ask for too much
}

// A Gate keeps as much work under way as its [Window] allows. The rest waits in its queue. It is safe for concurrent use.
//
// While nothing waits, work passes a gate of a fixed, whole size with a few atomic operations, and no lock, timer or allocation.
type Gate struct {
	born  time.Time
	fixed bool // its window neither moves by itself nor rests
	ages  bool

	count   count
	places  atomic.Int64 // that need no look at the queue or the window: none while either holds work back
	waiting atomic.Int64
	busiest atomic.Int64

	mu        sync.Mutex
	config    Config
	window    Window
	queue     queue
	agedAt    time.Duration
	behind    time.Duration // as the config said at the last look
	enteredAt time.Duration // the last that had waited
	timer     *time.Timer
	ringAt    time.Duration
}

const never = time.Duration(math.MaxInt64)

// NewGate returns a gate with nothing under way.
func NewGate(c Config) *Gate {
	g := &Gate{born: time.Now(), fixed: c.Limits == Fixed(int(c.Usual)), ages: c.Span > 0, config: c, window: NewWindow(c.Limits), ringAt: never}
	g.queue.Config = &g.config
	g.publish()
	return g
}

// Resize gives a gate of a fixed size another, with a new span and length.
func (g *Gate) Resize(size int, span time.Duration, length int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window, g.config.Span, g.config.Length = NewWindow(Fixed(size)), span, length
	g.publish()
}

// Widen is [Window.Widen]. Like Resize, it lets others in only when work next comes or goes.
func (g *Gate) Widen(size float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.Widen(size)
}

// Size returns how much work may now be under way, on average.
func (g *Gate) Size() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.window.Size()
}

// Waiting returns how much work waits.
func (g *Gate) Waiting() int { return int(g.waiting.Load()) }

// UnderWay returns how much work counts now.
func (g *Gate) UnderWay() int { return g.count.load().total() }

// Busiest returns the most work that has been under way since it was last called.
func (g *Gate) Busiest() int { return int(g.busiest.Swap(int64(g.count.load().total()))) }

// TryEnter admits work, if that needs no wait. It never blocks.
func (g *Gate) TryEnter() (Turn, bool) {
	places := int(g.places.Load())
	if g.ages && 2*g.count.load().total() >= places && g.mu.TryLock() { // so that slow work is gone before it fills the gate
		g.age(time.Since(g.born))
		g.mu.Unlock()
	}
	return g.enter(places)
}

func (g *Gate) enter(limit int) (t Turn, entered bool) {
	after, entered := g.count.enter(limit)
	if !entered {
		return t, false
	}
	if total := int64(after.total()); total > g.busiest.Load() {
		g.busiest.Store(total)
	}
	if !g.fixed {
		t.began = time.Since(g.born)
	}
	t.gate, t.generation = g, after.number
	return t, true
}

// Queue calls verdict once: at once, at the work's turn, or when it is refused. Neither may block.
func (g *Gate) Queue(w Work, verdict func(t Turn, admitted bool)) { g.push(w, verdict) }

func (g *Gate) push(w Work, verdict func(Turn, bool)) *waiter {
	g.mu.Lock()
	now := time.Since(g.born)
	waiter := g.queue.push(w, now, verdict)
	g.publish() // before the look at the count, or work that leaves meanwhile would let nobody in
	g.settle(now)
	return waiter
}

// Await is Queue for a caller that waits. The error is [ErrRefused] or the context's.
func (g *Gate) Await(ctx context.Context, w Work) (Turn, error) {
	if t, entered := g.TryEnter(); entered {
		return t, nil
	}
	turns := make(chan Turn, 1)
	waiter := g.push(w, func(t Turn, _ bool) { turns <- t })
	var t Turn
	select {
	case t = <-turns:
	case <-ctx.Done():
		if !g.withdraw(waiter) {
			t = <-turns
		}
	}
	if t.gate == nil {
		return t, cmp.Or(ctx.Err(), ErrRefused)
	}
	return t, nil
}

func (g *Gate) withdraw(w *waiter) (waited bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.publish()
	return g.queue.remove(w)
}

// Enter is Await for background work.
func (g *Gate) Enter(ctx context.Context) (Turn, error) { return g.Await(ctx, Work{}) }

// Go is Queue for work that runs on a goroutine of its own, and can't be refused. It gives way as background work does.
func (g *Gate) Go(w Work, run func()) {
	g.push(w, func(t Turn, _ bool) {
		go func() {
			run()
			t.End(Clients.Outcome(Background))
		}()
	})
}

// publish tells those who take no lock what they may do.
func (g *Gate) publish() {
	g.waiting.Store(int64(g.queue.waiting))
	if g.fixed && g.queue.waiting == 0 {
		g.places.Store(int64(g.window.Size()))
	} else {
		g.places.Store(0)
	}
}

// ageAt returns when the old generation stops counting.
func (g *Gate) ageAt() time.Duration {
	switch c := g.count.load(); {
	case !g.ages:
		return never
	case c.overtaken || c.old == 0:
		return g.agedAt + g.behind + g.span()
	}
	return g.agedAt + g.behind + max(g.span(), g.config.LongSpan)
}

// span is longer at a size below one. Otherwise steps that are slow for want of a core would never rest.
func (g *Gate) span() time.Duration {
	return time.Duration(float64(g.config.Span) / min(g.window.Size(), 1))
}

// scoutAt returns when a full gate lets one more in, since only later work can show that the old is slow by itself.
// That is the newest, which is the least likely to belong to the same crowd.
func (g *Gate) scoutAt() time.Duration {
	if g.config.LongSpan <= g.config.Span {
		return never
	}
	return g.enteredAt + g.behind + max(g.config.Span, (g.enteredAt-g.agedAt)/3)
}

func (g *Gate) age(now time.Duration) {
	if g.config.Behind != nil {
		g.behind = g.config.Behind()
	}
	if now >= g.ageAt() {
		g.count.age()
		g.agedAt = now
	}
}

// next returns the waiter that may go in now, or nil.
func (g *Gate) next(now time.Duration) *waiter {
	w, c := g.queue.next(), g.count.load()
	g.window.running = c.total()
	if w == nil || g.window.Open(now) || c.total() < g.config.LightLimit && g.queue.favours(w, now) {
		return w
	}
	if w.Blocking && g.config.Overfill > 0 && float64(c.total()) < (1+g.config.Overfill)*g.window.Size() { // the places may all belong to work that waits for it
		return w
	}
	if now >= g.scoutAt() {
		return g.queue.newest(w)
	}
	if w.due > now {
		w = g.queue.firstDue()
	}
	if w.due <= now && g.window.OpenToUrgent() {
		return w
	}
	return nil
}

// settle gives the verdicts that are due, after it has unlocked the gate.
func (g *Gate) settle(now time.Duration) {
	var room [4]*waiter
	decided := room[:0]
	g.age(now)
	for w := g.next(now); w != nil; w = g.next(now) {
		g.queue.admit(w)
		g.enteredAt = now
		w.turn, _ = g.enter(math.MaxInt)
		w.turn.rank, decided = w.Rank, append(decided, w)
	}
	decided = g.queue.trim(decided, now)
	g.publish()
	if at := g.nextChange(now); at < g.ringAt {
		if g.ringAt = at; g.timer == nil {
			g.timer = time.AfterFunc(at-now, g.ring)
		} else {
			g.timer.Reset(at - now)
		}
	}
	g.mu.Unlock()
	for _, w := range decided {
		w.verdict(w.turn, w.turn.gate != nil)
	}
}

// nextChange returns when a verdict may be due, if no work comes or goes.
func (g *Gate) nextChange(now time.Duration) time.Duration {
	if g.queue.waiting == 0 {
		return never
	}
	at := min(g.ageAt(), g.scoutAt())
	if g.behind > 0 { // those move on with the clock while the cores stand still, and come nearer as they catch up
		at = now + g.config.Span
	}
	at = min(at, g.queue.sweepAt)
	if len(g.window.resting) > 0 {
		at = min(at, g.window.resting[0])
	}
	if g.window.OpenToUrgent() {
		at = min(at, g.queue.firstDue().due)
	}
	return at
}

func (g *Gate) ring() {
	g.mu.Lock()
	g.ringAt = never
	g.settle(time.Since(g.born))
}

// A Turn is one piece of work's place at a gate. Ending the zero value does nothing.
type Turn struct {
	gate       *Gate
	began      time.Duration
	generation uint32
	rank       Rank
}

// Leave ends the turn, with the outcome that [Clients] shows for its rank.
func (t *Turn) Leave() { t.End(Clients.Outcome(t.rank)) }

// End ends the turn of work that knows its own outcome. It never blocks.
func (t *Turn) End(outcome Outcome) {
	g := t.gate
	if g == nil {
		return
	}
	t.gate = nil
	if g.fixed {
		if g.count.leave(t.generation, outcome != Failed); g.waiting.Load() > 0 {
			g.mu.Lock()
			g.settle(time.Since(g.born))
		}
		return
	}
	g.mu.Lock()
	now := time.Since(g.born)
	g.count.leave(t.generation, outcome != Failed)
	g.window.running = g.count.load().total()
	g.window.adapt(t.began, now, outcome, g.queue.waiting > 0)
	if !g.ages || now-t.began <= g.span() {
		g.window.rest(t.began, now)
	}
	g.settle(now)
}

// shortestStep is how long a turn runs before [Turn.Yield] does anything, since a rest costs a wake-up.
const shortestStep = time.Millisecond

// Yield is for a long background job to call between its steps. It ends the turn and waits for another. After an
// error, the turn is over.
func (t *Turn) Yield(ctx context.Context) (err error) {
	if g := t.gate; g != nil && time.Since(g.born)-t.began >= shortestStep {
		t.Leave()
		*t, err = g.Enter(ctx)
	}
	return err
}
