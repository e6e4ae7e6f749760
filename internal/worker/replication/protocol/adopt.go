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

// adopt gives r the records that prior, which holds r.base, has up to a txid.
func (n *Node) adopt(r, prior *replica, upTo lease.TXID) {
	r.adoption = adoption{checked: r.base.TXID, adopted: max(min(upTo, prior.last()), r.base.TXID)}
	r.setRecords(slices.Clone(prior.after(r.base.TXID)[:r.adopted-r.base.TXID]))
	n.checkAdopted(r)
}

// checkAdopted reads the next batch, if any is left.
func (n *Node) checkAdopted(r *replica) {
	after := r.checked
	if after >= r.adopted {
		return
	}
	n.log.read(batch(r.after(after)[:r.adopted-after]), func(payloads [][]byte) {
		if r.state != open {
			return
		}
		r.checked = max(after+lease.TXID(len(payloads)), r.base.TXID)
		n.checkAdopted(r)
		if r.raiseSynced() {
			n.reportSynced(r)
			n.finishStored()
		}
	})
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
