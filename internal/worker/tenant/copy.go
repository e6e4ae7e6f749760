package tenant

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/sqlitefile"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/provision"
)

// snapshot returns the tenant as it is now, all committed (C4, C5). It stays readable until release.
func (a *attempt) snapshot(ctx context.Context) (_ *pages.Snapshot, release func(), _ error) {
	unhold, err := a.d.hold()
	if err != nil {
		return nil, nil, err
	}
	snapshot := a.d.db.Snapshot()
	release = func() {
		snapshot.Release()
		unhold()
	}
	if err := a.Confirm(ctx, snapshot.TXID()); err != nil {
		release()
		return nil, nil, err
	}
	return snapshot, release, nil
}

// snapshotAt is like snapshot, for any point within the retention.
func (a *attempt) snapshotAt(ctx context.Context, at api.Point) (_ *pages.Snapshot, release func(), _ error) {
	if at == (api.Point{}) {
		return a.snapshot(ctx)
	}
	point, err := history.PointOf(at, 0)
	if err != nil {
		return nil, nil, call.AsRefusal(err)
	}
	ctx, cancel := a.allow(ctx, a.d.db.Size())
	defer cancel()
	if _, err := a.t.plan(ctx); err != nil { // which says what the past is held before
		return nil, nil, err
	}
	head, err := a.t.checkpoint(ctx) // history is read from storage alone
	if err == nil {
		err = a.Confirm(ctx, head.TXID)
	}
	if err != nil {
		return nil, nil, err
	}
	cfg := &a.t.host.cfg
	past, err := history.At(ctx, cfg.Pages, a.t.name, head, point, cfg.Retention())
	if err != nil {
		return nil, nil, err
	}
	snapshot := past.Snapshot()
	return snapshot, func() {
		snapshot.Release()
		past.Close()
	}, nil
}

func (a *attempt) export(ctx context.Context) (call.Answer, error) {
	var at api.Point
	if err := json.Unmarshal(a.Body, &at); err != nil && len(a.Body) > 0 {
		return call.Answer{}, call.Refuse(api.BadRequest, "the body isn't a point in history: %v", err)
	}
	listing, cancel := context.WithTimeout(ctx, a.patience())
	defer cancel()
	if err := a.t.completeList(listing, a.d); err != nil {
		return call.Answer{}, err
	}
	snapshot, release, err := a.snapshotAt(ctx, at)
	if err != nil {
		return call.Answer{}, err
	}
	return call.Answer{TXID: snapshot.TXID(), Route: a.t.tenure.Route(), Rest: func(w io.Writer) error {
		defer release()
		_, err := io.Copy(w, sqlitefile.Export(snapshot.Reader(ctx), snapshot.Size()))
		return err
	}}, nil
}

func fork(ctx context.Context, a *attempt, f call.ForkOrder) (call.Answer, error) {
	if !lease.ValidName(f.Name) {
		return call.Answer{}, call.Refuse(api.BadRequest, "%q can't be a tenant's name", f.Name)
	}
	snapshot, at, release, err := a.forkPoint(ctx, f.Point)
	if err != nil {
		return call.Answer{}, err
	}
	defer release()
	ctx, cancel := a.allow(ctx, snapshot.Size())
	defer cancel()
	cfg, source := &a.t.host.cfg, a.t.settings.Load()
	settings := Settings{Limits: source.Limits, Migration: at.OfCopy(), By: a.signature()}
	provisioner := provision.New(cfg.Storage, cfg.Pages, "", nil)
	head, err := provisioner.Fork(ctx, f.Name, f.Since, snapshot, settings.encode())
	if errors.Is(err, provision.ErrExists) {
		head, err = a.earlierFork(ctx, provisioner, f.Name)
	}
	if err != nil {
		return call.Answer{}, err
	}
	return describe(f.Name, head)
}

// forkPoint is like snapshotAt, and also returns the progress that a fork of the snapshot starts with.
func (a *attempt) forkPoint(ctx context.Context, point api.Point) (_ *pages.Snapshot, _ migrate.Progress, release func(), _ error) {
	for {
		at := a.t.settings.Load().Migration
		snapshot, release, err := a.snapshotAt(ctx, point)
		switch {
		case err != nil:
			return nil, at, nil, err
		case point != (api.Point{}):
			return snapshot, a.host.plan.Load().Rewound(at, api.HeldFork), release, nil
		case at == a.t.settings.Load().Migration:
			return snapshot, at, release, nil
		}
		release() // a restore or a migration came between
	}
}

// signature tells the request from any other. Its key alone does so only within the tenant.
func (a *attempt) signature() (id receipt.ID) {
	subtle.XORBytes(id[:], a.Key.ID[:], a.t.id[:])
	return id
}

// earlierFork returns the head of name if another attempt of this request made it.
func (a *attempt) earlierFork(ctx context.Context, p *provision.Provisioner, name string) (lease.Head, error) {
	head, err := p.Settled(ctx, name)
	if s, _ := ReadSettings(head.Settings); err == nil && (!head.Exists() || s.By != a.signature()) {
		err = call.Refuse(api.AlreadyExists, "a tenant named %s exists, or did a moment ago", name)
	}
	return head, err
}

// restore brings back earlier content as one new commit. Like SQL, it leaves a receipt.
func restore(ctx context.Context, a *attempt, at api.Point) (call.Answer, error) {
	if at == (api.Point{}) {
		return call.Answer{}, call.Refuse(api.BadRequest, "say what to restore, with at_txid or at_time")
	}
	past, release, err := a.snapshotAt(ctx, at)
	if err != nil {
		return call.Answer{}, err
	}
	defer release()
	ctx, cancel := a.allow(ctx, 2*past.Size()+a.d.db.Size()) // it reads both, and stores one
	defer cancel()
	err = a.d.sql.Exclusive(ctx, func(w *pages.Writer) error {
		if _, _, done, err := a.Recall(ctx); done || err != nil {
			return err
		}
		if err := history.Restore(ctx, w, past); err != nil {
			return err
		}
		if err := a.t.rewind(a.d); err != nil {
			return err
		}
		_, err := a.Commit(ctx, w, nil)
		return err
	})
	if err == nil {
		err = a.t.migrate(ctx, nil) // which only reads the list, so that the answer says whether the tenant is held
	}
	if err != nil {
		return call.Answer{}, err
	}
	return a.show(ctx)
}
