package sim

import (
	"errors"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/replication/protocol"
)

// This file has an operator's mistakes, and what the operator does about a tenant that waits.

func (w *world) newDirectory() lease.DirectoryID { return lease.DirectoryID(w.rand.Uint64() | 1) }

// some returns all workers that are up, or about half of them.
func (w *world) some() []*worker {
	share := oneOf(w.rand, 0.5, 1)
	return slices.DeleteFunc(slices.Clone(w.workers), func(k *worker) bool { return !k.up || !w.chance(share) })
}

// swapDirectories restarts workers with their other directories, which are empty the first time.
// Most get their own back after a while.
func (w *world) swapDirectories(d time.Duration) {
	for _, k := range w.some() {
		k.swapDirectory()
		if w.chance(0.8) {
			w.after(d, func() {
				if !w.calm {
					k.swapDirectory()
				}
			})
		}
	}
}

func (k *worker) swapDirectory() {
	w := k.world
	w.logf("FAULT %s gets directory %x for %x", k.name, k.unmounted.id, k.disk.id)
	w.strangers++
	w.restartAfter(&k.process, w.upTo(100*time.Millisecond))
	k.disk, k.unmounted = k.unmounted, k.disk
}

// misplaceStorage restarts workers on a storage that has no heads, and later on the right one.
func (w *world) misplaceStorage(d time.Duration) {
	for _, k := range w.some() {
		w.logf("FAULT %s starts on the wrong storage", k.name)
		k.crash()
		k.astray = true
		w.revive(&k.process)
		k.after(d, func() { w.restartAfter(&k.process, 0) })
	}
}

// mendLosses plays the operator, once the faults have ended, until no head has lost two members.
func (w *world) mendLosses() {
	// To bring one directory back takes another away, so the other tenants get time for their repairs.
	const pause = 5 * time.Second
	const maxSteps = 12 // for one tenant, which may be caught again by another's mending
	if w.spoiled+w.strangers < 2 {
		return
	}
	w.runFor(pause) // for messages still on their way
	waits := func(h *history) bool { return len(w.lostBy(h)) >= 2 }
	for steps := map[*history]int{}; w.err == nil; {
		i := slices.IndexFunc(w.tenants, waits)
		if i < 0 {
			return
		}
		// Two tenants may need different directories of one worker. So one is seen through, and asked for
		// once it has all that it needs.
		for h, again := w.tenants[i], true; again && w.err == nil; w.runFor(pause) {
			steps[h]++
			if steps[h] > maxSteps {
				w.fail("the operator can't end the wait of %s", h.name)
			}
			again = waits(h)
			w.mend(h)
		}
	}
}

// lostBy returns the members that are lost, of the worst head that a claim may return.
func (w *world) lostBy(h *history) (worst []lease.Member) {
	for _, head := range w.heads(h.name) {
		lost := slices.DeleteFunc(slices.Clone(head.Members), func(m lease.Member) bool {
			k := w.worker(m.Node)
			return m.In(k.disk.id) && slices.Contains(k.disk.replicas, m.Replica) && !slices.Contains(w.removed, k.name)
		})
		if head.Compare(h.settled) >= 0 && len(lost) > len(worst) {
			worst = lost
		}
	}
	return worst
}

// mend asks every worker for the tenant. If one says that it waits, it brings a directory back, or
// accepts the loss if there is none to bring.
func (w *world) mend(h *history) {
	acted := false
	for _, k := range w.workers {
		k.run(func() {
			k.open(h.name, func(_ *ledger, err error) {
				loss, waits := errors.AsType[*protocol.Loss](err)
				if !waits || acted {
					return
				}
				acted = true
				i := slices.IndexFunc(loss.Members, func(m lease.Member) bool {
					return m.In(w.worker(m.Node).unmounted.id) && !slices.Contains(w.removed, m.Node)
				})
				if i >= 0 {
					w.result.Returns++
					w.worker(loss.Members[i].Node).swapDirectory()
					return
				}
				if w.spoiled < 2 {
					w.fail("%s waits for good, with %d disks lost", h.name, w.spoiled)
				}
				w.logf("the operator accepts the loss of %s", h.name)
				h.accepted = true
				k.node.AcceptLoss(h.name)
			})
		})
	}
}
