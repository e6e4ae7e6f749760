package sim

import (
	"time"
)

// This file stands in for the terms that package cluster keeps. The model checks how they are renewed, and here they only end and begin.

func (k *worker) inTerm() bool { return k.world.calm || k.world.now >= k.lapsedUntil }

// lapse ends the terms of some workers for a while.
func (w *world) lapse(d time.Duration) {
	for _, k := range w.some() {
		w.logf("FAULT the term of %s ends", k.name)
		k.lapsedUntil = w.now + d
	}
}

// abandonPair cuts a writer and a standby off from all but each other and their clients, and has the operator remove both, with consent.
// The term of one has ended by then. The other's clock stands still, so its term never does.
func (w *world) abandonPair(members []*worker) {
	pair := members[:2]
	w.cutOffPair(pair, w.Duration)
	oneOf(w.rand, pair...).lapsedUntil = w.now + w.Duration
	w.spoiled = 2
	w.after(time.Second, func() {
		w.logf("FAULT remove %s and %s", pair[0].name, pair[1].name)
		w.removed = append(w.removed, pair[0].name, pair[1].name)
		w.announceFleet()
		w.ousted = pair
	})
}
