package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"paddock/api"
	"paddock/internal/base/clusterid"
	"paddock/internal/base/level"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/storage"
	"paddock/internal/worker/restore"
)

// This file begins and ends the restore of a whole cluster, which package restore carries out. Every step may be repeated.

// BeginRebuild takes on a backup's tenants, migrations and settings, in one step. It
// returns a new admin token, and ends every other token but those that the order keeps.
func (f *Fleet) BeginRebuild(ctx context.Context, backup string, from api.Rebuild) (api.Token, error) {
	for _, name := range from.Without {
		if err := checkStored(name); err != nil && !restore.IsStretch(name) && !storage.IsKey(name) {
			return api.Token{}, err
		}
	}
	var saved cluster.Record
	if err := json.Unmarshal(from.Record, &saved); err != nil {
		return api.Token{}, api.Errorf(api.BadRequest, "the backup's cluster record can't be read: %v", err)
	}
	if err := level.Need(saved.Level, "this backup"); err != nil {
		return api.Token{}, err
	}
	ring, err := token.ParseRing(saved.Keys)
	if err != nil {
		return api.Token{}, api.Errorf(api.BadRequest, "%v", err)
	}
	origin, err := clusterid.Parse(from.Storage)
	if err != nil {
		return api.Token{}, api.Errorf(api.BadRequest, "the backup names no cluster: %v", err)
	}
	identity, err := read(ctx, func(ctx context.Context) (storage.Identity, error) { return storage.ReadIdentity(ctx, f.Storage) })
	if err != nil {
		return api.Token{}, err
	}
	if identity.Cluster == origin {
		return api.Token{}, errNotNew
	}
	record, err := read(ctx, f.Records.Refresh)
	if err != nil {
		return api.Token{}, err
	}
	used := !record.Blank()
	if !used { // or else a listing would need the place, which this order may be about to mend
		if used, err = storage.EverUsed(ctx, f.Storage); err != nil {
			return api.Token{}, noStorage(err)
		}
	}
	plan, err := f.PlanRestore(ctx, from)
	if err != nil {
		return api.Token{}, err
	}
	restored := ring.Restored(origin, from.KeepTokens != nil && *from.KeepTokens)
	begin := func(r *cluster.Record) (err error) {
		order := plan
		if was := r.Restore; was != nil && cmp.Or(r.Restoring, r.Restored) == backup {
			if r.Copying() {
				order.Cut, order.Shares, order.Round = was.Cut, was.Shares, was.Round+1
				order.Without = slices.Compact(slices.Sorted(slices.Values(slices.Concat(was.Without, plan.Without))))
				r.Restore = &order
				r.NoteLeftBehind(saved.Tags)
			}
			if from.KeepTokens == nil { // applications may be using the kept tokens by now
				return nil
			}
			return onRing(func(now *token.Ring) error {
				now.KeepKeysOf(ring, *from.KeepTokens)
				return nil
			})(r)
		}
		if used || !r.Blank() || len(r.Migrations) > 0 || len(r.Groups) > 0 {
			return notNew(r, backup)
		}
		r.Inherit(saved, origin)
		r.BeginHistories(f.Tokens.Clock.Now())
		r.Restoring, r.Restore, order.Round = backup, &order, 1
		r.Keys, err = json.Marshal(restored)
		return err
	}
	if from.DryRun {
		return api.Token{}, begin(new(*record))
	}
	current, untold, err := f.endTokens(ctx, begin)
	return api.Token{Token: f.Tokens.Admin(current.Admin), Untold: untold}, err
}

var errNotNew = api.Errorf(api.Conflict, "this cluster has tenants, templates, groups or migrations, or has had them: restore a whole backup into a new one, or restore single tenants")

// notNew tells a run that is repeated what has become of the earlier one.
func notNew(r *cluster.Record, backup string) error {
	switch {
	case r.Restoring != "" && r.Restore == nil:
		return api.Errorf(api.Conflict, "an earlier release began to restore this cluster, and this one can't go on with that: start a new cluster")
	case r.Restoring != "":
		return api.Errorf(api.Conflict, "this cluster is being restored from another snapshot: go on with --snapshot %s, or start a new cluster", r.Restoring)
	case r.Restored == backup:
		return api.Errorf(api.Conflict, "the restore of snapshot %s into this cluster has finished, so nothing was changed: "+
			"to restore it again, start a new cluster, or restore single tenants", backup)
	}
	return errNotNew
}

// RebuildProgress says how far the workers have copied the backup.
func (f *Fleet) RebuildProgress(ctx context.Context) (api.RestoreProgress, error) {
	return read(ctx, func(ctx context.Context) (api.RestoreProgress, error) {
		record, err := f.Records.Refresh(ctx)
		if err != nil {
			return api.RestoreProgress{}, err
		}
		return restore.Progress(ctx, f.Storage, record)
	})
}

// FinishRebuild notes that the end of the copying has been reported. Until then the command may be run again.
func (f *Fleet) FinishRebuild(ctx context.Context, _ string) error {
	return f.update(ctx, func(r *cluster.Record) error {
		if r.Copying() {
			return api.Errorf(api.Conflict, "the workers are still copying the backup")
		}
		r.Restore = nil
		return nil
	})
}
