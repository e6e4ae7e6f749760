package cluster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
)

// An accepted loss fences nobody, so a worker that was given up must stop by itself. It therefore serves only during a term (A1).
// Each read of its enrolment that shows no bar renews that. While storage is away, the coordinators do (A2).

const (
	// DefaultOutlast is the default of [Config.OutlastStorage].
	DefaultOutlast = time.Hour

	termLength = 30 * time.Second
	// A permit is written so many times in its life.
	permitWrites = 12
)

var errNoTerm = errors.New("this worker has been without storage for too long, so it can't know that it hasn't been replaced, or which tokens were revoked")

// A start is one process of a worker, as far as bars go.
type start struct {
	number   lease.Number // under which it enrolled; or else of the enrolment that it first read
	enrolled bool
}

type term struct {
	length time.Duration
	ends   clock.Deadline
	start  atomic.Pointer[start]  // nil until the worker has an enrolment
	pinned atomic.Pointer[nonces] // heard before a read of the enrolment that showed no bar
	readAt atomic.Int64           // the uptime at which that read began
	permit atomic.Pointer[heldPermit]
}

func (t *term) sinceRead() time.Duration { return clock.Uptime() - time.Duration(t.readAt.Load()) }

// A heldPermit is one that storage has taken.
type heldPermit struct {
	permit
	writtenAt time.Duration // the uptime at which its write began
	alone     bool          // storage has dropped the one that it replaces
}

// InTerm says whether a worker may serve at this moment. It takes some nanoseconds.
func (n *Node) InTerm() bool { return n.term.ends.Ahead() }

// StorageSilence returns how long ago a worker last read its enrolment. While storage answers, that is about 8 s at most.
func (n *Node) StorageSilence() time.Duration { return n.term.sinceRead() }

// Lapsed says why the worker has no term, or returns nil.
func (n *Node) Lapsed() error {
	switch {
	case n.InTerm():
		return nil
	case n.term.start.Load() == nil:
		return errNotEnrolled
	}
	return errNoTerm
}

// A renewal is what was so when a read of the enrolment began.
type renewal struct {
	began  time.Duration
	start  *start
	nonces nonces
}

func (n *Node) beginRenewal() renewal {
	return renewal{clock.Uptime(), n.term.start.Load(), n.heardNonces()}
}

// heed renews the term by the enrolment that was read, or ends the process if that says so.
func (n *Node) heed(ctx context.Context, by renewal, own lease.Head) error {
	e, err := readEnrolment(own)
	if err != nil || by.start == nil {
		return cmp.Or(err, errNotEnrolled)
	}
	r := n.records.Load()
	if e.replaces(*by.start, n.config.site()) {
		r.resign(ctx, *by.start)
		return errNoTerm
	}
	if !n.InTerm() { // tokens may have been revoked meanwhile
		if err := r.refreshWithin(ctx, readTimeout); err != nil {
			return err
		}
		r.record.update(func(same *Record) *Record { return same }) // waits for subscribers that are being told
	}
	n.term.pinned.Store(&by.nonces)
	n.term.readAt.Store(int64(by.began))
	n.term.ends.Extend(by.began + n.term.length)
	return nil
}

// resign ends the process. It first withdraws its permit, so that nobody need wait for that to expire.
func (r *Records) resign(ctx context.Context, own start) {
	r.node.term.ends.Close()
	if own.enrolled {
		_, _ = r.changeEnrolment(ctx, r.node.config.Name, func(_ lease.Number, e *enrolment) error { // or else it expires
			e.Permits = withdraw(e.Permits, own.number, time.Time{})
			return nil
		})
	}
	r.node.superseded()
}

// keepTerm runs until the node closes. It asks the coordinators only while storage doesn't renew the term.
func (r *Records) keepTerm() {
	n, t := r.node, &r.node.term
	n.tasks.Go(r.keepEnrolment) // apart, since a read of storage may hang
	for served := false; ctxtime.Sleep(n.ctx, t.length/40); {
		if t.ends.Left() < t.length*3/4 {
			r.renewByCoordinators()
		}
		if serves := n.InTerm(); serves != served {
			if served = serves; !serves {
				n.config.Logger.Error("serving nothing until storage answers, or the coordinators renew this worker's term")
			}
		}
	}
}

func (r *Records) renewInStorage() error {
	n := r.node
	ctx, cancel := context.WithTimeout(n.ctx, readTimeout)
	defer cancel()
	by := n.beginRenewal()
	state, err := r.storage.Read(ctx, enrolmentName(n.config.Name))
	if err != nil {
		return err
	}
	return n.heed(ctx, by, state.Head)
}

func (r *Records) renewByCoordinators() {
	n, t := r.node, &r.node.term
	began, held, pinned := clock.Uptime(), t.permit.Load(), t.pinned.Load()
	if held == nil || pinned == nil { // the first permit comes a moment before the first term
		return
	}
	moment, given := time.Now(), n.askNonces(n.ctx, false)
	unchanged := func(directory uint64) bool {
		number, answered := given[directory]
		return answered && number == (*pinned)[directory]
	}
	ctx, cancel := context.WithTimeout(n.ctx, readTimeout)
	defer cancel()
	if held.stands(unchanged) && (n.InTerm() || r.CatchUp(ctx, moment) == nil) { // as in heed
		t.ends.Extend(min(began+t.length, held.writtenAt+held.Lasts))
	}
}

// keepEnrolment runs until the node closes. It reads the enrolment if the worker's looks at storage haven't, and else sees to the permit.
func (r *Records) keepEnrolment() {
	n, t := r.node, &r.node.term
	for pause := t.length / 200; ctxtime.Sleep(n.ctx, pause); pause = min(2*pause, t.length/40) {
		switch own := t.start.Load(); {
		case own == nil:
		case t.pinned.Load() == nil || t.sinceRead() > t.length/4:
			_ = r.renewInStorage() // the next round tries again
		case own.enrolled:
			r.writePermit()
		}
	}
}

// draftPermit returns a permit that lacks only its start. There is none until the worker has the time, and has heard of a coordinator.
func (n *Node) draftPermit(by renewal) (_ permit, ok bool) {
	now := n.clock.Latest()
	if len(n.View().Members) == 1 {
		now = n.clock.Now()
	}
	w := permit{Coordinators: slices.Sorted(maps.Keys(by.nonces)), Lasts: cmp.Or(n.config.OutlastStorage, DefaultOutlast)}
	w.Expires = now.Add(withSlack(w.Lasts))
	return w, !now.IsZero() && (len(w.Coordinators) > 0 || len(n.config.Coordinators) == 0)
}

// writePermit does nothing unless that is due, or the coordinators have changed.
func (r *Records) writePermit() {
	n, t := r.node, &r.node.term
	by, held := n.beginRenewal(), t.permit.Load()
	w, possible := n.draftPermit(by)
	w.Start = by.start.number
	replaces := held != nil && !slices.Equal(w.Coordinators, held.Coordinators)
	due := held == nil || replaces || !held.alone || by.began-held.writtenAt >= w.Lasts/permitWrites
	if !due || !possible {
		return
	}
	head, err := r.changeEnrolment(n.ctx, n.config.Name, func(_ lease.Number, e *enrolment) error {
		if e.replaces(*by.start, n.config.site()) {
			return errNoTerm
		}
		e.Permits = append(withdraw(e.Permits, w.Start, n.clock.Passed()), w)
		if replaces { // the worker goes by that one until it hears that this write has succeeded, which it may never
			e.Permits = append(e.Permits, held.permit)
		}
		return nil
	})
	if err == nil {
		t.permit.Store(&heldPermit{w, by.began, !replaces})
		_ = n.heed(n.ctx, by, head) // so that the nonces of new coordinators count at once
	}
}
