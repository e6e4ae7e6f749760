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
