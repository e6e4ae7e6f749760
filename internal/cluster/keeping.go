package cluster

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"paddock/api"
)

// This file has the part of the record that says what tenants must keep.

const (
	// DefaultRetention is how much history tenants keep until the operator says otherwise.
	DefaultRetention = 7 * 24 * time.Hour
	// Forever is the retention under which no history expires.
	Forever = time.Duration(math.MaxInt64 / 2)
)

// A TagID tells a tag from any other of its name. It is drawn at random.
type TagID uint64

// A GroupTag orders each tenant that its group had at a time to keep its content of then.
type GroupTag struct {
	ID      TagID     `json:"id"`
	Name    string    `json:"name"`
	Time    time.Time `json:"time"`
	Created time.Time `json:"created"`
	Until   time.Time `json:"until,omitzero"`
	// Lacking has the tenants that may lack commits from before that time, after a restore or an accepted loss, in order.
	Lacking []string `json:"lacking,omitempty"`
	// LeftBehind counts its tenants that may have stayed in a backup when the cluster was restored.
	LeftBehind int `json:"left_behind,omitempty"`
}

// Keeping is what the record asks one tenant to keep. Whoever destroys any of a tenant's past goes by it, from a record
// that was read after the time by which it judges.
type Keeping struct {
	Retention time.Duration
	Hold      *api.LegalHold      // while there is one, nothing may be destroyed
	Tags      []GroupTag          // its group's, by time
	Ended     []TagID             // of all groups, in order
	LaterEnds map[TagID]time.Time // see [Record.LaterEnds]
	// Unconfirmed says that the record may have gone back, and so may lack a hold, a tag or a longer retention.
	Unconfirmed bool
	// Damage is why the tenant's head can't be read. Its group and its tags are then unknown.
	Damage error
}

// Frozen says whether nothing of the tenant may expire, however old it is.
func (k Keeping) Frozen() bool { return k.Hold != nil || k.Unconfirmed || k.Damage != nil }

// Span returns how far back the tenant's history may be read, and must stay.
func (k Keeping) Span() time.Duration {
	if k.Frozen() {
		return Forever
	}
	return k.Retention
}

// HasEnded says whether a group's tag has expired or been deleted. Its mere absence proves nothing, since the record may have gone back.
func (k Keeping) HasEnded(id TagID) bool {
	_, ended := slices.BinarySearch(k.Ended, id)
	return ended
}

// Keeping returns that of a tenant, in a group by its stored name. A branch has none of its group's tags.
func (r *Record) Keeping(tenant, group string, branch bool) Keeping {
	k := Keeping{Retention: r.RetentionOf(group), Hold: r.LegalHolds[tenant], Ended: r.EndedTags, LaterEnds: r.LaterEnds, Unconfirmed: r.Unconfirmed()}
	if !branch {
		k.Tags = r.Tags[group]
	}
	if spared := r.SparedTags[tenant][group]; len(spared) > 0 && !branch {
		k.Tags = slices.Concat(spared, k.Tags)
		slices.SortStableFunc(k.Tags, func(a, b GroupTag) int { return a.Time.Compare(b.Time) })
	}
	return k
}

// ClusterRetention returns the retention of the groups that have none of their own.
func (r *Record) ClusterRetention() time.Duration { return cmp.Or(r.Retention, DefaultRetention) }

// RetentionOf returns a group's retention.
func (r *Record) RetentionOf(group string) time.Duration {
	return cmp.Or(r.Retentions[group], r.ClusterRetention())
}

// otherGroups is the key in [Record.WholeSince] for all that have none. A deleted group's name may be used again at any time.
const otherGroups = "*"

func (r *Record) wholeSince(group string) time.Time {
	if since, noted := r.WholeSince[group]; noted {
		return since
	}
	if since, noted := r.WholeSince[otherGroups]; noted || !r.FromBackup() {
		return since
	}
	return r.WholeSince[""] // release 0.6.0 noted a restore only for the groups that it knew
}

// ChangeRetentions calls change, and notes what follows from it. now is not before this moment.
func (r *Record) ChangeRetentions(now time.Time, change func()) {
	was, whole, lowered := map[string]time.Duration{}, map[string]time.Time{}, false
	groups := slices.Concat([]string{otherGroups, ""}, slices.Collect(maps.Keys(r.Groups)), slices.Collect(maps.Keys(r.Retentions)), slices.Collect(maps.Keys(r.WholeSince)))
	for _, group := range groups {
		was[group], whole[group] = r.RetentionOf(group), r.wholeSince(group)
	}
	change()
	for _, group := range groups { // otherGroups first, since the rest fall back on it
		old, since := was[group], whole[group]
		if lowered = lowered || r.RetentionOf(group) < old; r.RetentionOf(group) > old && now.Add(-old).After(since) {
			since = now.Add(-old).UTC()
		}
		if !since.Equal(r.wholeSince(group)) || !since.Equal(whole[group]) { // release 0.6.0 reads only a group's own
			r.WholeSince = with(r.WholeSince, group, since)
		}
	}
	if lowered {
		r.Lowerings++
	}
}

// SetRetention gives a group its own, or with 0 the cluster's.
func (r *Record) SetRetention(group string, retention time.Duration) {
	if r.Retentions = with(r.Retentions, group, retention); retention == 0 {
		delete(r.Retentions, group)
	}
}

// BeginHistories notes that no group is whole before now. A restored cluster lacks the deleted tenants, and the commits that its backup missed.
func (r *Record) BeginHistories(now time.Time) {
	r.WholeSince = map[string]time.Time{otherGroups: now.UTC(), "": now.UTC()}
	for group := range r.Groups {
		r.WholeSince[group] = now.UTC()
	}
}

// HistorySince returns the time from which every tenant of a group still has all its history. now is not before this moment.
func (r *Record) HistorySince(group string, now time.Time) time.Time {
	if since := now.Add(-r.RetentionOf(group)); since.After(r.wholeSince(group)) {
		return since
	}
	return r.wholeSince(group)
}

// Tag returns a group's tag of that name, or nil.
func (r *Record) Tag(group, name string) *GroupTag {
	if i := slices.IndexFunc(r.Tags[group], func(t GroupTag) bool { return t.Name == name }); i >= 0 {
		return &r.Tags[group][i]
	}
	return nil
}

// WithTagsOf returns the record with the groups' tags of an earlier one, but for those that have ended. Each has the later of its two ends.
func (r Record) WithTagsOf(earlier *Record) *Record {
	all := map[string][]GroupTag{}
	for group, its := range earlier.Tags {
		for _, g := range its {
			if now := r.Tag(group, g.Name); now != nil && now.ID == g.ID && now.Until.After(g.Until) {
				g.Until = now.Until
			}
			if !(Keeping{Ended: r.EndedTags}).HasEnded(g.ID) {
				all[group] = append(all[group], g)
			}
		}
	}
	r.Tags = all
	return &r
}

// AddTag gives a group a tag, and calls the janitor to its tenants.
func (r *Record) AddTag(group string, tag GroupTag) {
	r.Tags = with(r.Tags, group, append(r.Tags[group], tag))
	slices.SortStableFunc(r.Tags[group], func(a, b GroupTag) int { return a.Time.Compare(b.Time) })
	r.Lowerings++
}

// EndTag removes a group's tag for good, and calls the janitor to its tenants.
func (r *Record) EndTag(group string, id TagID) {
	if r.Tags = with(r.Tags, group, slices.DeleteFunc(r.Tags[group], func(t GroupTag) bool { return t.ID == id })); len(r.Tags[group]) == 0 {
		delete(r.Tags, group)
	}
	if at, ended := slices.BinarySearch(r.EndedTags, id); !ended {
		r.EndedTags = slices.Insert(r.EndedTags, at, id)
		r.Lowerings++
	}
}

// PlaceHold adds a legal hold, or replaces the tenant's.
func (r *Record) PlaceHold(hold api.LegalHold) { r.LegalHolds = with(r.LegalHolds, hold.Tenant, &hold) }

// SpareTag lets a name that is under a legal hold keep a group's tag that is about to end.
func (r *Record) SpareTag(tenant, group string, g GroupTag) {
	r.SparedTags = with(r.SparedTags, tenant, with(r.SparedTags[tenant], group, append(r.SparedTags[tenant][group], g)))
}

// LiftHold ends a name's legal hold, and calls the janitor to what that has kept.
func (r *Record) LiftHold(tenant string) {
	delete(r.LegalHolds, tenant)
	delete(r.SparedTags, tenant)
	r.Lowerings++
}

func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		m = map[K]V{}
	}
	m[key] = value
	return m
}

// NoteLeftBehind takes the counts from a later run of a restore, which may have given up more tenants.
func (r *Record) NoteLeftBehind(counted map[string][]GroupTag) {
	r.Tags = maps.Clone(r.Tags)
	for group, its := range counted {
		for _, g := range its {
			if own := r.Tag(group, g.Name); own != nil && own.ID == g.ID && own.LeftBehind < g.LeftBehind {
				r.Tags[group] = slices.Clone(r.Tags[group])
				r.Tag(group, g.Name).LeftBehind = g.LeftBehind
			}
		}
	}
}

// NoteLacking notes, for each of some tenants, the groups' tags from which a loss may have taken commits.
func (r *Record) NoteLacking(lacking map[string][]TagID) {
	for _, its := range r.Tags {
		for i := range its {
			for tenant, ids := range lacking {
				if slices.Contains(ids, its[i].ID) {
					its[i].Lacking = append(its[i].Lacking, tenant)
				}
			}
			its[i].Lacking = slices.Compact(slices.Sorted(slices.Values(its[i].Lacking)))
		}
	}
}
