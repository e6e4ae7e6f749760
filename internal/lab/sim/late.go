package sim

import (
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/store/quorum"
	"paddock/internal/worker/tenant/lifecycle"
)

// This file has the faults in which storage takes a head, and its reply is late. Others act on the head meanwhile.

const lateFor = 700 * time.Millisecond

func (k *worker) hearLate(request headCall, a quorum.Answer, hear func(quorum.Answer)) {
	if w := k.world; request.Op == quorum.Publish && w.now < k.lateUntil {
		w.result.LateReplies++
		k.after(k.lateUntil-w.now, func() { hear(a) })
	} else {
		hear(a)
	}
}

// A lateChange begins something that ends a lease, and returns the worker that is to send the head.
type lateChange func(w *world, l *ledger) *worker

func (*world) sleepLate(l *ledger) *worker {
	l.chore(lifecycle.Sleep)
	return l.worker
}

func (w *world) deleteLate(l *ledger) *worker {
	w.history(l.tenure.Tenant()).doomed = true
	l.tenure.Delete(lease.Content{}, func(error) {})
	return l.worker
}

func (w *world) moveLate(l *ledger) *worker {
	to := oneOf(w.rand, w.workers...)
	to.run(func() { to.node.Take(l.tenure.Tenant(), l.tenure.Head().Lease) })
	return to
}

func (*world) regroupLate(l *ledger) *worker {
	l.tenure.Doubt()
	return l.worker
}

// changeAnyLate deletes only the last of several tenants, as [world.delete] does.
func (w *world) changeAnyLate(time.Duration) {
	i, changes := w.rand.IntN(len(w.tenants)), []lateChange{(*world).sleepLate, (*world).moveLate, (*world).regroupLate}
	if i > 0 && i == len(w.tenants)-1 {
		changes = append(changes, (*world).deleteLate)
	}
	w.changeLate(w.tenants[i], oneOf(w.rand, changes...))
}

// changeLate makes the change if the tenant is open. While the reply is late, a client writes through any worker,
// and others then read from the former members.
func (w *world) changeLate(h *history, change lateChange) {
	l := h.ledger
	if l == nil || l.stopped || !l.worker.up || l.worker.paused || l.worker.ledgers[h.name] != l {
		return
	}
	w.logf("FAULT a reply about %s is late", h.name)
	members := l.tenure.Head().Members
	change(w, l).lateUntil = w.now + lateFor
	w.after(w.upTo(lateFor/4), func() {
		w.attempt(w.newOperation(1, h, true, func() { w.readFrom(h, members) }), "")
	})
}

// readFrom has reads finished by the writer, by a proxy, and by each standby.
func (w *world) readFrom(h *history, members []lease.Member) {
	for _, proxied := range []bool{false, true, true, true} {
		op := w.newOperation(1, h, false, func() {})
		op.proxied = proxied
		w.attempt(op, members[0].Node)
	}
	for _, m := range members[1:] {
		w.sendOnce(w.worker(m.Node), w.newOperation(2, h, false, func() {}))
	}
}
