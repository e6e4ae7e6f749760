package tenant

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/tags"
)

// remove keeps every acknowledged commit in storage, since the tombstone frees the replicas. A purge doesn't.
// Only commits that aren't stored yet need the tenant's files, which may be damaged.
func remove(ctx context.Context, a *attempt) (call.Answer, error) {
	var how api.Delete
	if err := json.Unmarshal(a.Body, &how); err != nil && len(a.Body) > 0 {
		return call.Answer{}, call.Refuse(api.BadRequest, "the body doesn't say how to delete: %v", err)
	}
	t := a.t
	if err := t.mayDelete(ctx, how); err != nil { // before any write is held up
		return call.Answer{}, err
	}
	if how.Purge {
		return call.Answer{}, t.deleteAsStored(ctx, how)
	}
	_, err := t.retire(ctx, lifecycle.Delete, func(ctx context.Context, kept lease.Content) error { return t.delete(ctx, how, kept) })
	switch {
	case err == nil || ended(t.tenure):
		return call.Answer{}, err
	case t.data.Load() == nil && t.allStored():
		return call.Answer{}, t.deleteAsStored(ctx, how)
	case !damaged(err):
		return call.Answer{}, err
	}
	if _, unsaved := t.saver.checkpoint(ctx); unsaved != nil && !t.allStored() { // it reads less than a last one does
		return call.Answer{}, call.Refuse(api.Conflict, "the tenant's latest commits can't be kept, since its files are damaged: put those back, or purge it (%v)", err)
	}
	return call.Answer{}, t.deleteAsStored(ctx, how)
}

// damaged says whether an error comes of the tenant's files, and so will come again.
func damaged(err error) bool {
	return errors.Is(err, storage.ErrNoFile) || errors.Is(err, pages.ErrCorrupt)
}

func (t *tenant) allStored() bool { return t.tenure.Last() == t.tenure.Head().TXID }

// deleteAsStored needs no file. If the tenant is to be kept, it fails unless the head has every commit.
func (t *tenant) deleteAsStored(ctx context.Context, how api.Delete) error {
	if err := t.tenure.AwaitClaim(ctx); err != nil {
		return err
	}
	return t.do(ctx, lifecycle.Purge, func() error {
		defer t.recallLoan()()
		var kept lease.Content
		if !how.Purge {
			kept = t.tenure.Head().Content
		}
		return t.delete(ctx, how, kept)
	})
}

// mayDelete refuses what a legal hold or a tag forbids, by a record that misses no change from before the call.
func (t *tenant) mayDelete(ctx context.Context, how api.Delete) error {
	if !how.Purge { // which destroys nothing
		return cmp.Or(t.host.cfg.Cluster.Refresh(ctx), tags.CheckHold(t.keeping()))
	}
	permit, err := t.permit(ctx, t.tenure.Head())
	if err != nil {
		return err
	}
	return history.CheckPurge(ctx, t.host.cfg.Pages, permit, how.Tags)
}

// delete runs while no checkpoint can. So a call that places a hold or makes a tag, and then has a checkpoint made, comes wholly before or after.
func (t *tenant) delete(ctx context.Context, how api.Delete, kept lease.Content) error {
	if err := t.mayDelete(ctx, how); err != nil {
		return err
	}
	defer t.host.cfg.Pages.Purge(t.id)
	stuck := t.stuck()
	err := t.tenure.Delete(ctx, kept)
	if stuck { // even after an error, the tenant may be gone
		t.group.stuckDeleted.Store(true)
	}
	return err
}
