package history

import (
	"cmp"
	"context"
	"errors"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
)

// This file has the janitor's work on tags, and on deleted tenants.

// sealTimeout leaves time for the rest of a visit. It is enough for the largest tenant at 60 MB a second.
const sealTimeout = tidyTimeout - 30*time.Second

// tendTags brings the table of a cold or a deleted tenant up to date. It returns the last head that it settled, and the
// second before which a further visit would be in vain.
func (j *Janitor) tendTags(ctx context.Context, name string, head lease.Head) (_ lease.Head, notBefore int64, _ error) {
	t, _ := tenantIn(name, head, j.Record()) // the visit has been through that
	if t.Deleted && t.DeletedAt.IsZero() || !t.Due(j.passed()) {
		return head, 0, nil
	}
	tended, out, err := j.applyTags(ctx, name, head, false)
	if errors.Is(err, storage.ErrStale) || ctx.Err() != nil {
		return head, 0, cmp.Or(err, ctx.Err())
	}
	if failure := cmp.Or(err, out.Left); failure != nil {
		j.Logger.Warn("can't seal or end a tenant's tags, so its history stays; will try again", "tenant", t.Name, "error", failure)
		wait := compactRetry
		if errors.Is(failure, pages.ErrUnavailable) {
			wait = stragglers
		}
		notBefore = j.Cache.Clock().Now().Add(wait).Unix()
	}
	if err != nil {
		return head, notBefore, nil //nolint:nilerr // logged, and the rest of the visit goes on
	}
	// What the tags have held up can expire in the same head.
	if deleted.IsKey(name) {
		tended, err = j.review(ctx, name, tended)
	} else {
		tended, err = j.shorten(ctx, name, tended)
	}
	if err != nil {
		return head, 0, err
	}
	tended.Seq++
	return tended, notBefore, j.Storage.Publish(ctx, name, tended)
}

// applyTags returns a head with a new table, which has yet to be published.
func (j *Janitor) applyTags(ctx context.Context, name string, head lease.Head, onlyBinding bool) (_ lease.Head, out Outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	c := Change{OnlyBinding: onlyBinding, Lease: func() lease.Number { return head.Lease }}
	if c.Permit, err = j.permit(ctx, name, head); err != nil {
		return head, out, errors.Join(pages.ErrUnavailable, err)
	}
	if deleted.IsKey(name) {
		return j.Sealer.ApplyDeleted(ctx, j.Storage, name, head, c)
	}
	// A commit since the claim needs a later lease. It may be dated before AsOf, but the publish then fails.
	if out, err = j.Sealer.Apply(ctx, c); err == nil {
		c.Manifest.Tags = out.Tags
		head.Manifest = c.Manifest.Bytes()
	}
	return head, out, err
}

// review dates the record of a deleted tenant that has no date. Once the tenant has outlived the retention, it reduces
// the record to the tags that stay, or ends it if there are none.
func (j *Janitor) review(ctx context.Context, key string, record lease.Head) (lease.Head, error) {
	kept, err := deleted.Read(key, record)
	if err != nil {
		return record, err
	}
	if kept.At.IsZero() {
		return deleted.Dated(record, kept, j.Cache.Clock().Latest()), nil
	}
	t, err := OfDeleted(kept, j.Record())
	if !record.Exists() {
		return record, nil
	}
	if err != nil || !kept.Expired(j.passed(), t.Span()) {
		return record, err
	}
	permit, err := j.permit(ctx, key, record)
	if err != nil || !permit.Outlived() {
		return record, err
	}
	if permit.Manifest.Tags.Table != (pagefile.Block{}) && !kept.OnlyTags {
		var out Outcome
		if record, out, err = j.applyTags(ctx, key, record, !kept.Revived); err != nil {
			return record, err
		}
		permit.Manifest.Tags = out.Tags
	}
	return permit.Expire(record, kept), nil
}

// sweepKept is sweep for the record of a deleted tenant.
func (j *Janitor) sweepKept(ctx context.Context, key string, record lease.Head) (int64, error) {
	kept, err := deleted.Read(key, record)
	if err != nil || record.Exists() && !kept.OnlyTags {
		return plannedVisit(key, record, j.Record()), err
	}
	j.Cache.Purge(record.Tenant)
	next := j.nextVisit(kept.At)
	if record.Exists() {
		next, err = Earlier(next, plannedVisit(key, record, j.Record())), j.sweepReduced(ctx, kept, record)
	} else {
		err = deleted.Erase(ctx, j.Storage, kept)
	}
	if errors.Is(err, deleted.ErrAlive) {
		j.Logger.Warn("a tenant is alive though it was deleted, since storage has gone back: delete it again if you don't want it", "tenant", kept.Name)
		return j.Cache.Clock().Now().Add(lastStraggler).Unix(), nil
	}
	return next, err
}

// sweepReduced deletes all of a deleted tenant's files but its tags'. A janitor that has claimed the record since may have added some.
func (j *Janitor) sweepReduced(ctx context.Context, kept deleted.Tenant, record lease.Head) error {
	n, own, err := deleted.Erasable(ctx, j.Storage, kept)
	if err != nil {
		return err
	}
	files, manifest, err := j.Cache.Files(kept.Name, kept.Head)
	if err != nil {
		return err
	}
	return files.DeleteUnneeded(ctx, n, manifest.OnlyTags(), own, func() error { return j.Storage.Publish(ctx, kept.Key(), record, storage.Settling) })
}
