package protocol

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Some faults are beyond what a takeover can mend: two members have lost their replicas (T2), or
// storage has lost the head (F2). Most are mistakes that can be undone, such as a missing mount. So the
// tenant waits, and nothing is dropped, until what was lost returns or the operator accepts the loss.

const (
	lossStands  = time.Second      // how long requests are refused without another look
	lossRecheck = 10 * time.Second // how often it is looked at with no request
)

// A Loss is the error for a tenant that waits.
type Loss struct {
	Tenant  string
	Lease   lease.Number   // the last that is known to have had a head
	Members []lease.Member // those that are lost; none if it is storage that has lost the head
}

func (l *Loss) Error() string {
	remedy := fmt.Sprintf("or give those commits up with `paddock accept-loss %s`", l.Tenant)
	if len(l.Members) == 0 {
		return "the tenant waits, since workers hold its latest commits and storage has lost its head. Bring the storage back as it was, " + remedy
	}
	var names []string
	for _, m := range l.Members {
		names = append(names, m.Node)
	}
	return fmt.Sprintf("the tenant waits, since its latest commits may be only in directories that %s no longer have, or in parts of their logs that are damaged. "+
		"Start those workers with their former directories, %s", strings.Join(names, " and "), remedy)
}

type lossState struct {
	loss     *Loss // why the tenant waits, if it does
	lossAt   time.Duration
	listed   bool // it is in Node.waiting
	accepted bool // the caller that waits for an Answer accepts a loss
}

// AcceptLoss is [Node.Open], but goes on with what is left of a tenant that waits. That is safe only
// if no process runs on a lost directory any more.
func (n *Node) AcceptLoss(name string) {
	n.tenant(name).accepted = true
	n.Open(name)
}

// WithdrawConsent ends what [Node.AcceptLoss] began, for a caller that waits no longer.
func (n *Node) WithdrawConsent(name string) {
	if t := n.tenants[name]; t != nil {
		t.accepted = false
	}
}

// Trace says whether this worker holds all of a replica that it was given, and if not, whether it counts as a lost member (T2).
func (n *Node) Trace(id lease.ReplicaID) (held, lost bool) {
	if r := n.byID[id]; r != nil {
		return !r.short(), r.short()
	}
	return false, !n.ids.cutShort(id)
}

// known is the least that storage must know of a tenant, going by this worker's replicas.
type known struct {
	highest  lease.Number // of any replica
	promised lease.Number // less than that if the replica may be of a reopening that failed (T7)
	settled  lease.Number
}

func (n *Node) known(t *tenant) (k known) {
	for _, r := range t.replicas {
		k.highest, k.promised = r.lease, max(k.promised, r.lease-1)
		if r.members != nil {
			k.settled = r.lease
		}
		if !n.cfg.Reopens || r.members != nil || len(r.records) > 0 {
			k.promised = r.lease
		}
	}
	return k
}

// forgottenBy says whether storage has lost the head, or has gone back to an older state.
func (k known) forgottenBy(promised lease.Number, head lease.Head) bool {
	missing := k.highest > 0 && head.Lease == 0
	return (missing || promised < k.promised || head.Lease < k.settled) && !fault.Off(fault.MissingHead)
}

// lost returns the members that have answered without their replicas, or may have had more than any log that is left.
func (k *takeover) lost() (members []lease.Member) {
	longest := k.head.TXID
	for _, a := range k.answers {
		longest = max(longest, a.end.TXID)
	}
	for i, a := range k.answers {
		if a.lost || a.owes > longest {
			members = append(members, k.head.Members[i])
		}
	}
	if len(members) < 2 && longest < k.head.Floor { // two of them had that on disk, and nothing says which (T8)
		return k.head.Members
	}
	return members
}

// confirmLoss makes sure that no later lease has freed the replicas that seem lost. To remove a second
// member takes the operator's consent, so a lease that has lost only removed ones goes on.
func (k *takeover) confirmLoss() {
	n := k.node
	k.step = doubting
	n.env.Heads.Read(k.tenant.name, func(state storage.State, err error) {
		mayReturn := slices.ContainsFunc(k.lost(), func(m lease.Member) bool { return !n.fleet.removed[m.Node] })
		switch {
		case err != nil || state.Promised > k.lease:
			k.abandon()
		case mayReturn && !k.tenant.accepted:
			k.wait(k.lost())
		default:
			// Say so now: this worker may never hear that its head is settled, and the next takeover would find nothing amiss.
			n.env.Host.Endangered(k.tenant.name, k.head.TXID)
			k.choose()
		}
	})
}

// wait ends the takeover with a loss.
func (k *takeover) wait(lost []lease.Member) {
	n, t := k.node, k.tenant
	if t.tenure != nil {
		t.tenure.Stop()
	}
	loss := &Loss{Tenant: t.name, Lease: max(k.head.Lease, k.known.settled), Members: lost}
	if t.loss == nil {
		n.env.Host.Waits(loss)
	}
	if !t.listed {
		t.listed, n.waiting = true, append(n.waiting, t)
	}
	t.loss, t.lossAt = loss, n.now
	n.answer(t, nil, loss)
	n.finish(k, 0)
}

// assessLoss is [Node.assess] for a tenant that waits. A member that returns takes over by itself, so
// there is no hurry to look again.
func (n *Node) assessLoss(t *tenant) need {
	age := n.now - t.lossAt
	if t.accepted || age >= lossRecheck || t.wanted && age >= lossStands {
		return n.asked(t, repair)
	}
	n.answer(t, nil, t.loss)
	return none
}

// reviewLosses looks after the tenants that wait, which may have no replica here.
func (n *Node) reviewLosses() {
	n.waiting = slices.DeleteFunc(n.waiting, func(t *tenant) bool {
		t.listed = t.loss != nil
		return !t.listed
	})
	for _, t := range n.waiting {
		n.consider(t)
	}
}
