package threads

import (
	"cmp"
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

// run offers a load for a time. A process can use no more cores than it has threads, and with several its work costs more.
func (g *governor) run(length time.Duration, demand, overhead float64) (changes int) {
	for ; length > 0; length -= sampleEvery {
		threads, cores := g.threads(), min(demand, 1)
		if threads > 1 {
			cores = min(demand*overhead, float64(threads))
		}
		g.observe(sample{length: sampleEvery, used: time.Duration(cores * float64(sampleEvery))})
		if g.threads() != threads {
			changes++
		}
	}
	return changes
}

func TestThreadsSettleOnEnoughForAnySteadyLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := newGovernor(rapid.IntRange(1, 64).Draw(t, "cores"))
		g.steady = rapid.IntRange(1, g.cores).Draw(t, "threads")
		demand, overhead := rapid.Float64Range(0, 80).Draw(t, "demand"), rapid.Float64Range(leastOverhead, 1.6).Draw(t, "overhead")
		g.run(8*quietFor, demand, overhead)
		if g.run(2*quietFor, demand, overhead) > 0 {
			t.Fatal("it doesn't settle")
		}
		settled := g.threads()
		most := map[int]float64{1: 0.401, 2: 1.04, 3: 1.75, 4: 2.51}[settled]
		most = cmp.Or(most, 0.8*float64(settled))
		if settled < g.cores && demand > most || demand < 0.3 && settled > 1 {
			t.Fatalf("it settled on %d threads", settled)
		}
	})
}

func TestALoadJustTooMuchForOneThreadKeepsTwo(t *testing.T) {
	g := newGovernor(2)
	if changes := g.run(time.Minute, 0.4003, leastOverhead); changes != 1 {
		t.Errorf("the threads changed %d times", changes)
	}
}

func TestAStallOrABurstGetsEveryCoreAtOnce(t *testing.T) {
	for _, sign := range []sample{{late: 2 * lateAfter}, {used: sampleEvery}} {
		g := newGovernor(8)
		sign.length = sampleEvery
		g.observe(sign)
		if g.threads() != 8 {
			t.Errorf("after %+v it has %d threads", sign, g.threads())
		}
		g.run(wideFor, 0.1, 1)
		if g.threads() != 1 {
			t.Errorf("long after %+v it has %d threads", sign, g.threads())
		}
	}
}

func TestTheRuntimeFollowsAndCoresStay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		for i, step := range []struct {
			do   func()
			want int
		}{
			{func() { FollowLoad(ctx, 3) }, 1},
			{Crowded, 3},
			{func() { time.Sleep(2 * wideFor) }, 1},
			{Crowded, 3},
			{stop, 3},
		} {
			step.do()
			synctest.Wait()
			if runtime.GOMAXPROCS(0) != step.want || Cores() != 3 {
				t.Errorf("step %d leaves %d threads and %d cores", i, runtime.GOMAXPROCS(0), Cores())
			}
		}
	})
}

func TestAnIdleProcessSamplesRarely(t *testing.T) {
	g := newGovernor(8)
	for demand, want := range map[float64]time.Duration{0.1: sampleEvery, 0.01: idleSampleEvery} {
		g.run(2*quietFor, demand, 1)
		if got := g.sampleEvery(); got != want {
			t.Errorf("at %v of a core it samples every %v, want %v", demand, got, want)
		}
	}
}

func TestLongWorkGetsThreadsOfItsOwn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	Keep(3)
	for i, want := range []int{4, 7, 4} {
		if runtime.GOMAXPROCS(0) != want || Cores() != 3 {
			t.Errorf("step %d leaves %d threads and %d cores", i, runtime.GOMAXPROCS(0), Cores())
		}
		LongWork(i == 0)
	}
}
