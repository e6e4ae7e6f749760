package api

// MaxQueryTenants is how many tenants a [Selector] may name.
const MaxQueryTenants = 200_000

// A Selector chooses tenants, in exactly one of four ways. Only Tenants reaches a branch.
type Selector struct {
	All     bool     `json:"all,omitempty"`
	Group   string   `json:"group,omitempty"`
	Prefix  string   `json:"prefix,omitempty"` // of their names
	Tenants []string `json:"tenants,omitempty"`
}

// A Query is one statement that reads, for each of many tenants.
type Query struct {
	Selector
	SQL  string `json:"sql"`
	Args Values `json:"args,omitempty"`
	// AnySchema accepts tenants that lack a migration, or that have taken one since the query began.
	AnySchema bool `json:"any_schema,omitempty"`
	// AtTag reads the tenants as their group's tag of this name has them, those that were deleted since too.
	AtTag string `json:"at_tag,omitempty"`
	// After resumes a query that was interrupted. It is a tenant's name, and then the part of a [QueryLine.After]
	// from its '@' on, which says how many migrations there were when the query began.
	After string `json:"after,omitempty"`
}

// A Fix is a script that each of many tenants applies once, in one transaction.
type Fix struct {
	Query
	Key    string `json:"key"` // which the tenant keeps for good, so that the fix can be sent again
	DryRun bool   `json:"dry_run,omitempty"`
	// Run, as [HeaderRun], is the same in all the requests of one run of the fix, and in no other. A tenant that
	// this run has changed before a failure is then reported as changed, and not as having had the fix.
	Run string `json:"-"`
}

// WrongSchema is the code of a tenant that wasn't queried or fixed, since it has other migrations than the rest.
const WrongSchema Code = "WRONG_SCHEMA"

// ContentLines is the type of the answer to a [Query] or a [Fix], which has one [QueryLine] on each line.
const ContentLines = "application/x-ndjson"

// A QueryLine with a Tenant is that tenant's result or error. Those come in order of name. Any other line says how far the
// query has come, or that it is done, or why it has stopped. An answer that doesn't end with Done is incomplete.
type QueryLine struct {
	Tenant   string   `json:"tenant,omitempty"`
	TXID     *uint64  `json:"txid,omitempty"` // the tenant's last commit that the result reflects
	Columns  []string `json:"columns,omitzero"`
	Rows     Rows     `json:"rows,omitzero"`
	Changes  *int64   `json:"changes,omitempty"`  // the rows that a fix changed, or would change
	Already  bool     `json:"already,omitempty"`  // it did so in an earlier run
	Recalled bool     `json:"recalled,omitempty"` // it did so in this run, whose first answer was lost with its rows
	Lacks    string   `json:"lacks,omitempty"`    // with AnySchema, the first migration that the tenant doesn't have

	Code  Code   `json:"code,omitempty"`
	Error string `json:"error,omitempty"` // the code, a colon and a message

	After string `json:"after,omitempty"`
	Done  bool   `json:"done,omitempty"`
}
