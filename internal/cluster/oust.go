package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
)

// maxOusting is how many enrolments are changed or read at once.
const maxOusting = 16

// Oust ends every start of these workers, in whatever cluster, but the one that is given for each (see [Node.Start]).
// Once it has succeeded, none of them answers or confirms anything, whether or not it has heard (A3, A4). That takes a term.
func (r *Records) Oust(ctx context.Context, spared map[string]lease.Number) error {
	n := r.node
	err := forEach(spared, func(worker string) error {
		_, err := r.changeEnrolment(ctx, worker, func(number lease.Number, e *enrolment) error {
			e.bar(number, spared[worker], n.clock.Latest())
			return nil
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("barring them in storage: %w", err)
	}
	redrawn := n.askNonces(ctx, true)
	if !ctxtime.Sleep(ctx, withSlack(n.term.length)) {
		return ctx.Err()
	}
	return forEach(spared, func(worker string) error { return r.checkPermits(ctx, worker, redrawn) })
}

// bar ends the starts before a number, but for one. It spares none that has been barred before.
func (e *enrolment) bar(before, spared lease.Number, now time.Time) {
	if e.bars(start{spared, true}) {
		spared = 0
	}
	e.Ousted, e.Spared = before, spared
	for i, w := range e.Permits { // one that clocks far ahead have dated would never expire
		if latest := now.Add(withSlack(w.Lasts)); !now.IsZero() && w.Expires.After(latest) {
			e.Permits[i].Expires = latest
		}
	}
}

// checkPermits fails if coordinators that weren't reached could still be renewing the term of a barred start.
func (r *Records) checkPermits(ctx context.Context, worker string, redrawn nonces) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	// A withdrawal that is only read counts, since the start had stopped before it sent that.
	state, err := r.storage.Read(ctx, enrolmentName(worker))
	if err != nil {
		return err
	}
	e, err := readEnrolment(state.Head)
	unreached := func(directory uint64) bool { _, ok := redrawn[directory]; return !ok }
	var last time.Time
	for _, w := range e.Permits {
		if e.bars(start{w.Start, true}) && w.stands(unreached) && w.Expires.After(last) {
			last = w.Expires
		}
	}
	if last.After(r.node.clock.Passed()) {
		return fmt.Errorf("a former process of %s may still be serving without storage, since the coordinators that it relied on can't be told to stop it. "+
			"It stops by itself within %v. Try again then, or start those coordinators on their own directories and addresses", worker, max(last.Sub(r.node.clock.Now()), 0).Truncate(time.Second)+time.Second)
	}
	return err
}

func forEach(workers map[string]lease.Number, do func(worker string) error) error {
	return parallel.Each(maxOusting, slices.Collect(maps.Keys(workers)), do)
}
