package api

import "time"

// A Scope is a part of the admin token's rights.
type Scope string

// The scopes. Keys, named tokens, settings, purging, accepting a loss, profiles and restoring a cluster are in none.
const (
	ScopeMonitor Scope = "monitor" // metrics, the status and nodes
	ScopeCreate  Scope = "create"  // new tenants, empty, from a template or from a file
	ScopeTokens  Scope = "tokens"  // any tenant's tokens, and so its data
	ScopeTenants Scope = "tenants" // list, show, limit, move and put to sleep
	ScopeSQL     Scope = "sql"     // on any tenant
	ScopeRebuild Scope = "rebuild" // SQL on any tenant, for schema tools: see [CreateToken.Rebuild]
	ScopeData    Scope = "data"    // export, fork, restore, undelete and templates
	ScopeDelete  Scope = "delete"  // but not purge
	ScopeMigrate Scope = "migrate"
	ScopeBackup  Scope = "backup" // reading everything, for a backup
	ScopeNodes   Scope = "nodes"  // drain and undrain
	ScopeAudit   Scope = "audit"
	ScopeQuery   Scope = "query"   // reading across tenants
	ScopeFix     Scope = "fix"     // writing across tenants
	ScopeChanges Scope = "changes" // both change feeds, and so all tenants' data and history
	ScopeProxy   Scope = "proxy"   // confirming leases beside requests, which still need their own tokens
)

// Scopes lists them all.
func Scopes() []Scope {
	return []Scope{
		ScopeMonitor, ScopeCreate, ScopeTokens, ScopeTenants, ScopeSQL, ScopeRebuild, ScopeData, ScopeDelete, ScopeMigrate, ScopeBackup,
		ScopeNodes, ScopeAudit, ScopeQuery, ScopeFix, ScopeChanges, ScopeProxy,
	}
}

// A NamedToken has some of the admin token's rights, until it is revoked.
type NamedToken struct {
	Name    string    `json:"name"`
	Scopes  []Scope   `json:"scopes"`
	Created time.Time `json:"created,omitzero"`
}

// A NamedTokenList has them all, by name.
type NamedTokenList struct {
	Tokens []NamedToken `json:"tokens"`
}

// An AuditEvent is something that a token did or was refused, or several such that came together.
type AuditEvent struct {
	Time   time.Time `json:"time"` // of the first
	Count  int       `json:"count"`
	Worker string    `json:"worker"`
	// Token is "admin", "monitoring", "named:NAME", "issuer:URL", "tenant:NAME", or "none" if it was missing or not valid.
	Token   string `json:"token"`
	Subject string `json:"subject,omitempty"` // of the token
	User    string `json:"user,omitempty"`    // as in [Author]
	From    string `json:"from"`              // the address that the worker saw, without its port. A change of schema has none
	Action  string `json:"action"`            // a method and a path, "SQL", or "SCHEMA" for a commit that changes one
	Tenant  string `json:"tenant,omitempty"`
	Detail  string `json:"detail,omitempty"` // the start of the call's JSON, or of the statements without their values
	Status  int    `json:"status"`
	// RequestIDs has the HeaderRequestID of each of the first 16, with spaces between them.
	RequestIDs string `json:"request_ids,omitempty"`
}

// An AuditPage has events in order of time. Ask again from Next for more, unless that is zero.
type AuditPage struct {
	Events []AuditEvent `json:"events"`
	Next   time.Time    `json:"next,omitzero"`
}
