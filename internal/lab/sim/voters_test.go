package sim

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/voting"
	"paddock/internal/store/quorum/quorumtest"
)

func TestPromisesHoldOnSixStores(t *testing.T) {
	_, failures := scenario{groupSize: voting.Wide}.search(*seeds/4, 10, func(err error) bool { return err != nil })
	for _, err := range failures {
		t.Errorf("%v (replay it with -run PromisesHold$ -args -stores 6 -trace)", err)
	}
}

// powerCutWithout leaves so many stores off for the rest of the run, and gives another an old disk.
func powerCutWithout(off int) func(*world) {
	return func(w *world) {
		order := w.rand.Perm(len(w.stores))
		aged := w.stores[order[off]]
		w.after(time.Second, func() {
			copied := aged.disk.durable()
			w.after(time.Second+w.upTo(time.Second), func() {
				for _, i := range order[:off] {
					w.stores[i].crash()
				}
				w.killAll(time.Second)
				aged.disk, aged.aged = copied, true
			})
		})
		for _, p := range w.processes() {
			w.victims = append(w.victims, p.name)
		}
	}
}

func TestSixStoresServeAfterAPowerCutThatLeavesSomeOff(t *testing.T) {
	t.Parallel()
	weather := withWitnesses()
	weather.SingleFault, weather.Tenants, weather.CheckpointEvery = true, 4, 100*time.Millisecond
	for seed := range *seeds / 20 {
		if _, err := (scenario{groupSize: voting.Wide, script: &script{weather, powerCutWithout(1 + int(seed%2))}}).run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
	if _, err := (scenario{script: &script{weather, powerCutWithout(1)}}).run(0, nil); err == nil {
		t.Error("no tenant waits even on three stores")
	}
}

// emptied lets two voters fall behind. Then two others start on empty directories, and the last two are off for a while.
var emptied = func() scenario {
	weather := withWitnesses()
	weather.Tenants, weather.IdleAfter, weather.Think = 4, 50*time.Millisecond, time.Second
	return scenario{groupSize: voting.Wide, consents: true, script: &script{weather, func(w *world) {
		for _, behind := range w.storesIn(0) {
			for _, other := range slices.Concat(w.storesIn(1), w.storesIn(2)) {
				w.sever(behind, other, 3, 4*time.Second)
			}
		}
		w.after(4*time.Second, func() {
			for _, p := range w.storesIn(1) {
				w.cutPower(p, 0)
				w.store(p.name).disk = storeDisk{table: quorumtest.NewTable(), directory: uint64(w.newDirectory())}
			}
			for _, p := range w.storesIn(2) {
				w.cutPower(p, 4*time.Second)
			}
		})
	}}}
}()

// halved parts the stores into two threes, both of which the workers reach.
var halved = scenario{groupSize: voting.Wide, script: &script{emptied.script.weather, func(w *world) {
	for i, a := range w.stores {
		for j, b := range w.stores {
			if i%2 != j%2 {
				w.block(&a.process, &b.process, 8*time.Second)
			}
		}
	}
}}}

func TestEmptyDirectoriesAndHalvesOfSixLoseNothing(t *testing.T) {
	t.Parallel()
	for i, s := range []scenario{emptied, halved} {
		for seed := range *seeds / 30 {
			if _, err := s.run(seed, nil); err != nil {
				t.Errorf("script %d, timing %d: %v", i, seed, err)
			}
		}
	}
}
