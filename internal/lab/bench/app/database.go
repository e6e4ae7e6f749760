// Package app is the traffic of a bookkeeping application with many tenants: pages of reads, commits of
// one request, and an ORM's transactions. It checks every answer, and audits the books afterwards.
package app

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// A Database holds the tenants: Paddock, or what it is compared with. Each request comes from one of
// the zones. An error must say what became of a write, in the way that [bench.Fate] reads.
type Database interface {
	// Read runs a query by itself.
	Read(ctx context.Context, zone int, t *Tenant, s Statement) (bench.Result, error)
	// Batch commits the statements in one round trip.
	Batch(ctx context.Context, zone int, t *Tenant, statements []Statement) ([]bench.Result, error)
	// Begin returns a transaction that has sent nothing yet.
	Begin(zone int, t *Tenant) Transaction
	// Query returns an audit's way to read the tenant.
	Query(t *Tenant) ledger.Query
	// Address says how a program in zone 0 reaches the tenant.
	Address(t *Tenant) Address
	// Zone returns that of the server which writes the tenant, if it is known.
	Zone(t *Tenant) (zone int, known bool)
	// Stored returns how many bytes of history it has made so far, from which a past state can be restored.
	Stored(context.Context) (int64, error)
	// CPU returns what all its servers have used so far.
	CPU(context.Context) (bench.CPU, error)
}

// An Address is what a program needs in order to reach a tenant. Only Paddock has tokens.
type Address struct {
	URL        string `json:"url"`
	Token      string `json:"token"`
	ProxyToken string `json:"proxyToken,omitempty"` // if there is no proxy
}

// A Transaction makes a round trip for each call. The first takes the BEGIN along.
type Transaction interface {
	Execute(ctx context.Context, s Statement) (bench.Result, error)
	// End sends COMMIT or ROLLBACK.
	End(ctx context.Context, sql string) error
}

// A Statement is SQL with its arguments. Each is a string, an int64, or an []int64 for a list.
type Statement struct {
	SQL
	Args    []any
	Comment string // goes after the text
}

// SQL is one statement for each system. In PostgreSQL tenants share tables, and $1 is the tenant.
type SQL struct{ SQLite, Postgres string }

var choice = regexp.MustCompile(`\{([^|}]*)\|([^}]*)\}`)

// sql reads a text in which {a|b} stands for a in SQLite and b in PostgreSQL, and @ for the start of a
// condition that names the tenant.
func sql(text string) SQL {
	text = strings.ReplaceAll(text, "@", "{|tenant = $1 and }")
	postgres := choice.ReplaceAllString(text, "$2")
	for n := 2; strings.Contains(postgres, "?"); n++ {
		postgres = strings.Replace(postgres, "?", "$"+strconv.Itoa(n), 1)
	}
	return SQL{choice.ReplaceAllString(text, "$1"), postgres}
}

func (s SQL) with(args ...any) Statement { return Statement{SQL: s, Args: args} }
