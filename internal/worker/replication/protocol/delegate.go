package protocol

import (
	"slices"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A standby that has forwarded a request needn't tell the writer of its fsync, or confirm a read, only to
// be sent the answer in return. The writer sends the answer once its own part is done, with a
// [lease.Condition], and the standby finishes the wait (C8). Nothing then waits for its acknowledgement.

// vouchTimeout is how long a standby holds an answer whose condition it can't meet, before it gives up.
const vouchTimeout = 2 * time.Second

// delegate returns the standby of that name, if it can be expected to finish a wait promptly.
func (t *Tenure) delegate(name string) *stream {
	s := t.standby(name)
	if s == nil || t.closing || s.sent != t.own.last() || !t.prompt(s) || t.node.fleet.slow[name] {
		return nil
	}
	return s
}

// shareWithStandby leaves what it can of an admitted answer's wait to that standby, if there is one.
func (t *Tenure) shareWithStandby(w *waiter, s *stream) {
	if !w.confirm || t.trustsOneStandby() {
		w.delegate = s
	}
}

// handOut fills in the condition of a satisfied waiter that has a delegate.
func (t *Tenure) handOut(w waiter) {
	c := lease.Condition{Lease: t.own.lease, Replica: w.delegate.replica, Open: w.confirm}
	if w.txid > t.committed {
		c.Stored, t.delegated = t.own.at(w.txid), max(t.delegated, w.txid)
	} else if !w.confirm {
		return
	}
	*w.condition = c
}

// retire ends the counting of acknowledgements under the current lease, ahead of the next (T6). A standby may
// show what was delegated at any time, so that counts as committed, and nothing more may be.
func (t *Tenure) retire() {
	t.floor = max(t.floor, t.committed, t.delegated)
	for i := range t.waiters {
		w := &t.waiters[i]
		if w.delegate != nil && w.confirm {
			t.asked++
			w.round = t.asked
		}
		w.delegate = nil
	}
}

// onVouch does the whole wait for a standby that can't finish it. Its replica's lease says which tenure
// gave the answer.
func (n *Node) onVouch(from string, m *Message) {
	reply := Message{Kind: Vouched, Round: m.Round}
	tenant := n.tenants[m.Tenant]
	if tenant == nil || tenant.tenure == nil || m.Lease < tenant.tenure.first || m.Lease > tenant.tenure.own.lease {
		n.send(from, reply)
		return
	}
	t := tenant.tenure
	if s := t.standby(from); s != nil && t.settled() {
		t.lead = s // so that it is this one that counts as late
		t.rouseSpares()
	}
	t.Await(m.Base.TXID, m.OK, func(err error) {
		reply.OK = err == nil
		n.send(from, reply)
	})
}

// An unfinished is a delegated answer that waits at its standby.
type unfinished struct {
	lease.Condition
	tenant, writer string
	done           func(error)

	since   time.Duration
	nudged  bool   // there has been a nudge since then
	round   uint64 // of its Vouch, once the writer has been asked
	askedAt time.Duration
}

// Finish calls done once an answer from the writer may be shown (C8): when its condition holds here, or else
// when the writer has done the whole wait. After an error, the request's outcome is unknown.
func (n *Node) Finish(tenant, writer string, c lease.Condition, done func(error)) {
	if n.meets(c) {
		done(nil)
		return
	}
	u := unfinished{Condition: c, tenant: tenant, writer: writer, done: done, since: n.now}
	if r := n.byID[c.Replica]; r != nil && r.state == open {
		r.wanted = max(r.wanted, c.Stored.TXID) // its record may be just behind the answer
		n.env.Disk.Sync()
	} else {
		n.askToVouch(&u)
	}
	n.unfinished = append(n.unfinished, u)
}

func (n *Node) meets(c lease.Condition) bool {
	r := n.byID[c.Replica]
	switch {
	case fault.Off(fault.C8):
		return true
	case r == nil || r.lease != c.Lease || r.state == restarted || !n.inTerm():
		return false
	case c.Open && r.state != open && !fault.Off(fault.StandbyFence):
		return false
	default:
		return c.Stored.TXID < r.base.TXID || c.Stored == lease.Pos{} || c.Stored.TXID <= r.synced && r.holds(c.Stored)
	}
}

// finishStored passes on the answers that the last fsync has freed.
func (n *Node) finishStored() {
	n.finishIf(nil, func(u unfinished) bool { return n.meets(u.Condition) })
}

func (n *Node) finishIf(outcome error, over func(unfinished) bool) {
	n.unfinished = slices.DeleteFunc(n.unfinished, func(u unfinished) bool {
		if !over(u) {
			return false
		}
		u.done(outcome)
		return true
	})
}

func (n *Node) askToVouch(u *unfinished) {
	if u.round == 0 {
		u.round = n.cfg.Rand.Uint64() | 1 // so that no reply to an earlier start matches
		n.env.Host.Count(Unfinished)
	}
	u.askedAt = n.now
	n.send(u.writer, Message{Kind: Vouch, Tenant: u.tenant, Lease: u.Lease, Base: u.Stored, OK: u.Open, Round: u.round})
}

func (n *Node) onVouched(m *Message) {
	var outcome error
	if !m.OK {
		outcome = ErrUnfinished
	}
	n.finishIf(outcome, func(u unfinished) bool { return u.round == m.Round })
}

// nudgeUnfinished turns to the writer for the answers that have waited since the last nudge.
func (n *Node) nudgeUnfinished() {
	for i := range n.unfinished {
		u := &n.unfinished[i]
		if u.nudged && u.round == 0 {
			n.askToVouch(u)
		}
		u.nudged = true
	}
}

// tickUnfinished does the same for those that have waited a whole tick, repeats lost messages, and gives up.
func (n *Node) tickUnfinished(lastTick time.Duration) {
	n.finishStored()
	n.finishIf(ErrUnfinished, func(u unfinished) bool { return n.now-u.since > vouchTimeout+n.lag(2) })
	for i := range n.unfinished {
		u := &n.unfinished[i]
		if u.round == 0 && u.since < lastTick || u.round != 0 && n.now-u.askedAt >= reviewInterval+n.lag(2) {
			n.askToVouch(u)
		}
	}
}

// awaitsOwnDisk says whether an answer waits here that the writer hasn't been asked about.
func (n *Node) awaitsOwnDisk() bool {
	return slices.ContainsFunc(n.unfinished, func(u unfinished) bool { return u.round == 0 })
}
