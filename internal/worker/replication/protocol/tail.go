package protocol

import (
	"errors"
	"slices"

	"paddock/internal/base/lease"
)

// This file lets a standby's host apply the log that its replica takes. No rule depends on it, and it changes no replica.

var (
	// ErrNotYet means that a replica's log ends before a txid.
	ErrNotYet = errors.New("the log doesn't reach that txid yet")
	// ErrOtherLog means that a replica's log doesn't pass through a position, or no longer shows that it does.
	ErrOtherLog = errors.New("the log doesn't continue that position")
)

// AllOfIt stands for the last txid that a replica has.
const AllOfIt = ^lease.TXID(0)

// tailing is a tenant's part in that.
type tailing struct {
	noted   bool     // it is in the node's news
	waiters []func() // for the next record
	// trimmed has the records that the last checkpoint took from a standby's replica, for a host that hadn't applied them.
	// Nothing keeps their entries in the log.
	trimmed struct {
		base    lease.Pos
		records []record
	}
}

// A Standing describes the newest replica that a worker has of a tenant.
type Standing struct {
	Tenant string
	Held   bool // there is one
	Writes bool // it is this worker's own
	// Rank is 1 for the first standby of a settled lease, 2 for the second, and 0 for a replica that is no open standby.
	Rank            int
	Checkpoint, End lease.TXID
}

// stir notes that the tenant's standing has changed.
func (n *Node) stir(t *tenant) {
	if n.news != nil && !t.noted {
		t.noted, n.news = true, append(n.news, t)
	}
	for _, wake := range t.waiters {
		wake()
	}
	t.waiters = nil
}

// News appends the standings that have changed since its last call. None are noted before the first.
func (n *Node) News(news []Standing) []Standing {
	if n.news == nil {
		n.news = []*tenant{}
		for _, r := range n.replicas {
			n.stir(r.tenant)
		}
	}
	for _, t := range n.news {
		t.noted, news = false, append(news, n.standingOf(t.name))
	}
	clear(n.news)
	n.news = n.news[:0]
	return news
}

func (n *Node) standingOf(name string) Standing {
	if !n.Holds(name) {
		return Standing{Tenant: name}
	}
	r := n.tenants[name].newest()
	rank := 1 + slices.IndexFunc(r.standbys(), func(m lease.Member) bool { return m.Replica == r.id })
	return Standing{Tenant: name, Held: true, Writes: r.writer == n.cfg.Name, Rank: rank, Checkpoint: r.base.TXID, End: r.last()}
}

// noteHead comes before a replica learns of a settled head that names it.
func (n *Node) noteHead(r *replica, checkpoint lease.TXID) {
	if r.members == nil || checkpoint > r.base.TXID {
		n.stir(r.tenant)
	}
	if trimmed := &r.tenant.trimmed; checkpoint > r.base.TXID {
		trimmed.base, trimmed.records = r.base, nil
		if r.writer != n.cfg.Name && checkpoint <= r.last() {
			trimmed.records = r.records[:checkpoint-r.base.TXID]
		}
	}
}

// Tail locates the records that follow a position in the tenant's newest replica, up to a txid that isn't before it. It also
// returns the position of the last. With [ErrNotYet] it calls wake, if that is set, once there is reason to ask again.
func (n *Node) Tail(name string, from lease.Pos, upTo lease.TXID, wake func()) (refs []Ref, end lease.Pos, _ error) {
	if !n.Holds(name) {
		return nil, end, ErrOtherLog
	}
	t := n.tenants[name]
	r := t.newest()
	if upTo == AllOfIt {
		upTo = max(r.last(), from.TXID)
	}
	if upTo > r.last() {
		if wake != nil {
			t.waiters = append(t.waiters, wake)
		}
		return nil, end, ErrNotYet
	}
	logs := []*replica{r}
	if before := (&replica{base: t.trimmed.base, records: t.trimmed.records}); from.TXID < r.base.TXID && before.end() == r.base {
		logs = []*replica{before, r}
	}
	if !logs[0].holds(from) || upTo < from.TXID {
		return nil, end, ErrOtherLog
	}
	refs, end = make([]Ref, 0, upTo-from.TXID), from
	for _, log := range logs {
		if last := min(upTo, log.last()); last > end.TXID {
			for _, rec := range log.after(end.TXID)[:last-end.TXID] {
				refs = append(refs, rec.ref)
			}
			end = log.at(last)
		}
	}
	return refs, end, nil
}

// Holds says whether the tenure's log passes through a position.
func (t *Tenure) Holds(p lease.Pos) bool { return t.own != nil && t.own.holds(p) }

// Counts returns how many replicas the node has as their writer, and for other writers.
func (n *Node) Counts() (writing, standing int) { return len(n.replicas) - n.standing, n.standing }
