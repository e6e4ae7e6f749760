package feed

import (
	"context"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/rows"
)

const (
	// followerBytes is about what a follower holds beside its differ: its stream's buffers, a piece of the log, and its schema.
	followerBytes = 96 << 10
	// To start a follower costs as much as hundreds of commits. So between two polls, up to maxParked are kept for parkFor.
	maxParked = 256
	parkFor   = 15 * time.Second
)

// A follower is what a stream holds of its tenant.
type follower struct {
	reader *commits.Reader
	differ *rows.Differ
	memory *admit.Claim
	expiry *time.Timer // while it is parked
}

func (f *Feeds) follow(ctx context.Context, tenant string, open func() (*commits.Reader, error)) (*follower, error) {
	w := &follower{differ: rows.NewDiffer(f.describer), memory: f.Memory.Claim(tenant)}
	if err := w.memory.Share(followerBytes); err != nil {
		return nil, err
	}
	turn, err := f.gate.Await(ctx, pace.Work{Tenant: tenant})
	if err == nil {
		w.reader, err = open()
	}
	if turn.Leave(); err != nil {
		w.memory.Release()
		return nil, err
	}
	return w, nil
}

func (w *follower) close() {
	w.reader.Close()
	w.memory.Release()
}

func (f *Feeds) park(w *follower) {
	at := w.reader.Position()
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.parked) >= maxParked || f.parked[at] != nil {
		w.close()
		return
	}
	f.parked[at] = w
	w.expiry = time.AfterFunc(parkFor, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.parked, at)
		w.close()
	})
}

// unpark returns the follower at a position of the tail's tenant, or nil.
func (f *Feeds) unpark(tail *commits.Tail, at commits.Position) *follower {
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.parked[at]
	if w == nil || at.ID != tail.Head.Tenant || !w.expiry.Stop() {
		return nil
	}
	delete(f.parked, at)
	if !w.reader.Adopt(tail) {
		w.close()
		return nil
	}
	return w
}
