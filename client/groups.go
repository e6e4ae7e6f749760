package client

import (
	"context"
	"net/http"
	"net/url"

	"paddock/api"
)

func groupPath(name string) string { return "/v1/groups/" + url.PathEscape(name) }

// CreateGroup makes a group of tenants, with its own migrations and default limits. One that exists is left as it is.
func (c *Client) CreateGroup(ctx context.Context, name string) (g api.Group, err error) {
	err = c.Call(ctx, http.MethodPut, groupPath(name), nil, &g)
	return g, err
}

// DeleteGroup removes a group that has no migrations and no tenants.
func (c *Client) DeleteGroup(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, groupPath(name), nil, nil)
}

// ShowGroup describes a group.
func (c *Client) ShowGroup(ctx context.Context, name string) (g api.Group, err error) {
	err = c.Call(ctx, http.MethodGet, groupPath(name), nil, &g)
	return g, err
}

// Groups lists the groups, the default one first.
func (c *Client) Groups(ctx context.Context) ([]api.Group, error) {
	var list api.GroupList
	err := c.Call(ctx, http.MethodGet, "/v1/groups", nil, &list)
	return list.Groups, err
}

// SetGroupLimits replaces the limits that a group's tenants have where they have none of their own.
func (c *Client) SetGroupLimits(ctx context.Context, name string, limits api.Limits) (g api.Group, err error) {
	err = c.Call(ctx, http.MethodPut, groupPath(name)+"/limits", limits, &g)
	return g, err
}
