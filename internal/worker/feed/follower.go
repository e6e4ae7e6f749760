package feed

import (
	"context"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/replica"
	"paddock/internal/worker/feed/rows"
	"paddock/internal/worker/pages/sqlitefile"
)

const (
	// followerBytes is about what a follower holds beside its differ: its stream's buffers, and a piece of the log.
	followerBytes = 96 << 10
	// To start a follower costs as much as hundreds of commits. So between two polls, up to maxParked are kept for parkFor.
	maxParked = 256
	parkFor   = 15 * time.Second
	// maxAlike of those may be at one position, since a tenant's replicas each take one and bring it back.
	maxAlike = 8
)

// A follower is what a stream holds of its tenant.
type follower struct {
	reader *commits.Reader
	memory *admit.Claim
	expiry *time.Timer // while it is parked
	yield  func()      // gives up its place, if it is the one that may pass its tenant's share

	differ *rows.Differ // for rows

	// For replicas.
	tracker sqlitefile.Tracker
	frame   replica.Frame // the last before the reader's position, if they count frames
	framed  lease.TXID    // of that frame's commit
}

func (f *Feeds) follow(ctx context.Context, tenant string, open func() (*commits.Reader, error)) (*follower, error) {
	w := &follower{memory: f.Memory.Claim(tenant)}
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

// grow raises a follower's claim. One of a tenant's followers may pass its share, so that no tenant is too large to be followed.
func (f *Feeds) grow(tenant string, w *follower, bytes int64) error {
	if w.memory.Share(bytes) == nil {
		return nil
	}
	f.closeParked(w.reader.Position().ID)
	err := w.memory.Share(bytes)
	if err == nil {
		return nil
	}
	if first, _ := f.outsize.LoadOrStore(tenant, w); first != w {
		return err
	}
	w.yield = func() { f.outsize.CompareAndDelete(tenant, w) }
	return w.memory.Stretch(bytes)
}

// closeParked ends those of a tenant's followers that nobody uses.
func (f *Feeds) closeParked(id lease.TenantID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.parked = slices.DeleteFunc(f.parked, func(w *follower) bool {
		if w.reader.Position().ID != id || !w.expiry.Stop() {
			return false
		}
		w.close()
		return true
	})
}

func (w *follower) close() {
	if w.yield != nil {
		w.yield()
	}
	w.reader.Close()
	w.memory.Release()
}

func (f *Feeds) park(w *follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var alike int
	for _, other := range f.parked {
		if other.reader.Position() == w.reader.Position() {
			alike++
		}
	}
	if len(f.parked) >= maxParked || alike >= maxAlike {
		w.close()
		return
	}
	f.parked = append(f.parked, w)
	w.expiry = time.AfterFunc(parkFor, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.parked = slices.DeleteFunc(f.parked, func(other *follower) bool { return other == w })
		w.close()
	})
}

// unpark returns the last follower of the tail's tenant that fits, or nil.
func (f *Feeds) unpark(tail *commits.Tail, fits func(*follower) bool) *follower {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, w := range slices.Backward(f.parked) {
		if w.reader.Position().ID != tail.Head.Tenant || !fits(w) || !w.expiry.Stop() {
			continue
		}
		if f.parked = slices.Delete(f.parked, i, i+1); w.reader.Adopt(tail) {
			return w
		}
		w.close()
		break
	}
	return nil
}

// parkedAt returns the txid of the follower that unpark is likely to give, so that one tail can bring what it lacks.
// With none it asks for no records, which a crowd of callers would hold before any was admitted.
func (f *Feeds) parkedAt(fits func(*follower) bool) lease.TXID {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range slices.Backward(f.parked) {
		if fits(w) {
			return w.reader.Position().TXID
		}
	}
	return commits.None
}
