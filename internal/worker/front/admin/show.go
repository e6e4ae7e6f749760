package admin

import (
	"context"
	"errors"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/settings"
)

const (
	showWait  = time.Second // for a writer's answer
	showPause = 50 * time.Millisecond
)

// Show describes a tenant without waking it. If its writer doesn't answer, the description is
// that of its last checkpoint, and says so.
func (t *Tenants) Show(ctx context.Context, name string) (api.Tenant, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	state, err := t.state(ctx, name)
	if err != nil {
		return api.Tenant{}, err
	}
	if live, ok := t.live(ctx, name, state.Head); ok {
		return live, nil
	}
	head, err := t.settled(ctx, name)
	if err != nil {
		return api.Tenant{}, err
	}
	if head.Lease != state.Head.Lease { // it was taken over meanwhile
		if live, ok := t.live(ctx, name, head); ok {
			return live, nil
		}
	}
	stored, err := t.describe(name, head)
	stored.Stale = !head.Cold()
	return stored, err
}

// describe returns what a head says of its tenant, in the light of its group's migrations.
func (t *Tenants) describe(name string, head lease.Head) (api.Tenant, error) {
	d, err := settings.Describe(name, head)
	if d.Migration > 0 {
		d.Held = t.Migrations.Local.Held(head)
	}
	if head.Cold() && t.Migrations != nil { // an open tenant may have caught up since its checkpoint
		d.WritesRefused = t.Migrations.Local.WritesRefused(name, head)
	}
	return d, err
}

// live returns what the head's writer says of the tenant, if it has one that answers.
func (t *Tenants) live(ctx context.Context, name string, head lease.Head) (_ api.Tenant, ok bool) {
	if head.Cold() {
		return api.Tenant{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, showWait)
	defer cancel()
	req := request(ctx, name, call.Show, nil)
	req.Grant.ID = head.Tenant
	live, err := described(t.Router.Ask(ctx, head.Route().Writer, req))
	return live, err == nil
}

// settled returns a head of a tenant that surely exists, or a 404 that is as sure. A head that was
// only read may be of a create or a delete that reached one store, and will come to nothing (S3).
func (t *Tenants) settled(ctx context.Context, name string) (lease.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	for {
		head, err := t.Provisioner.Settled(ctx, name)
		if err == nil {
			return head, missing(name, head)
		}
		if !errors.Is(err, provision.ErrUnsettled) {
			return head, noStorage(err)
		}
		if _, ok := t.live(ctx, name, head); ok {
			return head, nil
		}
		if route := head.Route(); !ctxtime.Sleep(ctx, showPause) {
			return head, api.Errorf(api.Unavailable, "%s is being taken over from %s, which takes that worker or all its standbys (%s)",
				name, route.Writer, strings.Join(route.Standbys, ", "))
		}
	}
}

// coldOrOpen returns a settled head if the tenant is cold. One with members only says whom to ask.
func (t *Tenants) coldOrOpen(ctx context.Context, name string) (lease.Head, error) {
	state, err := t.state(ctx, name)
	if err != nil || !state.Head.Cold() {
		return state.Head, err
	}
	return t.settled(ctx, name)
}

// head returns the name's head as it was read, also with a 404.
func (t *Tenants) head(ctx context.Context, name string) (lease.Head, error) {
	state, err := t.state(ctx, name)
	if err != nil {
		return state.Head, err
	}
	return state.Head, missing(name, state.Head)
}

func (t *Tenants) state(ctx context.Context, name string) (storage.State, error) {
	return read(ctx, func(ctx context.Context) (storage.State, error) { return t.Storage.Read(ctx, name) })
}

func missing(name string, head lease.Head) error {
	if head.Exists() {
		return nil
	}
	return api.Errorf(api.TenantNotFound, "there is no tenant %q", name)
}
