package api

import "time"

// A tenant's states.
const (
	TenantCold = "cold"
	TenantOpen = "open"
	// TenantUnreadable is only in listings, which then have nothing but the name. Storage refuses its head, or that is damaged.
	TenantUnreadable = "unreadable"
)

// A Tenant answers GET and PUT /v1/tenants/{tenant}, and the calls that change a tenant's state.
type Tenant struct {
	Name      string   `json:"name"`
	ID        string   `json:"id"` // differs between tenants that had the same name
	State     string   `json:"state"`
	Lease     uint64   `json:"lease"`
	Writer    string   `json:"writer"`
	Standbys  []string `json:"standbys"` // none, for a moment, while the writer replaces one
	TXID      uint64   `json:"txid"`
	SizeBytes int64    `json:"size_bytes"`
	Limits    Limits   `json:"limits"`              // only those that differ from the defaults
	Migration int      `json:"migration,omitempty"` // how many of the fleet's migrations it has taken
	Held      Hold     `json:"held,omitempty"`      // why it takes no more until it is released
	Usage     Usage    `json:"usage,omitzero"`
	Kind
	// Encryption is as of its last checkpoint.
	Encryption Encryption `json:"encryption,omitempty"`
	// LonePragmas are those that an earlier release remembered, and that no operator has cleared yet, such as "foreign_keys=OFF".
	LonePragmas []string `json:"lone_pragmas,omitempty"`
	// LegalHold is only in the answer to GET.
	LegalHold *LegalHold `json:"legal_hold,omitempty"`
	// WritesRefused says why its migrations keep the tenant from taking writes, and what to do.
	WritesRefused string `json:"writes_refused,omitempty"`
	// Stale means that the tenant is open and its writer didn't answer, so that all else is as of its last checkpoint.
	Stale bool `json:"stale,omitempty"`
	// UndoTXID is only in the answer to a restore. It is the last txid before that, so a restore to it undoes the restore.
	UndoTXID uint64 `json:"undo_txid,omitempty"`
}

// Kind is what a tenant was created as. It never changes.
type Kind struct {
	Group string `json:"group"`
	// Branch means that it takes none of its group's migrations, and isn't counted in their status.
	Branch    bool      `json:"branch,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"` // when a branch is deleted
}

// CreateTenant is the optional body of PUT /v1/tenants/{tenant}.
type CreateTenant struct {
	Template string `json:"template,omitempty"`
	Group    string `json:"group,omitempty"` // by default, DefaultGroup
}

// A TenantList answers GET /v1/tenants. Next is the "after" of the next page, or empty at the end.
type TenantList struct {
	Tenants []TenantEntry `json:"tenants"`
	Next    string        `json:"next"`
}

// A TenantEntry is one tenant in a listing, as of its last checkpoint.
type TenantEntry struct {
	Name      string `json:"name"`
	ID        string `json:"id"`
	State     string `json:"state"`
	Writer    string `json:"writer,omitempty"`
	SizeBytes int64  `json:"size_bytes"`
	Usage     Usage  `json:"usage,omitzero"`
	Stale     bool   `json:"stale,omitempty"` // its writer didn't answer for it in time
	// These two are as in a [Tenant], and are current unless it is stale.
	Held Hold `json:"held,omitempty"`
	// WritesRefused says why its migrations keep the tenant from taking writes, and what to do.
	WritesRefused string `json:"writes_refused,omitempty"`
	Kind
}

// A Template answers PUT /v1/templates/{name}.
type Template struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
}

// A TemplateList answers GET /v1/templates.
type TemplateList struct {
	Templates []Template `json:"templates"`
}

// Move is the body of POST /v1/tenants/{tenant}/move.
type Move struct {
	To string `json:"to"`
}

// A Point names a moment in a tenant's history, by at most one of its fields.
type Point struct {
	AtTXID *uint64    `json:"at_txid,omitempty"`
	AtTime *time.Time `json:"at_time,omitempty"` // RFC 3339
	AtTag  string     `json:"at_tag,omitempty"`
}

// Restore is the body of POST /v1/tenants/{tenant}/restore.
type Restore struct {
	Point
	// Undoes has it refused unless the tenant's own list shows that the commit after that point ran the migration of this name.
	Undoes string `json:"undoes,omitempty"`
}

// Fork is the body of POST /v1/tenants/{tenant}/fork. An empty Point means now. The copy is in its source's group.
type Fork struct {
	Name string `json:"name"`
	Point
	Branch     bool  `json:"branch,omitempty"`       // the copy takes no migrations
	ExpiresInS int64 `json:"expires_in_s,omitempty"` // a branch is deleted after so many seconds; 0 is never
}

// Limits is the body of PUT /v1/tenants/{tenant}/limits. A zero field means the default.
type Limits struct {
	DatabaseBytes    int64 `json:"database_bytes,omitempty"`
	RequestBytes     int64 `json:"request_bytes,omitempty"`
	ResultBytes      int64 `json:"result_bytes,omitempty"`
	TransactionBytes int64 `json:"transaction_bytes,omitempty"`
	SQLTimeMS        int64 `json:"sql_time_ms,omitempty"`
	MemoryBytes      int64 `json:"memory_bytes,omitempty"`
	// Concurrent lifts the limit of one writing transaction at a time: BEGIN and BEGIN IMMEDIATE then act as
	// BEGIN CONCURRENT. That gives an ORM on a busy tenant ten times the transactions, or more. It is off because
	// a COMMIT may then fail and need a retry, and rowids may commit out of order. Turn it on once the
	// application bears both. See journal/transactions.md.
	Concurrent bool `json:"concurrent,omitempty"`
	// NotConcurrent keeps a tenant from taking Concurrent from its group, and a group from the cluster. It also forbids that to a client
	// that retries. A request with "concurrent": false sets it.
	NotConcurrent bool `json:"not_concurrent,omitempty"`
	// QuotedStrings lets a query have strings in double quotes, as Active Record's and Datasette's do. It is off because a misspelt
	// column then gives its own name, and no error. Turn it on only for such a program. See journal/sqlite-library.md.
	QuotedStrings bool `json:"quoted_strings,omitempty" leveltest:"zero"`
}

// MaxRequestBytes is the highest value of Limits.RequestBytes.
const MaxRequestBytes = 32 << 20

// A HandoverList answers GET /v1/tenants/{tenant}/handovers, latest first.
type HandoverList struct {
	Handovers []Handover `json:"handovers"`
}

// A Handover is one time that a worker became a tenant's writer.
type Handover struct {
	Tenant string    `json:"tenant"`
	Time   time.Time `json:"time"`
	Lease  uint64    `json:"lease"`
	Writer string    `json:"writer"`
}
