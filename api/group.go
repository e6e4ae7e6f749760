package api

import "cmp"

// DefaultGroup is the group of a tenant that was created with no other. Every cluster has it.
const DefaultGroup = "default"

// A Group is a kind of tenant, with its own migrations and default limits. It answers GET and PUT /v1/groups/{name},
// and PUT and PATCH /v1/groups/{name}/limits.
type Group struct {
	Name       string   `json:"name"`
	Migrations int      `json:"migrations"`
	Stuck      []string `json:"stuck,omitempty"` // the migrations that have failed on some tenant
	Limits     Limits   `json:"limits"`          // for each of its tenants, unless that has its own
	// Silent is only in the answer to a change. These workers haven't confirmed it.
	Silent []string `json:"silent_workers,omitempty"`
}

// CreateGroup is the optional body of PUT /v1/groups/{name}.
type CreateGroup struct {
	// UnlessSimilar refuses a new name that looks like a slip for another group's.
	UnlessSimilar bool `json:"unless_similar,omitempty"`
}

// A GroupList answers GET /v1/groups. The default group comes first.
type GroupList struct {
	Groups []Group `json:"groups"`
	// DeletedWithTags names the deleted groups whose tags are still kept.
	DeletedWithTags []string `json:"deleted_with_tags,omitempty"`
}

// A TenantFilter is the part of the query of GET /v1/tenants that chooses tenants. An empty field lets all through.
type TenantFilter struct {
	Group  string // ?group=
	Prefix string // ?prefix=, of the name
	After  string // ?after=: only names that sort after this
}

// Or returns the limits, with each zero field taken from defaults.
func (l Limits) Or(defaults Limits) Limits {
	return Limits{
		DatabaseBytes:    cmp.Or(l.DatabaseBytes, defaults.DatabaseBytes),
		RequestBytes:     cmp.Or(l.RequestBytes, defaults.RequestBytes),
		ResultBytes:      cmp.Or(l.ResultBytes, defaults.ResultBytes),
		TransactionBytes: cmp.Or(l.TransactionBytes, defaults.TransactionBytes),
		SQLTimeMS:        cmp.Or(l.SQLTimeMS, defaults.SQLTimeMS),
		MemoryBytes:      cmp.Or(l.MemoryBytes, defaults.MemoryBytes),
		Concurrent:       l.ConcurrentUnder(defaults),
		QuotedStrings:    l.QuotedStrings || defaults.QuotedStrings,
	}
}

// ConcurrentUnder says whether a tenant with these limits has concurrent transactions, in a group with those.
func (l Limits) ConcurrentUnder(defaults Limits) bool {
	return l.Concurrent || defaults.Concurrent && !l.NotConcurrent
}
