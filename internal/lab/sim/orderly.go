package sim

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/replication/protocol"
	"paddock/internal/worker/tenant/lifecycle"
)

// This file has what operators and transactions ask of tenants in an orderly world. Any faults come on top.

// scheduleOrders goes on until the faults end.
func (w *world) scheduleOrders() {
	if w.calm {
		return
	}
	w.after(w.upTo(200*time.Millisecond), w.scheduleOrders)
	h := oneOf(w.rand, w.tenants...)
	orders := []func(*ledger){(*ledger).sleep, (*ledger).moveAway, (*ledger).export, (*ledger).operate, (*ledger).operate}
	if h != w.tenants[0] && w.chance(0.03) {
		orders = []func(*ledger){(*ledger).delete, (*ledger).delete, (*ledger).purge}
	}
	order, burst := oneOf(w.rand, orders...), 0
	if w.chance(0.3) {
		burst = 3
	}
	k := oneOf(w.rand, w.workers...)
	if h.ledger != nil && w.chance(0.8) {
		k = h.ledger.worker
	}
	k.run(func() {
		k.open(h.name, func(l *ledger, err error) {
			if err != nil {
				return
			}
			order(l)
			for range burst {
				k.after(w.upTo(100*time.Millisecond), l.transact)
			}
		})
	})
}

func (l *ledger) sleep()  { l.retire(lifecycle.Sleep, func(error) {}) }
func (l *ledger) delete() { l.retire(lifecycle.Delete, func(error) {}) }

func (l *ledger) purge() {
	l.do(lifecycle.Purge, func(j *driver) { l.publishLast(lifecycle.Purge, lease.Content{}, j.next) }, func(error) {})
}

// export reads the ledger for a while, whatever becomes of its tenure.
func (l *ledger) export() {
	if l.life.Retain() != nil {
		return
	}
	l.worker.after(l.worker.world.upTo(time.Second), func() {
		if l.life.freed {
			l.breaks("its data was freed under an export")
		}
		l.life.Release()
	})
}

// operate stands for a fork or a change of settings. It arrives a little later, takes a while, and then appends a
// record without the write turn.
func (l *ledger) operate() {
	k, w := l.worker, l.worker.world
	k.after(w.upTo(300*time.Millisecond), func() {
		visit, wait := l.life.Admit(lifecycle.Operation)
		begin := func(err error) {
			if err != nil || l.stopped {
				visit.Exit()
				return
			}
			l.life.operations++
			k.after(w.upTo(300*time.Millisecond), func() {
				l.note(func(error) {
					l.life.operations--
					visit.Exit()
				})
			})
		}
		if wait {
			l.do(lifecycle.Admission, nil, begin)
		} else {
			begin(nil)
		}
	})
}

func (l *ledger) note(done func(error)) {
	w := l.worker.world
	l.open(func(err error) {
		if err != nil {
			done(err)
			return
		}
		l.do(oneOf(w.rand, lifecycle.Append, lifecycle.Configure), func(j *driver) {
			l.recallLoan(func() {
				op := w.newOperation(1, w.history(l.tenure.Tenant()), true, func() {})
				w.finish(op, l.worker) // no client waits for it
				_, err := l.post(op, protocol.Nobody)
				j.next(err)
			})
		}, done)
	})
}

// transact runs a short transaction that only reads, through a proxy. Its COMMIT leaves no receipt, so only this tenure can answer it.
func (l *ledger) transact() {
	l.open(func(err error) {
		l.whenWritable(func() {
			if err == nil && !l.stopped && l.life.State().Reason() != lifecycle.Deletion {
				l.life.transactions++
				l.worker.after(l.worker.world.upTo(100*time.Millisecond), l.commit)
			}
		})
	})
}

// commit must succeed if nothing has failed. A proxy that was left the wait before a drain began may yet be too late.
func (l *ledger) commit() {
	k, w := l.worker, l.worker.world
	h, draining := w.history(l.tenure.Tenant()), l.life.holding
	lost := func() {
		if w.Healthy && !h.doomed {
			l.breaks("nothing has failed, and a short transaction is lost")
		}
	}
	l.life.transactions--
	op := w.newOperation(0, h, false, func() {})
	w.finish(op, k)
	op.commits = true
	var standby lease.Member
	if members := l.tenure.Head().Members; len(members) > 1 && w.chance(0.5) {
		standby = members[1]
	}
	l.serve(op, "", lease.Offer{Replica: standby.Replica}, func(postings []uint64, condition lease.Condition, err error) {
		switch {
		case err != nil:
			lost()
		case !condition.Open:
			w.result.Transactions++
			w.answered(op, k, postings)
		case draining:
			w.after(w.upTo(300*time.Millisecond), func() {
				if !w.worker(standby.Node).node.Vouches(standby.Replica) {
					lost()
				}
			})
		}
	})
}

// moveAway offers the tenant to another worker.
func (l *ledger) moveAway() {
	k, w := l.worker, l.worker.world
	to := oneOf(w.rand, slices.DeleteFunc(slices.Clone(w.workers), func(o *worker) bool { return o == k })...)
	var outcome *error  // of the offer
	var answered func() // ends the step that waits for that
	await := func(j *driver, until func() bool, result func() error) {
		answered = func() {
			if until() {
				answered = func() {}
				j.next(result())
			}
		}
		answered()
	}
	l.begin(lifecycle.Move, func(j *driver, step lifecycle.Step) bool {
		switch step {
		case lifecycle.Warm:
			l.warm(warmRounds, j.next)
		case lifecycle.Offer:
			answered = func() {}
			l.offer(to, k.within(3*time.Second, func(err error) {
				outcome = &err
				answered()
			}))
			j.next(nil)
		case lifecycle.AwaitSuccessor:
			k.after(j.Deadline()-w.now, func() { answered() })
			await(j, func() bool { return w.now >= j.Deadline() || outcome != nil && *outcome != nil }, func() error { return nil })
		case lifecycle.AwaitOffer:
			await(j, func() bool { return outcome != nil }, func() error { return *outcome })
		default:
			return false
		}
		return true
	}, func(err error) {
		if err == nil {
			w.result.Left[lifecycle.Handover]++
		} else if outcome != nil {
			l.tenure.Doubt()
		}
	})
}

func (l *ledger) warm(rounds int, done func(error)) {
	if rounds == 0 || l.unsaved() <= shortTail {
		heads{l.worker}.Read(l.tenure.Tenant(), func(_ storage.State, err error) { done(err) }) // as long as the target's reads take
		return
	}
	l.checkpoint(func(err error) {
		if err != nil {
			done(err)
		} else {
			l.warm(rounds-1, done)
		}
	})
}

func (l *ledger) offer(to *worker, done func(error)) {
	k, w, name, number := l.worker, l.worker.world, l.tenure.Tenant(), l.tenure.Head().Lease
	w.logf("%s offers %s to %s", k.name, name, to.name)
	w.send(k.name, to.name, nil, func() {
		to.waiting[name] = append(to.waiting[name], func(_ *ledger, err error) {
			w.send(to.name, k.name, nil, func() { done(err) })
		})
		to.node.Take(name, number)
	})
}
