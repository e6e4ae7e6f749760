package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/url"

	"paddock/api"
)

// NoticeOptions say which notices to read.
type NoticeOptions struct {
	// After is an earlier position's cursor, or [api.AfterNow]. With none, the feed starts by naming every tenant.
	After string
	// Part, such as "2/8", takes the second of eight shares of the tenants. Empty means all.
	Part string
	// Follow waits for more until the context ends. Otherwise the feed ends once it has caught up.
	Follow bool
}

// ChangedTenants yields a notice for each tenant that is created, changed or deleted, and a position after each batch.
// Keep its cursor once you have handled the notices before it. Notices may repeat, coalesce or come out of order, but none is missed.
//
// It resumes by itself when a worker fails. An error ends the sequence. If its code is [api.StartAfresh], go on with no cursor.
func (c *Client) ChangedTenants(ctx context.Context, o NoticeOptions) iter.Seq2[api.Notice, error] {
	return func(yield func(api.Notice, error) bool) {
		f, cursor := &feed{client: c, token: c.token, follow: o.Follow}, o.After
		f.path = func() string { return "/v1/changes?" + url.Values{"cursor": {cursor}, "part": {o.Part}}.Encode() }
		f.take = func(event []byte) (more bool, _ error) {
			var n api.Notice
			switch err := json.Unmarshal(event, &n); {
			case err != nil:
				return false, fmt.Errorf("%w: %w", errMalformed, err)
			case n.Type == api.ChangeError:
				return false, f.failure(n.Code, n.Message)
			case n.Type != api.ChangePosition:
				return yield(n, nil), nil
			}
			cursor = n.Cursor
			f.advanced()
			return yield(n, nil) && (o.Follow || n.Behind), nil
		}
		if err := f.run(ctx); err != nil {
			yield(api.Notice{}, err)
		}
	}
}
