package storage

import (
	"context"
	"errors"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/lease"
)

// Update claims name, passes the new lease number and the current head to change, and publishes
// the result under that number. If a rival gets in between, it starts again, so change may run more
// than once, and may be shown its own earlier result.
//
// Update fences no replica. If the head has members, change must return an error.
func Update(ctx context.Context, s Storage, name string, change func(lease.Number, lease.Head) (lease.Head, error)) (lease.Head, error) {
	return untilWon(ctx, func() (lease.Head, error) { return updateOnce(ctx, s, name, change) })
}

// untilWon tries again whenever a rival has got in between.
func untilWon(ctx context.Context, try func() (lease.Head, error)) (head lease.Head, err error) {
	for range (backoff.Policy{First: 5 * time.Millisecond, Last: time.Second}).Tries(ctx) {
		head, err = try()
		if !errors.Is(err, ErrStale) {
			return head, err
		}
	}
	return lease.Head{}, errors.Join(err, ctx.Err())
}

func updateOnce(ctx context.Context, s Storage, name string, change func(lease.Number, lease.Head) (lease.Head, error)) (lease.Head, error) {
	state, err := s.Read(ctx, name)
	if err != nil {
		return lease.Head{}, err
	}
	n := max(state.Promised, state.Head.Lease) + 1
	head, err := s.Claim(ctx, name, n)
	if err != nil {
		return lease.Head{}, err
	}
	if head.Deleted {
		// Settle the tombstone first. Otherwise a request for the name, made while a long import
		// runs, could be sure of its 404 only by claiming the name, which would undo the import.
		head.Version = lease.Version{Lease: n}
		if err := s.Publish(ctx, name, head); err != nil {
			return lease.Head{}, err
		}
	}
	if head, err = change(n, head); err != nil {
		return lease.Head{}, err
	}
	head.Version = lease.Version{Lease: n, Seq: 1}
	return head, s.Publish(ctx, name, head)
}
