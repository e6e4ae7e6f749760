package cluster

import (
	"slices"
	"time"
)

// Once storage has lost something, a backup may have the last copy of a tag or a key. That the cluster lacks those then proves
// nothing, so the backup destroys them only on the operator's word, which a waiver records.

// maxWaived bounds the names of tags in all waivers. Each waiver takes about as much room as eight more.
const maxWaived = 2000

// A Waiver gives up some of what the tenants that had a name before a time have left in backups.
type Waiver struct {
	Tenant string    `json:"tenant"`
	At     time.Time `json:"at"`
	Tags   []string  `json:"tags,omitempty"`
	All    bool      `json:"all,omitempty"` // every tag, and the keys
}

// Waive notes one. The earliest make room, so a backup that has missed them only keeps more.
func (r *Record) Waive(w Waiver) {
	first := len(r.Waivers)
	for room := maxWaived - len(w.Tags); first > 0 && room > 8+len(r.Waivers[first-1].Tags); first-- {
		room -= 8 + len(r.Waivers[first-1].Tags)
	}
	r.Waivers = append(slices.Clone(r.Waivers[first:]), w)
}

// Waives says whether the operator has given up a tag that was made at a time. With no tag, it is asked about a key.
func (r *Record) Waives(tenant, tag string, made time.Time) bool {
	return r.LegalHolds[tenant] == nil && slices.ContainsFunc(r.Waivers, func(w Waiver) bool {
		return w.Tenant == tenant && made.Before(w.At) && (w.All || tag != "" && slices.Contains(w.Tags, tag))
	})
}

// MayHaveLost says whether a tenant of that name may ever have gone back. Otherwise all that it lacks was removed by right.
func (r *Record) MayHaveLost(tenant string) bool {
	_, all := r.Losses[""]
	_, own := r.Losses[tenant]
	return all || own
}
