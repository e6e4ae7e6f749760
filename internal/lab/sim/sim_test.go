package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"paddock/internal/base/level"
)

var (
	seeds = flag.Uint64("seeds", 600, "how many seeds to run")
	first = flag.Uint64("first", 1, "the first seed")
	trace = flag.Uint64("trace", 0, "replay this seed alone, and print what happens")

	fromLevel   = flag.Uint("level", uint(level.Own.Oldest), "the first of the cluster's levels at which to run")
	unannounced = flag.Bool("unannounced", false, "don't tell workers of those that start after them")
	groupSize   = flag.Int("stores", 3, "how many stores the group has: 3 or 6")
	fullHeads   = flag.Bool("full", false, "with -trace, let commits wait for all three members")
	orderly     = flag.Bool("orderly", false, "with -trace, let tenants open and leave as real ones do")
	noticed     = flag.Bool("noticed", false, "with -trace, let a start notice the holes in its log")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // a run keeps little, and the collector would take half the time
	flag.Parse()
	// A process has one level, which only rises.
	for l := level.Level(*fromLevel); l <= level.Own.Newest; l++ {
		level.Own.Learn(l.Stamp())
		if code := m.Run(); code != 0 {
			fmt.Printf("that was at level %d: replay it with -level %[1]d\n", l)
			os.Exit(code)
		}
	}
}

// runBothWays runs a seed again if a log got a hole, so that holes which are noticed don't take the place of those that aren't.
func runBothWays(s scenario, seed uint64) (Result, error) {
	r, err := s.run(seed, nil)
	if err != nil || r.Holes == 0 {
		return r, err
	}
	s.noticed = true
	again, err := s.run(seed, nil)
	if err != nil {
		err = fmt.Errorf("with -noticed: %w", err)
	}
	r.Losses += again.Losses
	return r, err
}

// search runs count seeds on all cores, until limit of them have failed.
func (s scenario) search(count uint64, limit int, counts func(error) bool) (total Result, failures []error) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	var next atomic.Uint64
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				r, err := runBothWays(s, *first+i)
				mu.Lock()
				total.Operations, total.Faults, total.Takeovers = total.Operations+r.Operations, total.Faults+r.Faults, total.Takeovers+r.Takeovers
				total.Swaps, total.Losses, total.Returns = total.Swaps+r.Swaps, total.Losses+r.Losses, total.Returns+r.Returns
				total.Relays, total.Holes, total.Fallbacks = total.Relays+r.Relays, total.Holes+r.Holes, total.Fallbacks+r.Fallbacks
				total.Delegations, total.Proofs = total.Delegations+r.Delegations, total.Proofs+r.Proofs
				total.Transactions += r.Transactions
				for reason, n := range r.Left {
					total.Left[reason] += n
				}
				if counts(err) {
					failures = append(failures, fmt.Errorf("seed %d: %w", *first+i, err))
					if len(failures) >= limit {
						next.Store(count)
					}
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	return total, failures
}

func TestPromisesHold(t *testing.T) {
	if *trace != 0 {
		if _, err := (scenario{unannounced: *unannounced, noticed: *noticed, fullHeads: *fullHeads, orderly: *orderly, groupSize: *groupSize}).run(*trace, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	total, failures := scenario{unannounced: *unannounced, groupSize: *groupSize}.search(*seeds, 10, func(err error) bool { return err != nil })
	t.Logf("%d seeds: %d operations, %d faults, %d takeovers, %d swaps, %d relays, %d proofs, %d holes, %d accepted losses, %d directories brought back",
		*seeds, total.Operations, total.Faults, total.Takeovers, total.Swaps, total.Relays, total.Proofs, total.Holes, total.Losses, total.Returns)
	if len(failures) == 0 && *seeds >= 600 && (total.Swaps == 0 || total.Relays == 0 || total.Delegations == 0 || total.Proofs == 0 || total.Holes == 0 || total.Losses == 0 || total.Returns == 0) {
		t.Error("the seeds no longer reach a swap, a relay, a delegated answer, a proof, a hole, an accepted loss, or a wait for a directory")
	}
	for _, err := range failures {
		t.Errorf("%v (replay it with -args -trace)", err)
	}
}

func TestSeedsReplay(t *testing.T) {
	for seed := range uint64(20) {
		a, _ := Run(seed, nil)
		if b, _ := Run(seed, nil); a != b || a.Operations == 0 {
			t.Errorf("seed %d gave %+v, and then %+v", seed, a, b)
		}
	}
}
