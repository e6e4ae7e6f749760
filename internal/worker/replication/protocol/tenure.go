package protocol

import (
	"fmt"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// maxWaiting bounds a tenure's uncommitted records, and its waiting answers.
const maxWaiting = 1 << 14

// stuckFor is how long answers may wait before the writer asks storage whether it still has the
// lease. It is long, since in an overload every tenant waits, and storage would be asked for them all.
const stuckFor = 5 * time.Second

// A Tenure is one unbroken spell of a worker writing a tenant. It outlasts the takeovers by which
// the worker replaces its own standbys, so the layers above keep their caches and transactions.
type Tenure struct {
	// Data is the host's to use.
	Data any

	node   *Node
	tenant *tenant
	first  lease.Number // the first of its leases
	own    *replica     // its replica under the current lease; nil once it has stopped
	leaseState

	inherited bool          // the tenant was open when it began
	reopens   lease.Version // of the cold head that its first is conditional on, if any (T7)
	served    bool          // some head of this tenure has been settled
	committed lease.TXID    // meaningless until served
	delegated lease.TXID    // the last whose answer a standby may show, though it wasn't yet committed (C8)
	expected  lease.TXID    // the last that some standby will acknowledge with no more asking
	lead      *stream       // the standby that a record was last delegated to, if any
	waiters   []waiter
	stuckAt   time.Duration // when the waiters last moved
	relying   bool          // it is in Node.relying
	holding   bool          // it is in filling.held
	nudged    bool          // there has been a nudge since the waiters last moved

	asked, confirmed uint64 // the numbers of reads (C5)
	roused           bool   // the spare has been called on since the last was confirmed
	reading          holding
	askingStorage    bool
	doubted          bool // there is a sign that someone else has claimed the tenant
}

// Tenant returns the tenant's name.
func (t *Tenure) Tenant() string { return t.tenant.name }

// Inherited says whether it began with a move or a failover, and not with a cold tenant. That never changes.
func (t *Tenure) Inherited() bool { return t.inherited }

// Unclaimed says whether a rival may yet win the lease's number. Until Await has succeeded, the host
// must then only read: nothing may be appended, published or stored under that number (T7).
func (t *Tenure) Unclaimed() bool { return t.reopens.Lease != 0 && !t.served }

// Head returns the current lease number and members, with the last settled content.
func (t *Tenure) Head() lease.Head { return t.head }

// Last returns the txid of the last record, or 0 if the tenure has stopped.
func (t *Tenure) Last() lease.TXID {
	if t.own == nil {
		return 0
	}
	return t.own.last()
}

// LastCommitted returns the last txid that the writer knows to be committed, even if it has stopped. It knows of none until it has served.
func (t *Tenure) LastCommitted() (_ lease.TXID, known bool) { return t.committed, t.served }

// Earliest returns the first version that a read may see, if it has already arrived. No later commit can have been shown (R2).
func (t *Tenure) Earliest() lease.TXID {
	earliest := max(t.committed, t.head.TXID)
	if !fault.Off(fault.R2Delegated) {
		earliest = max(earliest, t.delegated)
	}
	if !fault.Off(fault.R2Recovered) {
		earliest = max(earliest, t.floor)
	}
	return earliest
}

// Refs locates the records after one txid and up to another. See [Payload].
func (t *Tenure) Refs(after, upTo lease.TXID) ([]Ref, error) {
	if t.own == nil {
		return nil, ErrStopped
	}
	if after > upTo || !t.own.covers(after) || !t.own.covers(upTo) {
		return nil, fmt.Errorf("the log holds txids (%d, %d], not (%d, %d]", t.own.base.TXID, t.own.last(), after, upTo)
	}
	refs := make([]Ref, upTo-after)
	for i, rec := range t.own.after(after)[:len(refs)] {
		refs[i] = rec.ref
	}
	return refs, nil
}

// Append gives the next record to the writer's own replica, and then to its standbys (C1).
func (t *Tenure) Append(txid lease.TXID, payload []byte) error { return t.AppendFor("", txid, payload) }

// Nobody is the worker's name for a record that no answer waits for, such as a migration's. It then shares
// the packets and the fsyncs of the next.
const Nobody = "(nobody)"

// AppendFor is Append for a record whose answer will go to [Tenure.Hold] with that worker's name.
func (t *Tenure) AppendFor(worker string, txid lease.TXID, payload []byte) error {
	switch {
	case t.own == nil || t.closing:
		return ErrStopped
	case t.Unclaimed():
		return ErrUnavailable
	case txid != t.own.last()+1 || len(payload) > lease.MaxRecord:
		return fmt.Errorf("a record of %d bytes with txid %d can't follow txid %d", len(payload), txid, t.own.last())
	case !t.node.log.hasRoom(7) || txid > max(t.committed, t.floor)+maxWaiting:
		return ErrBacklog
	}
	before, delegate := t.own.end(), t.delegate(worker)
	if t.needsAll() {
		delegate = nil
	}
	unhurried := worker == Nobody && t.settled() && len(t.standbys) > 0
	if delegate != nil {
		t.lead = delegate
	} else if !unhurried {
		t.expected = txid
	}
	t.reading.giveUp()
	t.own.unhurried = unhurried
	t.node.log.take(t.own, payload)
	t.earnCopying(len(payload))
	records := [][]byte{payload}
	for _, s := range t.standbys {
		switch {
		case s == delegate:
			t.ship(s, Message{Delegated: true, Records: records})
		case s.replica != 0 && s.sent == before.TXID:
			t.ship(s, Message{Unhurried: unhurried || t.spare(s), Records: records})
		case s.reading != nil:
			s.reading.offer(txid, payload)
		}
	}
	if len(t.standbys) == 0 {
		t.node.env.Host.Hurry(t)
	}
	return nil
}

// quorum returns the last txid that two members have on disk (C3).
func (t *Tenure) quorum() lease.TXID {
	best, second := t.own.synced, t.own.base.TXID
	for _, s := range t.standbys {
		best, second = max(best, s.acked), max(second, min(best, s.acked))
	}
	if t.paired {
		return min(second, max(t.own.synced, t.own.base.TXID))
	}
	return second
}

// advance does whatever the latest acknowledgement allows.
func (t *Tenure) advance() {
	if t.settled() {
		if t.weighFullness(); t.needsAll() {
			t.commitOnAll()
		}
		if !t.needsAll() { // which may have just become so
			t.committed = max(t.committed, t.quorum())
		}
		t.countWords()
	}
	t.release()
	t.publish()
}

// Doubt says that storage has refused this lease. The writer keeps serving while it finds out
// whether someone else is taking over, and otherwise takes over itself (C6).
func (t *Tenure) Doubt() {
	if t.own != nil {
		t.doubted = true
		t.node.consider(t.tenant)
	}
}

// Stop ends the tenure. Its replicas stay until a takeover, which may be this worker's, frees them.
func (t *Tenure) Stop() {
	own := t.own
	if own == nil {
		return
	}
	t.own, own.tenure, t.tenant.tenure = nil, nil, nil
	t.node.fence(own)
	t.node.env.Host.Stopped(t)
	for _, w := range t.waiters {
		w.done(ErrStopped)
	}
	t.waiters = nil
	t.endChange(ErrStopped)
	t.node.installed(t.tenant, t.served)
}

// review recovers from lost messages.
func (t *Tenure) review() {
	for _, s := range t.standbys {
		t.reviewStream(s)
	}
	t.notePaired()
	if t.settled() {
		t.advance() // the setting may have changed
	}
	t.release() // what waited only for a new term
	t.askConfirmation()
	if len(t.standbys) == 0 && t.head.TXID < t.own.last() {
		t.node.env.Host.Hurry(t)
	}
	if len(t.waiters) > 0 && t.settled() && t.node.now-t.stuckAt > stuckFor && !fault.Off(fault.Timeouts) {
		t.doubted, t.stuckAt = true, t.node.now
	}
}

func (n *Node) onCheck(from string, m *Message) {
	tenant := n.tenants[m.Tenant]
	if tenant == nil || tenant.tenure == nil {
		n.send(from, Message{Kind: Gone, To: m.From})
		return
	}
	t := tenant.tenure
	if t.own.lease < m.Lease {
		t.Doubt()
	}
	if t.settled() {
		t.announce(from, t.head)
	}
	if m.End.TXID > t.head.TXID {
		n.env.Host.Hurry(t)
	}
	if s := t.standby(from); s != nil && s.replica != 0 && s.replica == m.From && !m.OK {
		t.lose(s)
	}
}
