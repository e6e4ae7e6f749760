package keys

import (
	"context"
	"errors"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys/kms"
)

// This file puts keys under master keys, and tells the count of that (K5).

// A Warning is given between the claim of a key's head and its change. Whoever hears it and then settles that head either
// finds the change or prevents it, even if nothing more is heard. It may be nil.
type Warning func(context.Context) error

// Rewrap puts one key under another master key, or under the latest version of the same. The caller then notes the change in the cluster record.
func (r *Ring) Rewrap(ctx context.Context, record Record, to Wrapping, warn Warning) error {
	record, err := r.rewrap(ctx, record, to, forTenants, warn)
	if err == nil {
		_, err = r.keepUp(ctx, record, warn)
	}
	return err
}

// rotate is [Ring.Rewrap] for work in the background, which never undoes a later change.
func (r *Ring) rotate(ctx context.Context, record Record, to Wrapping) error {
	record, err := r.rewrap(ctx, record, to, forRotation, nil)
	if err == nil {
		_, err = r.cfg.Records.Refresh(ctx)
	}
	if err == nil {
		err = r.report(ctx, record)
	}
	return err
}

// keepUp follows the storing of a key, since a count or a rotation of its group that began before then may have missed it.
// It returns the record as it leaves it.
func (r *Ring) keepUp(ctx context.Context, record Record, warn Warning) (_ Record, err error) {
	if _, err = r.cfg.Records.Refresh(ctx); err != nil {
		return record, err
	}
	if now := r.WrappingOf(record.Group, ""); !record.Own && now.Round > record.Round {
		moved, err := r.rewrap(ctx, record, now, forTenants, warn)
		if err != nil {
			return record, errors.Join(err, r.report(ctx, record))
		}
		return r.keepUp(ctx, moved, warn)
	}
	return record, r.report(ctx, record)
}

// report has each count that may have missed a key begin again. It fails if one had ended, since the master key may be on its way out.
// The caller has read the cluster record since it claimed or stored the key.
func (r *Ring) report(ctx context.Context, record Record) error {
	m, late := record.master(), false
	if !closed(r.cfg.Records.Current(), m) {
		return nil
	}
	_, err := r.cfg.Records.Update(ctx, func(now *cluster.Record) error {
		late = late || Released(now, m)
		Reopen(now, m)
		return nil
	})
	if err == nil && late {
		return ReleasedError(api.Unavailable, m)
	}
	return err
}

// ReleasedError refuses to put a key under a master key that has been [Released].
func ReleasedError(code api.Code, m Master) error {
	return api.Errorf(code, "%s (%s) is an earlier master key that may be destroyed, so no key is put under it: "+
		"to use it again, give it to `paddock group encrypt` or `paddock tenant key set`", m.KMS, m.By)
}

// wrap returns the record with the key under a master key that hasn't been released.
func (r *Ring) wrap(ctx context.Context, record Record, key *crypt.Key, to Wrapping, why purpose) (Record, error) {
	record, err := r.services.wrap(ctx, record, key, to, why)
	if err != nil || !Released(r.cfg.Records.Current(), record.master()) {
		return record, err
	}
	now, err := r.cfg.Records.Refresh(ctx)
	if err == nil && Released(now, record.master()) {
		err = ReleasedError(api.Unavailable, record.master())
	}
	return record, err
}

// rewrap returns the record that it has tried to store. It never brings back a key that has been shredded meanwhile.
func (r *Ring) rewrap(ctx context.Context, record Record, to Wrapping, why purpose, warn Warning) (Record, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*callWait)
	defer cancel()
	key, err := r.services.unwrap(ctx, &record, why) // and not from memory, or a customer's denial could be evaded
	if err != nil {
		return record, err
	}
	next, err := r.wrap(ctx, record, key, to, why)
	if err == nil {
		err = r.noteLeaving(ctx, record, next)
	}
	if err != nil {
		return record, err
	}
	_, err = storage.Update(ctx, r.cfg.Storage, record.Name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		now, err := Parse(record.Name, head)
		if err != nil || now.Shredded || why == forRotation && (now.Round > to.Round || (now.Own || to.Own) && now.Wrapping != record.Wrapping) {
			return head, err
		}
		if warn != nil {
			if err = warn(ctx); err == nil { // a count that is marked after this settles the head
				err = r.report(ctx, next)
			}
		}
		next.At = r.after(now.At)
		return next.Head(), err
	})
	return next, err
}

// noteLeaving has a key's master key counted, unless its group goes on using that.
func (r *Ring) noteLeaving(ctx context.Context, from, to Record) error {
	e, leaves := leaving(from.master(), to.master())
	if !leaves || e.Whole && kms.Same(e.KMS, r.WrappingOf(from.Group, "").KMS) {
		return nil
	}
	if !from.Own {
		e.Groups = []string{from.Group}
	}
	r.leaving.Lock()
	defer r.leaving.Unlock()
	if lists(r.cfg.Records.Current(), e) {
		return nil
	}
	_, err := r.cfg.Records.Update(ctx, func(record *cluster.Record) error {
		noteEarlier(record, e, r.cfg.Clock.Now())
		return nil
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
