package protocol

import (
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
)

// quietLink is how long a writer and a standby go without word of a tenant before they ask.
const quietLink = 10 * time.Second

// admit is the fence: it returns the replica that a writer's message is for, if that is open and of
// the message's lease (C2). Otherwise it refuses the writer. Between terms it is silent, and the writer asks again.
func (n *Node) admit(from string, m *Message) *replica {
	r := n.byID[m.To]
	if r != nil && r.lease == m.Lease && (r.state == open || fault.Off(fault.StandbyFence)) {
		if r.heardAt = n.now; !n.inTerm() {
			return nil
		}
		return r
	}
	n.env.Host.Count(RefusedStale)
	n.send(from, Message{Kind: Refused, To: m.From})
	return nil
}

func (n *Node) onAttach(from string, m *Message) {
	t := n.tenant(m.Tenant)
	defer n.consider(t)
	// Rivals may try one number (T7). Each gets a replica of its own, until one is known to have won.
	var r *replica
	superseded := false
	for _, held := range t.replicas {
		switch {
		case held.lease == m.Lease && held.writer == from:
			r, superseded = held, superseded || held.state != open || held.writerID != m.From
		case held.lease > m.Lease, held.lease == m.Lease && held.members != nil:
			superseded = true
		}
	}
	if superseded {
		n.env.Host.Count(RefusedStale)
	}
	if superseded || n.fleet.draining || !n.log.hasRoom(8) || !n.inTerm() {
		n.send(from, Message{Kind: Refused, To: m.From})
		return
	}
	if r == nil { // a repeated attach never replaces a replica
		for _, held := range t.replicas {
			if held.lease < m.Lease {
				n.fence(held)
			}
		}
		r = n.mint(t, m.Lease, from, m.Base, n.byID[m.To], m.End.TXID)
		n.checkAdopted(r)
		r.writerID, r.partners = m.From, []partner{{from, m.Round}}
		n.enrol(r)
		n.env.Health.Trust(from)
		t.loss = nil // its writer has got past T2
	}
	n.send(from, Message{Kind: Attached, To: m.From, From: r.id, End: r.end(), Round: n.run, Roll: r.roll.id, Directory: n.cfg.Directory})
}

func (n *Node) onAppend(from string, m *Message) {
	r := n.admit(from, m)
	if r == nil {
		return
	}
	if m.Round >= r.grantRound { // the writer has given its read lease up
		r.grant = readlease.Grant{}
	}
	if m.Delegated || r.wanted > r.last() || r.unhurried && !m.Unhurried {
		defer n.env.Disk.Sync()
	}
	r.unhurried = (m.Unhurried || m.Delegated) && (r.unhurried || r.synced == r.last())
	switch {
	case m.Base.TXID > r.last():
		if !r.gapReported || len(m.Records) == 0 {
			r.gapReported = true
			n.ack(r, false)
		}
	case r.covers(m.Base.TXID) && !r.holds(m.Base): // the logs differ, so one of them is damaged
		n.fence(r)
		n.send(from, Message{Kind: Refused, To: m.From})
	case r.last()-m.Base.TXID >= lease.TXID(len(m.Records)): // nothing new
		n.ack(r, true)
	case n.log.hasRoom(8):
		r.gapReported = false
		for _, payload := range m.Records[r.last()-m.Base.TXID:] {
			n.log.take(r, payload)
		}
		n.stir(r.tenant)
	}
}

func (n *Node) ack(r *replica, ok bool) {
	n.send(r.writer, Message{Kind: Ack, OK: ok, Unhurried: ok && r.unhurried, To: r.writerID, From: r.id, Base: r.at(r.synced), End: r.end()})
}

func (n *Node) onSettled(m *Message) {
	if t := n.tenants[m.Tenant]; t != nil {
		head := lease.Head{Version: lease.Version{Lease: m.Lease}, Members: m.Members, Sum: m.Base.Sum}
		head.TXID = m.Base.TXID
		n.learn(t, head)
		if t.loss != nil && head.Lease > t.loss.Lease {
			t.loss = nil
		}
		n.consider(t)
	}
}

func (n *Node) onGone(m *Message) {
	if r := n.byID[m.To]; r != nil && !r.orphaned {
		r.orphaned, r.orphanedAt = true, n.now
		n.consider(r.tenant)
	}
}

// reviewStandby asks after the writer whenever there is reason to doubt that it still writes (L4).
func (n *Node) reviewStandby(r *replica) {
	for _, m := range r.standbys() {
		n.down(m.Node) // keeps watch, so that the status knows of a link that only a takeover would use
	}
	writer := n.env.Health.Watch(r.writer)
	doubt := r.state != open && n.now-r.closedAt >= reviewInterval || r.members == nil && r.heardAt < n.now
	if !writer.Down && !r.orphaned && (doubt || writer.StartedAt > r.heardAt || n.now-r.heardAt > quietLink) {
		n.check(r, false)
	}
}

// standbys returns those of an open replica's lease, once that is settled.
func (r *replica) standbys() []lease.Member {
	if r.state != open || len(r.members) == 0 {
		return nil
	}
	return r.members[1:]
}

func (n *Node) check(r *replica, hurry bool) {
	m := Message{Kind: Check, OK: r.state == open, Tenant: r.tenant.name, Lease: r.lease, From: r.id}
	if hurry {
		m.End = r.end()
	}
	n.send(r.writer, m)
}

// onFence closes a replica for a takeover, and reports all that it took, fsynced or not (T2).
func (n *Node) onFence(from string, m *Message) {
	n.send(from, n.fenceReply(m))
	if t := n.tenants[m.Tenant]; t != nil {
		n.consider(t)
	}
}

func (n *Node) fenceReply(m *Message) Message {
	reply := Message{Kind: NoReplica, Tenant: m.Tenant, Lease: m.Lease, From: m.To, End: m.Base, Directory: n.cfg.Directory}
	r, unchecked := n.byID[m.To], n.log.Unchecked != 0 && !fault.Off(fault.T2Note)
	if r == nil {
		if n.ids.cutShort(m.To) { // it acknowledged nothing, so its log is empty rather than lost
			reply.Kind, reply.Whole = FenceReply, n.log.Blank.Has(m.To)
			reply.Unchecked = unchecked && !reply.Whole
		}
		return reply
	}
	n.fence(r)
	r.ahead = nil // this takeover isn't the one that it was read for
	if left := r.grant.Left(n.cfg.Uptime()); left > 0 {
		reply.Holder, reply.Left = r.grant.Holder, left
	}
	if r.holds(m.Base) {
		reply.End = r.end()
	}
	// A replica that lags behind the checkpoint has nothing to add, and can still vouch for that.
	if r.holds(m.Base) || r.last() < m.Base.TXID {
		reply.Kind, reply.OK, reply.Base.TXID = FenceReply, r.state == fenced, r.owes
		reply.Whole, reply.Unchecked = r.whole, unchecked && r.state == restarted && !r.whole
	}
	return reply
}

// onFetch reads one batch at a time. The takeover asks again for what it isn't sent.
func (n *Node) onFetch(from string, m *Message) {
	r := n.byID[m.To]
	if r == nil || !r.holds(m.Base) {
		n.send(from, Message{Kind: NoReplica, Tenant: m.Tenant, Lease: m.Lease, From: m.To})
		return
	}
	if r.fetching {
		return
	}
	r.fetching = true
	reply := Message{Kind: FetchReply, Tenant: m.Tenant, Lease: m.Lease, Base: m.Base}
	n.log.read(batch(r.after(m.Base.TXID)), func(payloads [][]byte) {
		r.fetching, reply.Records = false, payloads
		n.send(from, reply)
	})
}
