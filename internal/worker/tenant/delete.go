package tenant

import (
	"context"
	"encoding/json"
	"errors"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/lifecycle"
)

// remove keeps every acknowledged commit in storage, since the tombstone frees the replicas. A purge doesn't.
// Only commits that aren't stored yet need the tenant's files, which may be damaged.
func remove(ctx context.Context, a *attempt) (call.Answer, error) {
	var how api.Delete
	if err := json.Unmarshal(a.Body, &how); err != nil && len(a.Body) > 0 {
		return call.Answer{}, call.Refuse(api.BadRequest, "the body doesn't say how to delete: %v", err)
	}
	t := a.t
	if how.Purge {
		return call.Answer{}, t.deleteAsStored(ctx, false)
	}
	_, err := t.retire(ctx, lifecycle.Delete, t.delete)
	switch {
	case err == nil || ended(t.tenure):
		return call.Answer{}, err
	case t.data.Load() == nil && t.allStored():
		return call.Answer{}, t.deleteAsStored(ctx, true)
	case !damaged(err):
		return call.Answer{}, err
	}
	if _, unsaved := t.saver.checkpoint(ctx); unsaved != nil && !t.allStored() { // it reads less than a last one does
		return call.Answer{}, call.Refuse(api.Conflict, "the tenant's latest commits can't be kept, since its files are damaged: put those back, or purge it (%v)", err)
	}
	return call.Answer{}, t.deleteAsStored(ctx, true)
}

// damaged says whether an error comes of the tenant's files, and so will come again.
func damaged(err error) bool {
	return errors.Is(err, storage.ErrNoFile) || errors.Is(err, pages.ErrCorrupt)
}

func (t *tenant) allStored() bool { return t.tenure.Last() == t.tenure.Head().TXID }

// deleteAsStored reads no file. If the tenant is to be kept, it fails unless the head has every commit.
func (t *tenant) deleteAsStored(ctx context.Context, keep bool) error {
	if err := t.tenure.AwaitClaim(ctx); err != nil {
		return err
	}
	return t.do(ctx, lifecycle.Purge, func() error {
		defer t.recallLoan()()
		var kept lease.Content
		if keep {
			kept = t.tenure.Head().Content
		}
		return t.delete(ctx, kept)
	})
}

func (t *tenant) delete(ctx context.Context, kept lease.Content) error {
	defer t.host.cfg.Pages.Purge(t.id)
	stuck := t.stuck()
	err := t.tenure.Delete(ctx, kept)
	if stuck { // even after an error, the tenant may be gone
		t.group.stuckDeleted.Store(true)
	}
	return err
}
