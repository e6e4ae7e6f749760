package picker

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

const (
	// suspectAfter is how long a worker may serve nothing, with a request waiting, before it is compared.
	suspectAfter = 750 * time.Millisecond
	// A worker loses a comparison only if its probe takes probeFor, and grace longer than the other's.
	probeFor = 400 * time.Millisecond
	grace    = 100 * time.Millisecond
	// shunFor is how long a worker that lost a comparison is avoided, unless it serves meanwhile.
	shunFor = 5 * time.Second

	lookEvery = tick / 5
	// abandonTogether is how many requests leave a silent worker in one millisecond. Each may have a connection to close.
	abandonTogether = 8

	// wayBack is how long before it is due a request is given up, so that its refusal arrives in time.
	wayBack = 175 * time.Millisecond
	// lapse is longer than a worker that answers its health checks goes unheard.
	lapse = 550 * time.Millisecond
)

// Why a watch abandons its request.
var (
	ErrSilent  = errors.New("the worker stopped answering")
	ErrOverdue = errors.New("the worker didn't answer in time")
)

// A Probe reports whether a worker gets an answer about some tenant. If that comes from the writer, it calls [Worker.Served].
type Probe func(context.Context, *Worker) bool

// A Watch looks after one request at one worker.
type Watch struct {
	abandon   context.CancelCauseFunc
	worker    *Worker
	probe     Probe
	sent      time.Time
	clock     dueClock
	answering atomic.Bool
	lastPart  atomic.Int64 // how long after the request was sent
	ran       atomic.Int64
}

// Times are those of one request at one worker. Due is zero if it may take any time.
type Times struct{ Sent, Due time.Time }

// NextTick returns a channel that is closed before a request that is sent now needs a watch. All requests share its timer.
func (p *Picker) NextTick() <-chan struct{} {
	if next := p.nextTick.Load(); next != nil {
		return *next
	}
	next := make(chan struct{})
	p.nextTick.Store(&next)
	time.AfterFunc(tick, func() { p.nextTick.Store(nil); close(next) })
	return next
}

// Watch returns a context that ends if the worker stops answering, or if another passes the probe while it can't. It also
// ends just before the request is due, unless only its SQL can be keeping it. probe may be nil.
func (w *Worker) Watch(ctx context.Context, probe Probe, times Times) (context.Context, *Watch) {
	ctx, abandon := context.WithCancelCause(ctx)
	watch := &Watch{abandon: abandon, worker: w, probe: probe, sent: times.Sent, clock: dueClock{due: times.Due}}
	w.watches.add(watch)
	return ctx, watch
}

// watches are those of one worker. One timer looks after them all. A paused worker may hold thousands of requests,
// and with a goroutine for each, other workers' requests would queue behind them for the cores and for the table of health.
type watches struct {
	mu      sync.Mutex
	all     map[*Watch]struct{}
	looking bool
}

func (ws *watches) add(watch *Watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if !ws.looking {
		ws.all, ws.looking = map[*Watch]struct{}{}, true
		time.AfterFunc(lookEvery, ws.look)
	}
	ws.all[watch] = struct{}{}
}

func (ws *watches) remove(watch *Watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.all, watch)
}

// look comes again for as long as any watch is left. Requests leave in the order in which they are due, and only those that have time are paced.
func (ws *watches) look() {
	ws.mu.Lock()
	all := slices.AppendSeq(make([]*Watch, 0, len(ws.all)), maps.Keys(ws.all))
	ws.looking = len(all) > 0
	ws.mu.Unlock()
	slices.SortFunc(all, func(a, b *Watch) int { return a.due().Compare(b.due()) })
	abandoned, rested := 0, time.Duration(0)
	for _, watch := range all {
		why := watch.look()
		if why == nil {
			continue
		}
		ws.remove(watch)
		watch.abandon(why)
		if abandoned++; abandoned%abandonTogether == 0 && errors.Is(why, ErrSilent) && time.Until(watch.due()) > wayBack {
			time.Sleep(time.Millisecond)
			if rested += time.Millisecond; rested == lookEvery {
				break // those that it has passed need their next look
			}
		}
	}
	if len(all) > 0 {
		time.AfterFunc(lookEvery-rested, ws.look)
	}
}

// due returns when the request is due, or would be if it had been promised a time.
func (w *Watch) due() time.Time { return cmp.Or(w.clock.due, w.sent.Add(timing.Promise)) }

// look returns any reason to abandon the request.
func (w *Watch) look() error {
	at, waited, awaited := w.worker, time.Since(w.sent), !w.answering.Load()
	if waited < tick {
		return nil
	}
	if !at.askingReady.Load() && at.suspect() {
		at.Doubt()
	}
	at.askAbout()
	w.clock.allow(w.Ran())
	switch {
	case at.silent(waited), awaited && w.probe != nil && at.cutOff(waited, w.probe):
		return ErrSilent
	case awaited && w.clock.overdue(at, waited), w.stopped(waited):
		return ErrOverdue
	}
	return nil
}

// stopped says whether an answer is due, and both it and its worker have fallen silent half-way.
func (w *Watch) stopped(waited time.Duration) bool {
	const still = 2 * timing.Silence
	last := time.Duration(w.lastPart.Load())
	return last != 0 && !w.clock.due.IsZero() && time.Until(w.clock.due) <= wayBack && min(waited-last, w.worker.news().Heard) >= still
}

// A dueClock tells a request that is still waiting when it is due from one whose SQL is running. A worker
// refuses a request that it has held for too long. So the SQL is running if the worker got the request
// at once, hasn't lost it in a reboot, and has been heard since that hold ended.
type dueClock struct {
	due    time.Time     // zero once that is settled
	ran    time.Duration // that due allows for
	lapsed lapsed
}

// allow puts the due time off by as long as the SQL is known to have run.
func (c *dueClock) allow(ran time.Duration) {
	if !c.due.IsZero() {
		c.due, c.ran = c.due.Add(ran-c.ran), ran
	}
}

// lapsed is the worst that a request has seen of its worker's silences.
type lapsed int

const (
	never   lapsed = iota
	later          // after the worker had the request
	atFirst        // so it may have got the request late
)

func (c *dueClock) overdue(w *Worker, waited time.Duration) bool {
	heard := w.news().Heard
	switch {
	case min(waited, heard) < lapse:
	case heard >= waited:
		c.lapsed = atFirst
	case c.lapsed == never:
		c.lapsed = later
	}
	if c.due.IsZero() || time.Until(c.due) > wayBack {
		return false
	}
	c.due = time.Time{}
	return heard >= lapse || c.lapsed == atFirst || c.lapsed == later && w.mayHaveRebooted(waited)
}

// Answering notes that the answer has begun, so that no other worker could take the request on.
func (w *Watch) Answering() { w.answering.Store(true) }

// Arriving is Answering for each part of an answer that is read as fast as it comes.
func (w *Watch) Arriving() {
	w.Answering()
	w.lastPart.Store(int64(time.Since(w.sent)))
}

// Running notes the worker's report of how long the request's SQL has run.
func (w *Watch) Running(ran time.Duration) { w.ran.Store(int64(max(ran, w.Ran()))) }

// Ran returns the longest such time.
func (w *Watch) Ran() time.Duration { return time.Duration(w.ran.Load()) }

// Stop ends the watch, and its context.
func (w *Watch) Stop() {
	w.worker.watches.remove(w)
	w.abandon(nil)
}

// suspect reports whether a slow request is reason enough to ask about its worker now.
func (w *Worker) suspect() bool {
	return w.news().Shedding >= health.ClientSilence && w.picker.suspicions.Allow()
}

// silent reports whether a request that has waited so long should leave a worker that says nothing.
func (w *Worker) silent(waited time.Duration) bool {
	if w.news().Heard < tick {
		return false
	}
	w.check()
	p := w.picker
	if p.health.Quiet(p.now()) >= tick {
		p.other(w).check()
	}
	return p.health.Leave(w.URL, waited, p.now())
}

// cutOff reports whether a request that has waited so long should leave a worker that clients reach,
// but that doesn't reach the rest of its cluster, or has been found to crawl meanwhile.
func (w *Worker) cutOff(waited time.Duration, probe Probe) bool {
	news := w.news()
	if news.Crawled < waited {
		return true
	}
	if news.Served < suspectAfter {
		return false
	}
	if news.Failed < waited {
		return true
	}
	if waited >= suspectAfter && news.Heard < 2*tick && !w.comparing.Load() && w.suspect() && w.comparing.CompareAndSwap(false, true) {
		go w.compare(probe)
	}
	return false
}

// compare runs the probe on w and on another worker. If the tenant is down for both, neither is to blame.
func (w *Worker) compare(probe Probe) {
	defer time.AfterFunc(tick, func() { w.comparing.Store(false) })
	if w.picker.other(w) == w {
		return
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), checkFor)
	defer cancel()
	go func() {
		if probe(ctx, w) {
			cancel()
		}
	}()
	if !w.anotherPasses(ctx, probe) {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(max(grace, probeFor-time.Since(start))):
		if w.news().Served >= suspectAfter {
			w.picker.health.CallFailed(w.URL, w.picker.now())
		}
	}
}

// anotherPasses says whether some other worker passes the probe. The first may be cut off with w, as on one
// machine, so a few more are asked while none has answered.
func (w *Worker) anotherPasses(ctx context.Context, probe Probe) bool {
	const most = 3
	asked, verdicts := []*Worker{w}, make(chan bool, most)
	for other := w.picker.other(w); ; {
		if other != nil && len(asked) <= most {
			asked = append(asked, other)
			go func(other *Worker) { verdicts <- probe(ctx, other) }(other)
		}
		select {
		case passed := <-verdicts:
			return passed
		case <-time.After(suspectAfter):
			other = w.picker.find(func(o *Worker) bool { return !slices.Contains(asked, o) && o.usable() })
		}
	}
}
