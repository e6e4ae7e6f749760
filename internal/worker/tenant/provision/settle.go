package provision

import (
	"context"
	"errors"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

// rivalWait is about how long whoever has claimed a name is given to publish a head.
const rivalWait = timing.RivalTurn * 4 / 3

var rivalPolls = backoff.Policy{First: 8 * time.Millisecond, Last: 125 * time.Millisecond}

// Settled returns a name's head, after making sure that no later claim can miss it (S3). With
// ErrUnsettled, it returns the head with members that it has found.
func (p *Provisioner) Settled(ctx context.Context, name string) (lease.Head, error) {
	for range rivalPolls.Within(rivalWait).Tries(ctx) { // a claim of ours would undo the rival's work
		state, err := p.storage.Read(ctx, name)
		if err != nil || state.Head.Lease == 0 {
			return state.Head, err
		}
		if state.Admits(state.Head.Lease) {
			if err := p.storage.Publish(ctx, name, state.Head); !errors.Is(err, storage.ErrStale) {
				return state.Head, err
			}
		}
		if !state.Head.Cold() {
			return state.Head, ErrUnsettled
		}
	}
	var found lease.Head
	head, err := storage.Update(ctx, p.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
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
