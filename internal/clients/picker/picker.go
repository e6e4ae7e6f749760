// Package picker chooses the worker that a client sends a request to, and notices one that has
// stopped answering.
//
// A paused or cut-off worker keeps its connections open, and a long query is just as silent. So a
// slow request is given up only if its worker answers nothing at all, not even a health check,
// while another worker does. When the whole cluster is slow, or the client is, requests stay where
// they are: sending them again on new connections would make it slower still.
//
// A worker that has lost only its cluster still answers health checks. It is left once another
// worker reaches the waiting request's tenant, and it doesn't.
package picker

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	tick     = 250 * time.Millisecond  // between health checks of a quiet worker
	silence  = 1250 * time.Millisecond // after which a worker is left for one that answers
	patience = 15 * time.Second        // after which it is left even if none does
	checkFor = 5 * time.Second
	// A worker that stays unready is asked again after twice as long each time, up to maxReadyPause.
	readyPause    = 2 * tick
	maxReadyPause = 4 * time.Second
	suspicionRate = 50 // a second
	// quickDraws is how many workers are tried at random before all are looked at.
	quickDraws = 4
)

var epoch = time.Now()

// A moment is a time that goroutines share.
type moment struct{ sinceEpoch atomic.Int64 }

func (m *moment) set() { m.sinceEpoch.Store(int64(time.Since(epoch))) }

func (m *moment) clear() { m.sinceEpoch.Store(0) }

func (m *moment) within(d time.Duration) bool {
	at := time.Duration(m.sinceEpoch.Load())
	return at != 0 && time.Since(epoch)-at < d
}

// A Picker knows a cluster's workers, and which of them to avoid.
type Picker struct {
	checks *http.Client // keeps a connection to each worker, apart from the busy ones
	given  []*Worker
	known  sync.Map // by URL: the given workers, and the writers that answers have named
	heard  moment   // from any worker
	// suspicions bounds the questions that slow requests lead to. A failure needs few, and a slow fleet would get most.
	suspicions *rate.Limiter
	woke       moment // when one was heard after all had been silent
}

// New returns a Picker over at least one URL.
func New(urls []string, config *tls.Config) *Picker {
	p := &Picker{checks: &http.Client{Transport: &http.Transport{TLSClientConfig: config, IdleConnTimeout: time.Minute}}}
	p.suspicions = rate.NewLimiter(suspicionRate, suspicionRate)
	for _, url := range urls {
		p.given = append(p.given, p.Worker(url))
	}
	return p
}

// Close closes the connections of the health checks.
func (p *Picker) Close() { p.checks.CloseIdleConnections() }

// Worker returns the worker at url, whatever its health.
func (p *Picker) Worker(url string) *Worker {
	url = strings.TrimSuffix(url, "/")
	w, ok := p.known.Load(url)
	if !ok {
		w, _ = p.known.LoadOrStore(url, &Worker{URL: url, picker: p})
	}
	return w.(*Worker)
}

// Pick returns the worker at preferred, unless that is empty, has failed or isn't ready. Then it returns one of
// the given workers at random, or else a writer that an answer has named, and a failed one only if
// they all have.
func (p *Picker) Pick(preferred string) *Worker {
	if preferred != "" {
		if w := p.Worker(preferred); w.usable() {
			return w
		}
	}
	return p.other(nil)
}

// Survivor is Pick for a request whose last worker gave no answer. Others may have failed with that one, as on
// a lost machine, and each would cost as long again. So it prefers a worker that has been heard since.
func (p *Picker) Survivor() *Worker {
	if w := p.find(func(w *Worker) bool { return w.heard.within(silence-tick) && w.usable() }); w != nil {
		return w
	}
	return p.other(nil)
}

// other is Pick with no preference, for a worker other than not if there is one.
func (p *Picker) other(not *Worker) *Worker {
	return cmp.Or(p.find(func(w *Worker) bool { return w != not && w.usable() }), p.given[rand.IntN(len(p.given))])
}

// find returns one of the given workers that suit, or else of the named ones, or else nil. Each is as likely
// as another: the unfit often stand in a row, and their shares must not all go to the next.
func (p *Picker) find(suits func(*Worker) bool) *Worker {
	for range quickDraws {
		if w := p.given[rand.IntN(len(p.given))]; suits(w) {
			return w
		}
	}
	fit := slices.DeleteFunc(slices.Clone(p.given), func(w *Worker) bool { return !suits(w) })
	if len(fit) == 0 {
		for _, known := range p.known.Range {
			if w := known.(*Worker); suits(w) {
				fit = append(fit, w)
			}
		}
	}
	if len(fit) == 0 {
		return nil
	}
	return fit[rand.IntN(len(fit))]
}

// Reachable reports whether any worker answers. Unless one has lately, it asks them, until ctx ends.
func (p *Picker) Reachable(ctx context.Context) bool {
	for !p.heard.within(silence) {
		for _, known := range p.known.Range {
			known.(*Worker).check()
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(tick / 5):
		}
	}
	return true
}

// A Worker is one address that takes requests.
type Worker struct {
	URL string // without a trailing slash

	picker    *Picker
	heard     moment
	served    moment
	left      moment // by a request, for its silence
	shedding  moment
	outrun    moment // another worker passed a probe that this one didn't
	failed    atomic.Bool
	checking  atomic.Bool
	comparing atomic.Bool

	unready     atomic.Bool // it fails /readyz
	askingReady atomic.Bool
	readyPause  time.Duration // after the last question; it belongs to whoever has set askingReady
}

// Answered notes that the worker has sent something, even a refusal.
func (w *Worker) Answered() {
	w.heard.set()
	if !w.picker.heard.within(silence - tick) {
		w.picker.woke.set()
	}
	w.picker.heard.set()
	w.failed.Store(false)
}

// Served notes that the worker has brought an answer from a tenant's writer.
func (w *Worker) Served() {
	w.served.set()
	w.outrun.clear()
}

// Shedding notes that the worker has refused a request for having too many. That explains its waits, so
// they lead to no questions that would add to its load.
func (w *Worker) Shedding() { w.shedding.set() }

// Fail makes the Picker avoid the worker until it answers again.
func (w *Worker) Fail() { w.failed.Store(true) }

func (w *Worker) usable() bool {
	if w.failed.Load() {
		w.check()
		return false
	}
	if w.unready.Load() {
		w.Doubt()
		return false
	}
	return !w.outrun.within(shunFor)
}

// check starts a health check, unless one is under way or has just ended.
func (w *Worker) check() {
	if w.checking.Load() || !w.checking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer time.AfterFunc(tick, func() { w.checking.Store(false) })
		if w.head("/healthz") != 0 {
			w.Answered()
		}
	}()
}

// Doubt has the worker asked whether it is ready, at most twice a second. One that is slow or draining
// gives all its tenants away, and it would cost a request to each to learn that.
func (w *Worker) Doubt() {
	if w.askingReady.Load() || !w.askingReady.CompareAndSwap(false, true) {
		return
	}
	go func() {
		unready, pause := w.head("/readyz") == http.StatusServiceUnavailable, readyPause
		if unready && w.unready.Load() {
			pause = min(2*w.readyPause, maxReadyPause)
		}
		w.unready.Store(unready)
		w.readyPause = pause
		time.AfterFunc(pause, func() { w.askingReady.Store(false) })
	}()
}

// head returns the status of a path, or 0 if there is no answer.
func (w *Worker) head(path string) int {
	ctx, cancel := context.WithTimeout(context.Background(), checkFor)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, w.URL+path, nil)
	if err != nil {
		return 0
	}
	resp, err := w.picker.checks.Do(req)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}
