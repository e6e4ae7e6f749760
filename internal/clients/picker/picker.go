// Package picker chooses the worker that a client sends a request to, and notices one that has
// stopped answering.
//
// A paused or cut-off worker keeps its connections open, and a long query is just as silent. So a
// slow request is given up only if its worker answers nothing at all, not even a health check,
// while another worker does. When the whole cluster is slow, or the client is, requests stay where
// they are: sending them again on new connections would make it slower still.
//
// A worker that has lost only its cluster still answers health checks. It is left once another
// worker reaches the waiting request's tenant, and it doesn't. One that crawls is left on another worker's word.
package picker

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

const (
	tick     = timing.Heartbeat // between health checks of a quiet worker
	checkFor = 5 * time.Second
	// A worker that stays unready is asked again after twice as long each time, up to maxReadyPause.
	readyPause    = 2 * tick
	maxReadyPause = 4 * time.Second
	suspicionRate = 50 // a second
	// quickDraws is how many workers are tried at random before all are looked at.
	quickDraws = 4
)

// A Picker knows a cluster's workers, and which of them to avoid.
type Picker struct {
	checks *http.Client // keeps a connection to each worker, apart from the busy ones
	given  []*Worker
	secure bool     // all of those have TLS, so no token goes to a writer without it
	known  sync.Map // by URL: the given workers, and the writers that answers have named
	health *health.Table
	epoch  time.Time
	// suspicions bounds the questions that slow requests lead to. A failure needs few, and a slow fleet would get most.
	suspicions *rate.Limiter
	inquiries  *rate.Limiter // likewise those that go to another worker

	nextTick atomic.Pointer[chan struct{}]
}

// A Dial makes a connection, as [net.Dialer.DialContext] does. Nil stands for that.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// New returns a Picker over at least one URL.
func New(urls []string, config *tls.Config, dial Dial) *Picker {
	p := &Picker{checks: &http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: config, IdleConnTimeout: time.Minute}}}
	p.health, p.epoch = health.New("", nil), time.Now()
	p.suspicions, p.inquiries = rate.NewLimiter(suspicionRate, suspicionRate), rate.NewLimiter(suspicionRate, suspicionRate)
	for _, url := range urls {
		p.given = append(p.given, p.Worker(url))
	}
	p.secure = !slices.ContainsFunc(urls, lacksTLS)
	return p
}

func lacksTLS(url string) bool {
	scheme, _, _ := strings.Cut(url, ":")
	return !strings.EqualFold(scheme, "https")
}

func (p *Picker) now() time.Duration { return time.Since(p.epoch) }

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

// Permits says whether tokens may go to a URL that an answer has named.
func (p *Picker) Permits(url string) bool { return url != "" && (!p.secure || !lacksTLS(url)) }

// Pick returns the worker at preferred, unless that is empty, gives up TLS, has failed or isn't ready. Then it returns one of
// the given workers at random, or else a writer that an answer has named, and a failed one only if
// they all have.
func (p *Picker) Pick(preferred string) *Worker {
	if p.Permits(preferred) {
		if w := p.Worker(preferred); w.usable() {
			return w
		}
	}
	return p.other(nil)
}

// Survivor is Pick for a request whose last worker gave no answer. Others may have failed with that one, as on
// a lost machine, and each would cost as long again. So it prefers a worker that has been heard since.
func (p *Picker) Survivor() *Worker {
	if w := p.find((*Worker).Survives); w != nil {
		return w
	}
	return p.other(nil)
}

// HasOtherThan says whether any of the given workers is not among those.
func (p *Picker) HasOtherThan(those []*Worker) bool {
	return slices.ContainsFunc(p.given, func(w *Worker) bool { return !slices.Contains(those, w) })
}

// GivenInsteadOf returns one of the given workers that is fit for requests. It returns nil if none is, or if w was given itself.
func (p *Picker) GivenInsteadOf(w *Worker) *Worker {
	if slices.Contains(p.given, w) {
		return nil
	}
	return p.find(func(o *Worker) bool { return slices.Contains(p.given, o) && o.usable() })
}

// other is Pick with no preference, for a worker other than not if there is one.
func (p *Picker) other(not *Worker) *Worker {
	if w := p.find(func(w *Worker) bool { return w != not && !w.checkHangs(timing.Probe) && w.usable() }); w != nil {
		return w
	}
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
	for p.health.Quiet(p.now()) >= health.ClientSilence {
		for _, known := range p.known.Range {
			known.(*Worker).check()
		}
		if !ctxtime.Sleep(ctx, tick/5) {
			return false
		}
	}
	return true
}

// A Worker is one address that takes requests.
type Worker struct {
	URL string // without a trailing slash

	picker  *Picker
	watches watches

	// Each is set while such a question is under way, or has just ended.
	checking, comparing, askingReady, askingAbout atomic.Bool
	readyPause                                    time.Duration // after the last question; it belongs to whoever has set askingReady

	checkBegan atomic.Pointer[time.Time] // nil unless a health check is under way
	brokeAt    atomic.Pointer[time.Time] // when a question's connection last failed; nil if none has
}

func (w *Worker) news() health.News { return w.picker.health.News(w.URL, w.picker.now()) }

// Answered notes that the worker has sent something, even a refusal.
func (w *Worker) Answered() { w.picker.health.Heard(w.URL, w.picker.now()) }

// Served notes that the worker has brought an answer from a tenant's writer.
func (w *Worker) Served() { w.picker.health.Served(w.URL, w.picker.now()) }

// Shedding notes that the worker has refused a request for having too many. That explains its waits, so
// they lead to no questions that would add to its load.
func (w *Worker) Shedding() { w.picker.health.Shedding(w.URL, w.picker.now()) }

// Fail makes the Picker avoid the worker until it answers again.
func (w *Worker) Fail() { w.picker.health.Lost(w.URL, w.picker.now()) }

// Recovering says whether a queue for this worker is a failure's backlog, which will end, and not a flood's.
func (w *Worker) Recovering() bool {
	news := w.news()
	return news.Recovering && news.Shedding > 2*health.ClientSilence
}

// Survives says whether the worker is fit for requests, and has been heard lately.
func (w *Worker) Survives() bool { return w.news().Heard < health.Lately && w.usable() }

func (w *Worker) usable() bool {
	news := w.news()
	switch {
	case !news.Reachable:
		w.check()
	case news.Crawls:
		w.askAbout()
	case !news.Ready:
		w.Doubt()
	}
	return news.Reachable && news.Ready && !news.Crawls && news.Failed >= shunFor
}

// check starts a health check, unless one is under way or has just ended.
func (w *Worker) check() {
	if w.checking.Load() || !w.checking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer time.AfterFunc(tick, func() { w.checking.Store(false) })
		w.checkBegan.Store(new(time.Now()))
		defer w.checkBegan.Store(nil)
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
		if unready && !w.news().Ready {
			pause = min(2*w.readyPause, maxReadyPause)
		}
		w.picker.health.SetReady(w.URL, !unready)
		w.readyPause = pause
		time.AfterFunc(pause, func() { w.askingReady.Store(false) })
	}()
}

// askAbout has another worker asked whether this one crawls, at most once in a tick. It would itself be the last to say so.
func (w *Worker) askAbout() {
	p := w.picker
	if w.askingAbout.Load() || !w.askingAbout.CompareAndSwap(false, true) {
		return
	}
	go func() {
		pause := tick
		defer func() { time.AfterFunc(pause, func() { w.askingAbout.Store(false) }) }()
		if !p.inquiries.Allow() {
			return
		}
		crawls := false
		if other := p.find(func(o *Worker) bool { return o != w && !o.checkHangs(timing.Probe) && o.usable() }); other != nil {
			status := other.headWithin("/healthz?of="+url.QueryEscape(w.URL), tick)
			if status == 0 {
				return
			}
			crawls = status == http.StatusGone
		}
		if p.health.SetCrawls(w.URL, crawls, p.now()); crawls {
			pause = maxReadyPause
		}
	}()
}

// mayHaveRebooted says whether, within so long, a question has found its connection broken, or one still hangs.
// A worker that only stood still answers on the connections that it had.
func (w *Worker) mayHaveRebooted(within time.Duration) bool {
	broke := w.brokeAt.Load()
	return broke != nil && time.Since(*broke) < within || w.checkHangs(lapse)
}

// checkHangs says whether a health check has gone unanswered for so long.
func (w *Worker) checkHangs(long time.Duration) bool {
	began := w.checkBegan.Load()
	return began != nil && time.Since(*began) >= long
}

// head returns the status of a path, or 0 if there is no answer.
func (w *Worker) head(path string) int { return w.headWithin(path, checkFor) }

func (w *Worker) headWithin(path string, limit time.Duration) int {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var tries atomic.Int32 // net/http tries again by itself if a connection breaks
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { tries.Add(1) }})
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, w.URL+path, nil)
	if err != nil {
		return 0
	}
	resp, err := w.picker.checks.Do(req)
	if err != nil && (ctx.Err() == nil || limit == checkFor) || tries.Load() > 1 {
		w.brokeAt.Store(new(time.Now()))
	}
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}
