package app

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

const (
	smallLedger  = 360_000 // bytes: 2,000 entries, and so at least 40 lines in each account
	largeTenants = 4
	oldestSchema = 9 // migrations. The application needs these
)

// A Population says which tenants there are. The seed decides all else about them.
type Population struct {
	Tenants int
	LargeMB int64 // about, of the first. The next three have a half, a third and a quarter of that
	Seed    uint64
}

// Validate reports a population that makes no sense.
func (p Population) Validate() error {
	if p.Tenants < 1 || p.LargeMB < 0 || p.LargeMB > 300 {
		return errors.New("--tenants must be at least 1, and --large-mb from 0 to 300")
	}
	return nil
}

// A Tenant is one customer of the application.
type Tenant struct {
	Number                      int64
	Entries, Contacts, Invoices int64 // that it starts with. It has as many payments as invoices
	Book                        *ledger.Book
	UnorderedIDs                bool // a later entry may get a lower id, so a list by id needn't have the latest

	name       string
	ledgerSize int64
	pageBytes  int
	migrations int
	imported   bool
	analyzed   bool
	ownColumn  string // of its contacts, if it has one
	listed     int    // rows on a page of the application
	seed       uint64
	queries
	remote *bench.Tenant // nil unless it is on Paddock

	payments, doubtful atomic.Int64 // new ones that must be there, and that may be
	series             series
}

// Tenant returns the one with the given number.
func (p Population) Tenant(number int) *Tenant {
	random := rand.New(rand.NewPCG(p.Seed, uint64(number)))
	oneOf := func(values ...int) int { return values[random.IntN(len(values))] }
	t := &Tenant{
		Number: int64(number), name: fmt.Sprintf("app-%d-%d", p.Seed, number), ledgerSize: smallLedger,
		Contacts: 40 + random.Int64N(360), Invoices: 200 + random.Int64N(600),
		pageBytes:  oneOf(4096, 4096, 4096, 4096, 4096, 4096, 4096, 1024, 8192, 16384),
		migrations: oldestSchema + random.IntN(ledger.Migrations()-oldestSchema+1),
		imported:   random.IntN(10) == 0, analyzed: random.IntN(3) > 0,
		listed: oneOf(20, 20, 20, 20, 20, 20, 20, 10, 25, 40), seed: random.Uint64(),
	}
	if random.IntN(10) == 0 {
		t.ownColumn = fmt.Sprintf("field_%x", random.Uint32())
	}
	if size := p.LargeMB * 1e6 / int64(number+1) * 3 / 5; number < largeTenants && size > smallLedger {
		t.name, t.ledgerSize, t.imported = fmt.Sprintf("%s-%dmb", t.name, p.LargeMB), size, true
		t.Invoices = ledger.EntriesIn(size) / 3
		t.Contacts = t.Invoices / 5
	}
	t.Entries = ledger.EntriesIn(t.ledgerSize)
	t.Book, t.queries = ledger.NewBook(number, t.Entries), newQueries(t)
	return t
}

// All returns every tenant.
func (p Population) All() []*Tenant {
	tenants := make([]*Tenant, p.Tenants)
	for i := range tenants {
		tenants[i] = p.Tenant(i)
	}
	return tenants
}

// template returns the SQL that makes the first release's schema of a plain ledger.
func (t *Tenant) template() string {
	return new(ledger.Migrated).Template() + PaymentsTable.SQLite + fmt.Sprintf("PRAGMA page_size = %d; VACUUM;", t.pageBytes)
}

// life returns one transaction that gives the template the tenant's own rows, and brings it to its edition of the schema.
func (t *Tenant) life() string {
	var script strings.Builder
	script.WriteString("BEGIN IMMEDIATE;")
	counts := map[string]int64{"contacts": t.Contacts, "invoices": t.Invoices, "items": ListItems}
	for _, fill := range Fills() {
		fmt.Fprintf(&script, "\nWITH RECURSIVE n(tenant, contacts, i) AS (SELECT %d, %d, 1 UNION ALL SELECT tenant, contacts, i + 1 FROM n WHERE i < %d) %s;",
			t.Number, t.Contacts, counts[fill.Count], fill.SQLite)
	}
	script.WriteString(ledger.Migrate(rand.New(rand.NewPCG(t.seed, 0)), t.migrations))
	if t.ownColumn != "" {
		script.WriteString("ALTER TABLE contacts ADD COLUMN " + t.ownColumn + " TEXT;")
	}
	if t.analyzed {
		script.WriteString("ANALYZE;")
	}
	return script.String() + "COMMIT;"
}

// open reads what earlier runs have left, so that this one's answers can be checked.
func (t *Tenant) open(ctx context.Context, query ledger.Query) error {
	balances, err := readBalances(ctx, query)
	if err != nil {
		return err
	}
	var last, payments int64
	const state = "SELECT (SELECT max(id) FROM entries), (SELECT count(*) FROM payments WHERE entry_id > %d)"
	if err := scanRow(ctx, query, fmt.Sprintf(state, t.Entries), &last, &payments); err != nil {
		return err
	}
	t.Book.Resume(uint32(xxhash.Sum64String(fmt.Sprint(t.seed, last))), balances)
	t.payments.Store(payments)
	t.series.start, err = lastNumber(ctx, query)
	return err
}

func readBalances(ctx context.Context, query ledger.Query) (balances [ledger.Accounts]int64, err error) {
	rows, err := query(ctx, "SELECT balance FROM accounts ORDER BY id")
	if err == nil && len(rows) != len(balances) {
		return balances, fmt.Errorf("%w: there are %d accounts", ledger.ErrWrong, len(rows))
	}
	for i, row := range rows {
		err = errors.Join(err, row.Scan(&balances[i]))
	}
	return balances, err
}

func scanRow(ctx context.Context, query ledger.Query, sql string, values ...any) error {
	rows, err := query(ctx, sql)
	if err != nil {
		return err
	}
	if len(rows) != 1 {
		return fmt.Errorf("%w: %s gave %d rows", ledger.ErrWrong, sql, len(rows))
	}
	return rows[0].Scan(values...)
}

// audit checks the ledger, and that each commit which had a payment has left it with its entry.
func (t *Tenant) audit(ctx context.Context, query ledger.Query) error {
	if err := t.Book.Audit(ctx, query); err != nil {
		return err
	}
	var payments, entries int64
	const count = "SELECT count(*), count(DISTINCT entries.id) FROM payments LEFT JOIN entries ON entries.id = entry_id WHERE entry_id > %d"
	if err := scanRow(ctx, query, fmt.Sprintf(count, t.Entries), &payments, &entries); err != nil {
		return err
	}
	if least := t.payments.Load(); payments != entries || payments < least || payments > least+t.doubtful.Load() {
		return fmt.Errorf("%w: %d payments were acknowledged, but %d are there, with %d entries", ledger.ErrWrong, least, payments, entries)
	}
	return t.series.audit(ctx, query, t.doubtful.Load())
}
