package office

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// A database is one tenant's, in any of the engines.
type database interface {
	query(ctx context.Context, sql string, args ...any) ([]client.Row, error)
	// batch runs the statements as one transaction in one round trip, and returns the last one's rows.
	batch(context.Context, ...client.Statement) ([]client.Row, error)
	transact(context.Context, func(query) error) error
	// stream reads a result without keeping it, and returns its number of rows.
	stream(ctx context.Context, sql string) (int64, error)
}

type query func(ctx context.Context, sql string, args ...any) ([]client.Row, error)

// An office is a database, with what was posted to it.
type office struct {
	database
	book  *ledger.Book
	scale int // as in [Config]
}

// A kind is one kind of request. Each checks its answer.
type kind struct {
	name  string
	share float64 // of the mixed traffic
	run   func(office, context.Context) error
}

var kinds = []kind{
	{"balance", 0.45, office.readBalance},
	{"statement", 0.15, office.readStatement},
	{"posting", 0.25, office.post},
	{"invoice", 0.09, office.invoice},
	{"interactive", 0.05, office.pay},
	{"bank feed", 0.005, office.importFeed},
	{"month-end report", 0.005, office.report},
	{"100 MB transaction", 0, office.attach},
	{"all entries by cursor", 0, office.readAll},
}

func wrong(format string, args ...any) error { return api.Errorf(bench.WrongAnswer, format, args...) }

// expect checks that a query gave one row with one number.
func expect(want int64, rows []client.Row, err error) error {
	if got := int64(0); err == nil && (len(rows) != 1 || rows[0].Scan(&got) != nil || got != want) {
		return wrong("got %v, and wanted %d", rows, want)
	}
	return err
}

func (o office) readBalance(ctx context.Context) error {
	rows, err := o.query(ctx, ledger.ReadBalance, bench.RandomAccount())
	if err == nil && len(rows) != 1 {
		return wrong("a balance came as %v", rows)
	}
	return err
}

func (o office) readStatement(ctx context.Context) error {
	rows, err := o.query(ctx, `SELECT posted_at, memo, amount FROM lines JOIN entries ON entries.id = entry_id
		WHERE account_id = ? ORDER BY entry_id DESC LIMIT 50`, bench.RandomAccount())
	if err == nil && len(rows) != 50 {
		return wrong("a statement has %d rows", len(rows))
	}
	return err
}

func (o office) post(ctx context.Context) error {
	p := o.book.Next()
	_, err := o.batch(ctx, p.Statements()...)
	o.book.Settle(p, bench.Fate(err))
	return err
}

// invoice adds an invoice of five lines, each of which fires a trigger.
func (o office) invoice(ctx context.Context) error {
	statements, total := []client.Statement{client.SQL("INSERT INTO invoices(customer) VALUES (?)", rand.Text())}, int64(0)
	for range 5 {
		amount := mathrand.Int64N(100_000)
		total += amount
		statements = append(statements, client.SQL(
			"INSERT INTO invoice_lines(invoice_id, item, amount) VALUES ((SELECT max(id) FROM invoices), ?, ?)", rand.Text(), amount))
	}
	rows, err := o.batch(ctx, append(statements, client.SQL("SELECT total FROM invoices ORDER BY id DESC LIMIT 1"))...)
	return expect(total, rows, err)
}

// pay reads, and then writes what depends on it, with a round trip for each statement.
func (o office) pay(ctx context.Context) error {
	return o.transact(ctx, func(query query) error {
		var id, paid int64
		rows, err := query(ctx, "SELECT id, paid FROM invoices ORDER BY id DESC LIMIT 1")
		if err != nil {
			return err
		}
		if len(rows) != 1 || rows[0].Scan(&id, &paid) != nil {
			return wrong("an invoice came as %v", rows)
		}
		if _, err := query(ctx, "INSERT INTO payments(invoice_id, amount) VALUES (?, 100)", id); err != nil {
			return err
		}
		rows, err = query(ctx, "UPDATE invoices SET paid = paid + 100 WHERE id = ? RETURNING paid", id)
		return expect(paid+100, rows, err)
	})
}

func (o office) importFeed(ctx context.Context) error {
	size := 500 * o.scale
	var statements []client.Statement
	now, total := time.Now().Unix(), int64(0)
	for range size {
		amount := mathrand.Int64N(100_000)
		total += amount
		statements = append(statements, client.SQL(
			"INSERT INTO bank_rows(booked_at, amount, details) VALUES (?, ?, ?)", now-mathrand.Int64N(86_400), amount, "Card payment "+rand.Text()))
	}
	rows, err := o.batch(ctx, append(statements, client.SQL(fmt.Sprintf(
		"SELECT CAST(sum(amount) AS BIGINT) FROM (SELECT amount FROM bank_rows ORDER BY id DESC LIMIT %d) AS feed", size)))...)
	return expect(total, rows, err)
}

// report is a trial balance of the last month, at an entry a minute.
func (o office) report(ctx context.Context) error {
	rows, err := o.query(ctx, fmt.Sprintf(`SELECT name, total FROM accounts JOIN (
		SELECT account_id, CAST(sum(amount) AS BIGINT) AS total FROM (SELECT account_id, amount FROM lines ORDER BY id DESC LIMIT %d) AS month
		GROUP BY account_id) AS totals ON account_id = id ORDER BY name`, 86_400*o.scale))
	var sum int64
	for _, row := range rows {
		var total int64
		if err := row.Scan(new(string), &total); err != nil {
			return err
		}
		sum += total
	}
	if err == nil && (sum != 0 || len(rows) != ledger.Accounts) {
		return wrong("a trial balance of %d accounts comes to %d", len(rows), sum)
	}
	return err
}

func (o office) attach(ctx context.Context) error {
	content := make([]byte, 1_000_000)
	rand.Read(content) // only once, as that takes about as long as sending it
	return o.transact(ctx, func(query query) error {
		for range 100 * o.scale {
			rows, err := query(ctx, "INSERT INTO attachments(content) VALUES (?) RETURNING length(content)", content)
			if err := expect(int64(len(content)), rows, err); err != nil {
				return err
			}
		}
		return nil
	})
}

func (o office) readAll(ctx context.Context) error {
	n, err := o.stream(ctx, "SELECT id, ref, posted_at, memo FROM entries")
	if err != nil {
		return err
	}
	rows, err := o.query(ctx, "SELECT max(id) FROM entries")
	return expect(n, rows, err)
}

// audit checks the ledger, and that the invoices agree with their lines and payments.
func (o office) audit(ctx context.Context) error {
	if err := o.book.Audit(ctx, func(ctx context.Context, sql string) ([]client.Row, error) { return o.query(ctx, sql) }); err != nil {
		return err
	}
	rows, err := o.query(ctx, `SELECT CAST(
		abs(sum(total) - (SELECT coalesce(sum(amount), 0) FROM invoice_lines)) +
		abs(sum(paid) - (SELECT coalesce(sum(amount), 0) FROM payments)) AS BIGINT) FROM invoices`)
	if err := expect(0, rows, err); err != nil {
		return fmt.Errorf("compare the invoices with their lines and payments: %w", err)
	}
	return nil
}
