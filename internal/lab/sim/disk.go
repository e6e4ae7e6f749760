package sim

import (
	"slices"
	"sort"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/worker/replication/protocol"
)

// A disk is a worker's log. A crash keeps what was synced, and any part of the rest.
type disk struct {
	worker      *worker
	id          lease.DirectoryID
	replicas    []lease.ReplicaID // that have met another member since the log was last emptied
	entries     []entry           // by offset
	old         []entry           // an earlier state
	synced, end protocol.Offset
	due         protocol.Offset // how far it has been asked to sync
	syncing     bool
}

type entry struct {
	ref  protocol.Ref
	data []byte // nil where a start will find damage
}

// from returns the index of the first entry at or after the offset.
func (d *disk) from(offset protocol.Offset) int {
	return sort.Search(len(d.entries), func(i int) bool { return d.entries[i].ref.Offset >= offset })
}

func (d *disk) Write(header, payload []byte) protocol.Ref {
	data := slices.Concat(header, payload)
	ref := protocol.Ref{Offset: d.end, Size: uint32(len(data))}
	d.entries, d.end = append(d.entries, entry{ref, data}), ref.End()
	return ref
}

func (d *disk) Sync() {
	d.due = d.end
	d.sync()
}

func (d *disk) sync() {
	if d.syncing || d.synced >= d.due {
		return
	}
	d.syncing = true
	upTo, began := d.end, d.worker.clock()
	d.worker.after(d.worker.syncTime()+d.worker.syncDelay, func() {
		d.worker.health.Waited(health.Disk, d.worker.clock()-began)
		d.syncing, d.synced = false, max(d.synced, upTo) // a start syncs at once
		if d.worker.world.chance(0.01) {
			d.old = slices.Clone(d.entries[:d.from(upTo)])
		}
		if d.worker.mayCrash(0.001) {
			return
		}
		if d.witness(); d.worker.mayCrash(0.001) {
			return
		}
		d.worker.node.Synced(upTo)
		d.sync()
	})
}

func (d *disk) witness() {
	d.worker.witness(uint64(d.id), olddisk.Position{Start: d.worker.node.Start(), Count: uint64(d.synced)})
}

// Read takes as long as an fsync. On a slow disk it may give only the first entries.
func (d *disk) Read(refs []protocol.Ref, done func([][]byte)) {
	k := d.worker
	for _, ref := range refs {
		d.mustRead(ref)
	}
	delay := k.syncTime()
	if k.slowDisk && len(refs) > 0 {
		refs = refs[:1+k.world.rand.IntN(len(refs))]
	}
	k.after(delay, func() {
		var entries [][]byte
		for _, ref := range refs {
			entry := d.read(ref)
			if entry == nil {
				break
			}
			entries = append(entries, entry)
		}
		done(entries)
	})
}

func (d *disk) read(ref protocol.Ref) []byte {
	if i := d.from(ref.Offset); i < len(d.entries) && d.entries[i].ref == ref {
		return d.entries[i].data
	}
	return nil
}

func (d *disk) mustRead(ref protocol.Ref) []byte {
	entry := d.read(ref)
	if entry == nil {
		d.worker.world.fail("%s read log entry %v, which it had released", d.worker.name, ref)
	}
	return entry
}

func (d *disk) Release(before protocol.Offset) { d.entries = d.entries[d.from(before):] }

func (d *disk) crash() {
	safe := d.from(d.synced)
	d.entries = slices.Clone(d.entries[:safe+d.worker.world.rand.IntN(len(d.entries)-safe+1)])
}

// age makes the disk empty or old, or leaves a hole in it. Where two may go bad, it is empty or knows of its hole:
// a disk that lacks only its last entries looks like a power cut, so nothing could tell.
func (d *disk) age() {
	w := d.worker.world
	how := w.rand.IntN(3)
	hole := how == 2 && !w.Strangers
	if hole {
		w.result.Holes++
	}
	switch {
	case how == 0 || w.Strangers || w.SecondLoss && (!hole || !w.noticed):
		d.entries, d.old, d.replicas = nil, nil, nil
		if w.rand.IntN(4) > 0 { // otherwise only the log was deleted
			d.id = w.newDirectory()
		}
	case how == 1:
		d.entries = slices.Clone(d.old)
	default:
		i := w.rand.IntN(len(d.entries) + 1)
		j := i + w.rand.IntN(len(d.entries)-i+1)
		if i < j && w.noticed {
			d.entries[i].data, d.replicas = nil, nil
			i++
		}
		if i < j && j < len(d.entries) && !w.noticed { // only a log of version 1 can hide a hole, and no witness speaks for one
			d.worker.machine, d.worker.otherMachine = nil, nil
		}
		d.entries = slices.Delete(d.entries, i, j)
	}
}

func (d *disk) recover() *protocol.Recovery {
	found := protocol.NewRecovery(d.worker.machine[uint64(d.id)])
	d.end = 0
	for _, e := range d.entries {
		if e.data == nil {
			found.Damage()
		} else if err := found.Add(e.ref, e.data); err != nil {
			d.worker.world.fail("%s: %v", d.worker.name, err)
		}
		d.end = e.ref.End()
	}
	d.synced, d.due, d.syncing = d.end, d.end, false
	return found
}
