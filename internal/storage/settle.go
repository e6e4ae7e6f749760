package storage

import (
	"context"
	"errors"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

// RivalWait is about how long whoever has claimed a name is given to publish a head.
const RivalWait = timing.RivalTurn * 4 / 3

// ErrUnsettled means that the name has an open tenant whose lease is being taken over.
var ErrUnsettled = errors.New("the tenant is changing hands")

// Settles says whether name has a head that could be settled with no claim.
func Settles(ctx context.Context, s Heads, name string, state State) bool {
	return state.Head.Lease != 0 && s.Publish(ctx, name, state.Head, Settling) == nil
}

// SettledHead returns a name's head, after making sure that no later claim can miss it (S3). With
// ErrUnsettled, it returns the head with members that it has found.
func SettledHead(ctx context.Context, s Heads, name string) (lease.Head, error) {
	for range rivalPolls.Within(RivalWait).Tries(ctx) { // a claim of ours would undo the rival's work
		state, err := s.Read(ctx, name)
		if err != nil || state.Head.Lease == 0 {
			return state.Head, err
		}
		if state.Admits(state.Head.Lease) {
			if err := s.Publish(ctx, name, state.Head, Settling); !errors.Is(err, ErrStale) {
				return state.Head, err
			}
		}
		if !state.Head.Cold() {
			return state.Head, ErrUnsettled
		}
	}
	var found lease.Head
	head, err := Update(ctx, s, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if found = head; !head.Cold() {
			return head, ErrUnsettled
		}
		head.Deleted = !head.Exists()
		return head, nil
	})
	if errors.Is(err, ErrUnsettled) {
		return found, err
	}
	return head, err
}
