package sim

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/replication/protocol"
)

// This file stands in for the notes that package cluster keeps in storage, of how far each log is on disk.

const noteEvery = time.Second

type noteName struct {
	directory lease.DirectoryID
	branch    uint64
}

func (k *worker) noteName() noteName { return noteName{k.disk.id, k.node.Branch()} }

// checkLog reads the worker's note once storage answers. Notes are made only if the weather says so, so that old disks also go unnoticed.
func (k *worker) checkLog() {
	w := k.world
	heads{k}.Read(w.tenants[0].name, func(_ storage.State, err error) { // any head will do
		if err != nil {
			k.after(300*time.Millisecond, k.checkLog)
			return
		}
		wentBack, _ := k.node.CheckLog(w.notes[k.noteName()])
		if wentBack && w.spoiled == 0 {
			w.fail("a false alarm: %s takes its own log for a copy", k.name)
		}
		if w.Notes {
			k.every(noteEvery, func() { k.noteLog(k.node.GrowLog()) })
		}
	})
}

func (k *worker) noteLog(end protocol.Offset) {
	if notes, name := k.world.notes, k.noteName(); k.disk.synced >= end {
		notes[name] = max(notes[name], end)
	} else {
		k.after(protocol.TickInterval, func() { k.noteLog(end) })
	}
}

// withMembers calls fn with the workers of the first tenant's lease, once that has three.
func (w *world) withMembers(fn func([]*worker)) {
	w.after(time.Second, func() {
		var members []*worker
		for _, m := range w.heads(w.tenants[0].name)[0].Members {
			members = append(members, w.worker(m.Node))
		}
		if len(members) == 3 {
			fn(members)
		} else if !w.calm {
			w.withMembers(fn)
		}
	})
}

// restoreCopies puts the writer and the first standby back to copies from before their notes, once the third member has fallen behind.
// They start without storage, and lose power again before they reach it.
func (w *world) restoreCopies(members []*worker) {
	w.spoiled = 2
	for _, k := range members[:2] {
		copied := slices.Clone(k.disk.entries[:k.disk.from(k.disk.synced)])
		w.after(3*time.Second, func() {
			w.logf("FAULT %s goes back to a copy", k.name)
			for _, s := range w.stores {
				w.sever(&k.process, &s.process, 3, 6*time.Second)
			}
			w.restartAfter(&k.process, 0)
			k.disk.entries, k.disk.replicas = copied, nil
			w.after(w.upTo(6*time.Second), func() { w.restartAfter(&k.process, 0) })
		})
	}
	w.restartAfter(&members[2].process, 3*time.Second)
}

// restoreQuietCopies has one commit, and no other that could move a note. It copies the members' disks, and puts them back three notes later.
// Either the lease changes just after the copies are made, or one more commit comes just before they return.
func (w *world) restoreQuietCopies() {
	h := w.tenants[0]
	w.startOperation(1, h, true, func() {})
	w.withMembers(func(members []*worker) {
		copies := map[*worker][]entry{}
		for _, k := range members {
			copies[k] = slices.Clone(k.disk.entries[:k.disk.from(k.disk.synced)])
		}
		restore := func() {
			w.spoiled = 2
			for _, k := range members {
				w.logf("FAULT %s goes back to a copy", k.name)
				w.restartAfter(&k.process, 0)
				k.disk.entries, k.disk.replicas = copies[k], nil
			}
		}
		const age = 3 * noteEvery
		ways := 3
		if !w.Notes { // nothing else could tell of the late commit
			ways = 2
		}
		switch w.rand.IntN(ways) {
		case 0:
			members[1].node.Take(h.name, h.settled.Lease)
			w.after(age, restore)
		case 1:
			w.restartAfter(&oneOf(w.rand, members...).process, age+time.Second)
			w.after(age, restore)
		default:
			w.after(age, func() { w.startOperation(1, h, true, restore) })
		}
	})
}
