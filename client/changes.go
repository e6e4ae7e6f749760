package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/url"
	"time"

	"paddock/api"
)

// ChangeOptions say which part of a tenant's history to read.
type ChangeOptions struct {
	// After is an earlier event's cursor, or [api.AfterNow] or [api.AfterBirth]. With none, the feed starts with a snapshot of all the rows.
	After string
	// Follow waits for new commits until the context ends. Otherwise the feed ends, with a position, once it has caught up.
	Follow bool
}

// Changes yields the tenant's commits in order, each as a begin, its changes, and a commit with a cursor to keep.
//
// It resumes by itself when a worker fails, and yields no event twice. Only a snapshot that is cut short starts
// again, with another begin. An error ends the sequence. If its code is [api.StartAfresh], go on with no cursor.
func (db *DB) Changes(ctx context.Context, o ChangeOptions) iter.Seq2[api.Change, error] {
	return func(yield func(api.Change, error) bool) {
		r := &changeReader{feed: feed{client: db.client, token: db.token, follow: o.Follow}, tenant: db.tenant, after: o.After, yield: yield}
		r.path, r.take = r.resume, r.handle
		if err := r.run(ctx); err != nil {
			yield(api.Change{}, err)
		}
	}
}

type changeReader struct {
	feed
	tenant, after string
	yield         func(api.Change, error) bool

	// A commit's events are the same each time that they are sent. These count those since the cursor.
	yielded, received int
	began             time.Time // the time of that commit
}

func (r *changeReader) resume() string {
	r.received = 0
	path := "/changes?after=" + url.QueryEscape(r.after)
	if r.tenant == "" {
		return path
	}
	return "/db/" + url.PathEscape(r.tenant) + path
}

func (r *changeReader) handle(event []byte) (more bool, _ error) {
	var c api.Change
	switch err := json.Unmarshal(event, &c); {
	case err != nil:
		return false, fmt.Errorf("%w: %w", errMalformed, err)
	case c.Type == api.ChangeError:
		return false, r.failure(c.Code, c.Message)
	case c.Snapshot:
		r.yielded = 0
	case r.received == 0 && r.yielded > 0 && !c.Time.Equal(r.began):
		return false, r.failure(api.StartAfresh, "the commit that was cut short is no longer in the tenant's history")
	case c.Type == api.ChangeBegin:
		r.began = c.Time
	}
	if r.received++; r.received <= r.yielded {
		return true, nil
	}
	if r.yielded++; c.Cursor != "" {
		r.after, r.yielded, r.received = c.Cursor, 0, 0
	}
	if r.after != "" && r.after != api.AfterSnapshot && r.after != api.AfterBirth { // or a snapshot that always fails would be tried for ever
		r.advanced()
	}
	return r.yield(c, nil) && (r.follow || c.Type != api.ChangePosition || c.Behind), nil
}
