package sim

import (
	"fmt"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
	"paddock/internal/worker/replication/protocol"
)

// This file has the transactions whose turn is lent, on package loan's decisions. Their statements read the postings, and
// their COMMIT adds one. A borrower is given the writer's postings, since a ledger has no pages to get wrong (N2).

// A turn is a ledger's write turn. Only these transactions hold it between two requests.
type turn struct {
	loan.Lender
	holder   *lentTransaction
	borrower *worker  // while the holder is lent
	urgent   bool     // something waits for that loan's end
	after    []func() // it
	queue    []func() // for the turn
}

// A lentTransaction is one of a borrowingCaller's.
type lentTransaction struct {
	name     loan.Name
	ledger   *ledger
	standby  *worker
	requests int // between its BEGIN and its COMMIT

	frozen [2]time.Duration // for how long the standby and the caller had been, when it began
	known  int              // how many postings had been shown by then

	begun bool // at the writer
	run   int  // requests, likewise
}

// A snapshot is what a borrower keeps with a loan.
type snapshot struct {
	postings []uint64
	replica  lease.ReplicaID
	answered int
}

// A borrowingCaller is a proxy that sends its transactions to a standby.
type borrowingCaller struct {
	*caller
	open *lentTransaction
}

// A lentRequest is one request of such a transaction. It is the COMMIT if its operation has a posting.
type lentRequest struct {
	*lentTransaction
	op     *operation
	index  int // 0 for the BEGIN
	clock  readlease.Reading
	caller *borrowingCaller
	done   func(goesOn bool)
}

func (w *world) startBorrowingCallers() {
	for _, k := range w.workers {
		k.fast = w.chance(0.5)
	}
	for i := range 2 * min(len(w.tenants), 2) {
		c := &borrowingCaller{caller: &caller{
			process: process{world: w, name: fmt.Sprint("b", i)}, history: w.tenants[i/2], clock: readlease.Clock{Machine: 2, Process: uint64(i)},
		}}
		c.begin()
		w.borrowing, w.byName[c.name] = append(w.borrowing, c), &c.process
		c.transact()
	}
}

// transact is the application. It sends each request once the last has been answered, or given up.
func (c *borrowingCaller) transact() {
	w, h := c.world, c.history
	if w.calm {
		return
	}
	if h.ledger == nil || len(h.ledger.tenure.Head().Members) < 2 {
		w.after(50*time.Millisecond, c.transact)
		return
	}
	standby := w.worker(oneOf(w.rand, h.ledger.tenure.Head().Members[1:]...).Node)
	w.result.Operations++
	c.open = &lentTransaction{
		name: loan.Name(w.result.Operations), ledger: h.ledger, standby: standby, requests: oneOf(w.rand, 0, 3, 6, 20),
		frozen: [2]time.Duration{standby.frozenFor, c.frozenFor}, known: len(h.shown),
	}
	c.request(c.open, 0)
}

func (c *borrowingCaller) request(x *lentTransaction, index int) {
	w, over := c.world, false
	r := &lentRequest{lentTransaction: x, index: index, caller: c, op: w.newOperation(1, c.history, index > x.requests, func() {})}
	w.finish(r.op, x.standby) // no check waits for it
	r.done = func(goesOn bool) {
		if over {
			return
		}
		over = true
		if goesOn && index <= x.requests && !w.calm {
			w.after(w.upTo(oneOf(w.rand, time.Millisecond, 5*time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)), func() { c.request(x, index+1) })
		} else {
			w.after(w.upTo(100*time.Millisecond), c.transact)
		}
	}
	w.after(2*time.Second, func() { r.done(false) })
	c.run(func() {
		r.clock = readlease.Reading{Clock: c.clock, Millis: uint64(c.uptime().Milliseconds())}
		w.send(c.name, x.standby.name, nil, r.atStandby)
		if index > 0 { // as a proxy does that has lost its connection, which may be at any moment
			c.after(w.upTo(oneOf(w.rand, 2*time.Millisecond, time.Second, time.Second, time.Second, time.Second)), func() {
				if l := oneOf(w.rand, x.ledger, c.history.ledger); !over {
					w.send(c.name, l.worker.name, nil, func() { r.atWriter(l, l.worker) })
				}
			})
		}
	})
}

func (r *lentRequest) id() loan.ID { return loan.ID{Tenant: r.op.history.name, Name: r.name} }

// atStandby is package borrower.
func (r *lentRequest) atStandby() {
	k, w, l := r.standby, r.standby.world, r.ledger
	b := k.loans.Find(r.id())
	switch {
	case r.index == 0:
		ask, life := loan.Ask{At: k.uptime(), Caller: r.clock}, k.life
		w.send(k.name, l.worker.name, nil, func() { r.begin(ask, life) })
		return
	case b == nil:
		w.send(k.name, l.worker.name, nil, func() { r.atWriter(l, k) })
		return
	}
	if s := b.Data; r.op.posting == 0 && s != nil && r.index == s.answered+1 && b.Covers(k.uptime(), r.clock) && k.node.Vouches(s.replica) && b.Keep(loan.Step{}) {
		s.answered++
		w.result.Borrowed++
		// This is the cost that the guarantees state. Even then, no transaction begins on a stale snapshot.
		if k.frozenFor > r.frozen[0] && r.caller.frozenFor > r.frozen[1] && len(s.postings) >= r.known && (r.op.gone || len(s.postings) < r.op.known) {
			w.result.Excused++
			r.done(true)
		} else {
			r.answer(k, s.postings)
		}
		return
	}
	returned := b.Return()
	w.send(k.name, l.worker.name, nil, func() {
		l.takeBack(returned)
		r.atWriter(l, k)
	})
}

func (r *lentRequest) answer(from *worker, postings []uint64) {
	from.world.send(from.name, r.caller.name, nil, func() {
		from.world.answered(r.op, from, postings)
		r.done(true)
	})
}

func (l *ledger) serves() bool {
	return !l.stopped && l.worker.ledgers[l.tenure.Tenant()] == l && l.life.loaded && !l.tenure.Unclaimed()
}

// begin gives a transaction the turn, and lends that to the process of the standby that asked.
func (r *lentRequest) begin(ask loan.Ask, life int) {
	l, k, w, standby := r.ledger, r.ledger.worker, r.standby.world, r.standby
	if r.begun || !l.serves() {
		return
	}
	r.begun = true
	arrived := k.uptime()
	l.whenWritable(func() {
		if !l.serves() {
			return
		}
		l.turn.holder, l.usedAt = r.lentTransaction, w.now
		l.life.transactions++
		k.after(time.Second, func() { l.recallLoan(func() { l.leaveTurn(r.lentTransaction) }) }) // it is abandoned by then
		s, queued := &snapshot{postings: l.postings, replica: l.lend(standby)}, k.uptime()-arrived
		var condition lease.Condition
		l.tenure.Hold(protocol.Recipient{Worker: standby.name}, l.txid(), true, &condition, func(err error) {
			if err != nil {
				return
			}
			w.send(k.name, standby.name, nil, func() {
				standby.finishFor(l, condition, life, func() {
					if s.replica != 0 {
						if b := standby.loans.Accept(r.id(), ask, queued); b != nil {
							b.Data = s
						}
					}
					r.answer(standby, s.postings)
				})
			})
		})
	})
}

// finishFor does the rest of an answer's wait (C8), if this is still the process that forwarded its request.
func (k *worker) finishFor(l *ledger, c lease.Condition, life int, then func()) {
	switch {
	case k.life != life:
	case c.Lease == 0:
		then()
	default:
		k.node.Finish(l.tenure.Tenant(), l.worker.name, c, func(err error) {
			if err == nil {
				k.after(0, then)
			}
		})
	}
}

// lend returns the borrower's replica, or 0 if the turn stays here.
func (l *ledger) lend(to *worker) lease.ReplicaID {
	members, x := l.tenure.Head().Members, l.turn.holder
	i := slices.IndexFunc(members, func(m lease.Member) bool { return m.Node == to.name })
	if i < 1 || !l.turn.Lend(x.name, l.worker.uptime()) {
		return 0
	}
	if !l.tenure.Grant(members[i].Replica) {
		l.turn.Return(x.name)
		return 0
	}
	l.turn.borrower = to
	l.reviewLoan(x, true)
	return members[i].Replica
}

func (l *ledger) reviewLoan(x *lentTransaction, again bool) {
	k, t, need := l.worker, &l.turn, loan.Nobody
	if t.holder != x || t.borrower == nil || l.stopped {
		return
	}
	if t.urgent {
		need = loan.Urgent
	} else if len(t.queue) > 0 {
		need = loan.Queue
	}
	action, next := t.Review(k.uptime(), need)
	switch action {
	case loan.Lose:
		l.endLoan()
		l.leaveTurn(x)
		return
	case loan.Recall:
		to := t.borrower
		k.world.send(k.name, to.name, nil, func() {
			b, _ := to.loans.Recall(loan.ID{Tenant: l.tenure.Tenant(), Name: x.name})
			returned := b.Return()
			k.world.send(to.name, k.name, nil, func() { l.takeBack(returned) })
		})
	case loan.Wait:
	}
	if again {
		k.after(next, func() { l.reviewLoan(x, true) })
	}
}

func (l *ledger) takeBack(r loan.Return) {
	if l.serves() && l.turn.Return(r.Name) {
		l.tenure.EndGrant()
		l.turn.holder.run += len(r.Steps)
		l.endLoan()
	}
}

func (l *ledger) endLoan() {
	t := &l.turn
	for _, then := range t.after {
		l.worker.after(0, then)
	}
	t.borrower, t.urgent, t.after = nil, false, nil
}

// recallLoan calls then at a time when no loan stands (H4).
func (l *ledger) recallLoan(then func()) {
	t := &l.turn
	if t.borrower == nil || l.stopped {
		then()
		return
	}
	t.Bar()
	t.urgent, t.after = true, append(t.after, func() {
		t.Unbar()
		then()
	})
	l.reviewLoan(t.holder, false)
}

// leaveTurn ends a transaction, unless that has happened.
func (l *ledger) leaveTurn(x *lentTransaction) {
	t := &l.turn
	if t.holder != x || x == nil {
		return
	}
	for _, write := range t.queue {
		l.worker.after(0, func() { l.whenWritable(write) })
	}
	t.holder, t.queue = nil, nil
	l.life.transactions--
}

// atWriter runs a request that follows all that the writer has run of its transaction. Any other finds its receipt, or is lost (N4).
func (r *lentRequest) atWriter(l *ledger, via *worker) {
	t, w := &l.turn, via.world
	if !l.serves() {
		return
	}
	lent := t.holder == r.lentTransaction && t.borrower != nil
	if lent && !t.Overrules(r.name) {
		l.recallLoan(func() { r.atWriter(l, via) })
		return
	}
	next := t.holder == r.lentTransaction && r.index == r.run+1 && !lent
	switch commits := r.op.posting != 0; {
	case t.holder == r.lentTransaction && r.index <= r.run: // a copy of an earlier request
	case next || commits && slices.Contains(l.postings, r.op.posting):
		r.op.client = 0 // so that it reads the latest postings
		l.serve(r.op, "", lease.Offer{}, func(postings []uint64, _ lease.Condition, err error) {
			if err == nil {
				r.answer(l.worker, postings)
			}
		})
		if r.run = max(r.run, r.index); commits {
			l.leaveTurn(r.lentTransaction)
			w.result.LentCommits++
		}
	default:
		if !lent {
			l.leaveTurn(r.lentTransaction)
		}
		l.tenure.Await(l.txid(), true, func(err error) {
			if err == nil {
				w.send(l.worker.name, r.caller.name, nil, r.lost)
			}
		})
	}
}

func (r *lentRequest) lost() {
	if h := r.op.history; r.op.posting != 0 {
		if h.refused = append(h.refused, r.op.posting); slices.Contains(h.shown, r.op.posting) && !h.lost {
			r.caller.world.fail("%w: a transaction of %s that has committed is called lost", ErrWrong, h.name)
		}
	}
	r.done(false)
}

// A borrowerFault hits a transaction's standby, while its caller goes on and others write.
type borrowerFault struct {
	cut, borrowerFrozen, callerFrozen, killed bool
	takeover                                  bool // by the other standby, from a writer that is cut off with the borrower
}

func (w *world) failAnyBorrower(time.Duration) {
	w.failBorrower(oneOf(w.rand, w.borrowing...), borrowerFault{
		cut: w.chance(0.7), borrowerFrozen: w.chance(0.3), callerFrozen: w.chance(0.3), killed: w.chance(0.2), takeover: w.chance(0.2),
	})
}

func (w *world) failBorrower(c *borrowingCaller, f borrowerFault) {
	x := c.open
	if x == nil || !x.standby.up {
		return
	}
	k, l, d := x.standby, x.ledger, timing.ReadLeaseWait+w.upTo(timing.ReadLeaseWait)
	w.logf("FAULT of %s, the borrower of %s: %+v", k.name, c.history.name, f)
	if f.cut {
		w.sever(&k.process, &l.worker.process, 3, 2*d)
	}
	if f.borrowerFrozen {
		k.freeze(d)
	}
	if f.callerFrozen {
		c.freeze(d)
	}
	if f.killed {
		k.crash()
		w.after(w.upTo(d), func() {
			if !k.up {
				k.start()
			}
		})
	}
	if head := l.tenure.Head(); f.takeover && len(head.Members) > 1 {
		next := w.worker(oneOf(w.rand, head.Members[1:]...).Node)
		w.sever(&next.process, &k.process, 3, d)
		next.run(func() { next.node.Take(c.history.name, head.Lease) })
	}
	w.startOperation(2*w.Clients+1, c.history, true, func() {})
}
