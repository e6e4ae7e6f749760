package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
)

// This file has each member's part in a read lease: the writer as a holder (H1 to H3), either member as a grantor (H1, H4),
// and a takeover's wait (H5). The writer's question rides in a round of confirmations (R1), so W4 applies to it as to any read.

// A Statement is a request that has left its transaction open in the write turn. The zero value is any other request.
type Statement struct {
	Transaction uint64            // is never used again in the tenure
	Caller      readlease.Reading // of another machine's clock
}

// holding is the writer's own read lease, for the one transaction that has the turn.
type holding struct {
	readlease.Holder
	transaction uint64
	wants       bool   // it has asked for one since it last gave one up
	wanted      uint64 // the last read that has asked for a grant
	granted     uint64 // and the last for which a standby has noted one
}

// giveUp is H3. It comes with each record, which is nearly always the transaction's commit, so that a failover waits only for one that is open.
func (h *holding) giveUp() {
	if h.wants = false; !fault.Off(fault.H3) {
		h.End()
	}
}

// leased says whether a statement needs no confirmation, and asks for a read lease if one is due.
func (t *Tenure) leased(s Statement) bool {
	if s.Transaction == 0 || t.own == nil || !t.settled() || t.closing && !fault.Off(fault.H3) || len(t.standbys) == 0 {
		return false
	}
	h, now := &t.reading, t.node.cfg.Uptime()
	if h.transaction != s.Transaction && !fault.Off(fault.H1Inherited) {
		h.End()
	}
	h.transaction = s.Transaction
	h.Granted(min(h.granted, t.confirmed), 0)
	if h.Due(now, s.Caller) {
		t.asked++
		h.wanted, h.wants = t.asked, true
		h.Ask(t.asked, now, s.Caller)
		t.askStandbys()
	}
	covered := h.Covers(now, s.Caller)
	if covered {
		t.node.env.Host.Count(Leased)
	}
	return covered
}

// grantReads notes the read leases that a writer's round asks for. The answer to that round reports any replica that isn't open.
func (n *Node) grantReads(m *Message) {
	if len(m.Grants) == 0 {
		return
	}
	now := n.cfg.Uptime()
	for _, id := range m.Grants {
		if r := n.byID[id]; r != nil && r.state == open {
			r.grant, r.grantRound = readlease.Give(r.writerID, now), max(r.grantRound, m.Round)
		}
	}
}

// Grant gives a read lease to the standby that has borrowed the write turn, if the lease serves and its head names that replica.
// The borrower may use it only once a later [Tenure.Hold] has confirmed the lease. An earlier borrower's grant must have ended.
func (t *Tenure) Grant(borrower lease.ReplicaID) bool {
	if t.holder(borrower) == "" || t.closing || !t.node.inTerm() {
		return false
	}
	now := t.node.cfg.Uptime()
	if last := t.own.grant; last.Holder != borrower && last.Left(now) > 0 {
		return false
	}
	t.own.grant = readlease.Give(borrower, now)
	if s := t.standby(t.holder(borrower)); s != nil && s.unhurried && s.acked < s.sent {
		t.probe(s) // the write turn stands still until it has these records on disk
	}
	return true
}

// GrantLeft returns for how long a borrower may still answer on a read lease of this tenure's (H4).
func (t *Tenure) GrantLeft() time.Duration {
	if t.own == nil {
		return 0
	}
	if t.stage < proposed {
		return t.tenant.takeover.readLeasesLeft()
	}
	return t.own.grant.Left(t.node.cfg.Uptime())
}

// EndGrant follows the return of the very loan for which the last was given.
func (t *Tenure) EndGrant() {
	if t.own == nil {
		return
	}
	t.own.grant = readlease.Grant{}
	if k := t.tenant.takeover; k != nil {
		k.renewed.Grant = readlease.Grant{}
	}
}

// A renewedGrant is the last that a writer gave before it took over from itself.
type renewedGrant struct {
	readlease.Grant
	borrower partner
}

// keepGrant comes before the writer fences its own replica (T6).
func (k *takeover) keepGrant(t *Tenure) {
	k.renewed.Grant = t.own.grant
	if i := slices.IndexFunc(t.standbys, func(s *stream) bool { return s.replica == t.own.grant.Holder }); i >= 0 {
		k.renewed.borrower = partner{t.standbys[i].node, t.standbys[i].start}
	}
}

// readLeasesLeft returns for how long the takeover must still keep its head back (H5). Answers that have come since it went on can only shorten that.
func (k *takeover) readLeasesLeft() time.Duration {
	if len(k.answers) == 0 && k.renewed.Until == 0 || fault.Off(fault.H5) {
		return 0
	}
	now := k.node.cfg.Uptime()
	if len(k.answers) == 0 {
		// The process that attaches under the new lease has fenced its earlier replica.
		if slices.ContainsFunc(k.tenant.tenure.standbys, func(s *stream) bool { return s.replica != 0 && k.renewed.borrower == partner{s.node, s.start} }) {
			return 0
		}
		return k.renewed.Left(now)
	}
	left := max(k.supersededAt+timing.ReadLeaseWait-now, 0) // a member that isn't intact has forgotten its grants
	if writer := k.answers[0]; writer.intact {
		i := slices.IndexFunc(k.head.Members, func(m lease.Member) bool { return m.Replica == writer.grant.Holder })
		if i >= 0 && k.answers[i].intact {
			return 0
		}
		left = min(left, writer.grant.Left(now))
	}
	var longest time.Duration
	for _, standby := range k.answers[1:] {
		if !standby.intact {
			return left
		}
		longest = max(longest, standby.grant.Left(now))
	}
	return min(left, longest)
}

// heldForReadLeases says whether the next head must wait: a lease's first by H5, and a cold one or a tombstone by H4.
func (t *Tenure) heldForReadLeases() bool {
	if t.stage >= proposed {
		return t.closing && !fault.Off(fault.H4) && t.GrantLeft() > 0
	}
	k := t.tenant.takeover
	held := k.readLeasesLeft() > 0
	if held && !k.outwaits {
		k.outwaits = true
		t.node.env.Host.Count(Outwaited)
	}
	return held
}
