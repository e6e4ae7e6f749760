package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/lab/verify/history"
)

// The checker searches an episode's orders, so these keep the search short.
const (
	episodeOps     = 60
	episodeWorkers = 4
	openPerWorker  = 2
	mostUnknown    = 4 // after this many ops with an unknown outcome, no more start
)

// An origin is a tenant with an empty book, which never changes. Episodes start from copies of it.
type origin struct {
	tenant
	file []byte
}

func (w *Workload) createOrigins(ctx context.Context) error {
	for i := range w.Episodes {
		from := &origin{tenant: tenant{name: fmt.Sprint(w.prefix, "-origin-", i)}}
		if err := w.create(ctx, &from.tenant); err != nil {
			return err
		}
		r, err := w.persist(ctx, w.admin(http.MethodGet, "tenants/"+from.name+"/export", nil))
		if err != nil {
			return err
		}
		from.file = r.body
		w.origins = append(w.origins, from)
		if w.Disposable {
			if _, err := w.persist(ctx, w.upload("templates/"+from.name, from.file)); err != nil {
				return err
			}
		}
	}
	return nil
}

// An episode is the short life of one tenant name. See [history.Theme].
type episode struct {
	*Workload
	theme
	name    string
	from    *origin
	random  *rand.Rand
	ops     sync.WaitGroup
	unknown atomic.Int32

	mu      sync.Mutex
	minted  int
	bearers []bearer
	points  []history.Send // reads, each of which names a point in the tenant's history
}

// A bearer is a token that was made, and perhaps still works.
type bearer struct {
	*tenant
	number   int
	readOnly bool
}

// playEpisodes plays the themes in turn. Each episode starts while the last waits for its ending.
func (w *Workload) playEpisodes(from *origin, first int, random *rand.Rand) {
	for n := first; w.ctx.Err() == nil; n++ {
		e := &episode{Workload: w, theme: themes[n%len(themes)], from: from, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		e.name = fmt.Sprint(from.name, "-", e.theme.name, "-", n)
		if e.open() {
			e.play()
		}
		w.running.Go(e.close)
	}
}

func (e *episode) newOp(kind Kind, home Worker) *op {
	o := e.Workload.newOp(kind, &tenant{name: e.name, token: e.AdminToken}, home, e.random.Uint64())
	o.episode, o.Theme = e, e.theme.name
	return o
}

// act runs one op with the admin token, on any worker, and returns its last answer.
func (e *episode) act(kind Kind, steps func(*op)) (last history.Send) {
	o := e.newOp(kind, e.Workers[e.random.IntN(len(e.Workers))])
	o.run(steps, func() {})
	if len(o.Sends) > 0 {
		last = o.Sends[len(o.Sends)-1]
	}
	return last
}

// open creates the tenant and its first token, or gives up at the first trouble.
func (e *episode) open() bool {
	first := choice{kind: importing, run: (*op).importFile}
	if e.random.IntN(2) == 0 {
		first = choice{kind: templating, run: (*op).useTemplate}
	}
	if e.act(first.kind, first.run).Succeeded() && e.act(minting, (*op).mint).Succeeded() {
		return true
	}
	e.Pause(100 * time.Millisecond)
	return false
}

// play starts ops in bursts, so that many of them race.
func (e *episode) play() {
	free := make(chan Worker, episodeWorkers*openPerWorker)
	for _, i := range e.random.Perm(len(e.Workers))[:min(len(e.Workers), episodeWorkers)] {
		for range openPerWorker {
			free <- e.Workers[i]
		}
	}
	for range episodeOps {
		home := <-free
		if e.unknown.Load() >= mostUnknown || !e.Pause(time.Duration(max(0, e.random.IntN(240)-80))*time.Millisecond) {
			return
		}
		c := draw(e.random, e.choices, nil)
		o := e.newOp(c.kind, home)
		o.pickToken()
		o.vary()
		e.ops.Go(func() {
			o.run(c.run, func() {
				if n := len(o.Sends); n > 0 && o.Sends[n-1].Unknown() {
					e.unknown.Add(1)
				}
				free <- home
			})
		})
	}
}

// pickToken mostly picks one of the latest tokens, which may still work or have just ended.
func (o *op) pickToken() {
	e := o.episode
	e.mu.Lock()
	defer e.mu.Unlock()
	if o.random.IntN(100) >= e.adminPercent {
		b := e.bearers[max(0, len(e.bearers)-1-int(o.random.ExpFloat64()))]
		o.tenant, o.Token, o.ReadOnly = b.tenant, b.number, b.readOnly
	}
}

// close leaves the tenant alone for long enough that attempts stuck in the network can still harm it.
// It then reads it through storage, deletes it, and looks for it again.
func (e *episode) close() {
	e.ops.Wait()
	linger := func() { e.Pause(time.Duration(e.random.Int64N(int64(15 * time.Second)))) }
	linger()
	e.act(Sleep, (*op).sleep)
	e.persevere(auditing, (*op).audit)
	e.persevere(deleting, (*op).delete)
	linger()
	e.act(showing, (*op).show)
}

// persevere repeats an op until it has a verdict, or until well after the run has ended.
func (e *episode) persevere(kind Kind, steps func(*op)) {
	var lastChance time.Time
	for lastChance.IsZero() || time.Now().Before(lastChance) {
		s := e.act(kind, steps)
		if !s.Unknown() && !slices.Contains([]int{history.NotSent, http.StatusServiceUnavailable, http.StatusTooManyRequests}, s.Status) {
			return
		}
		if e.ctx.Err() != nil && lastChance.IsZero() {
			lastChance = time.Now().Add(giveUpAfter)
		}
		time.Sleep(500 * time.Millisecond)
	}
}
