package admin

import (
	"context"

	"paddock/api"
	"paddock/internal/base/lease"
)

// CheckID fails if the name's latest tenant, even a deleted one, has another id.
func (t *Tenants) CheckID(ctx context.Context, name, id string) error {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	switch head, err := t.head(ctx, name); {
	case head.Tenant == lease.TenantID{}:
		return err
	case head.Tenant.String() != id:
		return api.Errorf(api.Conflict, "the call is for the tenant with the id %.40q, and another has had its name since", id)
	}
	return nil
}
