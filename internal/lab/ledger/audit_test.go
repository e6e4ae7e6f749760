package ledger_test

import (
	"context"
	"database/sql"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3/driver"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"paddock/client"
	"paddock/internal/lab/ledger"
)

const size = 100_000

type books struct {
	*testing.T
	*ledger.Book
	db *sql.DB
}

func openBooks(t *testing.T) books {
	path := filepath.Join(t.TempDir(), "ledger.db")
	if err := ledger.WriteFile(path, size, ""); err != nil {
		t.Fatal(err)
	}
	db, err := driver.Open("file:"+path+"?_pragma=synchronous(off)", fts5.Register)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return books{t, ledger.NewBook(1, ledger.EntriesIn(size)), db}
}

func (b books) apply(statements ...client.Statement) {
	for _, s := range statements {
		if _, err := b.db.Exec(s.SQL, s.Args...); err != nil {
			b.Fatal(err)
		}
	}
}

// post applies a posting so many times, and tells the book its fate.
func (b books) post(times int, fate ledger.Fate) {
	p := b.Next()
	if len(p.Ref) != 32 || len(p.Memo) != 60 || p.Debit >= p.Credit {
		b.Fatalf("malformed posting %+v", p)
	}
	for range times {
		b.apply(p.Statements()...)
	}
	b.Settle(p, fate)
}

func (b books) query(ctx context.Context, sql string) (all []client.Row, err error) {
	rows, err := b.db.QueryContext(ctx, sql)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, _ := rows.Columns()
	for rows.Next() {
		values, dest := make([]any, len(columns)), make([]any, len(columns))
		for i := range values {
			dest[i] = &values[i]
		}
		err = errors.Join(err, rows.Scan(dest...))
		all = append(all, client.Row{Values: values})
	}
	return all, errors.Join(err, rows.Err())
}

func TestAudit(t *testing.T) {
	other := func(number int) func(books) {
		return func(b books) { b.apply(ledger.NewBook(number, 0).Next().Statements()...) }
	}
	run := func(sql string) func(books) { return func(b books) { b.apply(client.SQL(sql)) } }
	for name, test := range map[string]struct {
		happens func(books)
		finding string
	}{
		"unknown and applied":     {func(b books) { b.post(1, ledger.Unknown) }, ""},
		"unknown and not applied": {func(b books) { b.post(0, ledger.Unknown) }, ""},
		"refused":                 {func(b books) { b.post(0, ledger.Refused) }, ""},
		"an earlier run":          {other(1), ""},
		"pages of more history":   {run(ledger.History(45_000)), ""},
		"lost":                    {func(b books) { b.post(0, ledger.Acknowledged) }, "missing"},
		"doubled":                 {func(b books) { b.post(2, ledger.Acknowledged) }, "twice"},
		"unknown and doubled":     {func(b books) { b.post(2, ledger.Unknown) }, "twice"},
		"refused but applied":     {func(b books) { b.post(1, ledger.Refused) }, "refused"},
		"another tenant's":        {other(2), "another tenant"},
		"half a posting":          {func(b books) { b.apply(b.Next().Statements()[:3]...) }, "balance"},
		"a changed balance":       {run("UPDATE accounts SET balance = balance + 1 WHERE id = 50"), "balance"},
		"a stray line":            {run("INSERT INTO lines VALUES (NULL, 1e9, 1, 0)"), "lines"},
	} {
		t.Run(name, func(t *testing.T) {
			b := openBooks(t)
			b.post(1, ledger.Acknowledged)
			test.happens(b)
			b.post(1, ledger.Acknowledged)
			err := b.Audit(t.Context(), b.query)
			if errors.Is(err, ledger.ErrWrong) != (test.finding != "") || err != nil && (test.finding == "" || !strings.Contains(err.Error(), test.finding)) {
				t.Fatalf("the audit says %v", err)
			}
		})
	}
}
