package survivor

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/timing"
)

var seeds = flag.Uint64("seeds", 2, "how many runs each fault gets")

const (
	ownTenants, inheritedTenants = 500, 250
	faultAt                      = 3 * time.Second
	// One call in transactionEvery is a transaction of so many statements.
	transactionEvery, statements = 8, 5
	meanCost                     = statementCost * (transactionEvery - 1 + statements) / transactionEvery
	// Only the writer's gate bounds what waits on the loop. Scouts and open transactions may add a few.
	mostOnLoop = 2*mostUnderWay + 64
)

// A run is a worker, its clients, and what became of their requests.
type run struct {
	*worker
	draw    *rand.Rand
	clients sync.WaitGroup

	served, refused int // guarded by the worker's mutex, like the next
	longest         time.Duration
	troubledAt      time.Duration // when a request was last refused, or ended after a wait that a client would notice
}

// offer sends calls that take a share of the core, for some of the tenants, and for so long.
func (r *run) offer(share float64, tenants int, lasts time.Duration) {
	for end := time.Now().Add(lasts); time.Now().Before(end); {
		time.Sleep(time.Duration(r.draw.ExpFloat64() * float64(meanCost) / share))
		r.call(r.draw.IntN(tenants), 0)
	}
}

func (r *run) call(tenant int, waited time.Duration) {
	length := 1
	if r.draw.IntN(transactionEvery) == 0 {
		length = statements
	}
	r.clients.Add(1)
	r.send(fmt.Sprint(tenant), length, false, waited)
}

// send sends the first of so many statements, as a proxy does. Nothing that is refused is sent again.
func (r *run) send(tenant string, left int, inside bool, waited time.Duration) {
	req := &call.Request{Tenant: tenant, Op: call.PipelineV2, Throttled: true, Patience: timing.Hold - waited}
	if inside {
		req.SQL.Transaction = sqlcall.HoldsTurn
	}
	began := time.Now().Add(-waited)
	r.Start(context.Background(), req, func(_ call.Answer, err error) {
		goesOn := err == nil && left > 1
		r.change(func() { r.note(time.Since(began), err, inside, goesOn) })
		if goesOn {
			time.AfterFunc(time.Millisecond, func() { r.send(tenant, left-1, true, 0) })
		} else {
			r.clients.Done()
		}
	})
}

func (r *run) note(took time.Duration, err error, inside, goesOn bool) {
	if r.longest = max(r.longest, took); err != nil || took > 250*time.Millisecond {
		r.troubledAt = time.Since(r.began)
	}
	if err != nil {
		r.refused++
	} else {
		r.served++
	}
	switch {
	case goesOn && !inside:
		r.open++
	case inside && !goesOn:
		r.open--
	}
}

// simulate has each seed's worker meet a fault, after which it must be back to normal within so long. It is given the share of the
// core that the load takes after a zone's loss, which is 70 to 88%. Until the fault it is two thirds of that.
func simulate(t *testing.T, within time.Duration, mayRefuse bool, fault func(r *run, full float64)) {
	t.Parallel()
	for seed := range *seeds {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			r := &run{worker: newWorker(ctx, seed), draw: rand.New(rand.NewPCG(seed, 2))}
			full := 0.88
			if seed > 0 {
				full -= 0.18 * r.draw.Float64()
			}
			r.offer(full*2/3, ownTenants, faultAt)
			fault(r, full)
			r.clients.Wait()
			stop()
			time.Sleep(timing.Promise)
			report := fmt.Sprintf("seed %d, at %.0f%%: %d of %d refused, the longest wait %v, up to %d on the loop, trouble until %v after the fault",
				seed, 100*full, r.refused, r.refused+r.served, r.longest, r.longestLoop, r.troubledAt-faultAt)
			if r.refused > 0 && !mayRefuse || r.longest > timing.Promise || r.longestLoop > mostOnLoop || r.troubledAt > faultAt+within {
				t.Error(report)
			} else {
				t.Log(report)
			}
		})
	}
}

// loseZone has the worker inherit half as many tenants again, all cold, with the requests that waited for their failover.
func (r *run) loseZone(full float64) {
	r.change(func() {
		r.lostPartner = true
		for i := range inheritedTenants {
			r.cold[fmt.Sprint(ownTenants+i)] = true
		}
	})
	r.offer(full*2/3, ownTenants, timing.GiveUp)
	for range int(full / 3 * float64(timing.GiveUp/meanCost)) {
		r.call(ownTenants+r.draw.IntN(inheritedTenants), timing.GiveUp)
	}
}

func TestAZonesSurvivorRefusesNothingAndCatchesUp(t *testing.T) {
	simulate(t, 35*time.Second, false, func(r *run, full float64) {
		r.loseZone(full)
		r.offer(full, ownTenants+inheritedTenants, 40*time.Second)
	})
}

func TestAWorkerThatLosesMostOfItsCoreKeepsItsBacklogAtTheGate(t *testing.T) {
	simulate(t, 15*time.Second, true, func(r *run, full float64) {
		r.change(func() { r.speed = 0.15 })
		r.offer(full*2/3, ownTenants, 10*time.Second)
		r.change(func() { r.speed = 1 })
		r.offer(full*2/3, ownTenants, 10*time.Second)
	})
}

func TestAFloodAfterAZonesLossLeavesNothingBehind(t *testing.T) {
	const flood = 15 * time.Second
	simulate(t, timing.GiveUp+flood+timing.Promise, true, func(r *run, full float64) {
		r.loseZone(full)
		r.offer(1.5, ownTenants+inheritedTenants, flood)
		r.offer(full, ownTenants+inheritedTenants, 15*time.Second)
	})
}
