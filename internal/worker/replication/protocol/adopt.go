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

// An ahead is the reading back of a replica for the lease that will adopt it, while its own lease still commits (T6).
// What it takes meanwhile needs no reading: that is as fresh as a new standby's copy.
type ahead struct {
	adoption
	lease lease.Number
}

func (a *adoption) over() bool { return a.checked >= a.adopted }

// adopt gives r the records that prior, which holds r.base, has up to a txid. None counts before [Node.checkAdopted],
// unless it was read ahead.
func (r *replica) adopt(prior *replica, upTo lease.TXID) {
	r.adoption = adoption{checked: r.base.TXID, adopted: max(min(upTo, prior.last()), r.base.TXID)}
	r.setRecords(slices.Clone(prior.after(r.base.TXID)[:r.adopted-r.base.TXID]))
	if a := prior.ahead; a != nil && a.lease == r.lease {
		r.adoption = adoption{checked: a.checked, adopted: min(a.adopted, r.adopted)}
	}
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

// readAhead starts to read an open replica back for a later lease, unless it has.
func (n *Node) readAhead(r *replica, number lease.Number, done func()) {
	if r.ahead != nil && r.ahead.lease == number {
		return
	}
	a := &ahead{adoption{adopted: r.last()}, number}
	r.ahead = a
	var next func()
	next = func() {
		if r.ahead == a && r.state == open && !n.readBack(r, &a.adoption, next) {
			done()
		}
	}
	next()
}

func (n *Node) onPrepare(from string, m *Message) {
	r := n.admit(from, m)
	if r == nil {
		return
	}
	n.readAhead(r, lease.Number(m.Round), func() {})
	if r.ahead.over() {
		n.send(from, Message{Kind: Prepared, To: m.From, From: r.id, Round: m.Round})
	}
}

// prepare leads to the claim. A writer first reads its log back, while its old lease still commits.
func (k *takeover) prepare(number lease.Number) {
	k.step, k.lease = preparing, number
	t := k.tenant.tenure
	if t == nil {
		k.claim(number)
		return
	}
	k.renews, k.resendAt, t.own.ahead = t.own, k.node.now+resendInterval, nil
	k.node.readAhead(t.own, number, k.claimIfPrepared)
	k.claimIfPrepared()
}

// askToPrepare is for a writer whose reading is slow. A copy for a new standby, or a checkpoint, would be as slow. So the
// next lease's answers would wait for a standby that stays, and that must read ahead too.
func (k *takeover) askToPrepare() {
	t := k.renews.tenure
	k.slow, k.resendAt = true, k.node.now+resendInterval
	for _, s := range t.staying() {
		t.tell(s, Message{Kind: Prepare, Round: uint64(k.lease)})
	}
}

func (t *Tenure) staying() (streams []*stream) {
	for _, m := range t.keepers() {
		if s := t.standby(m.Node); t.fit(s) {
			streams = append(streams, s)
		}
	}
	return streams
}

// claimIfPrepared ends that step once the reading is done, or can't be waited for.
func (k *takeover) claimIfPrepared() {
	if !k.current() || k.step != preparing {
		return
	}
	t := k.renews.tenure
	if t == nil || t.closing { // a claim might now depose another writer
		k.node.finish(k, 0)
		return
	}
	staying := t.staying()
	joined := !k.slow || len(staying) == 0 || slices.ContainsFunc(staying, func(s *stream) bool { return s.prepared == k.lease })
	if t.own.ahead.over() && joined || t.stuck() || !slices.ContainsFunc(t.standbys, t.fit) {
		k.claim(k.lease)
	}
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
