package orm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// Payments seldom read the same invoice, but they all add to the same few accounts.
const invoices = 100_000

// schema takes the type of a key that the database numbers.
func schema(key string) string {
	return fmt.Sprintf(`
CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance BIGINT NOT NULL DEFAULT 0);
CREATE TABLE invoices(id INTEGER PRIMARY KEY, total BIGINT NOT NULL, paid BIGINT NOT NULL DEFAULT 0);
CREATE TABLE payments(id %[1]s, invoice_id INTEGER NOT NULL REFERENCES invoices, amount BIGINT NOT NULL,
	made_at TEXT NOT NULL DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE lines(id %[1]s, payment_id INTEGER NOT NULL REFERENCES payments, account_id INTEGER NOT NULL, amount BIGINT NOT NULL);
CREATE INDEX payments_by_invoice ON payments(invoice_id);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %[2]d) INSERT INTO accounts(id) SELECT i FROM n;
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %[3]d) INSERT INTO invoices(id, total) SELECT i, 1000 + i FROM n;`,
		key, ledger.Accounts, invoices)
}

// errConflict is a transaction's end if it applied nothing and may be run again.
var errConflict = errors.New("the transaction conflicted with another")

// A Database is one tenant, or what stands for it.
type Database interface {
	// Transact commits what fn does, unless that fails. Each statement takes one round trip.
	Transact(ctx context.Context, fn func(Statement) error) error
}

// A Statement runs SQL whose parameters are $1, $2 and so on. It returns the first column of the first
// row, or else how many rows were changed.
type Statement func(sql string, args ...int64) (int64, error)

// books is what the clients know of a database.
type books struct {
	db    Database
	delay time.Duration

	acknowledged, unknown atomic.Int64 // payments
	tries, conflicts      atomic.Int64
}

func (b *books) takeConflicts() (percent float64) {
	return 100 * float64(b.conflicts.Swap(0)) / float64(max(b.tries.Swap(0), 1))
}

// A script is a transaction's statements, which stop at the first error.
type script struct {
	run Statement
	err error
}

func (s *script) value(sql string, args ...int64) (n int64) {
	if s.err == nil {
		n, s.err = s.run(sql, args...)
	}
	return n
}

func (s *script) want(want int64, sql string, args ...int64) {
	if got := s.value(sql, args...); s.err == nil && got != want {
		s.err = api.Errorf(bench.WrongAnswer, "%s gave %d in place of %d", sql, got, want)
	}
}

func (b *books) transact(ctx context.Context, fn func(*script)) error {
	return b.db.Transact(ctx, func(run Statement) error {
		s := &script{run: func(sql string, args ...int64) (int64, error) {
			defer ctxtime.Sleep(ctx, b.delay)
			return run(sql, args...)
		}}
		fn(s)
		return s.err
	})
}

// pay is five statements, of which two depend on an earlier answer. After a conflict it starts again.
func (b *books) pay(ctx context.Context) error {
	invoice, account := 1+rand.Int64N(invoices), 1+rand.Int64N(ledger.Accounts)
	for {
		b.tries.Add(1)
		err := b.transact(ctx, func(s *script) {
			paid := s.value(`SELECT paid FROM invoices WHERE id = $1`, invoice)
			amount := 1 + paid%97
			payment := s.value(`INSERT INTO payments(invoice_id, amount) VALUES ($1, $2) RETURNING id, made_at`, invoice, amount)
			s.want(2, `INSERT INTO lines(payment_id, account_id, amount) VALUES ($1, $2, $3), ($1, 0, $4)`, payment, account, amount, -amount)
			s.want(1, `UPDATE invoices SET paid = $1 WHERE id = $2`, paid+amount, invoice)
			s.want(1, `UPDATE accounts SET balance = balance + $1 WHERE id = $2`, amount, account)
		})
		ctxtime.Sleep(ctx, b.delay) // the commit's
		switch {
		case errors.Is(err, errConflict):
			b.conflicts.Add(1)
			continue
		case err == nil:
			b.acknowledged.Add(1)
		case errors.Is(err, client.ErrOutcomeUnknown):
			b.unknown.Add(1)
		}
		return err
	}
}

// review is a transaction that only reads.
func (b *books) review(ctx context.Context) error {
	invoice := 1 + rand.Int64N(invoices)
	defer ctxtime.Sleep(ctx, b.delay)
	return b.transact(ctx, func(s *script) {
		s.want(1000+invoice, `SELECT total FROM invoices WHERE id = $1`, invoice)
		s.value(`SELECT count(*) FROM payments WHERE invoice_id = $1`, invoice)
		s.value(`SELECT balance FROM accounts WHERE id = $1`, 1+invoice%ledger.Accounts)
	})
}

// audit finds lost updates, payments that are missing or doubled, and lines on the wrong payment.
func (b *books) audit(ctx context.Context) error {
	var payments, wrong int64
	err := b.transact(ctx, func(s *script) {
		payments = s.value(`SELECT count(*) FROM payments`)
		wrong = s.value(`SELECT count(*) FROM invoices WHERE paid != (SELECT coalesce(sum(amount), 0) FROM payments WHERE invoice_id = invoices.id)`) +
			s.value(`SELECT count(*) FROM accounts WHERE balance != (SELECT coalesce(sum(amount), 0) FROM lines WHERE account_id = accounts.id)`) +
			s.value(`SELECT count(*) FROM payments LEFT JOIN (SELECT payment_id, count(*) AS n, max(amount) AS most, sum(amount) AS total FROM lines GROUP BY 1) l
				ON payment_id = id WHERE n IS NULL OR n != 2 OR most != amount OR total != 0`)
	})
	acknowledged := b.acknowledged.Load()
	if err == nil && (wrong > 0 || payments < acknowledged || payments > acknowledged+b.unknown.Load()) {
		return fmt.Errorf("%w: %d payments were acknowledged and %d are there, and %d rows don't add up", ledger.ErrWrong, acknowledged, payments, wrong)
	}
	return err
}
