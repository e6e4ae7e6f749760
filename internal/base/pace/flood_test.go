package pace

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// A flood is one worker's gate, at which so many stock clients each wait for an answer and then ask for any heavy tenant.
// So those tenants' requests come only as fast as they are served, hardly faster than the light ones'.
type flood struct {
	queue
	random    *rand.Rand
	now       time.Duration
	returning map[time.Duration]int // clients, by when they send again

	lightRefused int
}

const floodStep = 5 * time.Millisecond

func (f *flood) send(tenant string, ended func(admitted bool)) {
	f.push(Work{Rank: Open, Tenant: tenant, Patience: MaxWait}, f.now, func(_ Turn, admitted bool) { ended(admitted) })
}

func (f *flood) sendHeavy() {
	tenant := f.random.IntN(250)
	if f.random.Float64() < 0.3 {
		tenant %= 8
	}
	f.send(fmt.Sprint("heavy-", tenant), func(bool) { f.returning[f.now+40*floodStep]++ })
}

func (f *flood) sendLight() {
	f.send(fmt.Sprint("light-", f.random.IntN(50)), func(admitted bool) {
		if !admitted {
			f.lightRefused++
		}
	})
}

// run serves 100 requests a second, and a third of that once refusals take their share of the machine.
func (f *flood) run() {
	for client := range 2700 {
		f.returning[time.Duration(client%400)*floodStep]++
	}
	for due := 0.0; f.now < 14*time.Second; f.now += floodStep {
		time.Sleep(floodStep)
		for range f.returning[f.now] {
			f.sendHeavy()
		}
		if f.random.Float64() < 50.0/3*floodStep.Seconds() {
			f.sendLight()
		}
		rate := map[bool]float64{true: 100, false: 35}[f.now < MaxWait]
		for due += rate * floodStep.Seconds(); due >= 1 && f.waiting > 0; due-- {
			w := f.next()
			f.admit(w)
			w.verdict(Turn{}, true)
		}
		for _, w := range f.trim(nil, f.now) {
			w.verdict(Turn{}, false)
		}
	}
}

func TestLightTenantsOutlastAFloodOfStockClients(t *testing.T) {
	t.Parallel()
	refused := 0
	for seed := range uint64(20) {
		synctest.Test(t, func(*testing.T) {
			f := &flood{queue: queue{Config: &Config{Standing: time.Second, Tallies: NewTallies(1 << 16)}}, random: rand.New(rand.NewPCG(seed, 0)), returning: map[time.Duration]int{}}
			time.Sleep(time.Duration(seed) * 100 * time.Millisecond)
			f.run()
			refused += f.lightRefused
		})
	}
	// Of about 4,700. An equal share is a third of what a light tenant asks for, so it can't always be told from a heavy one.
	if refused > 15 {
		t.Errorf("%d requests of light tenants were refused", refused)
	}
}
