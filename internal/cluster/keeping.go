package cluster

import (
	"cmp"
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
	// Lacking has the tenants that came back from a backup without all their commits up to that time, in order.
	Lacking []string `json:"lacking,omitempty"`
	// LeftBehind counts its deleted tenants that stayed in a backup when the cluster was restored.
	LeftBehind int `json:"left_behind,omitempty"`
}

// Keeping is what the record asks one tenant to keep. Whoever destroys any of a tenant's past goes by it, from a record
// that was read after the time by which it judges.
type Keeping struct {
	Retention time.Duration
	Hold      *api.LegalHold // while there is one, nothing may be destroyed
	Tags      []GroupTag     // its group's, by time
	Ended     []TagID        // of all groups, in order
}

// Span returns how far back the tenant's history may be read, and must stay.
func (k Keeping) Span() time.Duration {
	if k.Hold != nil {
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
	k := Keeping{Retention: r.RetentionOf(group), Hold: r.LegalHolds[tenant], Ended: r.EndedTags}
	if !branch {
		k.Tags = r.Tags[group]
	}
	return k
}

// ClusterRetention returns the retention of the groups that have none of their own.
func (r *Record) ClusterRetention() time.Duration { return cmp.Or(r.Retention, DefaultRetention) }

// RetentionOf returns a group's retention.
func (r *Record) RetentionOf(group string) time.Duration {
	return cmp.Or(r.Retentions[group], r.ClusterRetention())
}

// ChangeRetentions calls change, and notes what follows from it. now is not before this moment.
func (r *Record) ChangeRetentions(now time.Time, change func()) {
	was, lowered := map[string]time.Duration{"": r.RetentionOf("")}, false
	for group := range r.Groups {
		was[group] = r.RetentionOf(group)
	}
	cluster := r.ClusterRetention()
	change()
	for group, old := range was {
		if lowered = lowered || r.RetentionOf(group) < old; r.RetentionOf(group) > old && now.Add(-old).After(r.WholeSince[group]) {
			r.WholeSince = with(r.WholeSince, group, now.Add(-old).UTC())
		}
	}
	if lowered || r.ClusterRetention() < cluster {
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
	r.WholeSince = map[string]time.Time{"": now.UTC()}
	for group := range r.Groups {
		r.WholeSince[group] = now.UTC()
	}
}

// HistorySince returns the time from which every tenant of a group still has all its history. now is not before this moment.
func (r *Record) HistorySince(group string, now time.Time) time.Time {
	if since := now.Add(-r.RetentionOf(group)); since.After(r.WholeSince[group]) {
		return since
	}
	return r.WholeSince[group]
}

// Tag returns a group's tag of that name, or nil.
func (r *Record) Tag(group, name string) *GroupTag {
	if i := slices.IndexFunc(r.Tags[group], func(t GroupTag) bool { return t.Name == name }); i >= 0 {
		return &r.Tags[group][i]
	}
	return nil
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

func with[V any](m map[string]V, key string, value V) map[string]V {
	if m == nil {
		m = map[string]V{}
	}
	m[key] = value
	return m
}
