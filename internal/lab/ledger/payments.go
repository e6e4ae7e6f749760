package ledger

import (
	"context"
	"fmt"
	"slices"
)

// paymentBytes is about what a payment takes of a file, with its six indexes.
const paymentBytes = 440

// Keys is a kind of id that applications make.
type Keys string

// The kinds of id.
const (
	UUID4 Keys = "uuid4" // random, as text: each insert meets another leaf of each index
	Blob  Keys = "blob"  // random, as 16 bytes that SQLite draws itself
	UUID7 Keys = "uuid7" // text that begins with the time, so inserts meet the last leaves
)

// KeyKinds lists them all.
var KeyKinds = []Keys{UUID4, Blob, UUID7}

// Set lets Keys be a flag.
func (k *Keys) Set(text string) error {
	if !slices.Contains(KeyKinds, Keys(text)) {
		return fmt.Errorf("choose from %v", KeyKinds)
	}
	*k = Keys(text)
	return nil
}

func (k *Keys) String() string { return string(*k) }

// Type names the flag's value in help.
func (k *Keys) Type() string { return "kind" }

// sql returns an expression for an id that is made at a time in Unix milliseconds. Its random digits are
// those of the column "digits", from a place on.
func (k *Keys) sql(ms string, place int) string {
	digits := func(skip int) string { return fmt.Sprintf("substr(digits, %d)", place+skip) }
	switch *k {
	case Blob:
		return "randomblob(16)"
	case UUID7:
		return fmt.Sprintf("printf('%%08x-%%04x-7%%.3s-8%%.3s-%%.12s', (%[1]s) >> 16, (%[1]s) & 0xffff, %s, %s, %s)", ms, digits(0), digits(3), digits(6))
	}
	return fmt.Sprintf("printf('%%.8s-%%.4s-4%%.3s-8%%.3s-%%.12s', %s, %s, %s, %s, %s)", digits(0), digits(8), digits(12), digits(15), digits(18))
}

// What a payment's ids are made of: 40 hexadecimal digits or more.
const (
	randomDigits = "lower(hex(randomblob(20)))"
	// lineDigits follow from a new line's posting, as if the application had sent the ids.
	lineDigits = `(SELECT substr(replace('xxxx', 'x', substr(memo, 41, 16)), 1 + 8 * (new.amount > 0)) FROM entries WHERE id = new.entry_id)`
)

// Payments is a table as an ORM makes it: six indexes, four of them on ids. It is added to a
// database, and from then on gets a row for each that another table gets.
type Payments struct {
	Size int64 // about, in bytes, at the start
	Keys Keys
}

// past is the highest rowid of the payments that the table starts with. Every eighth of them is
// deleted, which leaves the indexes as full as random inserts would, in a fraction of the time.
func (p Payments) past() int64 { return p.Size/paymentBytes | 1 }

func (p Payments) values(ms string) string {
	return fmt.Sprintf(`%s, %s, %s, %s, %s, iif(random() %% 10, 'settled', 'pending'), random() %% 100000, 'Payment ' || (random() & 0xffffff)`,
		p.Keys.sql(ms, 1), p.Keys.sql(ms, 3), p.Keys.sql(ms, 5), p.Keys.sql(ms, 7), ms)
}

// SQL returns the statements that add the table, and have it follow another. They can be run again.
func (p Payments) SQL(follows string) string {
	const now = "CAST(unixepoch('subsec') * 1000 AS INTEGER)"
	digits := randomDigits
	if follows == "lines" {
		digits = lineDigits
	}
	return fmt.Sprintf(`
CREATE TABLE IF NOT EXISTS payments(id NOT NULL, invoice_id NOT NULL, customer_id NOT NULL, request_id NOT NULL,
	created_at INTEGER NOT NULL, status TEXT NOT NULL, amount INTEGER NOT NULL, note TEXT NOT NULL);
WITH RECURSIVE n(i, digits) AS (SELECT 1, %[5]s WHERE NOT EXISTS (SELECT 1 FROM payments) UNION ALL SELECT i + 1, %[5]s FROM n WHERE i < %[1]d)
INSERT INTO payments SELECT %[2]s FROM n;
CREATE UNIQUE INDEX IF NOT EXISTS payments_by_id ON payments(id);
CREATE INDEX IF NOT EXISTS payments_by_invoice ON payments(invoice_id);
CREATE INDEX IF NOT EXISTS payments_by_customer ON payments(customer_id);
CREATE UNIQUE INDEX IF NOT EXISTS payments_by_request ON payments(request_id);
CREATE INDEX IF NOT EXISTS payments_by_time ON payments(created_at);
CREATE INDEX IF NOT EXISTS payments_by_status ON payments(status, created_at);
DELETE FROM payments WHERE rowid < %[1]d AND rowid %% 8 = 0;
CREATE TRIGGER IF NOT EXISTS payments_follow AFTER INSERT ON %[3]s BEGIN INSERT INTO payments SELECT %[4]s FROM (SELECT %[6]s AS digits); END;
`, p.past(), p.values(fmt.Sprintf("1700000000000 + i * %d", max(1e10/p.past(), 1))), follows, p.values(now), randomDigits, digits)
}

// Audit checks that a ledger has a payment for each line after its history, and that every index finds it.
func (p Payments) Audit(ctx context.Context, query Query, history int64) error {
	rows, err := query(ctx, fmt.Sprintf(`
		SELECT 2 * (SELECT count(*) FROM entries WHERE id > %d), count(*), count(*) FILTER (WHERE
			rowid IN (SELECT rowid FROM payments INDEXED BY payments_by_id WHERE id = p.id) AND
			rowid IN (SELECT rowid FROM payments INDEXED BY payments_by_invoice WHERE invoice_id = p.invoice_id) AND
			rowid IN (SELECT rowid FROM payments INDEXED BY payments_by_customer WHERE customer_id = p.customer_id) AND
			rowid IN (SELECT rowid FROM payments INDEXED BY payments_by_request WHERE request_id = p.request_id))
		FROM payments AS p WHERE rowid > %d`, history, p.past()))
	if err != nil {
		return err
	}
	var lines, payments, indexed int64
	if err := rows[0].Scan(&lines, &payments, &indexed); err != nil {
		return err
	}
	if payments != lines || indexed != lines {
		return wrong("%d new lines have %d payments, of which the indexes find %d", lines, payments, indexed)
	}
	return nil
}
