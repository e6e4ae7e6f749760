package app

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"paddock/client"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

const lastEntry = "{(SELECT max(id) FROM entries)|currval('entries_id_seq')}"

// The statements of a commit in one request. But for the payment, they are the ledger's posting.
var (
	insertEntry   = SQL{ledger.InsertEntry, "INSERT INTO entries(tenant, ref, posted_at, memo) VALUES ($1, $2, $3, $4)"}
	insertLine    = SQL{ledger.InsertLine, "INSERT INTO lines(tenant, entry_id, account_id, amount) VALUES ($1, currval('entries_id_seq'), $2, $3)"}
	updateBalance = SQL{ledger.UpdateBalance, "UPDATE accounts SET balance = balance + $2 WHERE tenant = $1 AND id = $3"}
	insertPayment = sql("INSERT INTO payments({|tenant, }id, invoice_id, entry_id, amount, paid_at) VALUES ({|$1, }?, ?, " + lastEntry + ", ?, ?)")
)

// The same as an ORM writes them, and the read that follows either kind.
var (
	ormEntry   = sql(`insert into "entries" ({|tenant, }"ref", "posted_at", "memo") values ({|$1, }?, ?, ?) returning "id"`)
	ormLines   = sql(`insert into "lines" ({|tenant, }"entry_id", "account_id", "amount") values ({|$1, }?, ?, ?), ({|$1, }?, ?, ?)`)
	ormBalance = sql(`update "accounts" set "balance" = "accounts"."balance" + ? where @"accounts"."id" = ?`)
	ormPayment = sql(`insert into "payments" ({|tenant, }"id", "invoice_id", "entry_id", "amount", "paid_at") values ({|$1, }?, ?, ?, ?, ?)`)
	ormNumber  = sql(`insert into "series" ({|tenant, }"name", "last") values ({|$1, }?, 1) ` +
		`on conflict ({|tenant, }"name") do update set "last" = "series"."last" + 1 returning "last"`)
	paymentByID = sql(`select "payments"."invoice_id", "payments"."amount", "entries"."ref" from "payments" ` +
		`inner join "entries" on {|entries.tenant = $1 and }"entries"."id" = "payments"."entry_id" where {|payments.tenant = $1 and }"payments"."id" = ?`)
)

// A payment is a posting that also records against which invoice it was made.
type payment struct {
	ledger.Posting
	id      string // a UUID
	invoice int64
}

func (t *Tenant) newPayment(random *rand.Rand) payment {
	p := t.Book.Next()
	id := xxh3.HashString128(p.Ref).Bytes()
	return payment{p, fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), 1 + random.Int64N(t.Invoices)}
}

func (t *Tenant) settle(p payment, fate ledger.Fate) {
	t.Book.Settle(p.Posting, fate)
	switch fate {
	case ledger.Acknowledged:
		t.payments.Add(1)
	case ledger.Unknown:
		t.doubtful.Add(1)
	}
}

func (t *Tenant) readPayment(p payment) read {
	return t.exactly(paymentByID.with(p.id), []any{p.invoice, p.Amount, p.Ref})
}

// post commits a posting and any further statements, in one request.
func (v visit) post(ctx context.Context, p ledger.Posting, more ...Statement) error {
	statements := append([]Statement{
		insertEntry.with(p.Ref, p.PostedAt, p.Memo),
		insertLine.with(p.Debit, p.Amount), insertLine.with(p.Credit, -p.Amount),
		updateBalance.with(p.Amount, p.Debit), updateBalance.with(-p.Amount, p.Credit),
	}, more...)
	results, err := v.db.Batch(ctx, v.zone, v.tenant, statements)
	if err != nil {
		return err
	}
	v.requests.Add(1)
	for i, result := range results {
		if result.Changed != 1 {
			return v.tenant.wrong(statements[i], result, "one changed row")
		}
	}
	return nil
}

// maxTries bounds how often a transaction that meets a conflict is run.
const maxTries = 10

// transact commits a payment as an ORM does, in seven to nine round trips.
func (v visit) transact(ctx context.Context, p payment) (fate ledger.Fate, err error) {
	reads := []read{v.tenant.findInvoice(p.invoice), v.tenant.readContact(v.random), v.tenant.readItem(v.random)}[:1+v.random.IntN(3)]
	trace := uint64(0)
	if v.random.Float64() < v.Traced {
		trace = v.random.Uint64() | 1
	}
	for tries := 1; ; tries++ {
		tx := ormTransaction{visit: v, Transaction: v.db.Begin(v.zone, v.tenant), trace: trace}
		fate, err = tx.pay(ctx, reads, p)
		if client.Code(err) != "SQLITE_BUSY" || tries == maxTries {
			return fate, err
		}
		v.conflicts.Add(1)
	}
}

// An ormTransaction sends no more statements after one has failed.
type ormTransaction struct {
	visit
	Transaction
	trace uint64 // 0 if its statements carry no comments
	err   error
}

func (tx *ormTransaction) pay(ctx context.Context, reads []read, p payment) (ledger.Fate, error) {
	for _, r := range reads {
		if result := tx.execute(ctx, r.Statement); tx.err == nil {
			tx.err = r.check(result.Rows)
		}
	}
	var number int64
	if tx.Numbered {
		number = tx.insert(ctx, 0, ormNumber.with("payments"))
	}
	entry := tx.insert(ctx, tx.tenant.Entries, ormEntry.with(p.Ref, p.PostedAt, p.Memo))
	tx.change(ctx, 2, ormLines.with(entry, p.Debit, p.Amount, entry, p.Credit, -p.Amount))
	tx.change(ctx, 1, ormPayment.with(p.id, p.invoice, entry, p.Amount, p.PostedAt))
	tx.change(ctx, 1, ormBalance.with(p.Amount, p.Debit))
	tx.change(ctx, 1, ormBalance.with(-p.Amount, p.Credit))
	if tx.err != nil {
		_ = tx.End(ctx, "ROLLBACK") // if this fails, the server rolls back by itself
		return ledger.Refused, tx.err
	}
	err := tx.End(ctx, "COMMIT")
	if err == nil {
		tx.requests.Add(1)
		tx.tenant.series.add(number)
	}
	return bench.Fate(err), err
}

func (tx *ormTransaction) execute(ctx context.Context, s Statement) (result bench.Result) {
	if tx.err != nil {
		return result
	}
	if tx.trace != 0 {
		s.Comment = fmt.Sprintf(" /*traceparent='00-%016x%016x-%016x-01'*/", tx.trace, ^tx.trace, tx.random.Uint64())
	}
	if result, tx.err = tx.Execute(ctx, s); tx.err == nil {
		tx.requests.Add(1)
		load.Pause(tx.Pause)
	}
	return result
}

func (tx *ormTransaction) change(ctx context.Context, rows int64, s Statement) {
	if result := tx.execute(ctx, s); tx.err == nil && result.Changed != rows {
		tx.err = tx.tenant.wrong(s, result, fmt.Sprint(rows, " changed rows"))
	}
}

// insert returns a new id, which must be above old. The audit shows whether that was the right one.
func (tx *ormTransaction) insert(ctx context.Context, old int64, s Statement) (id int64) {
	result := tx.execute(ctx, s)
	if len(result.Rows) == 1 && len(result.Rows[0]) == 1 {
		id, _ = result.Rows[0][0].(int64)
	}
	if tx.err == nil && id <= old {
		tx.err = tx.tenant.wrong(s, result, "a new id")
	}
	return id
}
