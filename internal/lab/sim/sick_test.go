package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestPromisesHoldWhileMachinesLimpAndVerdictsAreWrong(t *testing.T) {
	t.Parallel()
	pulls := 0
	for seed := range *seeds / 3 {
		r := rand.New(rand.NewPCG(seed, 3))
		weather := drawWeather(r)
		weather.Judged, weather.FullHeads, weather.ReadLeases, weather.Loans = true, seed%4 == 0, seed%4 == 1, seed%4 == 2
		result, err := scenario{script: &script{weather, (*world).scheduleFaults}}.run(seed, nil)
		if pulls += result.Pulls; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if pulls == 0 {
		t.Error("no tenant was pulled")
	}
}

// A ward is six workers in three zones, under an open loop of requests through all but the sick.
type ward struct {
	*world
	sick  []*worker
	waits map[time.Duration]time.Duration // the longest, by the second in which requests began
	sent  []int                           // messages, up to each second
}

const sickFrom, sickUntil = 5 * time.Second, 25 * time.Second

// inWard runs one under several timings. A fleet whose clocks all froze, each at its own times, would see some fall silent.
func inWard(t *testing.T, length time.Duration, busy float64, sick []int, harm func(w *world, k *worker), check func(ward)) {
	t.Helper()
	t.Parallel()
	weather := steady
	weather.Workers, weather.Domains, weather.Zones, weather.Tenants, weather.Clients, weather.StockClients = 6, 6, 3, 24, 0, 0
	weather.Duration, weather.Judged, weather.Busy, weather.CheckpointEvery = length, true, busy, 2*time.Second
	weather.ClocksRun = true
	for seed := range *seeds / 200 {
		_, err := scenario{script: &script{weather, func(w *world) {
			d := ward{world: w, waits: map[time.Duration]time.Duration{}}
			for _, i := range sick {
				d.sick = append(d.sick, w.workers[i])
				w.after(sickFrom+w.upTo(time.Second), func() { harm(w, w.workers[i]) })
			}
			entrances := slices.DeleteFunc(slices.Clone(w.workers), func(k *worker) bool { return slices.Contains(d.sick, k) })
			for at := time.Duration(0); at < length; at += 20 * time.Millisecond {
				w.after(at, func() { d.request(oneOf(w.rand, entrances...), at) })
			}
			for at := time.Duration(0); at < length; at += time.Second {
				w.after(at, func() { d.sent = append(d.sent, w.messages) })
			}
			w.after(length-time.Millisecond, func() { check(d) })
		}}}.run(seed, nil)
		if err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}

func (d ward) request(via *worker, at time.Duration) {
	began, second := d.now, at.Truncate(time.Second)
	op := d.newOperation(101, oneOf(d.rand, d.tenants...), d.chance(0.3), func() { d.waits[second] = max(d.waits[second], d.now-began) })
	op.patient = true
	d.sendOnce(via, op)
}

func (d ward) expectWaits(from, until, most time.Duration) {
	for at := from; at < until; at += time.Second {
		if d.waits[at] > most {
			d.fail("a request of second %v waited %v, want at most %v", at, d.waits[at], most)
		}
	}
}

// expectCure fails unless only the sick went out, all are back, and the cluster is calm again.
func (d ward) expectCure() {
	var names []string
	for _, k := range d.sick {
		names = append(names, k.name)
	}
	if out := slices.Sorted(maps.Keys(d.convicted)); !slices.Equal(out, names) || len(d.verdicts()) > 0 {
		d.fail("%v went out, and now there are the verdicts %v", out, d.verdicts())
	}
	d.expectCalm()
}

// expectCalm fails unless the load and the waits have returned to what they were before the fault.
func (d ward) expectCalm() {
	last := len(d.sent) - 1
	if before, after := (d.sent[4]-d.sent[2])/2, (d.sent[last]-d.sent[last-10])/10; after > before*5/4 {
		d.fail("%d messages a second before, and %d after", before, after)
	}
	d.expectWaits(sickUntil+2*time.Second, d.Duration, time.Second)
}

const wardLength = 80 * time.Second

func TestTwoWorkersThatStallLoseTheirTenants(t *testing.T) {
	inWard(t, wardLength, 0.6, []int{1, 2}, func(w *world, k *worker) { w.stall(k, 700*time.Millisecond, sickUntil-sickFrom) }, func(d ward) {
		d.expectWaits(0, sickUntil, 5*time.Second)
		d.expectWaits(sickFrom+7*time.Second, sickUntil, 200*time.Millisecond)
		d.expectCure()
	})
}

func TestTwoWorkersThatStallForSecondsLoseTheirTenants(t *testing.T) {
	inWard(t, wardLength, 0.6, []int{1, 2}, func(w *world, k *worker) { w.stall(k, 3*time.Second, sickUntil-sickFrom) }, func(d ward) {
		d.expectWaits(sickFrom+11*time.Second, sickUntil, 200*time.Millisecond)
		d.expectCure()
	})
}

func TestNoCommitKeepsWaitingForTwoSlowDisks(t *testing.T) {
	inWard(t, wardLength, 0.7, []int{1, 2}, func(w *world, k *worker) { w.delay(k, &k.syncDelay, 300*time.Millisecond, sickUntil-sickFrom) }, func(d ward) {
		d.expectWaits(0, sickUntil, 2*time.Second)
		d.expectWaits(sickFrom+10*time.Second, sickUntil, 200*time.Millisecond)
		d.expectCure()
	})
}

func TestAZoneBehindSlowLinksLosesItsTenants(t *testing.T) {
	inWard(t, wardLength, 0.6, []int{2, 5}, func(w *world, k *worker) { w.delay(k, &k.linkDelay, 200*time.Millisecond, sickUntil-sickFrom) }, func(d ward) {
		d.expectWaits(0, sickUntil, 5*time.Second)
		d.expectWaits(sickFrom+8*time.Second, sickUntil, 200*time.Millisecond)
		d.expectCure()
	})
}

func TestLoadReturnsToNormalAfterASilentZone(t *testing.T) {
	silence := func(w *world, k *worker) {
		if k == w.workers[2] {
			w.silence(2, sickUntil-sickFrom)
		}
	}
	inWard(t, wardLength, 0.6, []int{2, 5}, silence, func(d ward) {
		d.expectWaits(0, sickUntil, 3*time.Second)
		d.expectWaits(sickFrom+4*time.Second, d.Duration, time.Second)
		d.expectCalm()
	})
}

func TestNobodyGoesOutOfAFleetThatIsAllSlowOrAfterOnePause(t *testing.T) {
	for name, harm := range map[string]func(*world){
		"all stall": func(w *world) {
			for _, k := range w.workers {
				w.after(w.upTo(time.Second), func() { w.stall(k, 300*time.Millisecond, 15*time.Second) })
			}
		},
		"all disks are slow": func(w *world) {
			for _, k := range w.workers {
				w.delay(k, &k.syncDelay, 200*time.Millisecond+w.upTo(200*time.Millisecond), 15*time.Second)
			}
		},
		"all links are slow": func(w *world) {
			for _, k := range w.workers {
				w.delay(k, &k.linkDelay, 100*time.Millisecond+w.upTo(50*time.Millisecond), 15*time.Second)
			}
		},
		"each pauses once": func(w *world) {
			for i, k := range w.workers {
				w.after(time.Duration(i)*3*time.Second, func() { w.stall(k, 300*time.Millisecond+w.upTo(2*time.Second), 1) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWard(t, 30*time.Second, 0.3, []int{0}, func(w *world, _ *worker) { harm(w) }, func(d ward) {
				if len(d.convicted) > 0 {
					d.fail("%v went out", d.convicted)
				}
			})
		})
	}
}
