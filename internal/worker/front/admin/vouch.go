package admin

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/settings"
)

// vouchWait is short, since an open tenant must go on serving without storage.
const vouchWait = 500 * time.Millisecond

// CheckGrant refuses a tenant's token that was revoked, or whose tenant was deleted. It wakes no tenant.
// If it can't tell in time, it lets the token pass: the writer still checks every request.
func (t *Tenants) CheckGrant(ctx context.Context, name string, g call.Grant) error {
	ctx, cancel := context.WithTimeout(ctx, vouchWait)
	defer cancel()
	head, err := t.head(ctx, name)
	if err == nil && head.Cold() { // only a refusal needs a settled head
		if settings, err := settings.Read(head.Settings); err != nil || g.Check(settings.Validity(head.Tenant)) == nil {
			return nil
		}
	}
	var now call.Validity
	if err == nil && !head.Cold() && head.Tenant == g.ID {
		now, err = t.writersValidity(ctx, name, head)
	} else {
		now, err = t.validity(ctx, name)
	}
	switch {
	case err == nil:
		return g.Check(now)
	case call.AsRefusal(err).Code == api.TenantNotFound:
		return err
	}
	return nil
}
