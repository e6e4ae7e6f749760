package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/rawconn"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/zones"
)

// Run carries the plan out on a new cluster, with so many connections from all zones together. If the config has a pooler, they pass through that.
func (c Config) Run(ctx context.Context, lab bench.Lab, plan app.Plan, conns int) (report app.Report, err error) {
	err = bench.WithNetwork(plan.RoundTrip, func(network *bench.Network) error {
		return c.With(ctx, lab, network, func(cluster *Cluster) error {
			db, tenants := &database{Cluster: cluster}, plan.All()
			if err := cluster.load(ctx, tenants); err != nil {
				return err
			}
			if err := cluster.startPoolers(ctx); err != nil {
				return err
			}
			for zone := range db.pools {
				if db.pools[zone], err = cluster.pool(ctx, zone, conns/zones.Count); err != nil {
					return err
				}
				defer db.pools[zone].Close()
			}
			report, err = plan.Run(ctx, db, tenants, network, lab.Log)
			return err
		})
	})
	return report, err
}

// pool returns connections from a zone to the primary. Close it.
func (c *Cluster) pool(ctx context.Context, zone, size int) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(c.urlFrom(zone))
	if err != nil {
		return nil, err
	}
	config.MaxConns, config.MinConns = int32(size), int32(size)
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	config.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := c.network.Zones[zone].Dial(ctx, network, address)
		return rawconn.Wrap(conn), err
	}
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		var backend int // a pooler greets with an id of its own making
		if err := conn.QueryRow(ctx, "SELECT pg_backend_pid()", pgx.QueryExecModeExec).Scan(&backend); err != nil {
			return err
		}
		// So that a waking backend doesn't preempt one that holds a lock.
		return exec.CommandContext(ctx, "chrt", "--batch", "--pid", "0", strconv.Itoa(backend)).Run()
	}
	return pgxpool.NewWithConfig(ctx, config)
}

// A database sends everything to the primary, since a standby's answer may be stale. Transactions are
// READ COMMITTED, which is enough for these, and cheaper than what Paddock gives.
type database struct {
	*Cluster
	pools [zones.Count]*pgxpool.Pool
}

func (db *database) Read(ctx context.Context, zone int, t *app.Tenant, s app.Statement) (bench.Result, error) {
	return last(db.Batch(ctx, zone, t, []app.Statement{s}))
}

// Batch sends one pipeline, which PostgreSQL runs as one transaction.
func (db *database) Batch(ctx context.Context, zone int, t *app.Tenant, statements []app.Statement) ([]bench.Result, error) {
	conn, err := db.pools[zone].Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Release()
	return send(conn.Conn(), t, statements...)
}

func (db *database) Begin(zone int, t *app.Tenant) app.Transaction {
	return &transaction{pool: db.pools[zone], tenant: t}
}

func (db *database) Query(t *app.Tenant) ledger.Query {
	const oneTenant = `WITH accounts AS NOT MATERIALIZED (SELECT * FROM accounts WHERE tenant = %[1]d),
		entries AS NOT MATERIALIZED (SELECT * FROM entries WHERE tenant = %[1]d),
		lines AS NOT MATERIALIZED (SELECT * FROM lines WHERE tenant = %[1]d),
		series AS NOT MATERIALIZED (SELECT * FROM series WHERE tenant = %[1]d),
		payments AS NOT MATERIALIZED (SELECT * FROM payments WHERE tenant = %[1]d) %[2]s`
	return func(ctx context.Context, sql string) ([]client.Row, error) {
		return Rows(db.pools[0].Query(ctx, fmt.Sprintf(oneTenant, t.Number, sql), pgx.QueryExecModeExec))
	}
}

func (db *database) Address(*app.Tenant) app.Address { return app.Address{URL: db.urlFrom(0)} }

func (db *database) Zone(*app.Tenant) (int, bool) { return 0, true }

// Stored returns the length of the log, which an archive would have to keep.
func (db *database) Stored(ctx context.Context) (bytes int64, err error) {
	conn, err := db.Connect(ctx) // the pools' may all be taken
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, "SELECT (pg_current_wal_lsn() - '0/0')::bigint").Scan(&bytes)
	return bytes, err
}

type transaction struct {
	pool   *pgxpool.Pool
	tenant *app.Tenant
	conn   *pgxpool.Conn // nil before the first statement
}

func bare(sql string) app.Statement { return app.Statement{SQL: app.SQL{Postgres: sql}} }

func (tx *transaction) Execute(ctx context.Context, s app.Statement) (_ bench.Result, err error) {
	if tx.conn != nil {
		return last(send(tx.conn.Conn(), tx.tenant, s))
	}
	if tx.conn, err = tx.pool.Acquire(ctx); err != nil {
		return bench.Result{}, err
	}
	return last(send(tx.conn.Conn(), tx.tenant, bare("BEGIN"), s))
}

func (tx *transaction) End(_ context.Context, sql string) error {
	if tx.conn == nil {
		return nil
	}
	defer tx.conn.Release()
	_, err := send(tx.conn.Conn(), tx.tenant, bare(sql))
	return err
}

func last(results []bench.Result, err error) (bench.Result, error) {
	if err != nil {
		return bench.Result{}, err
	}
	return results[len(results)-1], nil
}

// send makes one round trip. A statement is prepared once for each connection, unless it has a comment:
// then its text is new, so it goes along unprepared, as such ORMs send it.
func send(conn *pgx.Conn, t *app.Tenant, statements ...app.Statement) ([]bench.Result, error) {
	ctx := context.Background() // watching another costs the generator more than the rest of this
	var batch pgconn.Batch
	for _, s := range statements {
		prepared, err := conn.Prepare(ctx, s.Postgres, s.Postgres)
		if err != nil {
			return nil, err
		}
		var args pgx.ExtendedQueryBuilder
		if err := args.Build(conn.TypeMap(), prepared, append([]any{t.Number}, s.Args...)[:len(prepared.ParamOIDs)]); err != nil {
			return nil, err
		}
		if s.Comment == "" {
			batch.ExecStatement(prepared, args.ParamValues, args.ParamFormats, args.ResultFormats)
		} else {
			batch.ExecParams(s.Postgres+s.Comment, args.ParamValues, prepared.ParamOIDs, args.ParamFormats, args.ResultFormats)
		}
	}
	answers := conn.PgConn().ExecBatch(ctx, &batch)
	results, err := readAnswers(conn, answers)
	var refused *pgconn.PgError
	switch err = errors.Join(err, answers.Close()); {
	case errors.As(err, &refused):
		return nil, api.Errorf(api.Code(refused.Code), "%s", refused.Message)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	case len(results) != len(statements):
		return nil, api.Errorf(bench.WrongAnswer, "%d statements got %d results", len(statements), len(results))
	}
	return results, nil
}

func readAnswers(conn *pgx.Conn, answers *pgconn.MultiResultReader) (results []bench.Result, err error) {
	for err == nil && answers.NextResult() {
		var result bench.Result
		rows := pgx.RowsFromResultReader(conn.TypeMap(), answers.ResultReader())
		result.Rows, err = pgx.CollectRows(rows, pgx.CollectableRow.Values)
		result.Changed = rows.CommandTag().RowsAffected()
		results = append(results, result)
	}
	return results, err
}

// Rows collects a query's result.
func Rows(rows pgx.Rows, err error) ([]client.Row, error) {
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (client.Row, error) {
		values, err := row.Values()
		return client.Row{Values: values}, err
	})
}
