package client

import (
	"context"
	"net/http"
	"net/url"

	"paddock/api"
)

// CanStop says whether a node, or a whole failure domain, may stop now. It reserves nothing.
func (c *Client) CanStop(ctx context.Context, target string) (answer api.CanStop, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/can-stop?target="+url.QueryEscape(target), nil, &answer)
	return answer, err
}

// Upgrade returns the cluster's level, and each node's release.
func (c *Client) Upgrade(ctx context.Context) (upgrade api.Upgrade, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/upgrade", nil, &upgrade)
	return upgrade, err
}

// FinishUpgrade raises the cluster's level, after which no node can go back to the earlier release.
// It fails with [api.Conflict], and names the nodes, unless all can run at the new level.
func (c *Client) FinishUpgrade(ctx context.Context) (upgrade api.Upgrade, err error) {
	err = c.Call(ctx, http.MethodPost, "/v1/upgrade/finish", nil, &upgrade)
	return upgrade, err
}
