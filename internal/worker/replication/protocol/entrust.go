package protocol

import (
	"cmp"
	"slices"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A proxy that the cluster trusts asks a standby about its replica while it sends the request to the writer. The writer
// then leaves C5 to it, and a read takes one round trip between zones in place of two.

// shareWithProxy leaves what it can of an admitted answer's wait to the proxy that made the offer.
func (t *Tenure) shareWithProxy(w *waiter, offer lease.Offer) {
	standby := t.holder(offer.Replica)
	switch s := t.delegate(standby); {
	case offer.Near && s != nil:
		// The record may be another request's, and be waiting for a packet to share. This answer goes another way.
		if w.txid > max(t.committed, s.acked) && s.unhurried && s != t.firstStandby() {
			t.probe(s)
		}
		t.shareWithStandby(w, s)
	case w.confirm && (standby != "" && t.trustsOneStandby() || fault.Off(fault.R4)):
		*w.condition, w.confirm = lease.Condition{Lease: t.head.Lease, Replica: offer.Replica, Open: true}, false
	}
}

// Favour has the next record go at once to the standby that a proxy will ask about it.
func (t *Tenure) Favour(offer lease.Offer) {
	if standby := t.holder(offer.Replica); offer.Near && standby != "" {
		t.lead = cmp.Or(t.delegate(standby), t.lead)
	}
}

// holder returns the standby that has a replica, if the lease has a settled head that says so.
func (t *Tenure) holder(id lease.ReplicaID) string {
	if i := slices.IndexFunc(t.head.Members, func(m lease.Member) bool { return m.Replica == id }); i > 0 && t.own != nil && t.settled() {
		return t.head.Members[i].Node
	}
	return ""
}

// FinishFor is [Node.Finish] for an answer that a proxy holds (R5).
func (n *Node) FinishFor(c lease.Condition, done func(error)) {
	if r := n.byID[c.Replica]; r != nil && n.Vouches(r.id) {
		n.Finish(r.tenant.name, r.writer, c, done)
	} else {
		done(ErrUnfinished)
	}
}

// Vouches says whether this worker has that replica open, as a standby (R3). It lends its word to no writer that is
// down or removed, since that could otherwise go on answering with nobody but a proxy.
func (n *Node) Vouches(id lease.ReplicaID) bool {
	r := n.byID[id]
	return r != nil && r.state == open && r.writer != n.cfg.Name && n.inTerm() && !n.down(r.writer) || fault.Off(fault.R3)
}

// First returns the first of the tenure's leases. No two tenures that have served a name share it.
func (t *Tenure) First() lease.Number { return t.first }
