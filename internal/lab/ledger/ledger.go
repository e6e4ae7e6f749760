// Package ledger is the bookkeeping workload that benchmarks and tests share: its schema, its
// posting, and an audit that tells whether a tenant's books hold exactly what was acknowledged.
package ledger

import (
	"strconv"

	"github.com/cespare/xxhash/v2"

	"paddock/client"
)

// Accounts is the number of accounts in every ledger. Their ids start at 1.
const Accounts = 50

// Schema creates an empty ledger.
const Schema = `
CREATE TABLE accounts(id INTEGER PRIMARY KEY, name TEXT NOT NULL, balance INTEGER NOT NULL DEFAULT 0);
CREATE TABLE entries(id INTEGER PRIMARY KEY, ref TEXT NOT NULL, posted_at INTEGER NOT NULL, memo TEXT NOT NULL);
CREATE TABLE lines(id INTEGER PRIMARY KEY, entry_id INTEGER NOT NULL, account_id INTEGER NOT NULL, amount INTEGER NOT NULL);
CREATE INDEX lines_by_account ON lines(account_id, entry_id);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50)
INSERT INTO accounts(id, name) SELECT i, 'Account ' || i FROM n;
`

// The statements of a posting, and the commonest read.
const (
	InsertEntry   = "INSERT INTO entries(ref, posted_at, memo) VALUES (?, ?, ?)"
	InsertLine    = "INSERT INTO lines(entry_id, account_id, amount) VALUES ((SELECT max(id) FROM entries), ?, ?)"
	UpdateBalance = "UPDATE accounts SET balance = balance + ? WHERE id = ?"
	ReadBalance   = "SELECT balance FROM accounts WHERE id = ?"
)

// A Posting is one transaction: an entry, two lines and two balance updates. Its accounts and its
// amount follow from its ref, so an audit can work out every balance from the refs alone.
type Posting struct {
	Ref           string // 32 characters
	Memo          string // 60 characters
	PostedAt      int64
	Debit, Credit int64 // Debit < Credit, so that row locks are always taken in one order
	Amount        int64 // added to Debit and taken from Credit; may be negative

	seq     uint32
	follows [2]int64 // how many lines of Debit and of Credit were acknowledged before it was made
}

func transfer(ref string) (debit, credit, amount int64) {
	h := int64(xxhash.Sum64String(ref) >> 1)
	from := h % Accounts
	to := (from + 1 + h>>8%(Accounts-1)) % Accounts
	amount = 1 + h>>24%99_999
	if from > to {
		return to + 1, from + 1, -amount
	}
	return from + 1, to + 1, amount
}

func memo(ref string) string {
	h := xxhash.Sum64String(ref)
	b := appendPadded([]byte("Invoice "), h%1e8, 10, 8)
	b = appendPadded(append(b, ", paid by bank transfer "...), h, 16, 16)
	return string(append(b, " EUR"...))
}

func appendPadded(b []byte, n uint64, base, width int) []byte {
	var buffer [20]byte
	digits := strconv.AppendUint(buffer[:0], n, base)
	return append(append(b, "0000000000000000"[:width-len(digits)]...), digits...)
}

// Statements returns the posting as a batch.
func (p Posting) Statements() []client.Statement {
	return []client.Statement{
		client.SQL(InsertEntry, p.Ref, p.PostedAt, p.Memo),
		client.SQL(InsertLine, p.Debit, p.Amount),
		client.SQL(InsertLine, p.Credit, -p.Amount),
		client.SQL(UpdateBalance, p.Amount, p.Debit),
		client.SQL(UpdateBalance, -p.Amount, p.Credit),
	}
}
