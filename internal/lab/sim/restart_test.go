package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"paddock/internal/worker/replication/protocol"
)

func withWitnesses() weather {
	w := steady
	w.Witnesses, w.CheckpointEvery, w.IdleAfter = true, 8*time.Second, 5*time.Second
	return w
}

// overlap silences one of three for the whole run, and restarts the others again and again. The time promise applies throughout.
func (w *world) overlap(three []*process) {
	w.rand.Shuffle(len(three), reflect.Swapper(three))
	w.victims = []string{three[0].name, three[1].name, three[2].name}
	oneOf(w.rand, three[0].pause, three[0].crash)()
	for at := w.upTo(20 * time.Millisecond); at < w.Duration; at += 4 * time.Second {
		first := 1 + w.rand.IntN(2)
		w.after(at, func() { oneOf(w.rand, w.restartAfter, w.reboot)(three[first], w.upTo(500*time.Millisecond)) })
		if w.chance(0.5) { // once any ticket has arrived
			w.after(at+5*time.Millisecond, func() { w.restartAfter(three[3-first], w.upTo(500*time.Millisecond)) })
		}
	}
}

func (w *world) overlapMembers() {
	w.withMembers(func(m []*worker) { w.overlap([]*process{&m[0].process, &m[1].process, &m[2].process}) })
}

func (w *world) overlapStores() {
	w.after(time.Second, func() { w.overlap(w.processes()[w.Workers:]) })
}

func TestRestartsBesideASilentNodeHoldUpNoTenant(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]func(*world){"workers": (*world).overlapMembers, "stores": (*world).overlapStores} {
		waits := false
		for seed := range *seeds / 10 {
			weather := withWitnesses()
			weather.SingleFault, weather.Tenants = true, 4
			weather.Workers, weather.Domains = 3+int(seed%3), 3+int(seed%3)
			if seed%2 == 1 { // so that heads name replicas which are not yet on disk
				weather.IdleAfter, weather.Fsync = 50*time.Millisecond, 30*time.Millisecond
			}
			if _, err := (scenario{script: &script{weather, faults}}).run(seed, nil); err != nil {
				t.Errorf("%s, timing %d: %v", name, seed, err)
			}
			if weather.Witnesses = false; !waits {
				_, err := (scenario{script: &script{weather, faults}}).run(seed, nil)
				waits = err != nil
			}
		}
		if !waits {
			t.Errorf("%s: no tenant waits even without witnesses", name)
		}
	}
}

func witnessed(faults func(w *world, members []*worker)) scenario {
	return scenario{script: &script{withWitnesses(), func(w *world) { w.withMembers(func(m []*worker) { faults(w, m) }) }}}
}

// The writer stops. A standby goes back to a copy, and restarts once more before anyone asks it.
var restartedTwice = witnessed(func(w *world, members []*worker) {
	k := members[2]
	copied := slices.Clone(k.disk.entries[:k.disk.from(k.disk.synced)])
	w.spoiled = 1
	w.after(500*time.Millisecond, func() {
		members[0].pause()
		w.restartAfter(&k.process, 0)
		k.disk.entries = copied
		w.after(100*time.Millisecond, func() { w.restartAfter(&k.process, 0) })
	})
})

// A standby is cut off from the other members, who lack storage and so keep it. It restarts, and tries to take over.
var aloneAndWhole = witnessed(func(w *world, members []*worker) {
	k := members[2]
	for _, other := range members[:2] {
		w.sever(&k.process, &other.process, 3, 8*time.Second)
		w.cutOffStoresFrom(other, 8*time.Second)
	}
	w.restartAfter(&k.process, 0)
	w.after(300*time.Millisecond, func() { w.moveTo(k, w.tenants[0].name) })
})

// copyAndReturn ends a store, copies its disk, lets it serve again, ends it again, and starts it on the copy.
func copyAndReturn(end, endAgain func(*world, *process, time.Duration)) scenario {
	return witnessed(func(w *world, members []*worker) {
		s := oneOf(w.rand, w.stores...)
		end(w, &s.process, 100*time.Millisecond)
		copied := s.disk.durable()
		w.after(time.Second, func() { w.moveTo(members[1], w.tenants[0].name) })
		w.after(2*time.Second, func() {
			endAgain(w, &s.process, 0)
			s.disk = copied
		})
	})
}

var (
	backOnFirstHost = copyAndReturn((*world).rehost, (*world).rehost)
	copiedAtAStop   = copyAndReturn((*world).reboot, (*world).cutPower)
)

func TestStartsThatCrashBeforeTheirFirstFsyncLoseNoProof(t *testing.T) {
	t.Parallel()
	s := witnessed(func(w *world, members []*worker) {
		w.victims = []string{members[0].name, members[1].name}
		members[0].pause()
		k := members[1]
		k.crash()
		for range 4 {
			found := k.disk.recover()
			protocol.New(protocol.Config{Rand: w.rand}, protocol.Env{Disk: &k.disk}, found, k.disk.end)
			k.disk.crash()
		}
		k.start()
	})
	s.script.weather.SingleFault = true
	for seed := range *seeds / 60 {
		if _, err := s.run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}

func TestAProofCoversNoMoreThanItShould(t *testing.T) {
	t.Parallel()
	for i, s := range []scenario{restartedTwice, aloneAndWhole, backOnFirstHost, copiedAtAStop} {
		for seed := range *seeds / 30 {
			if _, err := s.run(seed, nil); err != nil {
				t.Errorf("script %d, timing %d: %v", i, seed, err)
			}
		}
	}
}
