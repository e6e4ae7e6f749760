package protocol

import (
	"maps"
	"slices"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

// A failover needs both standbys (T2). If they can't reach each other, a third worker passes their messages on (L6).
// To every other rule that is only a slower network: each answer names its replica, and the third worker keeps nothing.

// A detour is the search for a way to a silent worker, and what has come by it.
type detour struct {
	via      string // the worker that last passed on a message from there
	until    time.Duration
	hailedAt time.Duration

	heardAt time.Duration // its last Hailed
	accuses []string
}

// relayed says whether messages of a kind may take a detour.
func (k Kind) relayed() bool {
	return Fence <= k && k <= NoReplica || k == Settled || k == Hail || k == Hailed
}

// send reports false if it knows that the message was dropped.
func (n *Node) send(to string, m Message) bool {
	if len(n.detours) > 0 && m.Kind.relayed() && n.detours[to] != nil {
		silent := n.silent(to)
		if silent {
			n.hail(to)
		}
		if n.hasDetour(to) && n.pass(n.detours[to].via, to, m) && silent {
			return true
		}
	}
	return n.env.Network.Send(to, m)
}

func (n *Node) hasDetour(to string) bool { return n.detours[to] != nil && n.now < n.detours[to].until }

func (n *Node) pass(via, to string, m Message) bool {
	return n.env.Network.Send(via, Message{Kind: Pass, Tenant: to, Records: [][]byte{m.Append(nil)}})
}

// reach says whether a takeover's messages would get to a worker, and returns whom that takes for down, and as of when.
// Asking about a silent one looks for a detour.
func (n *Node) reach(worker string) (seen health.Liveness, ok bool) {
	if !n.silent(worker) {
		return n.env.Health.Watch(worker), true
	}
	d := n.hail(worker)
	return health.Liveness{HeardAt: d.heardAt, Accuses: d.accuses}, n.hasDetour(worker) && n.now-d.heardAt < timing.Silence+n.lag(4)
}

func (n *Node) reaches(worker string) bool {
	_, ok := n.reach(worker)
	return ok
}

func (n *Node) detour(to string) *detour {
	if n.detours[to] == nil {
		n.detours[to] = &detour{hailedAt: -time.Hour, heardAt: -time.Hour}
	}
	return n.detours[to]
}

// hail calls on a worker, once in each heartbeat, through all who might reach it.
func (n *Node) hail(worker string) *detour {
	d := n.detour(worker)
	if n.now-d.hailedAt < timing.Heartbeat {
		return d
	}
	d.hailedAt = n.now
	for _, via := range n.fleet.relays {
		if !n.silent(via) {
			n.pass(via, worker, Message{Kind: Hail})
		}
	}
	return d
}

func (n *Node) onPass(from string, m *Message) {
	if _, known := n.fleet.workers[m.Tenant]; known {
		n.env.Network.Send(m.Tenant, Message{Kind: Passed, Tenant: from, Records: m.Records})
	}
}

func (n *Node) onPassed(via string, m *Message) {
	var inner Message
	if len(m.Records) != 1 || inner.Decode(m.Records[0]) != nil || !inner.Kind.relayed() {
		return
	}
	d := n.detour(m.Tenant)
	d.via, d.until = via, n.now+timing.Silence+n.lag(4)
	n.Receive(m.Tenant, &inner)
}

// onHail answers as a heartbeat would. A worker in trouble stays silent, since no detour would help.
func (n *Node) onHail(from string) {
	accused, able := n.env.Health.Accused()
	reply := Message{Kind: Hailed}
	for _, name := range accused {
		reply.Members = append(reply.Members, lease.Member{Node: name})
	}
	if able {
		n.pass(n.detour(from).via, from, reply)
	}
}

func (n *Node) onHailed(from string, m *Message) {
	var accuses []string
	for _, accused := range m.Members {
		accuses = append(accuses, accused.Node)
	}
	d := n.detour(from)
	if n.now-d.heardAt >= timing.Silence || !slices.Equal(accuses, d.accuses) {
		n.hurryReview()
	}
	d.heardAt, d.accuses = n.now, accuses
}

// forgetDetours drops those that nobody has asked for lately.
func (n *Node) forgetDetours() {
	maps.DeleteFunc(n.detours, func(_ string, d *detour) bool { return n.now > max(d.until, d.hailedAt+timing.Fence) })
}
