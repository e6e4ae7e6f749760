package keys

import (
	"context"
	"slices"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/settings"
)

// This file makes keys.

// An Origin says what a tenant's key is for.
type Origin struct {
	Group string // its stored name
	// KMS, if set, is the tenant's own master key.
	KMS string
	// From and FromKey are of the tenant that it is a fork of. It gets that one's own master key, so that its customer can deny both.
	From    string
	FromKey crypt.KeyID
	// Converted is as in [Record]. With a FromKey, that key's record decides it.
	Converted bool
}

// Mint gives a tenant a new key, which is durable when it returns (K1). It returns nil if nothing asks for one.
// A new tenant's name must have been claimed, and the key is only for the head that is published under that claim: see [Ring.Shred].
func (r *Ring) Mint(ctx context.Context, tenant string, id lease.TenantID, o Origin) (*crypt.Key, error) {
	to, converted, err := r.wrappingFor(ctx, o)
	if err != nil || to.KMS == "" {
		return nil, err
	}
	key, changes := crypt.NewKey(), r.changes()
	record := Record{Name: NameOf(tenant, key.ID()), Tenant: id, At: r.cfg.Clock.Now().UTC(), From: o.From, Converted: converted}
	calling, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	if record, err = r.wrap(calling, record, key, to, forTenants); err != nil {
		return nil, err
	}
	if err = r.noteFork(ctx, record); api.CodeOf(err) == api.Conflict {
		return nil, err
	}
	if err == nil {
		err = r.cfg.Storage.Publish(ctx, record.Name, record.Head())
	}
	if err == nil {
		record, err = r.followSource(ctx, record, o)
	}
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "the tenant's key can't be stored: %v", err)
	}
	return r.keep(key, record, changes), nil
}

// wrappingFor returns what a new key is to have now, and its [Record.Converted].
func (r *Ring) wrappingFor(ctx context.Context, o Origin) (_ Wrapping, converted bool, _ error) {
	if o.FromKey != (crypt.KeyID{}) {
		source, err := r.Record(ctx, o.From, o.FromKey)
		if err != nil {
			return Wrapping{}, false, err
		}
		if source.Shredded {
			return Wrapping{}, false, source.ShreddedError()
		}
		if source.Own || r.WrappingOf(o.Group, "").KMS == "" {
			o.KMS = source.KMS
		}
		o.Converted = source.Converted
	}
	return r.WrappingOf(o.Group, o.KMS), o.Converted, nil
}

// followSource follows the storing of a new key. A rotation or a shred of its source that listed the forks before then has missed it.
func (r *Ring) followSource(ctx context.Context, record Record, o Origin) (_ Record, err error) {
	if record, err = r.keepUp(ctx, record, nil); err != nil || o.FromKey == (crypt.KeyID{}) {
		return record, err
	}
	to, _, err := r.wrappingFor(ctx, o)
	if err != nil || to == record.Wrapping || !to.Own && !record.Own {
		return record, err
	}
	if record, err = r.rewrap(ctx, record, to, forTenants, nil); err != nil {
		return record, err
	}
	return r.followSource(ctx, record, o)
}

// ForNew implements [provision.Keys].
func (r *Ring) ForNew(ctx context.Context, name string, head lease.Head, from provision.Origin) (crypt.KeyID, error) {
	its, err := settings.Read(head.Settings)
	if err != nil {
		return crypt.KeyID{}, err
	}
	if slices.Contains(r.cfg.Records.Current().Untouched, its.Group) {
		if _, err := r.cfg.Records.Update(ctx, func(record *cluster.Record) error { record.Touch(its.Group); return nil }); err != nil {
			return crypt.KeyID{}, err
		}
	}
	key, err := r.Mint(ctx, name, head.Tenant, Origin{Group: its.Group, KMS: from.KMS, From: from.Tenant, FromKey: from.Key, Converted: from.Tenant != ""})
	return key.ID(), err
}

// noteFork makes sure that a key's source leads to it, if it is a fork's.
func (r *Ring) noteFork(ctx context.Context, key Record) error {
	if !key.IsFork() {
		return nil
	}
	note := key.ForkNote()
	if note.LongFork != "" {
		if err := level.Need(level.Fifth.Stamp(), "a fork of an encrypted tenant, with over 109 characters in the two names,"); err != nil {
			return err
		}
	}
	made := func(state storage.State) (bool, error) { return state.Head.Lease != 0, nil }
	_, err := storage.UpdateUnless(ctx, r.cfg.Storage, note.Name, made, func(lease.Number, lease.Head) (lease.Head, error) { return note.Head(), nil })
	return err
}

// WrappingOf returns that of a key in a group, under the tenant's own master key unless that is "" or the group's.
func (r *Ring) WrappingOf(group, own string) Wrapping {
	g := r.cfg.Records.Current().Encryption[group]
	if own != "" && !kms.Same(own, g.KMS) {
		return Wrapping{KMS: own, Own: true, Group: group}
	}
	return Wrapping{KMS: g.KMS, Group: group, Round: g.Round}
}

// A Sample is a key of no tenant, by which workers show that they can use a master key.
type Sample struct {
	Master
	ID      crypt.KeyID `json:"id"`
	Wrapped []byte      `json:"wrapped"`
}

// NewSample wraps a random key.
func (r *Ring) NewSample(ctx context.Context, master string) (Sample, error) {
	u, err := kms.Parse(master)
	if err != nil {
		return Sample{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	key := crypt.NewKey()
	wrapped, by, err := r.services.client.Wrap(ctx, u, key)
	return Sample{Master{master, by}, key.ID(), wrapped}, err
}

// Try unwraps another worker's sample.
func (r *Ring) Try(ctx context.Context, s Sample) error {
	u, err := kms.Parse(s.KMS)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, callWait)
		defer cancel()
		_, _, err = r.services.client.Unwrap(ctx, u, s.Wrapped, s.ID)
	}
	return err
}
