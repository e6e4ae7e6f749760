package client

import (
	"context"
	"net/http"
	"net/url"

	"paddock/api"
)

// Issuers lists the identity providers whose tokens the cluster takes.
func (c *Client) Issuers(ctx context.Context) ([]api.KnownIssuer, error) {
	var list api.IssuerList
	err := c.Call(ctx, http.MethodGet, "/v1/issuers", nil, &list)
	return list.Issuers, err
}

// AddIssuer has the cluster take an identity provider's tokens.
func (c *Client) AddIssuer(ctx context.Context, issuer api.Issuer) (added api.KnownIssuer, err error) {
	err = c.Call(ctx, http.MethodPost, "/v1/issuers", issuer, &added)
	return added, err
}

// RemoveIssuer ends all of an issuer's tokens for one audience, or for all if that is empty.
func (c *Client) RemoveIssuer(ctx context.Context, issuerURL, audience string) error {
	return c.Call(ctx, http.MethodDelete, "/v1/issuers?"+url.Values{"url": {issuerURL}, "audience": {audience}}.Encode(), nil, nil)
}
