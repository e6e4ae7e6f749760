package tenant

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
)

const (
	// shortTail is how much log the target may be left to fetch and replay while writes are held.
	shortTail = 128 << 10
	// A slow or full worker leaves more, since checkpoints of all its tenants at once would slow it further.
	slowWorkersTail = 2 << 20
	// warmRounds bounds the rounds of copying, for a tenant that writes faster than they end.
	warmRounds = 3
	// warmRate is the fewest bytes a second that an operator's move allows for, in warming its target.
	warmRate = 1 << 20
	// A tenant with busyMove commits a second would soon miss a page that isn't among its hot ones. On slow
	// storage its target copies whole files instead, as a demanding tenant's does.
	busyMove = 100

	// How long the balancer leaves a tenant that an operator has moved here, and one that it has.
	pinByHand     = 10 * time.Minute
	pinByBalancer = time.Minute
	// pinAsChosen is for one that a strained worker is about to give away.
	pinAsChosen = 5 * time.Second
	// pinAsSuspect is for a tenant that may have slowed its last worker. A slow worker keeps it while more than pinByHand is left.
	pinAsSuspect = 2 * pinByHand
)

func moveByHand(ctx context.Context, a *attempt, m api.Move) (call.Answer, error) {
	h := a.t.host
	if m.To == h.cfg.Node {
		a.t.pinned.set(h.now() + pinByHand)
		return a.show(ctx)
	}
	if err := h.checkTarget(m.To); err != nil {
		return call.Answer{}, err
	}
	ctx, cancel := a.allow(ctx, warmRounds*a.d.db.Size())
	defer cancel()
	return a.t.move(ctx, m.To, pinByHand, a.patience())
}

// A mover is the source's side of one move.
type mover struct {
	driver
	target leader
	pin    time.Duration
	began  time.Time // when no other move was ahead of it

	successor *lease.Route
	taken     chan call.Answer // has the target's description of the tenant, once it has taken over
	refused   chan struct{}    // closed if the offer has failed
	outcome   chan error       // of the offer
}

// move makes another worker the writer, and returns its description of the tenant. The move is an
// ordinary takeover, made short: so whoever fails at whatever step, the protocol recovers as usual.
// The target has patience for each of its steps, or the usual time if that is 0.
func (t *tenant) move(ctx context.Context, to string, pin, patience time.Duration) (answer call.Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	m := &mover{
		driver: t.begin(lifecycle.Move), target: leader{t: t, node: to, patience: patience}, pin: pin,
		taken: make(chan call.Answer, 1), refused: make(chan struct{}), outcome: make(chan error, 1),
	}
	failed := make(chan error, 1)
	go func() { // the job outlasts a move that succeeds, since the target's fence may not have arrived
		if err := m.run(func(step lifecycle.Step) error { return m.perform(ctx, step) }); err != nil {
			failed <- err
		}
	}()
	select {
	case answer = <-m.taken:
	case err = <-failed:
	}
	if !m.began.IsZero() {
		t.host.metrics.moves.observe(m.began, err)
	}
	return answer, err
}

// perform carries out a step. The writes that are held wait in the engine. When the target's fence arrives, the
// engine closes, and they are sent to the successor.
func (m *mover) perform(ctx context.Context, step lifecycle.Step) error {
	t := m.t
	if step != lifecycle.Wait && m.began.IsZero() {
		m.began = time.Now()
	}
	switch step {
	case lifecycle.Wait:
		return m.wait(ctx)
	case lifecycle.Warm:
		return m.warm(ctx, t.data.Load())
	case lifecycle.Offer:
		// The protocol would hold a request that comes just after the fence until it has read the new head.
		head := t.tenure.Head()
		m.successor = &lease.Route{Lease: head.Lease + 1, Writer: m.target.node}
		t.host.successors.Store(t.name, m.successor)
		go m.handOver(ctx, head.Version)
		return nil
	case lifecycle.AwaitSuccessor:
		select {
		case <-m.refused:
		case <-time.After(m.left()):
		}
		t.host.successors.CompareAndDelete(t.name, m.successor)
		return nil
	case lifecycle.AwaitOffer:
		err := <-m.outcome
		if err != nil {
			t.tenure.Doubt() // the target may have claimed the lease
		}
		return err
	default:
		return m.driver.perform(ctx, step)
	}
}

// wait takes its time out of the patience, if there is any.
func (m *mover) wait(ctx context.Context) error {
	if m.target.patience == 0 {
		return m.driver.perform(ctx, lifecycle.Wait)
	}
	deadline := time.Now().Add(m.target.patience)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := m.driver.perform(ctx, lifecycle.Wait)
	m.target.patience = max(time.Until(deadline), leastPatience)
	return err
}

// handOver has the target take over.
func (m *mover) handOver(ctx context.Context, from lease.Version) {
	t, start := m.t, time.Now()
	answer, err := m.target.send(ctx, offer{takeOver: true, pin: m.pin, head: lease.Head{Version: from}, usage: t.data.Load().usage()})
	if m.outcome <- err; err != nil {
		close(m.refused)
		return
	}
	t.host.metrics.movePauses.Observe(time.Since(start).Seconds())
	m.taken <- answer
}

// warm readies a move's target. It only fills a cache, so it holds up nothing else, and ends with the tenure.
// If somebody waits for the move, a target that is too slow is refused: taking over cold, it would stall the SQL.
func (m *mover) warm(ctx context.Context, d *data) error {
	t, to, patience := m.t, m.target.node, m.target.patience
	offering, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var limit <-chan time.Time
	if patience != 0 { // a third of it is left for the handover
		limit = time.After(patience*2/3 + time.Duration(d.db.Size()/warmRate)*time.Second)
	}
	go func() {
		select {
		case <-limit:
			stop(call.Refuse(api.Conflict, "%s couldn't be given the tenant's pages in time, so the tenant stays; try again, or another worker", to))
		case <-t.tenure.Done():
			stop(replication.ErrStopped)
		case <-offering.Done():
		}
	}()
	err := m.warmInRounds(ctx, offering, d)
	if m.target.warmed && api.CodeOf(context.Cause(offering)) == api.Conflict {
		return nil // it was only catching up, with a tenant that writes too fast for that to end
	}
	return err
}

// warmInRounds has the target fetch the pages in use, until only a short tail of the log is left to it.
// A checkpoint goes on under ctx after offering has ended, unless the target follows the log and so can do without it.
func (m *mover) warmInRounds(ctx, offering context.Context, d *data) error {
	t, target := m.t, &m.target
	demanding := t.isDemanding(d, false) || t.commitsPerS() >= busyMove && d.db.MissesHurt()
	if demanding { // first, since the copy of its files takes longer than a checkpoint lasts
		if err := target.leadClosely(offering, d); err != nil {
			return err
		}
	}
	if demanding && target.warmed {
		ctx = offering
	}
	hot, tail := d.db.HotPages(nil), int64(shortTail)
	if t.host.isSlow(t.host.cfg.Node) || t.host.relief.hurried.Load() > 0 {
		tail = slowWorkersTail
	}
	for round := 1; ; round++ {
		var err error
		if t.saver.unsaved.Load() > tail {
			_, err = t.saver.checkpoint(ctx)
		}
		switch {
		case err != nil:
		case demanding:
			err = target.leadClosely(offering, d)
		default:
			hot = d.db.HotPages(hot)
			_, err = target.send(offering, offer{head: t.tenure.Head(), hints: hot})
			target.warmed = target.warmed || err == nil
		}
		if err != nil || t.saver.unsaved.Load() <= tail || round == warmRounds {
			return err
		}
	}
}
