// Package commits follows a tenant's commits, through its history and on into its writer's log. It works on any worker, needs no lease, and
// neither wakes a tenant nor keeps one awake.
//
// [History.Tail] gives the log's records, and a [Reader] the pages before and after each commit. Package rows turns those into rows.
// What a checkpoint holds is read from storage. The rest comes from the writer, through the exit that all its answers take.
package commits

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/query/job"
)

// A History is one worker's way to all tenants' commits. It is safe for concurrent use.
type History struct {
	Pages   *pages.Cache
	Storage storage.Storage
	// Settled returns a name's head, which is settled unless it has members.
	Settled func(ctx context.Context, name string) (lease.Head, error)
	Facts   func(lease.Head) (Facts, error)         // of a cold tenant
	Due     func(name string, cold lease.Head) bool // whether it has a migration to run
	Router  call.Server
	Home    func(name string) string // the worker that opens it when it is cold
	// Listen waits at a worker, for so long at most, until the tenant's log there goes beyond a txid.
	Listen func(ctx context.Context, worker string, w Wait, most time.Duration) News

	waits singleflight.Group
}

// Tail returns a tenant's tail, with some of the records after a txid that no checkpoint has yet.
// If its writer has failed, that starts the takeover.
func (h *History) Tail(ctx context.Context, name string, after lease.TXID) (*Tail, error) {
	return h.tail(ctx, name, Ask{After: after})
}

// Whole returns a tail with all the records after its head's checkpoint, which include every commit that is dated before the call.
func (h *History) Whole(ctx context.Context, name string) (*Tail, error) {
	whole, err := h.tail(ctx, name, Ask{Dated: true})
	for err == nil && whole.After+lease.TXID(len(whole.Records)) < whole.Last {
		var more *Tail
		end := whole.After + lease.TXID(len(whole.Records))
		if more, err = h.Tail(ctx, name, end); err != nil {
			break
		}
		if more.Head.Tenant == whole.Head.Tenant && more.Head.TXID == whole.Head.TXID && len(more.Records) > 0 {
			whole.Records = append(whole.Records, more.Records...)
		} else { // a checkpoint has come between
			whole, err = h.tail(ctx, name, Ask{Dated: true})
		}
	}
	return whole, err
}

// migrationWait is how long an open tenant's migration is awaited. It may itself be waiting for the caller's transaction.
const migrationWait = 250 * time.Millisecond

// Migrated is [History.Tail] for a caller that will run SQL on the content. So the tenant first runs the migrations that are due, and wakes for that.
func (h *History) Migrated(ctx context.Context, name string, after lease.TXID) (*Tail, error) {
	return h.tail(ctx, name, Ask{After: after, Migrating: migrationWait})
}

func (h *History) tail(ctx context.Context, name string, ask Ask) (*Tail, error) {
	// Two workers can go on reading different heads if a writer died while it published one. Only an opening settles that.
	const gentleTries = 3
	for try := 0; ; try++ {
		ask.IfOpen = try < gentleTries
		t, err := h.tryTail(ctx, name, ask)
		if api.CodeOf(err) != job.ErrAsleep.Code || try == gentleTries {
			return t, err
		}
	}
}

func (h *History) tryTail(ctx context.Context, name string, ask Ask) (*Tail, error) {
	head, err := h.head(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case !head.Exists():
		return nil, api.Errorf(api.TenantNotFound, "there is no tenant %q", name)
	case !head.Cold():
		return h.askWriter(ctx, name, head.Tenant, ask)
	case ask.Migrating > 0 && h.Due(name, head):
		return h.askWriter(ctx, name, head.Tenant, Ask{After: ask.After, Migrating: timing.Hold / 2})
	}
	facts, err := h.Facts(head)
	return &Tail{Name: name, Head: head, Last: head.TXID, After: max(ask.After, head.TXID), Facts: facts}, err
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

func (h *History) askWriter(ctx context.Context, name string, id lease.TenantID, ask Ask) (*Tail, error) {
	grant := call.Grant{Admin: true, ID: id, ReadOnly: true}
	answer, err := h.Router.Serve(ctx, &call.Request{Tenant: name, Op: call.Tail, Grant: grant, Body: ask.append(nil)})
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
