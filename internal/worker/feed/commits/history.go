// Package commits is the one reader of a tenant's committed history. It works on any worker, needs no lease, and
// neither wakes a tenant nor keeps one awake.
//
// [History.Tail] gives the log's records, and a [Reader] the pages before and after each commit. Package rows turns those into rows.
// What a checkpoint holds is read from storage. The rest comes from the writer, through the exit that all its answers take.
package commits

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
)

const (
	// headPoll is how often the head of a tenant that has no writer is read.
	headPoll = 400 * time.Millisecond
	// departure is how long a writer that has stopped is given to go cold or be replaced. Asking for the tenant sooner would wake it.
	departure = time.Second
)

// A History is one worker's way to all tenants' commits. It is safe for concurrent use.
type History struct {
	Pages   *pages.Cache
	Storage storage.Storage
	// Settled returns a name's head, which is settled unless it has members.
	Settled func(ctx context.Context, name string) (lease.Head, error)
	Facts   func(lease.Head) (Facts, error) // of a cold tenant
	Router  call.Server
	// Listen waits at a worker, for so long at most, until the tenant's log there goes beyond a txid.
	Listen func(ctx context.Context, worker, name string, last lease.TXID, most time.Duration) News
}

// Tail returns a tenant's tail, with some of the records after a txid that no checkpoint has yet.
// If its writer has failed, that starts the takeover.
func (h *History) Tail(ctx context.Context, name string, after lease.TXID) (*Tail, error) {
	head, err := h.head(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case !head.Exists():
		return nil, api.Errorf(api.TenantNotFound, "there is no tenant %q", name)
	case !head.Cold():
		return h.askWriter(ctx, name, head.Tenant, after)
	}
	facts, err := h.Facts(head)
	return &Tail{Name: name, Head: head, Last: head.TXID, After: max(after, head.TXID), Facts: facts}, err
}

func (h *History) head(ctx context.Context, name string) (lease.Head, error) {
	head, err := h.peek(ctx, name)
	if err != nil || !head.Cold() {
		return head, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Hold)
	defer cancel()
	return h.Settled(ctx, name)
}

// peek returns a head that may not be settled.
func (h *History) peek(ctx context.Context, name string) (lease.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Hold)
	defer cancel()
	state, err := h.Storage.Read(ctx, name)
	return state.Head, err
}

func (h *History) askWriter(ctx context.Context, name string, id lease.TenantID, after lease.TXID) (*Tail, error) {
	grant := call.Grant{Admin: true, ID: id, ReadOnly: true}
	answer, err := h.Router.Serve(ctx, &call.Request{Tenant: name, Op: call.Tail, Grant: grant, Body: wire.Uint(nil, after)})
	if err != nil {
		return nil, err
	}
	return parseTail(answer.Body)
}

// renew is [History.Tail] for a caller that has an earlier one, which it returns if the tenant has stayed cold.
func (h *History) renew(ctx context.Context, t *Tail, after lease.TXID) (*Tail, error) {
	if t.Head.Cold() {
		if head, err := h.peek(ctx, t.Name); err != nil || head.Version == t.Head.Version {
			return t, err
		}
	}
	return h.Tail(ctx, t.Name, after)
}

// Await returns the tail that follows t, as soon as there may be one. If nothing has happened for so long, it returns t.
// The tail is of whichever tenant has the name by then.
func (h *History) Await(ctx context.Context, t *Tail, most time.Duration) (*Tail, error) {
	if !t.Head.Cold() {
		switch h.Listen(ctx, t.Head.Route().Writer, t.Name, t.Last, most) {
		case Appended:
			return h.askWriter(ctx, t.Name, t.Head.Tenant, t.Last)
		case Quiet:
			if h.stands(ctx, t) { // or else that writer has yet to hear of its successor
				return t, nil
			}
		}
		most = departure
	}
	for end := time.Now().Add(most); ctxtime.Sleep(ctx, min(headPoll, time.Until(end))); {
		if time.Now().After(end) || !h.stands(ctx, t) {
			return h.renew(ctx, t, t.Last)
		}
	}
	return nil, ctx.Err()
}

// stands says whether storage shows the tenant with the same writer as t does, or likewise with none.
func (h *History) stands(ctx context.Context, t *Tail) bool {
	head, err := h.peek(ctx, t.Name)
	return err == nil && head.Lease == t.Head.Lease && head.Cold() == t.Head.Cold()
}
