package api

import "time"

// A DeletedTenant is one that can still be brought back.
type DeletedTenant struct {
	Name      string    `json:"name"`
	ID        string    `json:"id"`
	DeletedAt time.Time `json:"deleted_at"`
	KeptUntil time.Time `json:"kept_until"`
	TXID      uint64    `json:"txid"`
	SizeBytes int64     `json:"size_bytes"`
	Usage     Usage     `json:"usage,omitzero"`
	Kind
	// OnlyTags means that the retention has passed, and that nothing is left of it but its tags.
	OnlyTags bool `json:"only_tags,omitempty"`
}

// A DeletedList is a page of deleted tenants, by name and then by age.
type DeletedList struct {
	Tenants []DeletedTenant `json:"tenants"`
	Next    string          `json:"next,omitempty"` // what to ask for after, if there may be more
}

// Undelete says how to bring a deleted tenant back. Every field is optional.
type Undelete struct {
	ID string `json:"id,omitempty"` // which of the name's deleted tenants; by default the latest
	As string `json:"as,omitempty"` // the new tenant's name; by default the old one
	Point
}

// Delete is how a tenant is deleted.
type Delete struct {
	Purge bool     `json:"purge,omitempty"` // erase it now, and not after the retention
	Tags  []string `json:"tags,omitempty"`  // as in [Purge]
}
