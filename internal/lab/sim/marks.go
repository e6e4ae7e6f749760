package sim

import (
	"maps"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/store/quorum"
)

// This file stands in for package oldcopy's calls around [watermark.Set], if the weather has marks.

const markEvery = time.Second

type marks struct {
	mark  watermark.Mark // as the worker's disk has it
	known *watermark.Set
}

// keepMarks leaves a mark now and then, and trades gossip with the first worker.
func (k *worker) keepMarks() {
	w := k.world
	k.mark.Name = ".worker." + k.name
	if k.known = watermark.NewSet(func(string) int { return 0 }, k.mark, nil); !w.Marks {
		return
	}
	tell := func(from, to *worker) {
		gossip := from.known.Gossip(from.clock())
		w.send(from.name, to.name, nil, func() { to.known.Hear(gossip, to.clock()) })
	}
	k.every(markEvery, func() {
		if !k.onOldStorage() && !k.mark.Exposes(w.bucket[k.mark.Name].Head) {
			k.mark.Version = lease.Version{Lease: 1, Seq: k.mark.Version.Seq + 1}
			w.bucket.call(headCall{Request: quorum.PublishOf(k.mark.Name, lease.Head{Version: k.mark.Version})})
			k.known.Leave(k.mark, k.clock())
		}
		if first := w.workers[0]; first.up {
			tell(k, first)
			tell(first, k)
		}
	})
}

func (k *worker) onOldStorage() bool {
	newest, known := k.known.Newest(0)
	return known && newest.Exposes(k.world.bucket[newest.Name].Head)
}

// swapBucket puts a copy in the bucket's place for a while, under running workers or restarted ones.
func (w *world) swapBucket() {
	var copied, own bucket
	w.after(2*time.Second, func() { copied = maps.Clone(w.bucket) })
	w.after(6*time.Second, func() {
		w.logf("FAULT storage goes back to a copy")
		own, w.bucket = w.bucket, copied
		for _, k := range w.some() {
			w.restartAfter(&k.process, w.upTo(time.Second))
		}
	})
	w.after(10*time.Second, func() { w.bucket = own })
}
