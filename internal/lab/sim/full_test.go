package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestFullHeadsKeepThePromises(t *testing.T) {
	t.Parallel()
	total, failures := scenario{fullHeads: true}.search(*seeds/3, 10, func(err error) bool { return err != nil })
	if total.Fallbacks == 0 {
		t.Error("the seeds no longer reach a head that clears the mark")
	}
	for _, err := range failures {
		t.Errorf("%v (replay it with -args -full -trace)", err)
	}
}

// powerOneWorker cuts the power of every node, and one worker stays off. Another may have an old or a damaged disk.
func (w *world) powerOneWorker() {
	w.after(2*time.Second+w.upTo(time.Second), func() {
		order := w.rand.Perm(w.Workers)
		w.cutPower(&w.workers[order[0]].process, time.Hour)
		w.killAll(time.Second)
		for _, p := range w.processes() {
			w.victims = append(w.victims, p.name)
		}
		if k := w.workers[order[1]]; w.chance(0.7) && w.spoil() {
			directory := k.disk.id
			k.ageDisk()
			k.disk.id = directory // or the tenant would have lost two workers
		}
	})
}

func TestAPowerCutWithOneWorkerMissingHoldsUpNoTenantWithAFullHead(t *testing.T) {
	t.Parallel()
	waits := false
	for seed := range *seeds / 10 {
		r, weather := rand.New(rand.NewPCG(seed, 2)), withWitnesses()
		weather.SingleFault, weather.FullHeads, weather.Tenants, weather.Workers = true, true, 4, oneOf(r, 3, 4, 6)
		weather.Domains, weather.Notes, weather.IdleAfter = weather.Workers, r.IntN(2) == 0, oneOf(r, 50*time.Millisecond, 5*time.Second)
		if _, err := (scenario{noticed: true, script: &script{weather, (*world).powerOneWorker}}).run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
		if weather.FullHeads = false; !waits {
			_, err := (scenario{noticed: true, script: &script{weather, (*world).powerOneWorker}}).run(seed, nil)
			waits = err != nil
		}
	}
	if !waits {
		t.Error("no tenant waits even without full heads")
	}
}

// blackedOut has one such fault, while the setting comes and goes. Storage is slow to follow, or is paused just then.
func blackedOut(withoutStorage bool) scenario {
	weather := steady
	weather.FullHeads, weather.Fickle, weather.Notes, weather.StorageDelay, weather.Duration = true, true, false, 60*time.Millisecond, 7*time.Second
	return scenario{script: &script{weather, func(w *world) {
		w.after(2*time.Second, func() { w.blackOut(time.Hour) })
		for _, s := range w.stores {
			if withoutStorage {
				w.after(2*time.Second, s.pause)
				w.after(3*time.Second, func() { w.restartAfter(&s.process, 0) })
			}
		}
	}}}
}

func TestAMarkThatComesAndGoesHidesNoCommit(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 6 {
		if _, err := blackedOut(seed%2 == 0).run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}

// twinned starts a copy of a member that still runs. Its clients are slow, so that the old writer often has no record that holds reads up.
func twinned() scenario {
	weather := steady
	weather.FullHeads, weather.Notes, weather.Tenants, weather.Think = true, false, 3, 300*time.Millisecond
	return scenario{script: &script{weather, func(w *world) { w.withMembers(w.startTwin) }}}
}

func TestAFrozenWriterAnswersNoStaleReadBesideACopyOfAMember(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		if _, err := twinned().run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}
