package ledger

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"paddock/client"
)

// ErrWrong is in the chain of an audit's error when the books are wrong, as opposed to unreadable.
var ErrWrong = errors.New("the books are wrong")

const auditPage = 20_000 // entries

// A Query reads from one tenant's ledger. The audit's SQL suits both SQLite and PostgreSQL.
type Query func(ctx context.Context, sql string) ([]client.Row, error)

// Audit checks that the ledger holds every acknowledged posting exactly once, no refused one, none
// twice and none of another tenant's, and that its lines and balances are what its entries imply.
// No posting may be under way.
func (b *Book) Audit(ctx context.Context, query Query) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := audit{book: b, query: query, found: make([]bool, b.next)}
	if err := a.readEntries(ctx); err != nil {
		return err
	}
	for seq, found := range a.found {
		switch fate := b.others[uint32(seq)]; {
		case fate == Acknowledged && !found:
			return wrong("posting %d was acknowledged, but is missing", seq)
		case fate == Refused && found:
			return wrong("posting %d was refused, but is there", seq)
		}
	}
	return a.checkAccounts(ctx)
}

type audit struct {
	book     *Book
	query    Query
	found    []bool // by sequence number
	entries  int64  // after the history that is skipped
	balances [Accounts + 1]int64
}

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrong, fmt.Sprintf(format, args...))
}

func (a *audit) readEntries(ctx context.Context) error {
	for after, count := a.book.history, int64(auditPage); count == auditPage; {
		rows, err := a.query(ctx, fmt.Sprintf(`
			SELECT count(*), coalesce(max(id), 0), coalesce(string_agg(ref, '') FILTER (WHERE ref NOT LIKE 'history-%%'), '')
			FROM (SELECT id, ref FROM entries WHERE id > %d ORDER BY id LIMIT %d) AS page`, after, auditPage))
		if err != nil {
			return err
		}
		var refs string
		if len(rows) != 1 || rows[0].Scan(&count, &after, &refs) != nil || len(refs)%refLength != 0 {
			return wrong("the entries are malformed")
		}
		a.entries += count
		for ; refs != ""; refs = refs[refLength:] {
			if err := a.addEntry(refs[:refLength]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *audit) addEntry(ref string) error {
	debit, credit, amount := transfer(ref)
	a.balances[debit] += amount
	a.balances[credit] -= amount
	switch {
	case ref[:ownerEnd] != a.book.prefix[:ownerEnd]:
		return wrong("entry %s belongs to another tenant", ref)
	case ref[:prefixEnd] != a.book.prefix:
		return nil // from an earlier run
	}
	seq, err := strconv.ParseUint(ref[prefixEnd:], 10, 32)
	switch {
	case err != nil || seq >= uint64(len(a.found)):
		return wrong("entry %s was never sent", ref)
	case a.found[seq]:
		return wrong("posting %d is there twice", seq)
	}
	a.found[seq] = true
	return nil
}

func (a *audit) checkAccounts(ctx context.Context) error {
	rows, err := a.query(ctx, fmt.Sprintf(`
		SELECT accounts.id, balance, count(amount), CAST(coalesce(sum(amount), 0) AS BIGINT)
		FROM accounts LEFT JOIN lines ON account_id = accounts.id AND entry_id > %d
		GROUP BY accounts.id, balance ORDER BY accounts.id`, a.book.history))
	if err != nil {
		return err
	}
	if len(rows) != Accounts {
		return wrong("there are %d accounts", len(rows))
	}
	var allLines int64
	for i, row := range rows {
		var id, balance, lines, sum int64
		if err := row.Scan(&id, &balance, &lines, &sum); err != nil {
			return err
		}
		if want := a.balances[i+1]; balance != want || sum != want {
			return wrong("account %d has balance %d and lines of %d, but its entries come to %d", id, balance, sum, want)
		}
		allLines += lines
	}
	if allLines != 2*a.entries {
		return wrong("%d entries have %d lines", a.entries, allLines)
	}
	return nil
}
