package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/clusterid"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/wire"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant"
	"paddock/internal/worker/tenant/provision"
)

// This file fills a new cluster from a backup. Every step may be repeated.

// BeginRebuild takes on a backup's migrations and settings, before any tenant can need them. It
// returns a new admin token, and ends every other token but those that the order keeps.
func (f *Fleet) BeginRebuild(ctx context.Context, backup string, from api.Rebuild) (api.Token, error) {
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
	used, err := everUsed(ctx, f.Storage)
	if err != nil {
		return api.Token{}, err
	}
	restored := ring.Restored(origin, from.KeepTokens)
	current, untold, err := f.endTokens(ctx, func(r *cluster.Record) error {
		if r.Restoring == backup { // the latest run says what is kept
			return onRing(func(now *token.Ring) error {
				now.KeepKeysOf(ring, from.KeepTokens)
				return nil
			})(r)
		}
		if used || len(r.Migrations) > 0 || len(r.Groups) > 0 {
			return notNew(r, backup)
		}
		r.Adopt(saved)
		r.Restoring = backup
		r.Keys, err = json.Marshal(restored)
		return err
	})
	return api.Token{Token: f.Tokens.Admin(current.Admin), Untold: untold}, err
}

var errNotNew = api.Errorf(api.Conflict, "this cluster has tenants, templates, groups or migrations, or has had them: restore a whole backup into a new one, or restore single tenants")

// notNew tells a run that is repeated what has become of the earlier one.
func notNew(r *cluster.Record, backup string) error {
	switch {
	case r.Restoring != "":
		return api.Errorf(api.Conflict, "this cluster is being restored from another snapshot: go on with --snapshot %s, or start a new cluster", r.Restoring)
	case r.Restored == backup:
		return api.Errorf(api.Conflict, "the restore of snapshot %s into this cluster has finished, so nothing was changed: "+
			"to restore it again, start a new cluster, or restore single tenants", backup)
	}
	return errNotNew
}

// everUsed says whether storage has had a tenant or a template, or the beginning of one.
func everUsed(ctx context.Context, s storage.Storage) (bool, error) {
	for _, prefix := range []string{"", provision.TemplatePrefix} {
		for page, err := range storage.Pages(ctx, s, prefix, "", leastRead) {
			if err != nil {
				return false, noStorage(err)
			}
			if len(page.Entries) > 0 {
				return true, nil
			}
		}
	}
	return false, nil
}

// free says whether a restore may fill a name. Its files keep their old names and leases, so nobody may have swept there:
// stores remember deleted files, and the record of a sweep leads the janitor back to those leases.
func free(head lease.Head) bool { return head.Lease == 0 || head.SweepAt == lease.Reserved }

// FinishRebuild ends the time in which a backup's names can be written.
func (f *Fleet) FinishRebuild(ctx context.Context, _ string) error {
	return f.update(ctx, func(r *cluster.Record) error {
		if r.Restoring != "" {
			r.Restoring, r.Restored = "", r.Restoring
			r.Lowerings++ // the heads' sweep times may go by a longer retention, and the janitor has yet to see them
		}
		return nil
	})
}

// stateForRebuild returns the name's state, if a restore is under way.
func (t *Tenants) stateForRebuild(ctx context.Context, name string) (storage.State, error) {
	if err := checkStored(name); err != nil {
		return storage.State{}, err
	}
	if t.Fleet.Records.Current().Restoring == "" {
		if record, err := read(ctx, t.Fleet.Records.Refresh); err != nil {
			return storage.State{}, err
		} else if record.Restoring == "" {
			return storage.State{}, api.Errorf(api.Conflict, "no restore from a backup has begun")
		}
	}
	return t.state(ctx, name)
}

// ReserveStored readies a name for a backup's tenant. Its files and head then go under the reservation's lease,
// so whoever else takes the name fences them. The tombstone leads a creation or a purge to files that got no head.
// A repeat, or a copy that comes late, gets the same reservation.
func (t *Tenants) ReserveStored(ctx context.Context, name string, stored api.Stored) (none api.Reservation, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	head, err := storedHead(stored)
	if err != nil {
		return none, err
	}
	used := head.Lease // files are named after their leases, and no name may be used again
	for _, file := range stored.Files {
		used = max(used, pagefile.WrittenBy(file.Name))
	}
	var found lease.Head
	for range reserveTries.Tries(ctx) {
		if found, err = t.reserve(ctx, name, used); !errors.Is(err, storage.ErrStale) {
			break
		}
	}
	switch {
	case err != nil || ctx.Err() != nil:
		return none, cmp.Or(fenced(err), ctx.Err())
	case found.SweepAt == lease.Reserved:
		return api.Reservation{Lease: uint64(found.Lease)}, nil
	}
	return none, t.restored(ctx, name, found, head.Tenant)
}

var reserveTries = backoff.Policy{First: 100 * time.Millisecond, Last: time.Second}

// reserve returns a settled reservation above the lease used, or else the head that is in the way.
func (t *Tenants) reserve(ctx context.Context, name string, used lease.Number) (lease.Head, error) {
	state, err := t.stateForRebuild(ctx, name)
	head := state.Head
	if err != nil || !free(head) {
		return head, err
	}
	if head.Lease <= used || !state.Admits(head.Lease) {
		n := max(state.Promised, used) + 1
		if head, err = t.Storage.Claim(ctx, name, n); err != nil || !free(head) {
			return head, err
		}
		head = lease.Head{Version: lease.Version{Lease: n, Seq: 1}, Deleted: true, Content: lease.Content{SweepAt: lease.Reserved}}
	}
	return head, t.Storage.Publish(ctx, name, head)
}

// restored returns nil if found is a settled head of the tenant, and otherwise says what is in its way.
func (t *Tenants) restored(ctx context.Context, name string, found lease.Head, tenant lease.TenantID) (err error) {
	if found.Tenant == tenant {
		// An earlier try, or an opening after it, may have reached only one store. A tenant that is changing hands can't be settled here.
		if found, err = t.Provisioner.Settled(ctx, name); err != nil && !errors.Is(err, provision.ErrUnsettled) {
			return err
		}
	}
	switch {
	case free(found):
		return errContested
	case found.Tenant == lease.TenantID{}:
		return api.Errorf(api.AlreadyExists, "%s was purged, or an import of it began, during the restore: bring it back with `paddock backup restore`", name)
	case found.Tenant != tenant:
		return api.Errorf(api.AlreadyExists, "another tenant named %s was created during the restore", name)
	}
	return nil
}

var errContested = api.Errorf(api.AlreadyExists, "another request has claimed this name meanwhile")

func fenced(err error) error {
	if errors.Is(err, storage.ErrStale) {
		return errContested
	}
	return err
}

func storedHead(stored api.Stored) (lease.Head, error) {
	in := wire.NewReader(stored.Head)
	head := lease.ReadHead(in)
	if err := in.Close(); err != nil || !head.Exists() {
		return head, api.Errorf(api.BadRequest, "that is no tenant's head: %v", err)
	}
	return head, nil
}

// reserves says whether a head is the reservation that has the lease n.
func reserves(head lease.Head, n lease.Number) bool {
	return head.SweepAt == lease.Reserved && head.Lease == n
}

var errNoReservation = api.Errorf(api.BadRequest, "the name was not reserved: restore with the paddock command of the nodes' release")

// WriteStored stores one of a backup's files under its name's reservation.
func (t *Tenants) WriteStored(ctx context.Context, name, file string, n lease.Number, body io.Reader) error {
	switch state, err := t.stateForRebuild(ctx, name); {
	case err != nil:
		return err
	case n == 0:
		return errNoReservation
	case !reserves(state.Head, n):
		return errContested
	}
	data, err := io.ReadAll(io.LimitReader(body, storage.MaxFile+1))
	if err := errors.Join(err, storage.CheckFile(file, len(data))); err != nil {
		return api.Errorf(api.BadRequest, "%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait+provision.Allowance(int64(len(data))))
	defer cancel()
	return fenced(t.Storage.PutFile(ctx, name, n, file, data))
}

// PublishStored makes a backup's tenant appear, cold, once its files are stored under the reservation.
func (t *Tenants) PublishStored(ctx context.Context, name string, n lease.Number, stored api.Stored) error {
	head, err := storedHead(stored)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	switch state, err := t.stateForRebuild(ctx, name); {
	case err != nil:
		return err
	case n == 0:
		return errNoReservation
	case !reserves(state.Head, n):
		return t.restored(ctx, name, state.Head, head.Tenant)
	}
	settings, _ := tenant.ReadSettings(head.Settings) // one whose settings can't be read is still restored
	if err := t.remind(ctx, name, settings.Expires); err != nil {
		return err
	}
	return fenced(t.Storage.Publish(ctx, name, asCold(head, n)))
}

func asCold(head lease.Head, n lease.Number) lease.Head {
	if !head.Cold() {
		const now = 2 // any time but 1, which marks a deletion: the janitor works out the real one
		head.Members, head.SweepAt = nil, now
	}
	head.Version = lease.Version{Lease: n, Seq: 2}
	return head
}
