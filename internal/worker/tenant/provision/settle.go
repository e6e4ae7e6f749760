package provision

import (
	"context"
	"errors"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// rivalWait is about how long whoever has claimed a name is given to publish a head.
const rivalWait = time.Second

// Settled returns a name's head, after making sure that no later claim can miss it (S3). With
// ErrUnsettled, it may return the head as it was read.
func (p *Provisioner) Settled(ctx context.Context, name string) (lease.Head, error) {
	for pause := 4 * time.Millisecond; pause < rivalWait; pause *= 2 {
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
		ctxtime.Sleep(ctx, pause) // a claim of ours would undo the rival's work
	}
	return storage.Update(ctx, p.storage, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !head.Cold() {
			return head, ErrUnsettled
		}
		head.Deleted = !head.Exists()
		return head, nil
	})
}
