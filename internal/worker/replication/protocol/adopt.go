package protocol

import (
	"slices"

	"paddock/internal/base/lease"
)

// A new replica shares the records that its worker's earlier one has, so nothing is copied on disk. But a standby
// never reads its records, and they may have been damaged since. The new lease's head will free the other copies (F2).
// So an adopted record counts as stored only once it has been read back (T4). A damaged one ends the process.

// An adoption is how far a replica has come with that. Once checked has reached adopted, it is over.
type adoption struct {
	checked, adopted lease.TXID
}

// adopt gives r the records that prior, which holds r.base, has up to a txid. None counts before [Node.checkAdopted].
func (r *replica) adopt(prior *replica, upTo lease.TXID) {
	r.adoption = adoption{checked: r.base.TXID, adopted: max(min(upTo, prior.last()), r.base.TXID)}
	r.setRecords(slices.Clone(prior.after(r.base.TXID)[:r.adopted-r.base.TXID]))
}

// readBack reads the next batch of r that a has yet to check, and then calls done. It returns false if none is left.
func (n *Node) readBack(r *replica, a *adoption, done func()) bool {
	a.checked = max(a.checked, r.base.TXID)
	after := a.checked
	if after >= a.adopted {
		return false
	}
	n.log.read(batch(r.after(after)[:a.adopted-after]), func(payloads [][]byte) {
		a.checked = after + lease.TXID(len(payloads))
		done()
	})
	return true
}

// checkAdopted reads back what r has adopted, and reports each advance.
func (n *Node) checkAdopted(r *replica) {
	n.readBack(r, &r.adoption, func() {
		if r.state != open {
			return
		}
		n.checkAdopted(r)
		if r.raiseSynced() {
			n.reportSynced(r)
			n.finishStored()
		}
	})
}

// prepare leads to the claim. A writer first reads its log back, while its old lease still commits. What it appends
// meanwhile needs no reading: that is as fresh as a new standby's copy.
func (k *takeover) prepare(number lease.Number) {
	k.step, k.lease = preparing, number
	if t := k.tenant.tenure; t != nil {
		k.renews, k.ahead = t.own, adoption{adopted: t.own.last()}
		k.readAhead()
	} else {
		k.claim(number)
	}
}

func (k *takeover) readAhead() {
	if k.mayReadAhead() && !k.node.readBack(k.renews, &k.ahead, k.readAhead) {
		k.claim(k.lease)
	}
}

// mayReadAhead says whether the claim can still wait. If not, it ends that step.
func (k *takeover) mayReadAhead() bool {
	switch t := k.renews.tenure; {
	case !k.current() || k.step != preparing:
	case t == nil || t.closing: // a claim might now depose another writer
		k.node.finish(k, 0)
	case t.stuck() || !slices.ContainsFunc(t.standbys, t.fit):
		k.claim(k.lease)
	default:
		return true
	}
	return false
}

// raiseSynced counts what is both on disk and known to be sound, and says whether that is more than before.
func (r *replica) raiseSynced() bool {
	before, sound := r.synced, r.flushed
	if r.checked < r.adopted {
		sound = min(sound, r.checked)
	}
	r.synced = max(before, sound)
	return r.synced > before
}
