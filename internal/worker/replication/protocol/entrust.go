package protocol

import (
	"slices"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A proxy that the cluster trusts asks a standby about its replica while it sends the request to the writer. The writer
// then leaves C5 to it, and a read takes one round trip between zones in place of two.

// Entrust is [Tenure.Await] with confirm, for a proxy that has asked about that replica since the request arrived.
// If the replica's word would do, done is called with no confirmation, and *condition then says so (R4).
func (t *Tenure) Entrust(asked lease.ReplicaID, txid lease.TXID, condition *lease.Condition, done func(error)) {
	*condition = lease.Condition{}
	named := func(m lease.Member) bool { return m.Replica == asked }
	if t.own != nil && (t.serving() && slices.IndexFunc(t.head.Members, named) > 0 || fault.Off(fault.R4)) {
		*condition = lease.Condition{Lease: t.own.lease, Replica: asked, Open: true}
	}
	t.Await(txid, !condition.Open, done)
}

// Vouches says whether this worker has that replica open, as a standby (R3). It lends its word to no writer that is
// down or removed, since that could otherwise go on answering with nobody but a proxy.
func (n *Node) Vouches(id lease.ReplicaID) bool {
	r := n.byID[id]
	return r != nil && r.state == open && r.writer != n.cfg.Name && n.inTerm() && !n.down(r.writer) || fault.Off(fault.R3)
}

// First returns the first of the tenure's leases. No two tenures that have served a name share it.
func (t *Tenure) First() lease.Number { return t.first }
