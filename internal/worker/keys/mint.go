package keys

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/settings"
)

// This file makes keys, and wraps them again.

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
	if o.FromKey != (crypt.KeyID{}) {
		source, err := r.Record(ctx, o.From, o.FromKey)
		if err != nil {
			return nil, err
		}
		if source.Shredded {
			return nil, source.ShreddedError()
		}
		if source.Own || r.WrappingOf(o.Group, "").KMS == "" {
			o.KMS = source.KMS
		}
		o.Converted = source.Converted
	}
	to := r.WrappingOf(o.Group, o.KMS)
	if to.KMS == "" {
		return nil, nil
	}
	key, changes := crypt.NewKey(), r.changes()
	record := Record{Name: NameOf(tenant, key.ID()), Tenant: id, At: r.cfg.Clock.Now().UTC(), From: o.From, Converted: o.Converted}
	calling, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	record, err := r.services.wrap(calling, record, key, to, forTenants)
	if err != nil {
		return nil, err
	}
	if o.From != "" && o.From != tenant {
		err = r.noteFork(ctx, o.From, tenant)
	}
	if err == nil {
		err = r.cfg.Storage.Publish(ctx, record.Name, record.Head())
	}
	if err == nil && !to.Own {
		err = r.keepUp(ctx, record, nil)
	}
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "the tenant's key can't be stored: %v", err)
	}
	return r.keep(key, record, changes), nil
}

// ForNew implements [provision.Keys].
func (r *Ring) ForNew(ctx context.Context, name string, head lease.Head, from provision.Origin) (crypt.KeyID, error) {
	its, err := settings.Read(head.Settings)
	if err != nil {
		return crypt.KeyID{}, err
	}
	key, err := r.Mint(ctx, name, head.Tenant, Origin{Group: its.Group, KMS: from.KMS, From: from.Tenant, FromKey: from.Key, Converted: from.Tenant != ""})
	return key.ID(), err
}

// keepUp follows the storing of a key under its group's master key. A rotation that began before then may have missed it.
func (r *Ring) keepUp(ctx context.Context, record Record, warn Warning) error {
	if _, err := r.cfg.Records.Refresh(ctx); err != nil {
		return err
	}
	if now := r.WrappingOf(record.Group, ""); now.Round > record.Round {
		if err := r.rewrap(ctx, record, now, forTenants, warn); err != nil {
			return err
		}
		record.Wrapping = now
		return r.keepUp(ctx, record, warn)
	}
	return nil
}

func (r *Ring) noteFork(ctx context.Context, source, fork string) error {
	note := Record{At: r.cfg.Clock.Now().UTC()}
	made := func(state storage.State) (bool, error) { return state.Head.Lease != 0, nil }
	_, err := storage.UpdateUnless(ctx, r.cfg.Storage, forkName(source, fork), made, func(lease.Number, lease.Head) (lease.Head, error) { return note.Head(), nil })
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

// A Warning is given between the claim of a key's head and its change. Whoever hears it and then settles that head either
// finds the change or prevents it, even if nothing more is heard. It may be nil.
type Warning func(context.Context) error

// Rewrap puts one key under another master key, or under the latest version of the same. The caller then notes the change in the cluster record.
func (r *Ring) Rewrap(ctx context.Context, record Record, to Wrapping, warn Warning) error {
	err := r.rewrap(ctx, record, to, forTenants, warn)
	if record.Wrapping = to; err == nil && !to.Own {
		err = r.keepUp(ctx, record, warn)
	}
	return err
}

// rewrap never brings back a key that has been shredded meanwhile. A rotation doesn't undo a later change either.
func (r *Ring) rewrap(ctx context.Context, record Record, to Wrapping, why purpose, warn Warning) error {
	ctx, cancel := context.WithTimeout(ctx, 3*callWait)
	defer cancel()
	key, err := r.services.unwrap(ctx, &record, why) // and not from memory, or a customer's denial could be evaded
	if err != nil {
		return err
	}
	next, err := r.services.wrap(ctx, record, key, to, why)
	if err != nil {
		return err
	}
	_, err = storage.Update(ctx, r.cfg.Storage, record.Name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		now, err := Parse(record.Name, head)
		if err != nil || now.Shredded || why == forRotation && (now.Round > to.Round || (now.Own || to.Own) && now.Wrapping != record.Wrapping) {
			return head, err
		}
		if warn != nil {
			err = warn(ctx)
		}
		next.At = r.after(now.At)
		return next.Head(), err
	})
	return err
}

// after returns the time, or a later one than last if the clock is behind.
func (r *Ring) after(last time.Time) time.Time {
	if now := r.cfg.Clock.Now().UTC(); now.Sub(last) >= time.Microsecond {
		return now
	}
	return last.Add(time.Microsecond)
}

// A Sample is a key of no tenant, by which workers show that they can use a master key.
type Sample struct {
	KMS     string      `json:"kms"`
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
	wrapped, _, err := r.services.client.Wrap(ctx, u, key)
	return Sample{master, key.ID(), wrapped}, err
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
