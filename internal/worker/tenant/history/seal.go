package history

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
	"paddock/internal/worker/tenant/tags"
)

// sealFor is how long one change of a table goes on to further tags. The next does the rest.
const sealFor = time.Minute

// A Sealer changes tenants' tables of tags. It is safe for concurrent use.
type Sealer struct {
	Cache     *pages.Cache
	Converter convert.Converter
	Cluster   string
	Key       ed25519.PrivateKey
	// Note, if set, hears what has become of a tag in a table that is about to be published.
	Note func(action string, tag api.Tag)
}

// What may become of a tag.
const (
	Sealed = "SEAL"
	Ended  = "END"
)

// A Change is one of a tenant's table. Whoever makes it holds the head's lease, lets no history expire meanwhile, and publishes the result.
type Change struct {
	// Permit has a settled head, with every commit from before its AsOf.
	tags.Permit
	// Lease, Renew and NamedAfter are as in [pagefile.Builder].
	Lease      func() lease.Number
	Renew      func(context.Context, lease.Number) bool
	NamedAfter lease.Number

	Order Order
	// OnlyBinding ends the tags that nothing binds a deleted tenant to keep.
	OnlyBinding bool
}

// An Order is an operator's, about a tenant's own tag. It may be carried out more than once.
type Order struct {
	Do   Verb          `json:"do"`
	Name string        `json:"name"`
	ID   cluster.TagID `json:"id"` // so that no late attempt reaches a later tag of the name
	// These are for Create, and Until for Keep too.
	At      api.Point `json:"at"`
	Created time.Time `json:"created"`
	Until   time.Time `json:"until"`
}

// A Verb is what an order asks for.
type Verb string

// The verbs.
const (
	Create Verb = "create"
	Keep   Verb = "keep"
	Delete Verb = "delete"
	Purge  Verb = "purge"
)

// An Outcome is what a change has come to.
type Outcome struct {
	Tags pagefile.Tags // for the manifest
	Tag  api.Tag       // that the order has created or kept
	// Left is why some tag is still pending, if that is more than want of time.
	Left error
}

type sealing struct {
	*Sealer
	Change
	source Source
	sealed []tags.Tag
}

// Apply carries out a change's order. Without one, it seals the tags that are pending. Either way it drops those that have ended.
func (s *Sealer) Apply(ctx context.Context, c Change) (out Outcome, _ error) {
	w := &sealing{Sealer: s, Change: c, source: Source{Tenant: c.Tenant, Cache: s.Cache}}
	table, err := w.source.Table(ctx)
	if err := cmp.Or(c.Keeping.Damage, err); err != nil {
		return out, err
	}
	all := c.Tags(table, c.AsOf)
	if c.OnlyBinding && c.Outlived() {
		all = slices.DeleteFunc(all, func(tag tags.Tag) bool { return !tag.Group && !tag.Binding(c.AsOf) })
	}
	w.sealed = slices.DeleteFunc(slices.Clone(all), func(tag tags.Tag) bool { return !tag.Sealed() })
	if c.Order.Do == "" {
		out.Left = errors.Join(w.encryptPlain(ctx), w.sealPending(ctx, all))
	} else if out.Tag, err = w.obey(ctx, all); err != nil {
		return out, err
	}
	out.Tags = c.Manifest.Tags
	same := func(a, b tags.Tag) bool { return a.ID == b.ID && a.Until.Equal(b.Until) && a.Catalog == b.Catalog }
	if !slices.EqualFunc(table.Tags, w.sealed, same) || c.Manifest.Encrypted() && out.Tags.Table.Plain() {
		if err := w.build(ctx, func(b *pagefile.Builder) (err error) {
			out.Tags.Table, err = table.Put(b, w.sealed)
			return err
		}); err != nil {
			return out, err
		}
		out.Tags.Encrypted = c.Manifest.Encrypted() && !slices.ContainsFunc(w.sealed, func(tag tags.Tag) bool { return tag.Catalog.Plain() })
		if w.noteChanges(table.Tags); c.Order.Do != "" {
			out.Tags.Orders++
		}
	}
	c.Manifest.Tags = out.Tags
	out.Tags.Stamp, out.Tags.NextEnd = c.Stamp(), c.NextEnd(w.sealed)
	if slices.ContainsFunc(all, w.isPending) {
		out.Tags.Stamp = tags.Unfinished
	}
	return out, nil
}

func (w *sealing) isPending(tag tags.Tag) bool {
	return !tag.Sealed() && !tag.Lost && indexOf(w.sealed, tag.ID) < 0
}

func indexOf(all []tags.Tag, id cluster.TagID) int {
	return slices.IndexFunc(all, func(tag tags.Tag) bool { return tag.ID == id })
}

func (w *sealing) noteChanges(before []tags.Tag) {
	note := func(action string, some, others []tags.Tag) {
		for _, tag := range some {
			if w.Manifest.Encrypted() {
				tag = tag.Outline()
			}
			if w.Note != nil && indexOf(others, tag.ID) < 0 {
				w.Note(action, w.Describe(tag))
			}
		}
	}
	note(Ended, before, w.sealed)
	note(Sealed, w.sealed, before)
}

func (w *sealing) build(ctx context.Context, fn func(*pagefile.Builder) error) error {
	files, _, err := w.Cache.UnlockedFiles(ctx, w.Name, w.Head)
	if err != nil {
		return err
	}
	b := files.NewBuilder(ctx, w.Lease)
	defer b.Close()
	b.Tight, b.Renew, b.NamedAfter = true, w.Renew, w.NamedAfter
	return fn(b)
}

// sealPending goes past a tag that fails, so that the others get their proofs.
func (w *sealing) sealPending(ctx context.Context, all []tags.Tag) (left error) {
	began := time.Now()
	for _, tag := range all {
		if !w.isPending(tag) || tag.Time.Add(Settling).After(w.AsOf) || time.Since(began) > sealFor {
			continue
		}
		place, err := w.source.LocateTag(ctx, tag)
		if err == nil {
			_, err = w.seal(ctx, tag, place)
		}
		left = errors.Join(left, err)
	}
	return left
}

func (w *sealing) obey(ctx context.Context, all []tags.Tag) (api.Tag, error) {
	o := w.Order
	i := indexOf(w.sealed, o.ID)
	switch {
	case o.Do == Create && i >= 0:
		return w.Describe(w.sealed[i]), nil
	case o.Do == Create:
		return w.create(ctx, all)
	case i < 0 && o.Do == Keep:
		return api.Tag{}, tags.Gone(w.Name+" has no tag "+o.Name, all)
	case i < 0:
		return api.Tag{}, nil
	case o.Do == Keep:
		if err := CheckLonger(o.Name, w.sealed[i].Until, o.Until); err != nil {
			return api.Tag{}, err
		}
		w.sealed[i].Until = o.Until
		return w.Describe(w.sealed[i]), nil
	}
	if err := cmp.Or(tags.CheckHold(w.Keeping), CheckRemoval(w.sealed[i], o.Do == Purge, w.AsOf)); err != nil {
		return api.Tag{}, err
	}
	w.sealed = slices.Delete(w.sealed, i, i+1)
	return api.Tag{}, nil
}

// CheckLonger refuses to bring a tag's end forward.
func CheckLonger(name string, until, asked time.Time) error {
	if asked.Before(until) {
		return api.Errorf(api.Kept, "the tag %s is kept until %s, and that can't be shortened", name, until.Format(time.RFC3339))
	}
	return nil
}

// CheckRemoval refuses to remove a tag that is still to be kept, except by a purge.
func CheckRemoval(tag tags.Tag, purge bool, passed time.Time) error {
	if tag.Binding(passed) && !purge {
		return api.Errorf(api.Kept, "the tag %s is kept until %s, so only the admin token can remove it, with --purge", tag.Name, tag.Until.Format(time.RFC3339))
	}
	return nil
}

func (w *sealing) create(ctx context.Context, all []tags.Tag) (api.Tag, error) {
	o, retention := w.Order, w.Keeping.Span()
	tag := tags.Tag{ID: o.ID, Name: o.Name, Time: o.Created, Created: o.Created, Until: o.Until}
	switch taken, free := w.Named(all, o.Name); {
	case api.CodeOf(free) == api.Conflict:
		return api.Tag{}, free
	case free != nil:
		if err := api.CheckTagName(o.Name); err != nil {
			return api.Tag{}, err
		}
	default:
		if _, err := w.source.LocateTag(ctx, taken); taken.Lost && !taken.Lacking || o.At.AtTXID == nil || api.CodeOf(err) != api.OutOfRange {
			if taken.Group && taken.Sealed() && o.At.AtTXID != nil && taken.Proof.TXID == *o.At.AtTXID { // as after an earlier attempt
				return w.Describe(taken), nil
			}
			return api.Tag{}, api.Errorf(api.AlreadyExists, "%s has a tag %s, and a tag never changes", w.Name, o.Name)
		}
		tag, retention = taken, cluster.Forever // the operator says what the clocks can't
		tag.Lost, tag.Lacking = false, false
	}
	if own := slices.DeleteFunc(slices.Clone(all), func(t tags.Tag) bool { return t.Group }); len(own) >= tags.MaxTags && !tag.Group {
		return api.Tag{}, api.Errorf(api.TooLarge, "%s has %d tags of its own, which is the limit", w.Name, len(own))
	}
	point, err := PointOf(o.At, w.Head.TXID)
	if err != nil {
		return api.Tag{}, err
	}
	within := w.source
	within.Keeping.Retention = retention
	place, err := within.Locate(ctx, point)
	switch {
	case err != nil || tag.Group:
	case place.Tag.Name != "":
		tag.Time = place.Tag.Time
	case o.At.AtTime != nil:
		tag.Time = o.At.AtTime.UTC().Truncate(time.Microsecond)
	case o.At.AtTXID != nil:
		tag.Time, err = w.source.timeOf(ctx, place)
	}
	if err == nil {
		tag, err = w.seal(ctx, tag, place)
	}
	return w.Describe(tag), err
}

// timeOf returns that of the last change up to a place in the history.
func (s Source) timeOf(ctx context.Context, place Place) (time.Time, error) {
	date := place.From.Time
	p, err := s.past(ctx)
	if err == nil {
		err = p.log(place.From.TXID, place.TXID, func(_ lease.TXID, change []byte) (err error) {
			date, err = pages.ChangeTime(change)
			return err
		})
	}
	return time.UnixMicro(date.Earliest).UTC(), err
}

// seal gives a tag the content at a place, and adds it to the table.
func (w *sealing) seal(ctx context.Context, tag tags.Tag, place Place) (tags.Tag, error) {
	proof := api.TagProof{Cluster: w.Cluster, TXID: uint64(place.TXID), SignedAt: w.Cache.Clock().Now().UTC().Truncate(time.Microsecond)}
	plan, err := migrate.PlanOf(w.Record, w.Settings.Group)
	if err != nil {
		return tag, err
	}
	tag.Settings = settings.Settings{Migration: w.source.Progress(plan, place, api.HeldFork).OfCopy()}.Encode()
	plan, at := w.source.listOfTag(plan, place, tag)
	if tag.Recipe = plan.Recipe(at); place.Tag.Sealed() {
		tag.Recipe = place.Tag.Recipe
	}
	same := func(t tags.Tag) bool { return t.Proof.TXID == proof.TXID && t.Recipe == tag.Recipe }
	if i := slices.IndexFunc(w.sealed, same); i >= 0 { // as for a tenant that has been idle since
		tag.Catalog, proof.SizeBytes, proof.SHA256 = w.sealed[i].Catalog, w.sealed[i].Proof.SizeBytes, w.sealed[i].Proof.SHA256
	} else if err := w.store(ctx, &tag, &proof, place, plan, at); err != nil {
		return tag, err
	}
	tag.Proof = &proof
	proof.Signature = ed25519.Sign(w.Key, w.Describe(tag).Statement())
	w.sealed = append(w.sealed, tag)
	slices.SortStableFunc(w.sealed, func(a, b tags.Tag) int { return a.Time.Compare(b.Time) })
	return tag, nil
}

// nearest returns the sealed tag that has the fewest commits between itself and a txid.
func (w *sealing) nearest(txid lease.TXID) (tags.Tag, bool) {
	if len(w.sealed) == 0 {
		return tags.Tag{}, false
	}
	distance := func(t tags.Tag) uint64 { return max(t.Proof.TXID, uint64(txid)) - min(t.Proof.TXID, uint64(txid)) }
	return slices.MinFunc(w.sealed, func(a, b tags.Tag) int { return cmp.Compare(distance(a), distance(b)) }), true
}

// store makes a tag's image. That has the bytes of its export, so that no later release can change what the digest is of.
func (w *sealing) store(ctx context.Context, tag *tags.Tag, proof *api.TagProof, place Place, plan *migrate.Plan, at migrate.Progress) error {
	db, err := w.source.Open(ctx, place)
	if err != nil {
		return err
	}
	defer db.Close()
	content := db.Snapshot()
	defer content.Release()
	file, err := export(ctx, w.Converter, content, place, plan, at)
	if err != nil {
		return err
	}
	base, on := place.From.Catalog, pagefile.OnCheckpoint
	if near, found := w.nearest(place.TXID); found {
		base, on = near.Catalog, pagefile.OnTag
	}
	digest := sha256.New()
	err = w.build(ctx, func(b *pagefile.Builder) (err error) {
		tag.Catalog, err = w.Cache.KeepImage(ctx, w.Name, w.Head, b, base, on, file, digest)
		return err
	})
	proof.SizeBytes, proof.SHA256 = file.Size, hex.EncodeToString(digest.Sum(nil))
	return err
}
