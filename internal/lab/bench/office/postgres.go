package office

import (
	"context"
	"crypto/rand"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"paddock/client"
	"paddock/internal/lab/bench/postgres"
)

// onPostgres gives each tenant a schema. They share conn, so only the latest can be used.
func onPostgres(conn *pgx.Conn) engine {
	return func(_ context.Context, entries int64) (create, error) {
		return func(ctx context.Context) (database, error) {
			name := "office_" + rand.Text()
			_, err := conn.Exec(ctx, "CREATE SCHEMA "+name+"; SET search_path = "+name+"; SET plan_cache_mode = auto;"+postgresSchema(entries))
			return postgresDB{conn}, err
		}, nil
	}
}

type postgresDB struct{ conn *pgx.Conn }

// numbered turns each ? into $1, $2 and so on.
func numbered(sql string) string {
	for i := 1; strings.Contains(sql, "?"); i++ {
		sql = strings.Replace(sql, "?", "$"+strconv.Itoa(i), 1)
	}
	return sql
}

func (db postgresDB) query(ctx context.Context, sql string, args ...any) ([]client.Row, error) {
	return postgres.Rows(db.conn.Query(ctx, numbered(sql), args...))
}

func (db postgresDB) batch(ctx context.Context, statements ...client.Statement) (last []client.Row, err error) {
	var batch pgx.Batch
	for _, s := range statements {
		batch.Queue(numbered(s.SQL), s.Args...).Query(func(rows pgx.Rows) (err error) {
			last, err = postgres.Rows(rows, nil)
			return err
		})
	}
	err = db.conn.SendBatch(ctx, &batch).Close()
	return last, err
}

func (db postgresDB) transact(ctx context.Context, fn func(query) error) error {
	return pgx.BeginFunc(ctx, db.conn, func(pgx.Tx) error { return fn(db.query) })
}

func (db postgresDB) stream(ctx context.Context, sql string) (n int64, err error) {
	rows, err := db.conn.Query(ctx, sql)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	for ; rows.Next(); n++ {
		if _, err := rows.Values(); err != nil {
			return n, err
		}
	}
	return n, rows.Err()
}
