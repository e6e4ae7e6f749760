package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// A Layout is what a tenant has beside its ledger, and how it came by that.
type Layout string

// The layouts. All but the first have the same 60 tables, of which the posting uses three.
const (
	Plain    Layout = "plain"    // only the ledger
	Pristine Layout = "pristine" // made at once, so alike in every tenant
	Migrated Layout = "migrated" // made by 20 migrations while the tenant grew, with its own statistics and an FTS5 table
	Custom   Layout = "custom"   // migrated, and with columns that no other tenant has
)

// Set lets a Layout be a flag.
func (l *Layout) Set(text string) error {
	*l = Layout(text)
	switch *l {
	case Plain, Pristine, Migrated, Custom:
		return nil
	}
	return fmt.Errorf("choose %s, %s, %s or %s", Plain, Pristine, Migrated, Custom)
}

func (l *Layout) String() string { return string(*l) }

// Type names the flag's value in help.
func (l *Layout) Type() string { return "layout" }

// Migrates says whether each tenant must run [Layout.Life] on its copy of the template.
func (l *Layout) Migrates() bool { return *l == Migrated || *l == Custom }

// In the application's SQL, KEY stands for a table's key, and @ for where an index in PostgreSQL has the tenant.

// firstTables are the application's at its first release, beside the ledger's three and the lists below.
const firstTables = `
CREATE TABLE contacts(KEY, name TEXT NOT NULL, email TEXT, tax_number TEXT, country TEXT NOT NULL DEFAULT 'NL', created_at BIGINT NOT NULL DEFAULT 0);
CREATE TABLE invoices(KEY, contact_id BIGINT NOT NULL REFERENCES contacts, number TEXT NOT NULL, issued_at BIGINT NOT NULL,
	status TEXT NOT NULL DEFAULT 'draft' CHECK (status IN ('draft', 'sent', 'paid', 'void')), total BIGINT NOT NULL DEFAULT 0);
CREATE INDEX invoices_by_contact ON invoices(@contact_id);
CREATE TABLE attachments(KEY, name TEXT NOT NULL, content BYTEA NOT NULL);
`

// Each document has a table of its own and one of its lines. Each list has one table.
var (
	firstDocuments = strings.Fields(`quote order delivery bill credit_note expense payslip statement budget stock_count purchase_order receipt timesheet tax_return`)
	// Lists are the first release's, without the "_list" that ends their tables' names.
	Lists = strings.Fields(`currency tax_rate payment_term product warehouse project department employee bank role
		member period journal category unit price_list template setting`)
)

func document(name string) string {
	return strings.ReplaceAll(`
CREATE TABLE DOCs(KEY, contact_id BIGINT REFERENCES contacts, number TEXT NOT NULL, dated BIGINT NOT NULL, currency TEXT NOT NULL DEFAULT 'EUR',
	total BIGINT NOT NULL DEFAULT 0, note TEXT, created_at BIGINT NOT NULL, updated_at BIGINT);
CREATE TABLE DOC_lines(KEY, DOC_id BIGINT NOT NULL REFERENCES DOCs, description TEXT NOT NULL, quantity BIGINT NOT NULL DEFAULT 1, amount BIGINT NOT NULL);
CREATE INDEX DOC_lines_by_DOC ON DOC_lines(@DOC_id);`, "DOC", name)
}

func list(name string) string {
	return "\nCREATE TABLE " + name + "_list(KEY, code TEXT NOT NULL, name TEXT NOT NULL, note TEXT, archived BIGINT NOT NULL DEFAULT 0, updated_at BIGINT);"
}

func firstRelease() string {
	var sql strings.Builder
	sql.WriteString(firstTables)
	for _, name := range firstDocuments {
		sql.WriteString(document(name))
	}
	for _, name := range Lists {
		sql.WriteString(list(name))
	}
	return sql.String()
}

// migrations bring the tables to 60. None gives the posting more to do than to store some defaults.
var migrations = []string{
	"CREATE INDEX invoices_by_status ON invoices(@status, issued_at);",
	document("reminder"),
	"ALTER TABLE entries ADD COLUMN voided_at BIGINT;",
	"CREATE INDEX voided_entries ON entries(@voided_at) WHERE voided_at IS NOT NULL;",
	list("tag"),
	"CREATE INDEX contacts_by_name ON contacts(@name);",
	"ALTER TABLE invoices ADD COLUMN due_at BIGINT;",
	document("subscription"),
	"CREATE UNIQUE INDEX invoices_by_number ON invoices(@number);",
	rebuildAccounts,
	"CREATE INDEX bills_by_date ON bills(@dated);",
	list("cost_center"),
	"ALTER TABLE lines ADD COLUMN cost_center BIGINT;",
	"CREATE INDEX accounts_by_kind ON accounts(@kind, name);",
	"DROP INDEX invoices_by_contact; CREATE INDEX invoices_by_contact ON invoices(@contact_id, issued_at);",
	document("asset"),
	"CREATE VIEW open_invoices AS SELECT * FROM invoices WHERE status = 'sent';",
	"UPDATE invoices SET due_at = issued_at + 30 * 86400;",
	"CREATE INDEX expenses_by_contact ON expenses(@contact_id, dated);",
	"CREATE INDEX attachments_by_name ON attachments(@name);",
}

// rebuildAccounts is how an ORM adds a constraint. It moves a table that the posting uses.
const rebuildAccounts = `
CREATE TABLE new_accounts(id INTEGER PRIMARY KEY, name TEXT NOT NULL, balance INTEGER NOT NULL DEFAULT 0, kind TEXT NOT NULL DEFAULT 'asset');
INSERT INTO new_accounts(id, name, balance) SELECT id, name, balance FROM accounts;
DROP TABLE accounts;
ALTER TABLE new_accounts RENAME TO accounts;`

var (
	forSQLite   = strings.NewReplacer("(KEY,", "(id INTEGER PRIMARY KEY,", "@", "")
	forPostgres = strings.NewReplacer("(KEY,", "(tenant int, id bigint, PRIMARY KEY (tenant, id),", "@", "tenant, ",
		rebuildAccounts, "ALTER TABLE accounts ADD COLUMN kind TEXT NOT NULL DEFAULT 'asset';")
	reference = regexp.MustCompile(`(\w+) BIGINT([A-Z ]*) REFERENCES (\w+)`)
)

// Template returns the SQL that makes a template of a plain ledger.
func (l *Layout) Template() string {
	switch {
	case *l == Pristine:
		return forSQLite.Replace(firstRelease() + strings.Join(migrations, "\n"))
	case l.Migrates():
		return forSQLite.Replace(firstRelease())
	}
	return ""
}

// PostgresTables returns the SQL that adds the other tables, with all migrations, to a ledger that
// tenants share in PostgreSQL.
func PostgresTables() string {
	sql := forPostgres.Replace(firstRelease() + strings.Join(migrations, "\n"))
	return reference.ReplaceAllString(sql, "$1 BIGINT$2, FOREIGN KEY (tenant, $1) REFERENCES $3")
}

// Lived counts a row if the tenant has run [Layout.Life].
const Lived = "SELECT count(*) FROM sqlite_schema WHERE name = 'search'"

// Life returns one transaction in which the tenant with the given number grows and takes the
// migrations in turn, so that each new table and index lies at another page than in other tenants.
func (l *Layout) Life(number int) string {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	var sql strings.Builder
	contacts := 1 + random.IntN(1+random.IntN(120))
	fmt.Fprintf(&sql, `BEGIN IMMEDIATE; %s
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
INSERT INTO contacts(name) SELECT 'Customer ' || i || ' of tenant%d' FROM n;
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
INSERT INTO invoices(contact_id, number, issued_at, status) SELECT 1 + i %% %[2]d, 'INV-' || i, 86400 * i, iif(i %% %[5]d, 'paid', 'sent') FROM n;`,
		History(2*random.Int64N(50)), contacts, number, 1+random.IntN(1+random.IntN(400)), 1+random.IntN(20))
	sql.WriteString(Migrate(random, len(migrations)))
	if *l == Custom {
		for _, table := range []string{"entries", "contacts"} {
			fmt.Fprintf(&sql, "\nALTER TABLE %s ADD COLUMN field_%d_%x TEXT;", table, number, random.Uint32())
		}
	}
	sql.WriteString(`
CREATE VIRTUAL TABLE search USING fts5(name);
INSERT INTO search(rowid, name) SELECT id, name FROM contacts;
ANALYZE;
COMMIT;`)
	return sql.String()
}

// Migrations returns how many migrations there are.
func Migrations() int { return len(migrations) }

// Migrate returns SQL that takes the first n migrations, and stores a file of random size before each.
func Migrate(random *rand.Rand, n int) string {
	var sql strings.Builder
	for _, migration := range migrations[:n] {
		fmt.Fprintf(&sql, "\nINSERT INTO attachments(name, content) VALUES ('scan', zeroblob(%d));\n%s", random.IntN(10_000), forSQLite.Replace(migration))
	}
	return sql.String()
}

// AuditLife checks that the tenant with the given number finds its own rows through what its life added.
func AuditLife(ctx context.Context, number int, query Query) error {
	rows, err := query(ctx, fmt.Sprintf(`SELECT
		(SELECT count(*) FROM search('tenant%d')) = (SELECT max(id) FROM contacts)
		AND (SELECT count(*) FROM invoices INDEXED BY invoices_by_number WHERE number > '') = (SELECT max(id) FROM invoices)
		AND (SELECT count(*) FROM accounts INDEXED BY accounts_by_kind WHERE kind = 'asset') = %d`, number, Accounts))
	if err != nil {
		return err
	}
	var right int64
	if len(rows) != 1 || rows[0].Scan(&right) != nil || right != 1 {
		return wrong("an index that a migration made disagrees with its table")
	}
	return nil
}
