package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/settings"
)

// This file shows and changes the master key of one tenant.

// TenantKey describes a tenant's key, without waking it.
func (t *Tenants) TenantKey(ctx context.Context, name string) (api.TenantKey, error) {
	described, _, err := t.tenantKey(ctx, name)
	return described, err
}

func (t *Tenants) tenantKey(ctx context.Context, name string) (d api.TenantKey, record keys.Record, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	head, err := t.sure(ctx, name)
	if err != nil {
		return d, record, err
	}
	m, err := pages.ManifestOf(name, head)
	if record.Tenant = head.Tenant; err == nil && m.Encrypted() {
		record, err = t.Fleet.Ring.Record(ctx, name, m.Key)
	}
	return api.TenantKey{Tenant: name, Encryption: settings.EncryptionOf(m), KMS: record.KMS, Own: record.Own, WrappedAt: record.At}, record, err
}

// SetTenantKey puts a tenant's key under a master key of its own, or back under its group's. A tenant with no key is converted first.
// If the name has no tenant, it moves the keys of those that have had it.
func (t *Tenants) SetTenantKey(ctx context.Context, name string, master api.MasterKey) (api.TenantKey, error) {
	d, record, err := t.tenantKey(ctx, name)
	if api.CodeOf(err) == api.TenantNotFound {
		return t.setEarlierTenantsKeys(ctx, name, master.KMS, err)
	}
	if err == nil {
		err = t.orderMaster(ctx, master.KMS)
	}
	id, converts := record.Tenant, d.Encryption == "" || d.Encryption == api.Converting
	if err == nil && converts {
		if _, err = t.sendTo(ctx, name, id, call.Encrypt, master); err == nil {
			d, record, err = t.tenantKey(ctx, name)
		}
	}
	if err != nil {
		return d, err
	}
	if record.Tenant != id {
		return d, api.Errorf(api.TenantNotFound, "%s was deleted meanwhile", name)
	}
	if !converts || record.Wrapping != t.Fleet.Ring.WrappingOf(record.Group, master.KMS) {
		if err := t.rewrapFamily(ctx, record, master.KMS); err != nil {
			return d, err
		}
	}
	if err := t.noteOrder(ctx, cluster.TenantOrder{Kind: cluster.SetKey, Tenant: name, Key: cluster.OwnKey{Tenant: id.String(), KMS: master.KMS}}); err != nil {
		return d, err
	}
	return t.TenantKey(ctx, name)
}

// setEarlierTenantsKeys goes by the key that was wrapped last among those under another master key, so that a rerun takes the next.
func (t *Tenants) setEarlierTenantsKeys(ctx context.Context, name, master string, notFound error) (api.TenantKey, error) {
	records, err := t.keysOf(ctx, name)
	if records = slices.DeleteFunc(records, func(r keys.Record) bool { return len(r.Wrapped) == 0 }); err != nil || len(records) == 0 {
		return api.TenantKey{}, cmp.Or(err, notFound)
	}
	if others := slices.DeleteFunc(slices.Clone(records), func(r keys.Record) bool { return kms.Same(r.KMS, master) }); len(others) > 0 {
		records = others
	}
	record := slices.MaxFunc(records, func(a, b keys.Record) int { return a.At.Compare(b.At) })
	if err = t.orderMaster(ctx, master); err == nil {
		err = t.rewrapFamily(ctx, record, master)
	}
	if err == nil {
		record, err = t.Fleet.Ring.Record(ctx, name, record.ID())
	}
	return api.TenantKey{Tenant: name, Encryption: api.Encrypted, KMS: record.KMS, Own: record.Own, WrappedAt: record.At}, err
}

// rewrapFamily moves a key, and those that share its own master key: its forks', and those of the name's earlier tenants, which old
// backups need. They come first, so that a second try knows which master key that was, and then those of forks that were made meanwhile.
func (t *Tenants) rewrapFamily(ctx context.Context, of keys.Record, master string) error {
	rewrap := func(ctx context.Context, r keys.Record) error {
		warn := func(ctx context.Context) error { return t.storeKeyChange(ctx, r.TenantName()) }
		return t.Fleet.Ring.Rewrap(ctx, r, t.Fleet.Ring.WrappingOf(r.Group, master), warn)
	}
	tried := map[string]bool{of.Name: true}
	relatives := func() (moved int, _ error) {
		behind, err := t.relativesOf(ctx, of)
		behind = slices.DeleteFunc(behind, func(r keys.Record) bool { return tried[r.Name] })
		for _, r := range behind {
			tried[r.Name] = true
		}
		return len(behind), cmp.Or(err, parallel.Try(ctx, relativesAtOnce, behind, func(ctx context.Context, r keys.Record) error {
			if err := rewrap(ctx, r); !errors.Is(err, kms.ErrRetired) && !errors.Is(err, kms.ErrWrong) {
				return err
			}
			return nil // the earlier master key doesn't open it now, and its count names it
		}))
	}
	_, err := relatives()
	if err == nil {
		err = rewrap(ctx, of)
	}
	for again := err == nil; again; { // with the same URL each new fork would seem to be behind
		var moved int
		moved, err = relatives()
		again = err == nil && moved > 0 && !kms.Same(of.KMS, master)
	}
	return cmp.Or(err, t.noteKeyChange(ctx, of.TenantName()))
}

// relativesAtOnce is low, since each changes the cluster record.
const relativesAtOnce = 2

// relativesOf returns the keys of a key's name and of its forks that have its own master key.
func (t *Tenants) relativesOf(ctx context.Context, of keys.Record) ([]keys.Record, error) {
	if !of.Own {
		return nil, nil
	}
	names, err := t.forksOf(ctx, of.TenantName())
	if err != nil {
		return nil, err
	}
	all, err := parallel.TryMap(ctx, keysAtOnce, append(names, of.TenantName()), t.keysOf)
	return slices.DeleteFunc(slices.Concat(all...), func(r keys.Record) bool { return !r.Own || !kms.Same(r.KMS, of.KMS) }), err
}

// orderMaster comes before a tenant gets a master key that the operator has named, which may be an earlier one.
func (t *Tenants) orderMaster(ctx context.Context, master string) error {
	m, err := t.prepareMaster(ctx, master)
	if err != nil || !keys.Released(t.Record(), m) {
		return err
	}
	return t.Fleet.update(ctx, func(r *cluster.Record) error {
		keys.Reopen(r, m)
		return nil
	})
}

// offerMaster comes before an import gets a master key, which may come from a backup that has yet to follow a rotation.
func (t *Tenants) offerMaster(ctx context.Context, master string) error {
	m, err := t.prepareMaster(ctx, master)
	if err == nil && keys.Released(t.Record(), m) {
		return keys.ReleasedError(api.Conflict, m)
	}
	return err
}

// prepareMaster checks a tenant's own master key. If that is the cluster's first, workers begin to encrypt their temporary files.
func (t *Tenants) prepareMaster(ctx context.Context, master string) (keys.Master, error) {
	m, err := t.checkMaster(ctx, master)
	if err != nil || t.Record().Encrypts() {
		return m, err
	}
	return m, t.noteKeyChange(ctx, storage.RecordName)
}
