package client

import (
	"context"
	"net/http"
	"net/url"

	"paddock/api"
)

// Tags are those of one tenant, or of one group.
type Tags struct {
	client *Client
	path   string
}

// TenantTags returns a tenant's tags. They include its group's, and those of the deleted tenants that had its name.
// To read one, give [Client.Tenant] or [Client.ExportTenant] a name like "acme@2026-12".
func (c *Client) TenantTags(tenant string) Tags { return Tags{c, tenantPath(tenant) + "/tags"} }

// GroupTags returns the tags that all of a group's tenants have.
func (c *Client) GroupTags(group string) Tags { return Tags{c, groupPath(group) + "/tags"} }

func (t Tags) pathOf(name string) string { return t.path + "/" + url.PathEscape(name) }

// List returns them, the earliest first.
func (t Tags) List(ctx context.Context) ([]api.Tag, error) {
	var list api.TagList
	err := t.client.Call(ctx, http.MethodGet, t.path, nil, &list)
	return list.Tags, err
}

// Show describes one of a tenant's tags, with its proof if it is sealed.
func (t Tags) Show(ctx context.Context, name string) (tag api.Tag, err error) {
	err = t.client.Call(ctx, http.MethodGet, t.pathOf(name), nil, &tag)
	return tag, err
}

// Create adds one. For a group that takes two seconds. For a tenant it takes about as long as two exports.
func (t Tags) Create(ctx context.Context, name string, how api.CreateTag) (tag api.Tag, err error) {
	err = t.client.Call(ctx, http.MethodPut, t.pathOf(name), how, &tag)
	return tag, err
}

// Keep puts off a tag's end.
func (t Tags) Keep(ctx context.Context, name string, how api.KeepTag) (tag api.Tag, err error) {
	err = t.client.Call(ctx, http.MethodPatch, t.pathOf(name), how, &tag)
	return tag, err
}

// Delete removes a tag, unless it is still to be kept.
func (t Tags) Delete(ctx context.Context, name string) error {
	return t.client.Call(ctx, http.MethodDelete, t.pathOf(name), nil, nil)
}

// Purge removes a tag even if it is. It needs the admin token.
func (t Tags) Purge(ctx context.Context, name string) error {
	return t.client.Call(ctx, http.MethodPost, t.pathOf(name)+"/purge", nil, nil)
}

// TagKey returns the public key for [api.Tag.SignedBy].
func (c *Client) TagKey(ctx context.Context) (key api.TagKey, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/tag-key", nil, &key)
	return key, err
}

// PlaceLegalHold keeps everything of the tenants that have or had a name, until it is lifted.
func (c *Client) PlaceLegalHold(ctx context.Context, tenant, reason string) (hold api.LegalHold, err error) {
	err = c.Call(ctx, http.MethodPut, tenantPath(tenant)+"/legal-hold", api.PlaceLegalHold{Reason: reason}, &hold)
	return hold, err
}

// LiftLegalHold ends a name's hold. What that has kept beyond its time is then deleted.
func (c *Client) LiftLegalHold(ctx context.Context, tenant string) error {
	return c.Call(ctx, http.MethodDelete, tenantPath(tenant)+"/legal-hold", nil, nil)
}

// LegalHolds lists them all.
func (c *Client) LegalHolds(ctx context.Context) ([]api.LegalHold, error) {
	var list api.LegalHoldList
	err := c.Call(ctx, http.MethodGet, "/v1/legal-holds", nil, &list)
	return list.Holds, err
}

// GroupRetention returns how much history a group's tenants keep.
func (c *Client) GroupRetention(ctx context.Context, group string) (r api.GroupRetention, err error) {
	err = c.Call(ctx, http.MethodGet, groupPath(group)+"/retention", nil, &r)
	return r, err
}

// SetGroupRetention gives a group its own retention, or the cluster's again.
func (c *Client) SetGroupRetention(ctx context.Context, group string, to api.GroupRetention) (r api.GroupRetention, err error) {
	err = c.Call(ctx, http.MethodPut, groupPath(group)+"/retention", to, &r)
	return r, err
}

// StorageUsage says how many bytes a tenant's content, tags and history take in storage.
func (c *Client) StorageUsage(ctx context.Context, tenant string) (usage api.StorageUsage, err error) {
	err = c.Call(ctx, http.MethodGet, tenantPath(tenant)+"/storage", nil, &usage)
	return usage, err
}
