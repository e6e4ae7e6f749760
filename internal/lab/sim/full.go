package sim

import (
	"reflect"
	"slices"
	"time"
)

// This file has the faults that try full heads (W1-W3).

func (k *worker) followSetting(full bool) {
	w := k.world
	if k.node.SetFullHeads(full); w.Fickle {
		k.after(w.upTo(time.Second), func() { k.followSetting(!full) })
	}
}

// blackOut lets one member of a lease fall behind, and cuts the workers' power. A second member stays off for d, and the
// third may come back with a copy of its disk from before all that.
func (w *world) blackOut(d time.Duration) {
	members := slices.Clone(w.heads(oneOf(w.rand, w.tenants...).name)[0].Members)
	if len(members) < 3 {
		return
	}
	w.rand.Shuffle(len(members), reflect.Swapper(members))
	laggard, absent, aged := w.worker(members[0].Node), w.worker(members[1].Node), w.worker(members[2].Node)
	w.logf("FAULT slow the disk of %s", laggard.name)
	laggard.slowDisk = true
	directory, copied := aged.disk.id, slices.Clone(aged.disk.entries[:aged.disk.from(aged.disk.synced)])
	w.after(w.upTo(time.Second), func() {
		if laggard.slowDisk = false; w.calm {
			return
		}
		w.logf("FAULT power loss of the workers, after which %s is late", absent.name)
		w.cutPower(&absent.process, d)
		for _, k := range w.workers {
			w.cutPower(&k.process, w.upTo(100*time.Millisecond))
		}
		if !w.SecondLoss && !w.Strangers && aged.disk.id == directory && w.spoil() { // beside those, nothing could tell
			w.logf("FAULT %s goes back to a copy", aged.name)
			aged.disk.entries = copied
		}
	})
}
