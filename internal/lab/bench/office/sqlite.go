package office

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"paddock/client"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// A localDB is a file that this process opens itself, in WAL mode with an fsync for each commit.
// It stands for the latest tenant that was created.
type localDB struct {
	dir      string
	conn     *sqlite3.Conn
	prepared map[string]*sqlite3.Stmt
}

// engine makes tenants by copying a file.
func (db *localDB) engine(_ context.Context, entries int64) (create, error) {
	template, path := filepath.Join(db.dir, fmt.Sprint(entries)), filepath.Join(db.dir, "tenant")
	return func(context.Context) (_ database, err error) {
		if err := errors.Join(db.close(), copyFile(path, template)); err != nil {
			return nil, err
		}
		if db.conn, err = sqlite3.Open(path); err != nil {
			return nil, err
		}
		db.prepared = map[string]*sqlite3.Stmt{}
		return db, db.conn.Exec("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON")
	}, ledger.WriteFile(template, bench.SmallLedger, pastSQL(entries))
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}

func (db *localDB) close() (err error) {
	for _, stmt := range db.prepared {
		err = errors.Join(err, stmt.Close())
	}
	return errors.Join(err, db.conn.Close())
}

func (db *localDB) each(sql string, args []any, fn func(client.Row)) (err error) {
	stmt := db.prepared[sql]
	if stmt == nil {
		if stmt, _, err = db.conn.Prepare(sql); err != nil {
			return err
		}
		db.prepared[sql] = stmt
	}
	for i, arg := range args {
		switch v := arg.(type) {
		case int64:
			err = errors.Join(err, stmt.BindInt64(i+1, v))
		case string:
			err = errors.Join(err, stmt.BindText(i+1, v))
		case []byte:
			err = errors.Join(err, stmt.BindBlob(i+1, v))
		}
	}
	for err == nil && stmt.Step() {
		row := client.Row{Values: make([]any, stmt.ColumnCount())}
		err = stmt.Columns(row.Values...)
		fn(row)
	}
	return errors.Join(err, stmt.Reset())
}

func (db *localDB) query(_ context.Context, sql string, args ...any) (rows []client.Row, err error) {
	err = db.each(sql, args, func(row client.Row) { rows = append(rows, row) })
	return rows, err
}

func (db *localDB) batch(ctx context.Context, statements ...client.Statement) (last []client.Row, err error) {
	err = db.transact(ctx, func(query query) (err error) {
		for i := 0; i < len(statements) && err == nil; i++ {
			last, err = query(ctx, statements[i].SQL, statements[i].Args...)
		}
		return err
	})
	return last, err
}

func (db *localDB) transact(_ context.Context, fn func(query) error) error {
	tx, err := db.conn.BeginImmediate()
	if err != nil {
		return err
	}
	if err := fn(db.query); err != nil {
		return errors.Join(err, tx.Rollback())
	}
	return tx.Commit()
}

func (db *localDB) stream(_ context.Context, sql string) (n int64, err error) {
	err = db.each(sql, nil, func(client.Row) { n++ })
	return n, err
}
