package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/partition"
	"paddock/internal/lab/verify/history"
)

// A stop is a way for workers to end under load, with something else wrong at the time. Each is more than one fault.
type stop struct {
	name   string
	harm   func(*strike)
	traits trait
}

var stops = []stop{
	{"stop-slow-storage", (*strike).stopWithSlowStorage, needsStores},
	{"stop-no-storage", (*strike).stopWithNoStorage, needsStores},
	{"stop-all", (*strike).stopAll, 0},
	{"failed-fsyncs", (*strike).failedFsyncs, injected},
}

// stopEvery is after about how many other faults a run that draws from all has a stop.
const stopEvery = 10

// stopWithSlowStorage sends a worker SIGTERM while every store is slow.
func (s *strike) stopWithSlowStorage() {
	delay := []time.Duration{100 * time.Millisecond, 400 * time.Millisecond}[s.random.IntN(2)]
	s.detail = fmt.Sprintf("%s, with %v of delay at each store", s.victim.Name, delay)
	for _, store := range s.n.Names("store") {
		defer s.n.Network.Slow(store, partition.Lag{Delay: delay})()
	}
	s.terminate()
}

// stopWithNoStorage sends a worker SIGTERM while no worker reaches a store. Its handover can't finish, so it
// ends with its tenants open and their requests running.
func (s *strike) stopWithNoStorage() {
	s.detail = s.victim.Name
	defer s.n.Network.Split(s.n.Names("worker"), s.n.Names("store"))()
	s.terminate()
}

// stopAll sends every worker SIGTERM at once, so that none has anyone to hand over to.
func (s *strike) stopAll() {
	workers := s.n.members("worker")
	errs := make([]error, len(workers))
	var stopping sync.WaitGroup
	for i, w := range workers {
		stopping.Go(func() { errs[i] = w.Stop() })
	}
	stopping.Wait()
	s.err = errors.Join(errs...)
}

// failedFsyncs fails an fsync on every worker that writes, restarts them, lets them work, and then cuts their power.
// That loses whatever they had read back from the kernel's cache and not written again.
func (s *strike) failedFsyncs() {
	workers := s.n.members("worker")
	plan := func(fails bool) {
		for _, w := range workers {
			s.n.Plan(w.Name, func(p *fault.Plan) { p.SyncFails = fails })
		}
	}
	plan(true)
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end) && slices.ContainsFunc(workers, (*devcluster.Node).Running); {
		time.Sleep(20 * time.Millisecond)
	}
	plan(false)
	for _, w := range workers {
		w.Kill()
		s.n.must(w.Start())
	}
	for end := time.Now().Add(recoveryLimit); time.Now().Before(end) && s.n.whole(s.ctx) != nil; {
		if !ctxtime.Sleep(s.ctx, 20*time.Millisecond) {
			break
		}
	}
	for _, w := range workers { // at once, before checkpoints make the logs needless
		w.Kill()
	}
	for _, w := range workers {
		s.n.must(fault.PowerCut(w.Dir))
	}
}

// stop inflicts and records one, and says whether the cluster recovered.
func (d *drawer) stop(ctx context.Context, how stop, random *rand.Rand) bool {
	workers := d.n.members("worker")
	s := &strike{n: d.n, ctx: ctx, victim: workers[random.IntN(len(workers))], random: random}
	s.length = time.Duration(random.Int64N(int64(min(d.Longest, time.Second)) + 1))
	return d.n.Record(ctx, history.Fault{Kind: how.name, Victims: d.n.Names("worker"), Silences: true, Compound: true}, s.inflict(how.harm))
}

// stopSometimes adds stops to a run that names no kinds.
func (d *drawer) stopSometimes(ctx context.Context, random *rand.Rand) (recovered bool) {
	if len(d.Kinds) > 0 || len(d.Roles) > 0 && !slices.Contains(d.Roles, "worker") || random.IntN(stopEvery) > 0 {
		return true
	}
	return d.stop(ctx, d.stops[random.IntN(len(d.stops))], random)
}
