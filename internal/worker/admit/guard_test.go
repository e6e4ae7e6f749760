package admit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/pace"
	"paddock/internal/base/sqlcall"
)

// A server answers one request a millisecond, in order. Those of the tenants "held…" wait 3 s for something else.
type server struct {
	call.Server
	delay   time.Duration // of every answer
	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration // that its queue has been
}

func (s *server) Start(_ context.Context, req *call.Request, done func(call.Answer, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := 3 * time.Second
	if !strings.HasPrefix(req.Tenant, "held") {
		wait = max(0, time.Until(s.freeAt)) + time.Millisecond
		s.freeAt, s.longest = time.Now().Add(wait), max(s.longest, wait)
	}
	time.AfterFunc(wait+s.delay, func() { done(call.Answer{}, nil) })
}

func newGuard(s *server) *Guard {
	t := NewThrottle(50, newTestHealth(), idleCores)
	return &Guard{Next: s, Throttle: t, Gate: t.Receiving, HeldGate: t.Searching}
}

// An outcomes is what became of some tenants' requests.
type outcomes struct {
	sync.Mutex
	served, refused int
	longest         time.Duration
}

// offer sends so many requests a second for five seconds, each for one of some tenants.
func offer(clients *sync.WaitGroup, g *Guard, prefix string, tenants, rate int, op call.Op) *outcomes {
	o, random := new(outcomes), rand.New(rand.NewPCG(1, uint64(rate)))
	clients.Go(func() {
		for range 5 * rate {
			time.Sleep(time.Second / time.Duration(rate))
			start := time.Now()
			clients.Add(1)
			g.Start(context.Background(), &call.Request{Tenant: fmt.Sprint(prefix, random.IntN(tenants)), Op: op}, func(_ call.Answer, err error) {
				defer clients.Done()
				o.Lock()
				defer o.Unlock()
				o.longest = max(o.longest, time.Since(start))
				if err == nil {
					o.served++
				} else if api.CodeOf(err) == api.Overloaded {
					o.refused++
				}
			})
		}
	})
	return o
}

func TestOverloadKeepsGoodputAndServesLightTenants(t *testing.T) {
	for _, times := range []int{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			var clients sync.WaitGroup
			s := new(server)
			g := newGuard(s)
			g.Patience = 9 * time.Second
			heavy := offer(&clients, g, "heavy", 20, times*1000, call.PipelineV2)
			time.Sleep(time.Second)
			s.mu.Lock()
			if s.longest > 700*time.Millisecond {
				t.Errorf("at %d times, the queue behind the gate grew to %v", times, s.longest)
			}
			s.longest = 0
			s.mu.Unlock()
			light, admin := offer(&clients, g, "light", 20, 50, call.PipelineV2), offer(&clients, g, "heavy", 1, 10, call.Move)
			clients.Wait()
			if heavy.served < 4500 || heavy.served+heavy.refused != 5000*times || heavy.longest > 6*time.Second {
				t.Errorf("at %d times, heavy tenants: %+v", times, heavy)
			}
			if light.served != 250 || admin.served != 50 || light.longest > 150*time.Millisecond {
				t.Errorf("at %d times, light tenants: %+v, and administration: %+v", times, light, admin)
			}
			time.Sleep(time.Second)
		})
	}
}

// As in a failover, or when many reports run.
func TestHeldRequestsDoNotCloseTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clients sync.WaitGroup
		g := newGuard(new(server))
		held, others := offer(&clients, g, "held", 1000, 2000, call.PipelineV2), offer(&clients, g, "other", 100, 200, call.PipelineV2)
		clients.Wait()
		if held.refused > 0 || others.refused > 0 || others.longest > 10*time.Millisecond {
			t.Errorf("held: %+v, others: %+v", held, others)
		}
	})
}

// A failover's work makes everything slow, so that its requests no longer stand out by their age.
func TestRequestsKnownToBeHeldLeaveThePlacesToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clients sync.WaitGroup
		g := newGuard(&server{delay: 100 * time.Millisecond})
		g.Held = func(tenant string) bool { return strings.HasPrefix(tenant, "held") }
		held, others := offer(&clients, g, "held", 5000, 2000, call.PipelineV2), offer(&clients, g, "other", 100, 100, call.PipelineV2)
		clients.Wait()
		if held.refused > 0 || others.refused > 0 || others.longest > 400*time.Millisecond {
			t.Errorf("held: %+v, others: %+v", held, others)
		}
	})
}

// After a failover, more tenants than the gate has places each send a request, and all is slow for a while.
func TestABurstIsHeldAndNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clients sync.WaitGroup
		g := newGuard(&server{freeAt: time.Now().Add(time.Second)})
		burst := offer(&clients, g, "tenant", 5000, 700, call.PipelineV2)
		clients.Wait()
		if burst.served != 5*700 {
			t.Errorf("%+v", burst)
		}
	})
}

func TestALargeBodyIsChargedUntilItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		g.Bodies = NewPool("test", 4<<20)
		send := func(tenant string, size int) (err error) {
			g.Start(t.Context(), &call.Request{Tenant: tenant, Op: call.Cursor, Body: make([]byte, size)}, func(_ call.Answer, refusal error) {
				if refusal != nil {
					err = refusal
				}
			})
			return err
		}
		if first, second := send("held", 20<<20), send("held", 20<<20); first != nil || api.CodeOf(second) != api.Overloaded {
			t.Errorf("two huge bodies: %v and %v", first, second)
		}
		if err := send("neighbour", 1<<20); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
		if used := g.Bodies.Used(); used != 0 {
			t.Errorf("%d bytes are left", used)
		}
	})
}

// submit starts one request, and returns where its outcome will be.
func submit(g *Guard, req call.Request) chan error {
	outcome := make(chan error, 1)
	req.Op = call.PipelineV2
	g.Start(context.Background(), &req, func(_ call.Answer, err error) { outcome <- err })
	return outcome
}

// As when a burst fills a thin link: nothing ends, though every request so far has been quick.
func TestAQueueThatHasJustFormedLetsFewMoreIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(server)
		g := newGuard(s)
		submit(g, call.Request{Tenant: "first"})
		time.Sleep(10 * time.Millisecond)
		s.freeAt = time.Now().Add(time.Second)
		for range 1000 {
			submit(g, call.Request{Tenant: "heavy"})
		}
		time.Sleep(200 * time.Millisecond)
		if admitted := 1000 - g.Gate.Waiting(); admitted > 3*restingLimit/2 {
			t.Errorf("%d were let in, where the limit is %d", admitted, restingLimit)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestARequestIsRefusedWhenItsOwnPatienceEnds(t *testing.T) {
	for _, patience := range []time.Duration{100 * time.Millisecond, 1200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			g := newGuard(new(server))
			for range 1000 {
				submit(g, call.Request{Tenant: "held", Patience: 9 * patience})
			}
			start := time.Now()
			if err := <-submit(g, call.Request{Tenant: "held", Patience: patience}); err == nil || time.Since(start) > patience+200*time.Millisecond {
				t.Errorf("with a patience of %v, behind some that have more: %v after %v", patience, err, time.Since(start))
			}
			time.Sleep(10 * time.Second)
		})
	}
}

// Each round trip of a busy tenant's transaction would otherwise wait for the whole crowd, and all its other writes with it.
func TestATransactionThatHasTheWriteTurnPassesACrowdOfLightTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		for i := range 700 {
			submit(g, call.Request{Tenant: fmt.Sprint("light", i)})
			submit(g, call.Request{Tenant: "busy"})
		}
		for trip := range 3 {
			start := time.Now()
			if err := <-submit(g, call.Request{Tenant: "busy", SQL: sqlcall.Header{Transaction: sqlcall.HoldsTurn}}); err != nil || time.Since(start) > 100*time.Millisecond {
				t.Errorf("round trip %d got %v after %v", trip, err, time.Since(start))
			}
		}
		time.Sleep(10 * time.Second)
	})
}

// A baton isn't checked before the gate, so any request can claim the turn.
func TestAFloodThatClaimsTheWriteTurnStarvesNoOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		var clients sync.WaitGroup
		light := offer(&clients, g, "light", 200, 100, call.PipelineV2)
		for range 50_000 {
			time.Sleep(200 * time.Microsecond)
			submit(g, call.Request{Tenant: "flood", SQL: sqlcall.Header{Transaction: sqlcall.HoldsTurn}})
		}
		if clients.Wait(); light.refused > 0 || light.longest > 200*time.Millisecond {
			t.Errorf("light tenants had %d requests served and %d refused, and waited up to %v", light.served, light.refused, light.longest)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestALightTenantIsNotShedToWarnItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		var heavy chan error
		for range 100 {
			heavy = submit(g, call.Request{Tenant: "held", Throttled: true})
		}
		g.Gate.Resize(1, time.Second, 1000)
		time.Sleep(10 * time.Millisecond)
		light := submit(g, call.Request{Tenant: "light", Throttled: true})
		if heavy, light := <-heavy, <-light; heavy == nil || light != nil {
			t.Errorf("the heavy tenant got %v, and the light one %v", heavy, light)
		}
		time.Sleep(10 * time.Second)
	})
}

// Their routes have outlived them, so nothing else says that they will be held.
func TestAStormOfSleepingTenantsLeavesThePlacesToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		g.RecentTenants = pace.NewRecentTenants(time.Minute)
		submit(g, call.Request{Tenant: "open"})
		time.Sleep(time.Second)
		for i := range 1000 {
			submit(g, call.Request{Tenant: fmt.Sprint("held", i)})
		}
		start := time.Now()
		if err := <-submit(g, call.Request{Tenant: "open"}); err != nil || time.Since(start) > time.Millisecond {
			t.Errorf("the open tenant got %v after %v", err, time.Since(start))
		}
		time.Sleep(10 * time.Second)
	})
}

// Or they would all commit at once when it opens, however slow the links are.
func TestAFloodForATenantThatIsOpeningStaysAtTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		g.Held, g.HeldGate = func(string) bool { return true }, nil
		for range 1000 {
			submit(g, call.Request{Tenant: "held"})
		}
		if passed := 1000 - g.Gate.Waiting(); passed > freeHeld+int(g.Gate.Size())+1 {
			t.Errorf("%d passed a gate of %v", passed, g.Gate.Size())
		}
		time.Sleep(10 * time.Second)
	})
}

// A page or a job seldom begins with just one request.
func TestSleepingTenantsThatEachSendSeveralRequestsHoldUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		g.RecentTenants = pace.NewRecentTenants(time.Minute)
		var clients sync.WaitGroup
		others := offer(&clients, g, "other", 20, 200, call.PipelineV2)
		time.Sleep(time.Second)
		for i := range 3 * 500 {
			submit(g, call.Request{Tenant: fmt.Sprint("held", i/3)})
			time.Sleep(100 * time.Microsecond)
		}
		clients.Wait()
		if others.refused > 0 || others.longest > 5*time.Millisecond {
			t.Errorf("the open tenants: %+v", others)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestAFailoversRequestsPassThoseOfSleepingTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuard(new(server))
		g.RecentTenants = pace.NewRecentTenants(time.Minute)
		g.Held = func(string) bool { return true }
		submit(g, call.Request{Tenant: "failed"})
		time.Sleep(time.Second)
		g.Throttle.health.CommitsQueue(0) // so the worker isn't calm
		for i := range 1000 {
			submit(g, call.Request{Tenant: fmt.Sprint("held", i)})
		}
		began, failed := time.Now(), submit(g, call.Request{Tenant: "failed"})
		submit(g, call.Request{Tenant: "held last"})
		if err := <-failed; err != nil || time.Since(began) > 100*time.Millisecond {
			t.Errorf("it got %v after %v", err, time.Since(began))
		}
		time.Sleep(10 * time.Second)
	})
}
