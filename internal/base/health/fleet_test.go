package health

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/placement"
)

// A fleet is a model of workers on unequal machines. Waits grow as a queue's do, and those at work
// share the load of those that are out, so that evictions can feed an overload.
type fleet struct {
	random     *rand.Rand
	perMachine int
	load       float64 // how busy the typical machine is with all at work
	machines   []machine
	workers    []worker
	harm       func(machine int, v *Vitals)
	now        time.Duration
	evicted    map[int]time.Duration // when each worker first went out
}

type machine struct {
	cost float64            // the CPU that it needs for the same work
	lag  [resources]float64 // its waits, beside another's that is as busy
}

type worker struct {
	*Table
	placement.Worker
	partners []int
	told     Vitals
}

var workerSeconds = flag.Int("worker-seconds", 2000, "for how long a healthy fleet runs, times its workers")

var fleetSizes = [][2]int{{3, 1}, {4, 1}, {10, 1}, {10, 3}, {30, 3}, {12, 10}} // machines, and workers on each

// eachFleet runs a test on several fleets of each size, and fewer of the large ones.
func eachFleet(t *testing.T, test func(*testing.T, *fleet)) {
	t.Helper()
	for _, size := range fleetSizes {
		for seed := range uint64(max(60/(size[0]*size[1]), 1)) {
			t.Run(fmt.Sprintf("%dx%d seed %d", size[0], size[1], seed), func(t *testing.T) {
				t.Parallel()
				test(t, newFleet(seed, size[0], size[1]))
			})
		}
	}
}

func newFleet(seed uint64, machines, perMachine int) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(seed, uint64(machines))), perMachine: perMachine, now: Window, evicted: map[int]time.Duration{}}
	for range machines {
		f.machines = append(f.machines, machine{f.vary(0.1), [resources]float64{f.vary(0.25), f.vary(0.25), f.vary(0.1)}})
	}
	domainOf := func(name string) string { return name[:strings.IndexByte(name, ' ')] }
	for i := range machines * perMachine {
		name := fmt.Sprint("m", i/perMachine, " ", i)
		f.workers = append(f.workers, worker{Table: New(name, domainOf), Worker: placement.Worker{Name: name, Domain: domainOf(name), Up: true}})
	}
	for i := range f.workers {
		others := slices.DeleteFunc(f.random.Perm(machines), func(m int) bool { return m == i/perMachine })
		for _, m := range others[:min(len(others), placement.MaxBuddies)] {
			if buddy := m*perMachine + f.random.IntN(perMachine); !slices.Contains(f.workers[i].partners, buddy) {
				f.workers[i].partners, f.workers[buddy].partners = append(f.workers[i].partners, buddy), append(f.workers[buddy].partners, i)
			}
		}
	}
	return f
}

// vary returns a log-normal factor.
func (f *fleet) vary(sigma float64) float64 { return math.Exp(sigma * f.random.NormFloat64()) }

func (f *fleet) atWork() (byMachine []int, total int) {
	byMachine = make([]int, len(f.machines))
	for i, w := range f.workers {
		if !w.Slow {
			byMachine[i/f.perMachine]++
			total++
		}
	}
	return byMachine, total
}

func (f *fleet) measure(m int, share float64) Vitals {
	busy := min(f.machines[m].cost*share*f.vary(0.05), 1)
	v := well
	v.Busy, v.Cores = busy, 4*busy/float64(f.perMachine)*f.vary(0.1) // half of eight cores' time goes to the network
	for r := range v.Wait {
		v.Wait[r] = time.Duration(float64(v.Wait[r]) * f.machines[m].lag[r] * f.vary(0.4) / (1.02 - busy))
	}
	if f.harm != nil {
		f.harm(m, &v)
	}
	return v
}

func (f *fleet) run(length time.Duration) {
	for end := f.now + length; f.now < end; f.now += Window {
		byMachine, total := f.atWork()
		each := f.load / float64(f.perMachine) * float64(len(f.workers)) / float64(total)
		for i := range f.workers {
			f.workers[i].told = f.measure(i/f.perMachine, each*float64(byMachine[i/f.perMachine]))
		}
		var described []placement.Worker
		var announced []Announcement
		for _, w := range f.workers {
			described = append(described, w.Worker)
		}
		for _, w := range f.workers {
			f.observe(w)
			w.JudgePartners(described, f.now)
			announced = append(announced, Announcement{w.Name, w.Domain, true, w.Complaints(1)})
		}
		verdicts := Verdicts(announced)
		for i := range f.workers {
			f.workers[i].Slow = verdicts[f.workers[i].Name].Out
			if _, before := f.evicted[i]; f.workers[i].Slow && !before {
				f.evicted[i] = f.now
			}
		}
	}
}

// observe gives a worker one window's heartbeats and round trips. Those have the lag of the slower end.
func (f *fleet) observe(w worker) {
	for at := f.now - Window + Window/3; at <= f.now; at += Window / 3 {
		w.Beats(1, false, at)
		for _, i := range w.partners {
			p := &f.workers[i]
			w.Watch(p.Name)
			w.Hear(p.Name, Heartbeat{Start: 1, Able: true})
			w.Told(p.Name, p.told, at)
			w.Answered(p.Name, time.Duration(float64(max(w.told.Wait[Links], p.told.Wait[Links]))*f.vary(0.2)), at)
		}
	}
	w.EndWindow(w.told, Window)
	w.vitals.Store(&w.told)
}

// longRun is half an hour, or as much of it as a large fleet has time for.
func (f *fleet) longRun() time.Duration {
	return min(30*time.Minute, time.Duration(*workerSeconds)*Window/time.Duration(len(f.workers))+time.Minute)
}

func TestAHealthyFleetEvictsNobody(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		for _, f.load = range []float64{0.2, 0.5, 0.65} {
			f.run(f.longRun() / 3)
		}
		if len(f.evicted) > 0 {
			t.Errorf("these went out: %v", f.evicted)
		}
	})
}

func TestAnOverloadedFleetEvictsNobody(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		for _, f.load = range []float64{0.3, 0.7, 0.77, 0.83, 0.9, 1.2, 0.77, 0.3} {
			f.run(15 * time.Second)
		}
		if len(f.evicted) > 0 {
			t.Errorf("these went out: %v", f.evicted)
		}
	})
}

func TestAFleetThatIsAllSlowEvictsNobody(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		f.load = 0.3
		for _, r := range Resources {
			f.harm = func(_ int, v *Vitals) { v.Wait[r] += time.Duration(float64(20*ms) * f.vary(0.5)) }
			f.run(20 * time.Second)
		}
		if len(f.evicted) > 0 {
			t.Errorf("these went out: %v", f.evicted)
		}
	})
}

func TestOnlyTheSlowMachineGoesOut(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		victim, r := f.random.IntN(len(f.machines)), Resources[f.random.IntN(len(Resources))]
		f.load = 0.35
		f.harm = func(m int, v *Vitals) {
			if m == victim {
				v.Wait[r] += 20 * ms
			}
		}
		f.run(7 * time.Second)
		if byMachine, _ := f.atWork(); byMachine[victim] > 0 {
			t.Errorf("with a slow %v, %d of its workers are still at work", r, byMachine[victim])
		}
		f.run(10 * time.Second)
		f.harm = nil
		f.run(45 * time.Second)
		if _, total := f.atWork(); len(f.evicted) != f.perMachine || total != len(f.workers) {
			t.Errorf("machine %d was slow. These went out: %v. %d are at work now", victim, f.evicted, total)
		}
	})
}

// steal has each machine's host take a share of its time, which is usually small, and changes about every minute.
func (f *fleet) steal() func(int, *Vitals) {
	shares := make([]float64, len(f.machines))
	return func(m int, v *Vitals) {
		if shares[m] == 0 || f.random.IntN(60*f.perMachine) == 0 {
			shares[m] = 0.02 + 0.28*math.Pow(f.random.Float64(), 3)
		}
		for r := range v.Wait {
			v.Wait[r] += time.Duration(float64(25*ms) * shares[m] * f.vary(0.3))
		}
	}
}

func TestANoisyFleetEvictsSeldomButStillLosesAMachineThatIsWorse(t *testing.T) {
	t.Parallel()
	const seeds, minutes = 10, 10
	evictions := 0
	for seed := range uint64(seeds) {
		f := newFleet(seed, 12, 1)
		steal := f.steal()
		f.load, f.harm = 0.3, steal
		for range minutes * 60 {
			_, before := f.atWork()
			f.run(Window)
			_, after := f.atWork()
			evictions += max(before-after, 0)
		}
		for victim, c := range []struct{ wait, within time.Duration }{{time.Second, 7 * time.Second}, {80 * ms, 3 * time.Minute}} {
			f.harm = func(m int, v *Vitals) {
				if steal(m, v); m == victim {
					v.Wait[Disk] += c.wait
				}
			}
			if f.run(c.within); !f.workers[victim].Slow {
				t.Errorf("seed %d: a disk of %v is still at work after %v", seed, c.wait, c.within)
			}
		}
	}
	if evictions > seeds {
		t.Errorf("%d evictions from %d fleets in %d minutes", evictions, seeds, minutes)
	}
}
