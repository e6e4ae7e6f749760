package tenant

import (
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/pace"
	"paddock/internal/storage"
)

// stopWakes fills every worker's gate for wakes, until the turns end.
func (f *fleet) stopWakes() (turns []pace.Turn) {
	for _, w := range f.workers {
		w.arrivals.wakes = pace.NewGate(pace.Config{Limits: pace.Fixed(1)})
		turn, _ := w.arrivals.wakes.TryEnter()
		turns = append(turns, turn)
	}
	return turns
}

func selectOne(tenant string) *call.Request {
	return request(tenant, call.PipelineV2, pipeline("", true, "SELECT 1"))
}

func TestWakesThatWaitHoldUpNoOtherTenant(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("open")
	f.settle("open")
	must(f.workers[0].provisioner.Empty(t.Context(), "cold", nil))
	f.stopWakes()

	cold := selectOne("cold")
	cold.Patience = 300 * time.Millisecond
	if _, err := call.Wait(t.Context(), f.workers[0], cold); api.CodeOf(err) != api.Overloaded || call.AsRefusal(err).Shed {
		t.Errorf("the cold tenant got %v, and its client must not send open ones any less for that", err)
	}
	head := f.head("open")
	for _, w := range f.workers { // one of which has never heard of it
		if _, err := call.Wait(t.Context(), w, selectOne("open")); err != nil && call.AsRefusal(err).Route.Writer != head.Route().Writer {
			t.Errorf("at %s, the open tenant got %v", w.cfg.Node, err)
		}
	}
	f.kill(0)
	f.expect("open", "SELECT count(*) FROM t", "0")
	if f.head("open").Route().Writer == head.Route().Writer || !f.head("cold").Cold() {
		t.Error("the open tenant hasn't failed over, or the cold one has woken")
	}
}

func TestATenantsRequestsShareOneWake(t *testing.T) {
	f := newFleet(t, 3, Config{})
	w := f.workers[0]
	must(w.provisioner.Empty(t.Context(), "cold", nil))
	turns := f.stopWakes()
	var clients sync.WaitGroup
	defer clients.Wait()
	for range 20 {
		clients.Go(func() {
			if _, err := call.Wait(t.Context(), w, selectOne("cold")); err != nil {
				t.Error(err)
			}
		})
	}
	f.eventually("it waits", func() bool { return w.arrivals.wakes.Waiting() > 0 })
	time.Sleep(50 * time.Millisecond)
	if waiting := w.arrivals.wakes.Waiting(); waiting != 1 {
		t.Errorf("it has %d places in the queue", waiting)
	}
	turns[0].Leave()
}

func TestRequestsThatOnlyNeedDirectionsShareOneTurnAheadOfAFailoversCrowd(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("acme")
	route, second := f.head("acme").Route(), f.workers[1]
	if second.cfg.Node != route.Standbys[1] {
		second = f.workers[2]
	}
	f.eventually("it knows the route", func() bool { return second.replicator.Route("acme").Lease == route.Lease })
	gate := pace.NewGate(pace.Config{Limits: pace.Fixed(1)})
	second.arrivals.failovers = gate
	turn, _ := gate.TryEnter()
	gate.Queue(pace.Work{Rank: pace.Failover}, func(pace.Turn, bool) {}) // the crowd, which takes for ever
	const requests = 200
	refusals, stacks := make(chan error, requests), make([]byte, 8<<20)
	for range requests {
		second.Start(t.Context(), selectOne("acme"), func(_ call.Answer, err error) { refusals <- err })
	}
	f.eventually("they wait", func() bool {
		return gate.Waiting() == 2 && len(awaitsFirst.FindAll(stacks[:runtime.Stack(stacks, true)], -1)) >= requests-1
	})
	turn.Leave()
	for range requests {
		if err := <-refusals; err == nil || call.AsRefusal(err).Route.Writer != route.Writer {
			t.Fatalf("a request got %v", err)
		}
	}
}

var awaitsFirst = regexp.MustCompile(`\[select\]:\n\S+\(\*arrival\)\.admit\(`)

func TestAClientDoesNotWaitAsTheSweepThatCameFirstDoes(t *testing.T) {
	f := newFleet(t, 3, Config{})
	w := f.workers[0]
	must(w.provisioner.Empty(t.Context(), "cold", nil))
	turns := f.stopWakes()
	w.arrivals.wakes.Queue(pace.Work{}, func(pace.Turn, bool) {}) // the sweep's last tenant, which takes for ever
	w.Start(t.Context(), request("cold", call.Migrate, ""), func(call.Answer, error) {})
	f.eventually("the sweep waits", func() bool { return w.arrivals.wakes.Waiting() == 2 })
	answered := make(chan error, 1)
	w.Start(t.Context(), selectOne("cold"), func(_ call.Answer, err error) { answered <- err })
	f.eventually("the client has a place of its own", func() bool { return w.arrivals.wakes.Waiting() == 3 })
	turns[0].Leave()
	if err := <-answered; err != nil {
		t.Error(err)
	}
}

func TestAnOpenTenantLeavesTheWakesThoughTheFirstLookFails(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("open")
	f.settle("open")
	f.stopWakes()
	for _, w := range f.workers { // one of which has never heard of it
		f.storage.failsGlance.Store(true)
		if _, err := call.Wait(t.Context(), w, selectOne("open")); api.CodeOf(err) == api.Overloaded {
			t.Errorf("at %s, it got %v", w.cfg.Node, err)
		}
	}
}

// stranger returns a worker that is no member of the tenant's lease.
func (f *fleet) stranger(tenant string) *worker {
	route := f.head(tenant).Route()
	return f.workers[slices.IndexFunc(f.workers, func(w *worker) bool {
		return w.cfg.Node != route.Writer && !slices.Contains(route.Standbys, w.cfg.Node)
	})]
}

func TestNoOpenTenantIsRefusedAsAColdOne(t *testing.T) {
	for name, mislead := range map[string]func(f *fleet, w *worker, asleep storage.State, req *call.Request){
		"a store is behind": func(f *fleet, _ *worker, asleep storage.State, _ *call.Request) { f.storage.behind.Store(&asleep) },
		"it once slept here, and little time is left": func(_ *fleet, w *worker, _ storage.State, req *call.Request) {
			w.arrivals.slept.Put(req.Tenant, struct{}{})
			req.Patience = pace.MaxWait / 2
		},
		"the worker is full": func(f *fleet, w *worker, _ storage.State, _ *call.Request) {
			for _, name := range []string{"one", "two"} {
				must(w.provisioner.Empty(f.Context(), name, nil))
				must(w.Serve(f.Context(), selectOne(name)))
				w.lookup(name).life.work() // so it keeps its place
			}
			f.eventually("it is full", func() bool { return !w.hasPlace() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4, Config{Crowded: func(open int) bool { return open >= 2 }})
			f.create("open")
			f.admin("open", call.Sleep, "")
			asleep := must(f.storage.Read(t.Context(), "open"))
			must(f.workers[0].Serve(t.Context(), selectOne("open")))
			f.settle("open")
			w, req := f.stranger("open"), selectOne("open")
			mislead(f, w, asleep, req)
			f.stopWakes()
			if _, err := w.Serve(t.Context(), req); err != nil && call.AsRefusal(err).Route.Writer != "w0" {
				t.Errorf("it got %v", err)
			}
		})
	}
}

func TestATenantThatIsBeingTakenOverIsNoWake(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	route := f.head("a").Route()
	heir := f.workers[slices.IndexFunc(f.workers, func(w *worker) bool { return w.cfg.Node == route.Standbys[0] })]
	f.stopWakes()
	heir.arrivals.looks = heir.arrivals.wakes // as when thousands of wakes' heads are to be read first
	f.storage.heads.Lock()
	publish := sync.OnceFunc(f.storage.heads.Unlock)
	defer publish()
	f.kill(0)
	go func() { _, _ = heir.replicator.Open(t.Context(), "a") }()
	f.eventually("it has fenced its replica", func() bool {
		return must(f.storage.Read(t.Context(), "a")).Promised > route.Lease && heir.replicator.Route("a").Writer == ""
	})
	answered := make(chan error, 1)
	heir.Start(t.Context(), selectOne("a"), func(_ call.Answer, err error) { answered <- err })
	f.eventually("the request is at a gate", func() bool { return heir.arrivals.wakes.Waiting()+heir.arrivals.failovers.Busiest() > 0 })
	publish()
	if err := <-answered; api.CodeOf(err) == api.Overloaded {
		t.Error(err)
	}
}
