package storage

import (
	"cmp"
	"context"
	"errors"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

// rivalReads is how long a rival may need from its claim to its head, counted in reads.
const rivalReads = 12

// longestChange bounds what a rival is given for its change, since ours may have been slow only through a pause.
const longestChange = 30 * time.Second

var rivalPolls = backoff.Policy{First: 5 * time.Millisecond, Last: 100 * time.Millisecond}

// A Change is given a new lease number and the current head, and returns the head to publish.
type Change = func(lease.Number, lease.Head) (lease.Head, error)

// Update claims name, and publishes what change makes of its head. If a rival gets in between, it
// starts again, so change may run more than once, and may be shown its own earlier result.
//
// Update fences no replica. If the head has members, change must return an error.
func Update(ctx context.Context, s Heads, name string, change Change) (lease.Head, error) {
	return UpdateUnless(ctx, s, name, func(State) (bool, error) { return false, nil }, change)
}

// UpdateUnless is [Update], but asks before each claim whether that is needless, since it would disturb a writer
// or undo a rival's work. If so, it returns the head as it was read.
func UpdateUnless(ctx context.Context, s Heads, name string, needless func(State) (bool, error), change Change) (head lease.Head, err error) {
	turn := timing.RivalTurn
	for losses := range rivalPolls.Tries(ctx) {
		state, failure := awaitTurn(ctx, s, name, losses > 0, turn)
		if failure != nil {
			return lease.Head{}, failure
		}
		if done, failure := needless(state); done || failure != nil {
			return state.Head, failure
		}
		var changeTook time.Duration
		timed := func(n lease.Number, found lease.Head) (lease.Head, error) {
			defer func(began time.Time) { changeTook = time.Since(began) }(time.Now())
			return change(n, found)
		}
		if head, err = updateOnce(ctx, s, name, max(state.Promised, state.Head.Lease)+1, timed); !errors.Is(err, ErrStale) {
			return head, err
		}
		turn = max(turn, timing.RivalTurn+min(2*changeTook, longestChange)) // a rival's change is likely to be as slow
	}
	return lease.Head{}, errors.Join(err, ctx.Err())
}

// awaitTurn reads a name's state. If it is known to be contested, that is once the latest claim has its head, or
// has had its time. Those who waited then try the same number, so the losers undo nothing.
func awaitTurn(ctx context.Context, s Heads, name string, contested bool, turn time.Duration) (State, error) {
	var rival lease.Number
	var since time.Time
	for polls := 1; ; polls++ {
		began := time.Now()
		state, err := s.Read(ctx, name)
		turn = max(turn, min(rivalReads*time.Since(began), timing.StorageCall))
		if state.Promised > rival {
			rival, since = state.Promised, time.Now()
		}
		if err != nil || !contested || rival <= state.Head.Lease || time.Since(since) >= turn {
			return state, err
		}
		if !ctxtime.Sleep(ctx, rivalPolls.Pause(polls)) {
			return state, errors.Join(ErrStale, ctx.Err())
		}
	}
}

func updateOnce(ctx context.Context, s Heads, name string, n lease.Number, change Change) (lease.Head, error) {
	found, err := s.Claim(ctx, name, n)
	if err != nil {
		return lease.Head{}, err
	}
	head, err := change(n, found)
	switch {
	case err == nil:
		head.Version = lease.Version{Lease: n, Seq: 1}
		return head, s.Publish(ctx, name, head)
	case found.Deleted: // settle it, or a request for the name could be sure of its 404 only by claiming it too
		found.Version = lease.Version{Lease: n}
		err = cmp.Or(s.Publish(ctx, name, found), err)
	}
	return lease.Head{}, err
}
