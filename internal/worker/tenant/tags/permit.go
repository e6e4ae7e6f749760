package tags

import (
	"context"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
)

// This file says who may destroy what of a tenant.

// A Permit is the one proof by which any of a tenant's history, tags or files is given up. It has the tenant as a head shows it that
// the asker has claimed, under a record that was read after that claim. So whoever places a hold and then claims the head comes
// wholly before or after. Whatever is in doubt, it permits nothing.
type Permit struct {
	Tenant
	// AsOf has passed, and Record has every change from before it.
	AsOf   time.Time
	Record *cluster.Record
}

// An Authority issues permits.
type Authority struct {
	// Passed returns a time that no single clock can move forward.
	Passed func() time.Time
	// Reread returns once Record has every change from before the call, and is [cluster.Record.Unconfirmed] if it may have gone back.
	Reread func(context.Context) error
	Record func() *cluster.Record
}

// Permit returns one for the tenant that of returns. An error of that is in the permit's Keeping, and so keeps everything.
func (a Authority) Permit(ctx context.Context, of func(*cluster.Record) (Tenant, error)) (Permit, error) {
	p := Permit{AsOf: a.Passed()}
	if err := a.Reread(ctx); err != nil {
		return Permit{Tenant: Tenant{Keeping: cluster.Keeping{Unconfirmed: true}}}, err
	}
	p.Record = a.Record()
	p.Tenant, _ = of(p.Record)
	return p, nil
}

// Cutoff returns the time before which history may expire, if any may.
func (p Permit) Cutoff() (time.Time, bool) {
	span := p.Span()
	return p.AsOf.Add(-span), span != cluster.Forever
}

// Outlived says whether a deleted tenant may lose all but its tags. A record may have only the second of the deletion.
func (p Permit) Outlived() bool {
	cutoff, expires := p.Cutoff()
	return p.Deleted && expires && (p.OnlyTags || !p.DeletedAt.IsZero() && !cutoff.Before(p.DeletedAt.Add(time.Second)))
}

// Expire returns a deleted tenant's record as it is once that has outlived the retention: reduced to its tags, or ended if it has none.
func (p Permit) Expire(record lease.Head, t deleted.Tenant) lease.Head {
	switch {
	case !p.Outlived():
		return record
	case p.Manifest.Tags.Table == pagefile.Block{}:
		return deleted.Ended(record)
	}
	return deleted.Reduced(record, t)
}

// CheckHold refuses to destroy anything of a tenant that is under a legal hold.
func CheckHold(k cluster.Keeping) error {
	if h := k.Hold; h != nil {
		return api.Errorf(api.Kept, "%[1]s has been under a legal hold since %[2]s (%[3]q), until the admin token runs `paddock tenant legal-hold %[1]s --lift`",
			h.Tenant, h.Since.Format(time.RFC3339), h.Reason)
	}
	return nil
}

// Unreadable stands for the tags of a tenant whose head or table is damaged. They may be of any name, and kept for any time.
func Unreadable() Tag {
	return Tag{Name: api.UnreadableTags, Until: time.Unix(0, 0).Add(cluster.Forever)}
}

// CheckPurge refuses to erase tags that are still to be kept, unless each is named.
func CheckPurge(all []Tag, named []string, passed time.Time) error {
	var unnamed []string
	for _, tag := range all {
		if tag.Binding(passed) && !slices.Contains(named, tag.Name) {
			unnamed = append(unnamed, tag.Name)
		}
	}
	if len(unnamed) == 0 {
		return nil
	}
	why := "a purge must name each tag that is still to be kept"
	if slices.Contains(unnamed, api.UnreadableTags) {
		why += ", and damage hides which those are"
	}
	return api.Errorf(api.Kept, "%s: to erase these too, add --tags %s", why, strings.Join(slices.Compact(slices.Sorted(slices.Values(slices.Concat(named, unnamed)))), ","))
}
