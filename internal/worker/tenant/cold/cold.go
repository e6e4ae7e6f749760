// Package cold reads a cold tenant from storage, on any worker and with no lease.
//
// A commit needs a settled head with members (C3). So a settled head with none, read after some moment, has every
// commit that was acknowledged before that moment, and nothing that a takeover could drop. Files never change,
// so the tenant may wake meanwhile. A head with members says nothing of the sort, even if its writer is long dead:
// the latest commits are in the members' logs, and only a writer can show them.
package cold

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/provision"
)

var (
	// ErrOpen means that the tenant has a writer, or needs one. The router reaches it.
	ErrOpen = errors.New("the tenant is not cold")
	// ErrGone means that the tenant has been deleted. Another may have its name.
	ErrGone = errors.New("the tenant doesn't exist")
)

// A Reader is safe for concurrent use.
type Reader struct {
	pages  *pages.Cache
	heads  *provision.Provisioner
	memory *semaphore.Weighted
	bytes  int64
}

// NewReader returns a reader whose reads wait while those under way may take so many bytes.
func NewReader(cache *pages.Cache, heads *provision.Provisioner, bytes int64) *Reader {
	return &Reader{pages: cache, heads: heads, memory: semaphore.NewWeighted(bytes), bytes: bytes}
}

// Head returns a name's head, which is settled unless it has members. A listing's settled heads are as good, and cost a tenth.
func (r *Reader) Head(ctx context.Context, name string) (lease.Head, error) {
	head, err := r.heads.Settled(ctx, name)
	if errors.Is(err, provision.ErrUnsettled) && !head.Cold() {
		return head, nil
	}
	return head, err
}

// Read calls fn with the content of a head from [Reader.Head] or a listing. If later heads have let that one's
// files go (F4), it calls fn again with the latest. So fn must hold its results until it has succeeded. scans is as in [pages.Cache.Glance].
func (r *Reader) Read(ctx context.Context, name string, head lease.Head, scans bool, fn func(lease.Head, *pages.DB) error) error {
	for id := head.Tenant; ; {
		switch {
		case !head.Exists() || head.Tenant != id:
			return ErrGone
		case !head.Cold():
			return ErrOpen
		}
		failure := r.readAt(ctx, name, head, scans, fn)
		if !errors.Is(failure, storage.ErrNoFile) {
			return failure
		}
		latest, err := r.Head(ctx, name)
		if err != nil || latest.Version == head.Version {
			return errors.Join(failure, err)
		}
		head = latest
	}
}

func (r *Reader) readAt(ctx context.Context, name string, head lease.Head, scans bool, fn func(lease.Head, *pages.DB) error) error {
	bytes := min(pages.GlanceBytes(head), r.bytes)
	if err := r.memory.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer r.memory.Release(bytes)
	db, err := r.pages.Glance(ctx, name, head, scans)
	if err != nil {
		return err
	}
	defer db.Close()
	return fn(head, db)
}
