package client

import (
	"context"
	"net/http"

	"paddock/api"
)

// AcceptLoss lets tenants that wait for a lost directory or head go on without it, and returns those
// that waited. No worker may be running on such a directory any more.
func (c *Client) AcceptLoss(ctx context.Context, which api.AcceptLoss) (accepted api.AcceptedLoss, err error) {
	err = c.Call(ctx, http.MethodPost, "/v1/accept-loss", which, &accepted)
	return accepted, err
}
