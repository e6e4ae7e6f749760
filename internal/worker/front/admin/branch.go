package admin

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/settings"
)

// expiryOf returns the second at which a fork is to be deleted, or 0.
func (t *Tenants) expiryOf(fork api.Fork) (int64, error) {
	switch {
	case fork.ExpiresInS == 0:
		return 0, nil
	case !fork.Branch:
		return 0, api.Errorf(api.BadRequest, "only a branch can expire: add --branch")
	case fork.ExpiresInS < 0 || fork.ExpiresInS > maxTokenLife:
		return 0, api.Errorf(api.BadRequest, "expires_in_s must be from 1 to %d, or left out for a branch that never expires", maxTokenLife)
	}
	now := t.Pages.Clock().Latest()
	if now.IsZero() {
		return 0, api.Errorf(api.Unavailable, "no two machines agree on the time, so a branch can't be given an expiry now")
	}
	return now.Add(time.Second-1).Unix() + fork.ExpiresInS, nil
}

// remind comes before the first head of any tenant that expires, so that no failure leaves a branch that never does.
func (t *Tenants) remind(ctx context.Context, name string, expires int64) error {
	if expires == 0 {
		return nil
	}
	if err := history.Remind(ctx, t.Storage, name, max(expires, t.Pages.Clock().Now().Unix())); err != nil {
		return noStorage(err)
	}
	return nil
}

// Expire deletes the tenant of a name, if that is a branch whose time has passed. It is kept for the retention, as any other.
func (t *Tenants) Expire(ctx context.Context, name string, passed time.Time) (deleted bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	state, err := t.state(ctx, name)
	if err != nil || !state.Head.Exists() {
		return false, err
	}
	settings, err := settings.Read(state.Head.Settings)
	if err != nil || settings.Expires == 0 || settings.Expires > passed.Unix() {
		return false, err
	}
	if err := t.checkUnheld(ctx, name); err != nil {
		return false, err
	}
	_, err = t.sendTo(ctx, name, state.Head.Tenant, call.Delete, api.Delete{}) // by its id, since the name may pass to another
	return err == nil, err
}
