package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// movesPerRound is how many tenants a worker gets to give away in a round.
const movesPerRound = 250

// A fleet is workers that obey orders. Each is its tenants' commit rates, the lowest first.
type fleet struct {
	rates     [][]float64
	perDomain int
	planner   Planner
	noise     func() float64    // multiplies each reported rate
	cpu       func(int) float64 // cores in use on a worker, of 4
	measure   func(int, *Load)  // if set, it has the last word on a worker's load
}

func newFleet(rates ...[]float64) *fleet {
	return &fleet{rates: rates, perDomain: 1, noise: func() float64 { return 1 }, cpu: func(int) float64 { return 0 }}
}

func tenants(count int, rate float64) []float64 { return slices.Repeat([]float64{rate}, count) }

func sum(rates []float64) (total float64) {
	for _, rate := range rates {
		total += rate
	}
	return total
}

func (f *fleet) round() (moved int) {
	var workers []Load
	index := map[string]int{}
	for i, rates := range f.rates {
		slices.Sort(rates)
		w := Load{Name: fmt.Sprint(i), Domain: fmt.Sprint(i / f.perDomain), OpenTenants: len(rates), CommitsPerS: sum(rates) * f.noise(), CPU: f.cpu(i), Cores: 4}
		for _, rate := range slices.Backward(rates[max(len(rates)-5, 0):]) {
			w.Hottest = append(w.Hottest, rate)
		}
		if f.measure != nil {
			f.measure(i, &w)
		}
		workers, index[w.Name] = append(workers, w), i
	}
	given := map[string]int{}
	for _, o := range f.planner.Plan(workers) {
		from, to := &f.rates[index[o.From]], &f.rates[index[o.To]]
		count := 0
		for i := len(*from) - 1; i >= 0 && count < max(maxTenants, o.Tenants) && given[o.From]+count < movesPerRound; i-- {
			if rate := (*from)[i]; i < o.Tenants || rate > 0 && rate <= o.CommitsPerS {
				o.CommitsPerS -= rate
				*from, *to = slices.Delete(*from, i, i+1), append(*to, rate)
				count++
			}
		}
		moved, given[o.From] = moved+count, given[o.From]+count
	}
	return moved
}

func (f *fleet) run(rounds int) (moved int) {
	for range rounds {
		moved += f.round()
	}
	return moved
}

func TestAnyFleetSettlesNearItsFairShares(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		f := newFleet(make([][]float64, 2+random.IntN(12))...)
		f.perDomain = 1 + random.IntN(4)
		var total, hottest float64
		for i := range f.rates {
			for range random.IntN(1 << random.IntN(11)) {
				f.rates[i] = append(f.rates[i], []float64{0, 0.1, 1, 5}[random.IntN(4)]*random.Float64())
			}
			f.rates[i] = append(f.rates[i], tenants(random.IntN(4)*random.IntN(2), 500)...)
			total, hottest = total+sum(f.rates[i]), max(hottest, slices.Max(append(f.rates[i], 0)))
		}
		f.run(200)
		if moved := f.run(20); moved > 0 {
			t.Fatalf("it still moves %d tenants", moved)
		}
		for i, rates := range f.rates {
			if fair := total / float64(len(f.rates)); sum(rates) > tolerance*fair+minCommits+hottest/maxGapShare {
				t.Fatalf("worker %d has %.0f commits/s, and %.0f is fair", i, sum(rates), fair)
			}
		}
	})
}

func TestANewWorkerIsFilledQuickly(t *testing.T) {
	f := newFleet(tenants(2000, 0.5), tenants(2000, 0.5), tenants(2000, 0.5), nil)
	if moved := f.run(12); moved < 500 {
		t.Errorf("%d moves in the first minute", moved)
	}
	f.run(60)
	if len(f.rates[3]) < 1200 {
		t.Errorf("the new worker has %d of 6000 tenants", len(f.rates[3]))
	}
}

func TestANewWorkerGetsQuietTenantsAsWellAsHotOnes(t *testing.T) {
	old := func(hot int) []float64 { return append(tenants(830, 1.5), tenants(hot, 200)...) }
	f := newFleet(old(3), old(3), old(2), nil)
	f.run(24)
	if count, commits := len(f.rates[3]), sum(f.rates[3]); count < 500 || commits < 1000 || commits > 1600 {
		t.Errorf("the new worker has %d tenants and %.0f commits/s, of 2498 and 5335", count, commits)
	}
}

// It has room for the commits of only a few tenants at a time, and a giver gets one order a round.
func TestAWorkerWithFewTenantsButItsShareOfCommitsHoldsUpNoOther(t *testing.T) {
	f := newFleet(append(tenants(500, 0), tenants(500, 1)...), tenants(1, 505), tenants(100, 3.8))
	f.run(12)
	if len(f.rates[2]) < 200 {
		t.Errorf("after a minute the workers have %d, %d and %d tenants", len(f.rates[0]), len(f.rates[1]), len(f.rates[2]))
	}
}

func TestHotTenantsAreSeparated(t *testing.T) {
	f := newFleet(append(tenants(100, 1), 500, 500, 500), tenants(100, 1), tenants(100, 1), tenants(100, 1))
	f.run(12)
	for i, rates := range f.rates {
		if sum(rates) >= 1000 {
			t.Errorf("worker %d still has two hot tenants", i)
		}
	}
}

func TestHotTenantsOfOneMachineAreSeparated(t *testing.T) {
	f := newFleet(slices.Repeat([][]float64{nil}, 9)...)
	f.perDomain = 3
	for i := range f.rates {
		f.rates[i] = append(tenants(100, 1), tenants(max(0, 1-i/3), 500)...)
	}
	f.run(24)
	for i := 0; i < len(f.rates); i += f.perDomain {
		if commits := sum(slices.Concat(f.rates[i : i+f.perDomain]...)); commits < 500 || commits >= 1000 {
			t.Errorf("the machine of worker %d has %.0f of 2400 commits/s", i, commits)
		}
	}
}

func TestNoiseAndBurstsMoveNothing(t *testing.T) {
	f, random := newFleet(tenants(500, 2), tenants(520, 2), tenants(480, 2)), rand.New(rand.NewPCG(1, 2))
	f.noise = func() float64 { return 0.92 + 0.16*random.Float64() }
	moved := f.run(100)
	f.rates[0] = append(f.rates[0], 400, 400)
	moved += f.round()
	f.rates[0] = f.rates[0][:500]
	moved += f.run(100)
	if moved > 0 {
		t.Errorf("%d tenants moved", moved)
	}
}

func TestAWorkerStrainedByReadsShedsAndKeepsItThatWay(t *testing.T) {
	f := newFleet(tenants(200, 0), tenants(200, 0))
	f.cpu = func(i int) float64 { return float64(len(f.rates[i])) * []float64{0.019, 0.002}[i] }
	f.run(40)
	if f.cpu(0) >= 4*strained {
		t.Errorf("it still uses %.1f of 4 cores", f.cpu(0))
	}
	if moved := f.run(40); moved > 0 {
		t.Errorf("it still moves %d tenants", moved)
	}
}

func BenchmarkPlan(b *testing.B) {
	var workers []Load
	for i := range 1000 {
		workers = append(workers, Load{Name: fmt.Sprint(i), Domain: fmt.Sprint(i / 5), OpenTenants: 100 + i%50, CommitsPerS: float64(150 + i%150), Cores: 2})
	}
	for b.Loop() {
		propose(workers, nil)
	}
}

// A slow machine's tenants go to its workers' buddies. Its probation takes 40 s of the promised two minutes.
func TestAnEmptiedMachineIsRefilledWithinAMinute(t *testing.T) {
	for _, c := range []struct{ workers, perDomain, tenants int }{{3, 1, 20}, {3, 1, 200}, {10, 1, 30}, {10, 1, 200}, {3, 1, 2000}, {10, 1, 2000}, {100, 1, 130}, {300, 3, 130}, {1000, 10, 130}} {
		random := rand.New(rand.NewPCG(1, 1))
		f := newFleet(make([][]float64, c.workers)...)
		f.perDomain = c.perDomain
		for range c.workers * c.tenants {
			i := random.IntN(c.workers)
			if i < c.perDomain {
				i = c.perDomain + (8*i+random.IntN(8))%(c.workers-c.perDomain)
			}
			f.rates[i] = append(f.rates[i], 3*random.Float64())
		}
		f.run(12)
		for i, rates := range f.rates[:c.perDomain] {
			if share := float64(len(rates)) / float64(c.tenants); share < 0.7 || share > 1.2 {
				t.Errorf("%+v: worker %d has %d tenants", c, i, len(rates))
			}
		}
	}
}

func TestAFleetThatGrowsEightfoldIsEvenWithinAMinute(t *testing.T) {
	t.Parallel()
	for _, busiest := range []float64{0, 20, 200, 1000} { // the others' rates follow Zipf's law
		f := newFleet(make([][]float64, 24)...)
		total := 0.0
		for i := range 3600 {
			f.rates[i%3] = append(f.rates[i%3], 0.2+busiest/float64(i+1))
			total += 0.2 + busiest/float64(i+1)
		}
		moved := f.run(12)
		for i, rates := range f.rates {
			if len(rates) > 225 || sum(rates) > 1.5*max(total/24, busiest)+minCommits {
				t.Errorf("with a tenant of %v commits/s, worker %d has %d tenants and %.0f of %.0f commits/s", busiest, i, len(rates), sum(rates), total)
			}
		}
		if moved += f.run(100); moved > 3150*6/5 {
			t.Errorf("with a tenant of %v commits/s, it took %d moves, and 3150 would do", busiest, moved)
		}
	}
}
