package office

import (
	"context"
	"crypto/rand"
	"strings"

	"paddock/client"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// pastSQL turns a small ledger into an office with so many past entries.
func pastSQL(entries int64) string {
	return ledger.History(entries-ledger.EntriesIn(bench.SmallLedger)) + sqliteSchema()
}

func paddockTemplate(ctx context.Context, site *bench.Site, entries int64) (bench.Template, error) {
	template, err := site.Template(ctx, bench.SmallLedger, pastSQL(entries))
	template.History = entries
	return template, err
}

// onPaddock makes tenants from a template, and reaches them with the Go client.
func onPaddock(site *bench.Site) engine {
	return func(ctx context.Context, entries int64) (create, error) {
		template, err := paddockTemplate(ctx, site, entries)
		return func(ctx context.Context) (database, error) {
			name := "office-" + strings.ToLower(rand.Text())
			if err := site.Create(ctx, name, template); err != nil {
				return nil, err
			}
			tenant, err := site.Tenant(ctx, name, template)
			return paddockDB{site.DB(tenant)}, err
		}, err
	}
}

type paddockDB struct{ *client.DB }

func rowsOf(result client.Result, err error) ([]client.Row, error) { return result.Rows, err }

func (db paddockDB) query(ctx context.Context, sql string, args ...any) ([]client.Row, error) {
	return rowsOf(db.Query(ctx, sql, args...))
}

func (db paddockDB) batch(ctx context.Context, statements ...client.Statement) ([]client.Row, error) {
	results, err := db.Batch(ctx, statements...)
	if err != nil {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

func (db paddockDB) transact(ctx context.Context, fn func(query) error) error {
	return db.Transact(ctx, func(tx *client.Tx) error {
		return fn(func(ctx context.Context, sql string, args ...any) ([]client.Row, error) {
			return rowsOf(tx.Query(ctx, sql, args...))
		})
	})
}

func (db paddockDB) stream(ctx context.Context, sql string) (n int64, err error) {
	cursor, err := db.Cursor(ctx, sql)
	if err != nil {
		return 0, err
	}
	defer cursor.Close()
	for cursor.Next() {
		n++
	}
	return n, cursor.Err()
}
