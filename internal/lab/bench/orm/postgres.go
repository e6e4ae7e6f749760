package orm

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	postgresConns        = 64
	serializationFailure = "40001"
)

type postgresSchema struct {
	pool      *pgxpool.Pool
	isolation pgx.TxIsoLevel
}

// OnPostgres creates a schema in the database at url. Call the function when done with it.
func OnPostgres(ctx context.Context, url, mode string) (_ Database, done func(), _ error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, nil, err
	}
	name := "orm_" + strings.ToLower(rand.Text())
	config.MaxConns, config.MinConns = postgresConns, postgresConns
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	config.ConnConfig.RuntimeParams["search_path"] = name
	// A plan that was made while payments was empty would scan it, and so conflict with every insert.
	config.ConnConfig.RuntimeParams["enable_seqscan"] = "off"
	db := postgresSchema{isolation: pgx.Serializable}
	if mode == Committed {
		db.isolation = pgx.ReadCommitted
	}
	if db.pool, err = pgxpool.NewWithConfig(ctx, config); err != nil {
		return nil, nil, err
	}
	if _, err = db.pool.Exec(ctx, "CREATE SCHEMA "+name+";"+schema("BIGSERIAL PRIMARY KEY")+"ANALYZE"); err != nil {
		db.pool.Close()
		return nil, nil, err
	}
	return db, db.pool.Close, nil
}

// Transact sends BEGIN with the first statement, to match Paddock's clients.
func (db postgresSchema) Transact(ctx context.Context, fn func(Statement) error) error {
	conn, err := db.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	begin := "BEGIN ISOLATION LEVEL " + string(db.isolation)
	err = fn(func(sql string, args ...int64) (n int64, _ error) {
		var batch pgx.Batch
		if begin != "" {
			batch.Queue(begin)
			begin = ""
			if db.isolation == pgx.ReadCommitted && strings.HasPrefix(sql, "SELECT paid") {
				sql += " FOR UPDATE" // or it would lose updates
			}
		}
		values := make([]any, len(args))
		for i, arg := range args {
			values[i] = arg
		}
		batch.Queue(sql, values...).Query(func(rows pgx.Rows) error {
			if rows.Next() {
				first := make([]any, len(rows.FieldDescriptions()))
				first[0] = &n
				return rows.Scan(first...)
			}
			n = rows.CommandTag().RowsAffected()
			return rows.Err()
		})
		err := conn.SendBatch(ctx, &batch).Close()
		return n, err
	})
	if err == nil {
		_, err = conn.Exec(ctx, "COMMIT")
	} else {
		_, _ = conn.Exec(ctx, "ROLLBACK") // or else the pool closes the connection
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == serializationFailure {
		return errConflict
	}
	return err
}
