// Package tags says which tags a tenant has. It decides, and package history acts.
//
// A group's tag is one entry in the cluster record, with a time. For each tenant it is at first pending: it stands for a moment
// in the tenant's history, none of which expires meanwhile. Whoever holds the tenant's lease later seals it: gives it an image of
// its own, a proof, and a row in the tenant's table. A tenant's own tag is sealed from the start.
package tags

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/cluster"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

// MaxTags is how many a group can have, and how many of its own a tenant can.
const MaxTags = 1000

// A Tag is one row of a tenant's table, or a group's tag that has none yet.
type Tag struct {
	ID      cluster.TagID `json:"id"`
	Name    string        `json:"name"`
	Group   bool          `json:"group,omitempty"`
	Time    time.Time     `json:"time"`
	Created time.Time     `json:"created"`
	Until   time.Time     `json:"until,omitzero"`

	// These are set once it is sealed.
	Proof    *api.TagProof  `json:"proof"`
	Settings []byte         `json:"settings,omitempty"` // with only the migrations that the content has
	Recipe   uint64         `json:"recipe,omitempty"`   // see [migrate.Plan.Recipe]
	Catalog  pagefile.Block `json:"-"`

	Life Life `json:"-"`
	Lost bool `json:"-"` // it isn't sealed, and never will be by itself
	// Lacking says that it is lost only since commits from before its time may be. The operator can say which txid it is to stand for.
	Lacking bool `json:"-"`
}

// Life says how far a tag is from its end.
type Life int

// The stages of a tag's life.
const (
	InForce Life = iota
	Held         // it has been deleted or has expired, but nothing of its tenant may go
	Ended        // its row is to go
)

// Sealed says whether the tag has an image.
func (t Tag) Sealed() bool { return t.Proof != nil }

// Binding says whether only a purge that names the tag may remove it, by a time that has passed.
func (t Tag) Binding(passed time.Time) bool { return !t.Lost && t.Until.After(passed) }

// OfGroup returns a group's tag as it is while pending.
func OfGroup(g cluster.GroupTag) Tag {
	return Tag{ID: g.ID, Name: g.Name, Group: true, Time: g.Time, Created: g.Created, Until: g.Until}
}

// A Table has a tenant's sealed tags.
type Table struct {
	Tags   []Tag
	Stored pagefile.TagTable
}

// Read returns the table that a manifest names.
func Read(ctx context.Context, blocks pagefile.Blocks, of pagefile.Tags) (t Table, err error) {
	if t.Stored, err = blocks.TagTable(ctx, of); err != nil || len(t.Stored.Catalogs) == 0 {
		return t, err
	}
	if err := json.Unmarshal(t.Stored.Notes, &t.Tags); err != nil || len(t.Tags) != len(t.Stored.Catalogs) {
		return t, fmt.Errorf("%w: the table of tags has other notes than images (%v)", pagefile.ErrCorrupt, err) //nolint:errorlint // it may be nil
	}
	for i, catalog := range t.Stored.Catalogs {
		t.Tags[i].Catalog = catalog
	}
	return t, nil
}

// Put stores a table of sealed tags in place of t.
func (t Table) Put(b *pagefile.Builder, sealed []Tag) (pagefile.Block, error) {
	if len(sealed) == 0 {
		return pagefile.Block{}, nil
	}
	catalogs := make([]pagefile.Block, len(sealed))
	outlines := make([]Tag, len(sealed))
	for i, tag := range sealed {
		catalogs[i], outlines[i] = tag.Catalog, tag.Outline()
	}
	notes, notesErr := json.Marshal(sealed)
	outline, outlineErr := json.Marshal(outlines)
	if err := cmp.Or(notesErr, outlineErr); err != nil {
		return pagefile.Block{}, err
	}
	return b.PutTagTable(t.Stored, catalogs, notes, outline)
}

// Outline returns what stays in the clear of an encrypted tenant's tag. By its digest or its signature, a guess at its content could be tested.
func (t Tag) Outline() Tag {
	if t.Sealed() {
		proof := *t.Proof
		proof.SHA256, proof.Signature = "", nil
		t.Proof = &proof
	}
	return t
}

// A Tenant is a live or a deleted one, as one head and one cluster record show it.
type Tenant struct {
	Name     string
	Head     lease.Head
	Manifest pagefile.Manifest
	Settings settings.Settings
	Keeping  cluster.Keeping

	Deleted   bool
	DeletedAt time.Time // zero until that is known
	OnlyTags  bool      // it has no history any more, and no content
}

// Of returns the live tenant with that head. Even after an error it is safe to go by, since it then keeps everything.
func Of(name string, head lease.Head, record *cluster.Record) (t Tenant, err error) {
	t = Tenant{Name: name, Head: head}
	t.Settings, err = settings.Read(head.Settings)
	t.Keeping = record.Keeping(name, t.Settings.Group, t.Settings.Branch)
	if err == nil {
		t.Manifest, err = pagefile.ParseManifest(head.Manifest)
	}
	t.Keeping.Damage = err
	return t, err
}

// covers says whether the tenant may have existed at a group tag's time.
func (t Tenant) covers(g cluster.GroupTag) bool {
	return t.Manifest.Began() <= g.Time.UnixMicro() && (t.DeletedAt.IsZero() || g.Time.Before(t.DeletedAt))
}

// Unfinished is the stamp of a table that lacks some tag. No record asks for it, not even once all the group's tags have ended.
const Unfinished = 2

// Stamp sums up what the record asks of the tenant's table. A manifest has that of the last record whose asking is done.
func (t Tenant) Stamp() uint64 {
	var asked []byte
	for _, g := range t.Keeping.Tags {
		if t.covers(g) {
			asked = wire.Fixed(asked, g.ID)
		}
	}
	if t.Keeping.Hold != nil && t.Manifest.Tags.Table != (pagefile.Block{}) { // what it keeps from ending must end after it
		asked = append(asked, 1)
	}
	if len(asked) == 0 {
		return 0
	}
	return xxh3.Hash(asked) | 1
}

// Behind says whether the tenant may have a pending tag. None of its history may expire then.
func (t Tenant) Behind() bool { return t.Manifest.Tags.Stamp != t.Stamp() }

// Span returns how much history must stay.
func (t Tenant) Span() time.Duration {
	if t.Behind() {
		return cluster.Forever
	}
	return t.Keeping.Span()
}

// DueAt returns the Unix second from which the table needs work, or 0.
func (t Tenant) DueAt() int64 {
	if t.Behind() || t.Manifest.Encrypted() && t.Manifest.Tags.Plain() {
		return lease.SweepNow
	}
	if t.Keeping.Unconfirmed { // its confirmation calls the janitor
		return 0
	}
	return t.Manifest.Tags.NextEnd
}

// Due says whether that has passed.
func (t Tenant) Due(passed time.Time) bool {
	at := t.DueAt()
	return at != 0 && at <= max(passed.Unix(), lease.SweepNow)
}

// governing returns the record's entry for a tag, if it has one.
func (t Tenant) governing(id cluster.TagID) (cluster.GroupTag, bool) {
	if i := slices.IndexFunc(t.Keeping.Tags, func(g cluster.GroupTag) bool { return g.ID == id }); i >= 0 {
		return t.Keeping.Tags[i], true
	}
	return cluster.GroupTag{}, false
}

// life judges a row. While the record has a group's tag, it alone ends that, so no clock races with a longer keep.
func (t Tenant) life(tag Tag, passed time.Time) Life {
	_, governed := t.governing(tag.ID)
	removed, expired := t.Keeping.HasEnded(tag.ID), !governed && !tag.Until.IsZero() && !tag.Until.After(passed)
	switch {
	case removed && t.Keeping.Hold == nil, expired && !t.Keeping.Frozen():
		return Ended
	case removed, expired:
		return Held
	}
	return InForce
}

// Tags returns all that the tenant has at a time that has passed, the earliest first.
func (t Tenant) Tags(table Table, passed time.Time) []Tag {
	return slices.DeleteFunc(t.Rows(table, passed), func(tag Tag) bool { return tag.Life == Ended })
}

// Rows is [Tenant.Tags] with those that have ended, and that the table still has.
func (t Tenant) Rows(table Table, passed time.Time) (all []Tag) {
	sealed := map[cluster.TagID]bool{}
	for _, tag := range table.Tags {
		if g, governed := t.governing(tag.ID); governed && g.Until.After(tag.Until) {
			tag.Until = g.Until
		}
		if until := t.Keeping.LaterEnds[tag.ID]; until.After(tag.Until) {
			tag.Until = until
		}
		sealed[tag.ID], tag.Life = true, t.life(tag, passed)
		all = append(all, tag)
	}
	for _, g := range t.Keeping.Tags {
		if t.covers(g) && !sealed[g.ID] {
			tag := OfGroup(g)
			_, lacking := slices.BinarySearch(g.Lacking, t.Name)
			gone := t.OnlyTags || t.Manifest.Oldest.Time.Earliest > g.Time.UnixMicro()
			tag.Lost, tag.Lacking, tag.Life = lacking || gone, lacking && !gone, t.life(tag, passed)
			all = append(all, tag)
		}
	}
	slices.SortStableFunc(all, func(a, b Tag) int { return a.Time.Compare(b.Time) })
	return all
}

// NextEnd returns the Unix second at which the first of some rows ends by itself, or 0.
func (t Tenant) NextEnd(sealed []Tag) (at int64) {
	for _, tag := range sealed {
		if _, governed := t.governing(tag.ID); !governed && !tag.Until.IsZero() && t.Keeping.Hold == nil {
			at = min(cmp.Or(at, tag.Until.Unix()+1), tag.Until.Unix()+1)
		}
	}
	return at
}

// Describe returns one of the tenant's tags as the API has it.
func (t Tenant) Describe(tag Tag) api.Tag {
	d := api.Tag{
		Name: tag.Name, Time: tag.Time, CreatedAt: tag.Created, KeepUntil: tag.Until,
		Tenant: t.Name, TenantID: t.Head.Tenant.String(), Deleted: t.Deleted, State: api.TagPending, Proof: tag.Proof,
		UniqueName: t.UniqueName(tag), Ended: tag.Life != InForce,
	}
	if tag.Group {
		d.Group = migrate.GroupName(t.Settings.Group)
	}
	if tag.Sealed() {
		d.State = api.TagSealed
	} else if tag.Lost {
		d.State = api.TagLost
	}
	return d
}

// Gone refuses a moment that a tenant doesn't have, and names the tags that can be read.
func Gone(why string, all []Tag) error {
	const most = 24
	var names []string
	for _, tag := range all {
		if !tag.Lost {
			names = append(names, tag.Name)
		}
	}
	if n := len(names); n > most {
		why += fmt.Sprintf(". It has %d tags: %s, ... %s", n, strings.Join(names[:2], ", "), strings.Join(names[n-most+2:], ", "))
	} else if n > 0 {
		why += ". Its tags are " + strings.Join(names, ", ")
	}
	return api.Errorf(api.OutOfRange, "%s", why)
}
