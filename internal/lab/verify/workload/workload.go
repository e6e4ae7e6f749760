// Package workload plays a cluster's clients, and records all that they send and get. It speaks
// HTTP and Hrana by itself, so that it shares no mistake with the system under test.
package workload

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/lab/verify/history"
)

// A Worker is a node that clients can talk to.
type Worker struct{ Name, URL string }

// Config says whom the clients talk to, and where they record it.
type Config struct {
	URL        string // of any worker
	Proxy      string // if set, the URL of a proxy, to which all SQL goes in place of a worker
	SomeProxy  bool   // only one send in four goes there
	TimedProxy string // if set, the ops that have a clock go through this proxy in place of that one
	AdminToken string
	Tenants    int
	LargeMB    int64   // the first tenant also has so much of indexed payments, the second half of it, and the third a third
	Episodes   int     // how many are played at a time, beside the tenants' traffic
	Disposable bool    // the cluster is, so the run may add migrations and templates, which never go away
	Concurrent bool    // the lasting tenants get the setting of that name
	Backups    Backups // none if zero
	SameClock  bool    // the cluster runs on this machine
	Seed       uint64
	History    *history.Recorder
}

// Traffic describes the clients that keep a cluster busy.
type Traffic struct {
	Rate    int      // ops per second at most, over all clients
	Clients int      // per worker
	Only    []Kind   // empty means every kind
	Via     []string // the workers that have clients; empty means all
}

// A Workload is a set of tenants and their clients.
type Workload struct {
	Config
	Workers    []Worker
	http       *http.Client
	prefix     string // of the names of this run's tenants and migrations
	tenants    []*tenant
	origins    []*origin
	followers  []*follower
	consumers  []*consumer
	freedNames chan string // of copies that were deleted
	lastID     atomic.Uint64
	links      sync.Map // a *link for each Worker
	sockets    sync.Map // a *socket for each socketKey

	ctx     context.Context // ends when no more ops should start
	stop    context.CancelFunc
	running sync.WaitGroup
	sends   atomic.Uint64 // that could have gone through the proxy
}

type tenant struct {
	name, token string
	keys        atomic.Uint64
	transacting sync.Mutex
}

// New finds the workers and creates the tenants, under names that no earlier run has used.
func New(ctx context.Context, c Config) (*Workload, error) {
	// Keep idle connections for less time than a server would, so that none closes under a request.
	transport := &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 5 * time.Second}
	w := &Workload{Config: c, freedNames: make(chan string, 16), http: &http.Client{Transport: transport}}
	w.prefix = fmt.Sprintf("verify-%08x", rand.Uint32())
	for _, prepare := range []func(context.Context) error{w.findWorkers, w.addFirstMigration, w.createTenants, w.addPayments, w.makeConcurrent, w.createOrigins, w.findCursors} {
		if err := prepare(ctx); err != nil {
			return nil, err
		}
	}
	w.ctx, w.stop = context.WithCancel(ctx)
	return w, nil
}

// Start starts clients, which go on until [Workload.Stop].
func (w *Workload) Start(t Traffic) {
	workers := slices.DeleteFunc(slices.Clone(w.Workers), func(x Worker) bool {
		return len(t.Via) > 0 && !slices.Contains(t.Via, x.Name)
	})
	clients := t.Clients * len(workers)
	choices := kinds
	if len(t.Only) > 0 {
		choices = slices.Concat(kinds, namedKinds)
	}
	if slices.Contains(t.Only, RevokedTransaction) {
		w.UseAdminToken()
	}
	gap := time.Duration(clients) * time.Second / time.Duration(t.Rate)
	for i := range clients {
		random := rand.New(rand.NewPCG(w.Seed, uint64(i)))
		w.running.Go(func() { w.client(workers[i%len(workers)], random, gap, choices, t.Only, false) })
	}

	// These draw from streams of their own, so a seed gives the clients above the same ops with them or without.
	stream := func(n int) *rand.Rand { return rand.New(rand.NewPCG(w.Seed, 1<<32+uint64(n))) }
	// The clients above have no clock. As many again have one, and send only their share of transactions.
	if timed := among(among(choices, t.Only), timedKinds); len(timed) > 0 {
		gap := gap * time.Duration(weight(among(choices, t.Only))) / time.Duration(weight(timed))
		for i := range clients {
			w.running.Go(func() { w.client(workers[i%len(workers)], stream(1<<20+i), gap, timed, nil, true) })
		}
	}
	for i, from := range w.origins {
		w.running.Go(func() { w.playEpisodes(from, i, stream(i)) })
	}
	if w.Disposable {
		w.running.Go(func() { w.migrate(stream(-1)) })
	}
	if w.Backups.Dir != "" {
		w.running.Go(func() { w.backUp(stream(-1 << 16)) })
	}
	if w.Episodes > 0 {
		for i, home := range workers {
			w.running.Go(func() { w.client(home, stream(-2-i), watchGap, watching, nil, false) })
		}
		w.running.Go(func() { w.workAcross(stream(-1 << 17)) })
		if w.SameClock { // a cluster that was joined may have millions of heads to go over
			w.startConsumers()
		}
		for _, f := range w.followers {
			w.running.Go(func() { w.follow(f) })
		}
	}
}

// client runs one op after another, but doesn't wait long for any. So a worker that is paused or
// cut off keeps getting requests, also after its tenants have moved on without it.
func (w *Workload) client(home Worker, random *rand.Rand, gap time.Duration, choices []choice, only []Kind, timed bool) {
	const attention = 250 * time.Millisecond
	for w.ctx.Err() == nil {
		start, done := time.Now(), make(chan bool, 1)
		c := draw(random, choices, only)
		o := w.newOp(c.kind, w.drawTenant(random), home, random.Uint64())
		o.vary()
		o.timed = timed
		w.running.Go(func() { o.run(c.run, func() { done <- len(o.Sends) == 0 || o.Sends[0].Status != history.NotSent }) })
		select {
		case connected := <-done:
			if !connected {
				w.Pause(attention)
			}
		case <-time.After(attention):
		}
		w.Pause(gap - time.Since(start))
	}
}

// among returns the choices of those kinds, or all for none.
func among(choices []choice, kinds []Kind) []choice {
	return slices.DeleteFunc(slices.Clone(choices), func(c choice) bool { return len(kinds) > 0 && !slices.Contains(kinds, c.kind) })
}

func weight(choices []choice) (sum int) {
	for _, c := range choices {
		sum += c.weight
	}
	return sum
}

func draw(random *rand.Rand, choices []choice, only []Kind) choice {
	var drawn choice
	total := 0
	for _, k := range choices {
		if len(only) == 0 || slices.Contains(only, k.kind) {
			total += k.weight
			if random.IntN(total) < k.weight {
				drawn = k
			}
		}
	}
	return drawn
}

// drawTenant favours the first tenants. The last third wake for one second in five, and so go cold.
func (w *Workload) drawTenant(random *rand.Rand) *tenant {
	for {
		n := len(w.tenants)
		i := int(float64(n) * math.Pow(random.Float64(), 2))
		if i < n-n/3 || (int(w.History.Now()/time.Second)+i)%5 == 0 {
			return w.tenants[i]
		}
	}
}

func (w *Workload) newOp(kind Kind, t *tenant, home Worker, seed uint64) *op {
	return &op{
		Op:       history.Op{ID: w.lastID.Add(1), Tenant: t.name, Kind: string(kind)},
		Workload: w, tenant: t, home: home, random: rand.New(rand.NewPCG(seed, 0)),
	}
}

// run runs and records the op. It calls done when its client may move on.
func (o *op) run(steps func(*op), done func()) {
	steps(o)
	done()
	if o.later != nil {
		o.Pause(time.Duration(o.random.Int64N(int64(8 * time.Second))))
		o.later()
	}
	if len(o.Sends) > 0 {
		o.History.Op(o.Op)
	}
}

// Pause sleeps, and returns false early if the workload stops.
func (w *Workload) Pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-w.ctx.Done():
		return false
	}
}

// Stop starts no more ops, and returns when every op has ended.
func (w *Workload) Stop() {
	w.stop()
	w.running.Wait()
	w.closeSockets()
}
