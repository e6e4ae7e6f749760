package history

import (
	"cmp"
	"context"
	"errors"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/tags"
)

// This file has what a deleted tenant keeps.

// OfDeleted returns a deleted tenant as package tags takes it.
func OfDeleted(kept deleted.Tenant, record *cluster.Record) (tags.Tenant, error) {
	t, err := tags.Of(kept.Name, kept.Head, record)
	t.Deleted, t.DeletedAt, t.OnlyTags = true, kept.At, kept.OnlyTags
	return t, err
}

// CheckPurge refuses to erase a tenant that has a legal hold, or a tag which is still to be kept and isn't named.
func CheckPurge(ctx context.Context, cache *pages.Cache, p tags.Permit, named []string) error {
	all, err := Source{Tenant: p.Tenant, Cache: cache}.Outlines(ctx, p.AsOf)
	return cmp.Or(tags.CheckHold(p.Keeping), err, tags.CheckPurge(all, named, p.AsOf))
}

// Outlines is [Source.AllTags] without their digests, and needs no key. If damage hides any, it has [tags.Unreadable] for those,
// and the group's tags as pending.
func (s Source) Outlines(ctx context.Context, passed time.Time) (all []tags.Tag, err error) {
	var table tags.Table
	if s.Manifest.Tags.Table != (pagefile.Block{}) {
		if table, err = s.tableOutline(ctx); err != nil && !errors.Is(err, storage.ErrNoFile) && !errors.Is(err, pages.ErrCorrupt) {
			return nil, err
		}
	}
	if err != nil || s.Keeping.Damage != nil {
		all = []tags.Tag{tags.Unreadable()}
	}
	return append(all, s.Tags(table, passed)...), nil
}

// ApplyDeleted is [Sealer.Apply] for the deleted tenant whose record the caller has claimed, and has the permit for. It returns the record with the new table.
// The files go beneath the name, under whatever lease that has now, since no claim of the name may disturb a namesake.
func (s *Sealer) ApplyDeleted(ctx context.Context, in storage.Heads, key string, record lease.Head, c Change) (lease.Head, Outcome, error) {
	kept, err := deleted.Read(key, record)
	if err := cmp.Or(err, c.Keeping.Damage); err != nil {
		return record, Outcome{}, err
	}
	state, err := in.Read(ctx, kept.Name)
	if err != nil {
		return record, Outcome{}, err
	}
	c.Lease, c.NamedAfter = func() lease.Number { return max(state.Promised, state.Head.Lease) }, kept.LastLease()
	out, err := s.Apply(ctx, c)
	if err == nil {
		c.Manifest.Tags = out.Tags
		record.Manifest = c.Manifest.Bytes()
	}
	return record, out, err
}
