package sim

import (
	"reflect"
	"slices"
	"time"

	"paddock/internal/base/lease"
)

// This file has the faults that try full heads (W1-W4).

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

// startTwin cuts a writer and a standby off from all but each other and their clients, and starts a copy of either one's
// directory beside the third member. The writer is paused until those two have taken over, and is then asked for reads.
func (w *world) startTwin(members []*worker) {
	const pausedFor, cutFor = 7 * time.Second, 9 * time.Second
	writer, original := members[0], oneOf(w.rand, members[:2]...)
	w.logf("FAULT a copy of %s starts, while %s is paused", original.name, writer.name)
	w.cutOffPair(members[:2], cutFor)
	writer.pause()

	twin := &worker{domain: original.domain, disk: original.disk, acked: map[lease.ReplicaID]lease.TXID{}}
	twin.process = process{world: w, name: original.name, start: twin.boot, crash: twin.end}
	twin.disk.worker, twin.disk.entries = twin, slices.Clone(original.disk.entries)
	original.twin, w.spoiled = twin, 1
	twin.boot()
	w.after(cutFor, twin.end)

	w.after(pausedFor, func() {
		writer.resume()
		for _, h := range w.tenants {
			for i := range 10 {
				client := 200 + i
				h.writer[client] = writer.name
				w.startOperation(client, h, false, func() {})
			}
		}
	})
}

// transmit sends a message or a heartbeat. A twin has no storage, and meets only the workers that its original is cut off from.
func (k *worker) transmit(to string, content []byte, receive func(*worker)) {
	w, peer := k.world, k.world.worker(to)
	switch cut := w.cut[[2]string{k.name, to}]; {
	case cut && peer.twin != nil:
		w.send(k.name, "", content, func() { peer.twin.run(func() { receive(peer.twin) }) })
	case k != w.worker(k.name).twin:
		w.send(k.name, to, content, func() { receive(peer) })
	case cut:
		w.send("", to, content, func() { receive(peer) })
	}
}
