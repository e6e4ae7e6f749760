package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A crowdedFleet is twelve workers whose machines give them only a part of their cores.
type crowdedFleet struct {
	*fleet
	random *rand.Rand
	speed  []float64 // the share of its cores that each gets
	hidden bool      // the machines don't say how idle they are
}

// wholeMachine is the commits a second that fill a machine which loses nothing.
const wholeMachine = 2000.0

// newCrowdedFleet has machines that lose a fifth of their time, and are so busy.
func newCrowdedFleet(seed uint64, busy float64) *crowdedFleet {
	f := &crowdedFleet{fleet: newFleet(make([][]float64, 12)...), random: rand.New(rand.NewPCG(seed, 0)), speed: slices.Repeat([]float64{0.8}, 12)}
	for i := range f.rates {
		for range 1000 {
			f.rates[i] = append(f.rates[i], math.Exp(f.random.NormFloat64()))
		}
		scale := busy * f.speed[i] * wholeMachine / sum(f.rates[i])
		for j := range f.rates[i] {
			f.rates[i][j] *= scale
		}
	}
	f.measure = func(i int, w *Load) {
		demand := f.demand(i) * (0.97 + 0.06*f.random.Float64())
		used := min(demand, 0.97)
		w.CommitsPerS /= max(demand/0.97, 1)
		for j := range w.Hottest {
			w.Hottest[j] /= max(demand/0.97, 1)
		}
		w.CPU = used * f.speed[i] * 0.8 * w.Cores // the rest is the kernel's
		w.Queue = time.Duration(float64(300*time.Microsecond) / max(1-demand, 0.002))
		if !f.hidden {
			w.Taken = used*w.Cores - w.CPU
		}
	}
	return f
}

// demand is 1 on a machine that is just full.
func (f *crowdedFleet) demand(i int) float64 { return sum(f.rates[i]) / wholeMachine / f.speed[i] }

func TestAFullWorkerIsRelievedAtOnceInProportionAndForGood(t *testing.T) {
	for seed := range uint64(12) {
		busy, demand := []float64{0.5, 0.65, 0.75}[seed%3], []float64{1.05, 1.3}[seed%2]
		f := newCrowdedFleet(seed, busy)
		f.speed[3] *= busy / demand
		if f.round() == 0 {
			t.Errorf("seed %d: nothing moved in the first round", seed)
		}
		for round := range 100 {
			if moved := f.round(); moved > 0 && round > 8 { // the takers may first even out among themselves
				t.Fatalf("seed %d: %d tenants moved in round %d", seed, moved, round)
			}
			for i := range f.rates {
				if got := f.demand(i); round > 0 && got >= 1 || i != 3 && got > brim+0.05 || got < 0.5-0.01 {
					t.Fatalf("seed %d: in round %d, worker %d is %.2f full", seed, round, i, got)
				}
			}
		}
	}
}

func TestAWorkerThatOnlyItsQueueShowsFullIsSeldomRefilled(t *testing.T) {
	f := newCrowdedFleet(1, 0.65)
	f.hidden, f.speed[3] = true, 0.4
	full := 0
	for range 200 {
		if f.round(); f.demand(3) >= 1 {
			full++
		}
	}
	if full > 200/sparedRounds*2 {
		t.Errorf("it was full in %d rounds of 200", full)
	}
}

func TestAnEvenlyBusyFleetMovesNothing(t *testing.T) {
	for seed, busy := range []float64{0.7, 0.85, 0.95, 1, 1.5} {
		if moved := newCrowdedFleet(uint64(seed), busy).run(100); moved > 0 {
			t.Errorf("at %v, %d tenants moved", busy, moved)
		}
	}
}

func TestANoisyFleetMovesLittle(t *testing.T) {
	for seed := range uint64(6) {
		busy, most := 0.7, 0 // no machine is ever full
		if seed%2 == 1 {
			busy, most = 0.85, 1200 // one is whenever it loses the most
		}
		f, moved := newCrowdedFleet(seed, busy), 0
		for range 120 {
			f.speed[f.random.IntN(len(f.speed))] = 0.98 - 0.35*math.Pow(f.random.Float64(), 3)
			moved += f.round()
		}
		if moved > most {
			t.Errorf("seed %d: at %v, %d of 12,000 tenants moved in ten minutes", seed, busy, moved)
		}
	}
}

func TestATenantThatFillsAWorkerAloneStays(t *testing.T) {
	for seed, busy := range []float64{0.1, 0.4, 0.7} {
		f := newCrowdedFleet(uint64(seed), busy)
		f.rates[3] = append(f.rates[3], wholeMachine)
		for round := range 100 {
			if moved := f.round(); !slices.Contains(f.rates[3], wholeMachine) || moved > 0 && round > 50 {
				t.Fatalf("at %v, %d tenants moved in round %d, and its worker has %.0f commits/s", busy, moved, round, sum(f.rates[3]))
			}
		}
	}
}

func TestTwoTenantsThatFillAWorkerAreParted(t *testing.T) {
	f := newCrowdedFleet(1, 0.1)
	f.rates[3] = tenants(2, 0.41*wholeMachine)
	if f.run(4); f.demand(3) > brim {
		t.Errorf("it is still %.2f full", f.demand(3))
	}
}

func TestAWorkerThatReturnsToAFullFleetRelievesIt(t *testing.T) {
	f := newCrowdedFleet(1, 0.8)
	f.rates[0], f.speed[3], f.speed[7] = nil, 0.55, 0.55
	f.run(3)
	for i := range f.rates {
		if got := f.demand(i); got > 0.97 || got < 0.3 {
			t.Errorf("worker %d is %.2f full", i, got)
		}
	}
}

func TestAWorkerThatStallsIsOrderedNothing(t *testing.T) {
	var planner Planner
	workers := []Load{{Name: "stalls", OpenTenants: 100, CPU: 0.1, Cores: 4, Queue: time.Second}, {Name: "well", OpenTenants: 100, CPU: 1, Cores: 4}}
	if orders := append(planner.Plan(workers), planner.Plan(workers)...); len(orders) > 0 {
		t.Errorf("ordered %+v", orders)
	}
}
