package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"paddock/api"
	"paddock/internal/clients/delivery"
)

// Call makes any administration call, with in as its JSON body unless nil, and decodes the answer
// into out unless nil. If its outcome is unknown, only a GET is sent again: the first send of any other
// call could arrive after a later call, and undo that.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	return c.call(ctx, &delivery.Request{Method: method, Path: path, Repeatable: method == http.MethodGet}, in, out)
}

// mint asks for a token that is only signed. That changes nothing, so the call can be sent again.
func (c *Client) mint(ctx context.Context, path string, in any) (string, error) {
	var answer api.Token
	err := c.call(ctx, &delivery.Request{Method: http.MethodPost, Path: path, Repeatable: true}, in, &answer)
	return answer.Token, err
}

func (c *Client) call(ctx context.Context, r *delivery.Request, in, out any) (err error) {
	r.Token = c.token
	if in != nil {
		if r.Body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	reply, err := c.sender.Send(ctx, r)
	if err != nil || out == nil && (len(reply.Body) == 0 || r.Method == http.MethodGet) {
		return err
	}
	if out == nil {
		out = new(json.RawMessage) // a gateway's page is no success
	}
	if err = json.Unmarshal(reply.Body, out); err != nil && r.Method != http.MethodGet {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	return err
}

func nodePath(name string) string { return "/v1/nodes/" + url.PathEscape(name) }

// Status reports whether the cluster can lose one more node, and what is wrong if it can't.
func (c *Client) Status(ctx context.Context) (status api.Status, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// Nodes lists the cluster's nodes, with the load that each last reported.
func (c *Client) Nodes(ctx context.Context) ([]api.Node, error) {
	var list api.NodeList
	err := c.Call(ctx, http.MethodGet, "/v1/nodes", nil, &list)
	return list.Nodes, err
}

// DrainNode returns once the worker neither writes nor stands by for any tenant.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, nodePath(name)+"/drain", nil, nil)
}

// UndrainNode lets a drained worker take tenants again.
func (c *Client) UndrainNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, nodePath(name)+"/drain", nil, nil)
}

// RemoveNode declares a node gone for good. Its name can never rejoin.
func (c *Client) RemoveNode(ctx context.Context, name string, options api.RemoveNode) error {
	return c.Call(ctx, http.MethodPost, nodePath(name)+"/remove", options, nil)
}

// Keys lists the keys that sign tenants' tokens.
func (c *Client) Keys(ctx context.Context) ([]api.Key, error) {
	return c.keys(ctx, http.MethodGet, "/v1/keys")
}

// RotateKey adds a key that signs all new tokens, and returns every key. Older tokens stay valid
// until their key is retired.
func (c *Client) RotateKey(ctx context.Context) ([]api.Key, error) {
	return c.keys(ctx, http.MethodPost, "/v1/keys")
}

// RetireKey ends every token that the key signed, and returns the remaining keys.
func (c *Client) RetireKey(ctx context.Context, id string) ([]api.Key, error) {
	return c.keys(ctx, http.MethodDelete, "/v1/keys/"+url.PathEscape(id))
}

func (c *Client) keys(ctx context.Context, method, path string) ([]api.Key, error) {
	var list api.KeyList
	err := c.Call(ctx, method, path, nil, &list)
	return list.Keys, err
}

// RotateAdminToken returns a new admin token. The old one, which this Client holds, stops working.
// If some worker couldn't be told, it returns both the new token and an error that names the worker.
func (c *Client) RotateAdminToken(ctx context.Context) (string, error) {
	var answer api.Token
	err := c.Call(ctx, http.MethodPost, "/v1/tokens/admin", nil, &answer)
	if err == nil {
		err = api.Untold(answer.Untold)
	}
	return answer.Token, err
}

// CreateMonitoringToken returns a token that can only read metrics and status.
func (c *Client) CreateMonitoringToken(ctx context.Context) (string, error) {
	return c.mint(ctx, "/v1/tokens/monitoring", nil)
}

// Metrics returns the metrics of the worker at workerURL, as Prometheus text.
func (c *Client) Metrics(ctx context.Context, workerURL string) ([]byte, error) {
	r := &delivery.Request{Method: http.MethodGet, Path: "/metrics", Token: c.token}
	reply, err := c.sender.SendTo(ctx, workerURL, r)
	return reply.Body, err
}

// Settings returns the cluster's settings.
func (c *Client) Settings(ctx context.Context) (settings api.Settings, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/settings", nil, &settings)
	return settings, err
}

// SetSettings replaces the cluster's settings.
func (c *Client) SetSettings(ctx context.Context, settings api.Settings) error {
	return c.Call(ctx, http.MethodPut, "/v1/settings", settings, nil)
}

// AddStoreGroup adds three or six running stores as a group. Tenants then move to it in the background.
func (c *Client) AddStoreGroup(ctx context.Context, stores []string) error {
	return c.Call(ctx, http.MethodPost, "/v1/store-groups", api.StoreGroup{Stores: stores}, nil)
}

// StoreGroups lists the groups of stores.
func (c *Client) StoreGroups(ctx context.Context) ([]api.StoreGroupInfo, error) {
	var list api.StoreGroupList
	err := c.Call(ctx, http.MethodGet, "/v1/store-groups", nil, &list)
	return list.Groups, err
}

func storeGroupPath(store, action string) string {
	return "/v1/store-groups/" + url.PathEscape(store) + "/" + action
}

// WeighStoreGroup gives the group of a store a share of the tenants, in proportion to a weight. They move in the background.
func (c *Client) WeighStoreGroup(ctx context.Context, store string, weight int) error {
	return c.Call(ctx, http.MethodPut, storeGroupPath(store, "weight"), api.StoreGroupWeight{Weight: weight}, nil)
}

// DrainStoreGroup begins to move all tenants out of the group of a store. [Client.StoreGroups] says when that is done.
func (c *Client) DrainStoreGroup(ctx context.Context, store string) error {
	return c.Call(ctx, http.MethodPost, storeGroupPath(store, "drain"), nil, nil)
}

// UndrainStoreGroup gives the group of a store the weight that it had before its drain.
func (c *Client) UndrainStoreGroup(ctx context.Context, store string) error {
	return c.Call(ctx, http.MethodDelete, storeGroupPath(store, "drain"), nil, nil)
}

// RemoveStoreGroup takes the group of a store out of the cluster for good. It fails unless the group is drained.
func (c *Client) RemoveStoreGroup(ctx context.Context, store string) error {
	return c.Call(ctx, http.MethodPost, storeGroupPath(store, "remove"), nil, nil)
}
