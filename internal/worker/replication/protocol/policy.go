package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

// This file decides whether and when to take a tenant over. A wrong decision costs time, never data.

// A need is a reason to look at a tenant's head, and perhaps to take it over. Later ones go first.
type need byte

const (
	none     need = iota
	repair        // standbys to replace, or replicas to free
	failover      // the writer has failed
	request       // someone is waiting for the tenant
	move          // an order to take it over
)

// takeoverTrips is how many round trips a takeover makes: to read, claim, fence, attach and publish.
const takeoverTrips = 5

// A verdict is what a worker should do about another's lease.
type verdict byte

const (
	leave verdict = iota // its writer seems well, or couldn't be replaced from here
	wait                 // its writer has failed, but it isn't yet this worker's turn
	act
)

// judge weighs a lease that has the given members. own is this worker's replica under it, if any.
func (n *Node) judge(members []lease.Member, own *replica) verdict {
	return max(n.judgePull(members), n.judgeFailover(members, own))
}

func (n *Node) judgeFailover(members []lease.Member, own *replica) verdict {
	writer := members[0].Node
	seen := n.env.Health.Watch(writer)
	since, certain, reachable := seen.Since, seen.Refused || n.fleet.removed[writer], false
	switch {
	case n.down(writer):
	case own != nil && own.orphaned:
		since, certain, reachable = own.orphanedAt, true, true
	default:
		return leave
	}
	result, turn, ahead := act, timing.OutsiderTurn, time.Duration(0)
	if len(members) == 1 {
		turn = 0
	}
	for _, m := range members[1:] {
		switch {
		case m.Node == n.cfg.Name:
			turn = ahead
		case n.fleet.removed[m.Node]:
		case own != nil && !n.fleet.slow[n.cfg.Name] && n.late(m.Node) && n.down(m.Node): // its word can't be had now, but its answer is worth a wait
		case !n.reaches(m.Node), n.down(m.Node) && seen.Full: // if it is storage that has filled them all, no takeover helps
			if !reachable {
				return leave // T2 couldn't finish
			}
		default:
			if !n.fleet.slow[m.Node] || n.fleet.slow[n.cfg.Name] {
				ahead = n.secondTurn()
			}
			standby, _ := n.reach(m.Node)
			if !certain && !slices.Contains(standby.Accuses, writer) {
				if standby.HeardAt > since+timing.Heartbeat {
					return leave // the fault may be ours
				}
				result = wait
			}
		}
	}
	if n.fleet.draining || n.fleet.slow[n.cfg.Name] {
		turn += timing.ReluctantTurn
	}
	if turn > 0 {
		turn += min(n.lag(takeoverTrips), timing.OutsiderTurn)
	}
	if n.now < since+turn {
		return wait
	}
	return result
}

// secondTurn is how long the second standby leaves a tenant to the first. A bucket's rate is shared by all workers. So while
// this one's own failovers wait for it, the first standby's do too, and to try those as well would only take their turns.
func (n *Node) secondTurn() time.Duration {
	if n.cfg.Reopens && n.schedule.counts[failover] > 0 {
		return timing.OutsiderTurn
	}
	return timing.SecondTurn
}

// assess says what t needs, going by what this worker already knows. It answers a waiting caller if
// it can. With again, it should be asked once more at the next tick.
func (n *Node) assess(t *tenant) (nd need, again bool) {
	r := t.newest()
	switch {
	case t.tenure != nil:
		if t.tenure.closing {
			return none, false
		}
		n.answer(t, t.tenure, nil)
		switch {
		case !t.tenure.wantsNewLease():
			return none, false
		case t.tenure.stranded(), t.tenure.limps(): // behind failovers it might wait for pulls, which wait for those very standbys
			return request, false
		case t.tenure.alone(): // unlike a repair, that is never put off
			return failover, false
		}
		return repair, false
	case t.order != 0:
		return move, false
	case t.loss != nil:
		return n.assessLoss(t), false
	case r == nil:
		return n.asked(t, none), false
	case r.writer == n.cfg.Name && n.now-r.closedAt < timing.SecondTurn && r.state == fenced:
		return n.asked(t, none), false // whoever fenced us will soon say what became of it
	case r.writer == n.cfg.Name:
		return n.asked(t, failover), false
	}
	failed := r.orphaned || n.down(r.writer)
	if failed && r.members == nil {
		return n.asked(t, failover), false
	}
	if failed || n.fleet.crawls(r.writer) && r.members != nil {
		switch n.judge(r.members, r) {
		case act:
			return n.asked(t, failover), false
		case wait:
			if n.env.Health.Has(health.NoStorage) { // its turn would come to nothing
				n.answer(t, nil, ErrUnavailable)
			}
			return none, t.wanted
		}
	}
	if r.state != open {
		nd = n.asked(t, none)
	} else if t.wanted {
		n.answer(t, nil, &Elsewhere{r.route()})
	}
	if nd == none && failed && n.now-r.heardAt > timing.OutsiderTurn {
		nd = repair // the lease may have moved on without us (L4)
	}
	return nd, false
}

// route returns the lease's members, as far as a standby has been told.
func (r *replica) route() lease.Route {
	route := lease.Head{Version: lease.Version{Lease: r.lease}, Members: r.members}.Route()
	route.Writer = r.writer
	return route
}

// Route returns the route of a tenant that this node writes or stands by for, or else none.
func (n *Node) Route(name string) lease.Route {
	t := n.tenants[name]
	if t == nil {
		return lease.Route{}
	}
	if t.tenure != nil {
		return t.tenure.Head().Route()
	}
	if r := t.newest(); r != nil && r.state == open && r.members != nil {
		return r.route()
	}
	return lease.Route{}
}

// Holds says whether this node has a replica of the tenant. One that is fenced, or was read from disk, gives no route.
func (n *Node) Holds(name string) bool {
	t := n.tenants[name]
	return t != nil && t.newest() != nil
}

// asked raises a need to request if someone is waiting.
func (n *Node) asked(t *tenant, otherwise need) need {
	if t.wanted {
		return request
	}
	return otherwise
}

// guess returns a number to claim without reading the head first, or 0. It saves a storage call in
// the cases that come by the thousand: failover and repair.
func (n *Node) guess(t *tenant, nd need) lease.Number {
	r := t.newest()
	switch {
	case nd == move:
		return t.order
	case nd == repair && t.tenure == nil, t.loss != nil, r == nil, r.state != open, max(t.claimed, t.contested) > r.lease:
		return 0
	case t.tenure != nil:
		if t.tenure.doubted || slices.ContainsFunc(t.tenure.standbys, func(s *stream) bool { return s.lost }) {
			return 0
		}
	case r.members == nil || r.orphaned:
		return 0
	}
	return r.lease + 1
}

// decide acts on a freshly read head.
func (k *takeover) decide(state storage.State) {
	n, t, head := k.node, k.tenant, state.Head
	promised := max(state.Promised, head.Lease)
	if k.known.forgottenBy(promised, head) {
		if t.accepted {
			k.prepare(max(promised, k.known.highest, t.claimed) + 1)
		} else {
			k.wait(nil)
		}
		return
	}
	if t.tenure != nil && head.Lease > t.tenure.own.lease {
		n.fence(t.tenure.own)
	}
	if head.Lease > t.stall.lease {
		t.stall = Stall{}
	}
	outdated := false
	for _, r := range t.replicas {
		r.overtaken = r.outdatedBy(head)
		outdated = outdated || r.overtaken
	}

	v := k.weigh(state)
	if v == leave {
		t.loss = nil
	}
	switch {
	case v == wait:
		n.finish(k, n.jitter(timing.Heartbeat))
	case v == act && k.yields(promised, head):
		n.finish(k, n.jitter(min(n.now-t.rivalAt+TickInterval, timing.Heartbeat)))
	case v == act && n.cfg.Reopens && state.Asleep() && len(t.replicas) == 0:
		k.reopen(head)
	case v == act:
		k.prepare(max(promised, k.known.highest, t.claimed) + 1)
	case t.tenure == nil && promised == head.Lease && (outdated || head.Deleted):
		k.settle(head)
	default:
		n.finish(k, n.backOff(t))
	}
}

// weigh says whether to take over from the head that was read. If not, it answers a waiting caller.
func (k *takeover) weigh(state storage.State) verdict {
	n, t, head := k.node, k.tenant, state.Head
	// Replicas of a takeover that never finished can be freed only by a later head.
	stranded := t.newest() != nil && (t.newest().lease > head.Lease || state.Promised > head.Lease)
	switch {
	case t.tenure != nil:
		t.tenure.doubted = state.Promised > t.tenure.own.lease
		if !t.tenure.closing && t.tenure.wantsNewLease() {
			return act
		}
	case head.Lease == 0 && (!stranded || !fault.Off(fault.MissingHead)):
		n.answer(t, nil, ErrNoTenant)
	case !head.Exists():
		if stranded || state.Promised > head.Lease {
			return act
		}
	case head.Cold():
		if n.fleet.draining {
			n.answer(t, nil, ErrUnavailable)
		}
		if t.wanted || stranded {
			return act
		}
	case head.Rank(n.cfg.Name) == 0:
		return act
	default:
		own := t.replicaOf(head)
		v := n.judge(head.Members, own)
		// A request that waited at an outsider would be unknown to the standbys, who would leave its tenant until last.
		if v == leave || v == wait && head.Rank(n.cfg.Name) < 0 {
			n.answer(t, nil, &Elsewhere{head.Route()})
		}
		if v == leave && n.silent(head.Members[0].Node) && slices.ContainsFunc(head.Route().Standbys, n.awaits) {
			k.stall(head, func(i int) bool { return n.silent(head.Members[i].Node) })
		}
		if v == leave && stranded && !n.down(head.Members[0].Node) {
			// Tell the writer that its number is stale. Its next head will free our replicas. If it
			// no longer writes, it says so to the replica that it had here.
			check := Message{Kind: Check, Tenant: t.name, Lease: state.Promised}
			if own != nil {
				check.From, check.OK = own.id, own.state == open
			}
			n.send(head.Members[0].Node, check)
		}
		return v
	}
	return leave
}

// yields says whether someone else has claimed the tenant so lately that they may still publish.
func (k *takeover) yields(promised lease.Number, head lease.Head) bool {
	n, t := k.node, k.tenant
	if promised == head.Lease || promised <= t.claimed {
		return false
	}
	if promised > t.rival { // a claim that reached one store is read only now and then
		t.rival, t.rivalAt, t.rivalUntil = promised, n.now, n.now+k.rivalTurn()+n.jitter(timing.RivalTurn/2)
	}
	return n.now < t.rivalUntil
}

// rivalTurn is how long a rival needs from its claim to its head. In an overload each of those round trips
// takes as long as this read did, and rivals that gave each other less would never finish.
func (k *takeover) rivalTurn() time.Duration {
	const roundTrips = 12 // with room for their tails
	// With a full log the rival may have no standby, and need a checkpoint first. And one that pulls may be waiting for this worker.
	if k.node.fleet.crawls(k.node.cfg.Name) || k.node.log.full() {
		return timing.Install
	}
	return min(max(roundTrips*k.readTook, timing.RivalTurn), timing.StorageCall)
}

// stranded says whether answers wait for a tenure that has lost all its standbys.
func (t *Tenure) stranded() bool { return len(t.waiters) > 0 && t.alone() }

func (t *Tenure) alone() bool { return len(t.standbys) > 0 && !slices.ContainsFunc(t.standbys, t.fit) }
