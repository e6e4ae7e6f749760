package client

import (
	"context"
	"net/http"

	"paddock/api"
)

// EncryptGroup gives each of a group's tenants a key, which the master key at that URL wraps. Those that exist are
// converted in the background. For a group that is encrypted, it has the keys wrapped again.
func (c *Client) EncryptGroup(ctx context.Context, name, kms string) (g api.GroupEncryption, err error) {
	err = c.Call(ctx, http.MethodPut, groupPath(name)+"/encryption", api.MasterKey{KMS: kms}, &g)
	return g, err
}

// GroupEncryption says how far that has come.
func (c *Client) GroupEncryption(ctx context.Context, name string) (g api.GroupEncryption, err error) {
	err = c.Call(ctx, http.MethodGet, groupPath(name)+"/encryption", nil, &g)
	return g, err
}

// SetTenantKey puts a tenant's key under a master key of its own. A tenant that has no key is converted first.
func (c *Client) SetTenantKey(ctx context.Context, name, kms string) (k api.TenantKey, err error) {
	err = c.Call(ctx, http.MethodPut, tenantPath(name)+"/key", api.MasterKey{KMS: kms}, &k)
	return k, err
}

// TenantKey says whether a tenant is encrypted, and under which master key.
func (c *Client) TenantKey(ctx context.Context, name string) (k api.TenantKey, err error) {
	err = c.Call(ctx, http.MethodGet, tenantPath(name)+"/key", nil, &k)
	return k, err
}

// ShredTenant is [Client.PurgeTenantWith] for an encrypted tenant. It also destroys the name's keys, so that no backup can be read.
func (c *Client) ShredTenant(ctx context.Context, name string, how api.Shred) (done api.Shredded, err error) {
	err = c.erase(ctx, name, "/shred", how, &done)
	return done, err
}
