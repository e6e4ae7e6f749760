package client

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"io"

	"paddock/internal/base/sqltext"
)

// A driverConn is a [Session] as package sql sees it. That package runs a call again after
// [driver.ErrBadConn], so no call here returns it.
type driverConn struct {
	session *Session
	tx      *Tx  // nil outside a transaction that BeginTx began
	altered bool // it may have kept a PRAGMA: see [driverConn.notePragma]
}

var (
	_ driver.ConnBeginTx    = (*driverConn)(nil)
	_ driver.ExecerContext  = (*driverConn)(nil)
	_ driver.QueryerContext = (*driverConn)(nil)
	_ driver.Pinger         = (*driverConn)(nil)
	_ driver.Validator      = (*driverConn)(nil)
)

func (c *driverConn) runner() runner {
	if c.tx != nil {
		return c.tx.runner
	}
	return c.session.runner
}

// IsValid is asked when the connection returns to its pool. One that is in a transaction is closed, which
// rolls that back: the statements of its next users would join it, and never commit. So is one that may have kept a PRAGMA.
func (c *driverConn) IsValid() bool { return c.session.autocommits() && !c.altered }

func (c *driverConn) Ping(ctx context.Context) error {
	_, err := c.runner().Exec(ctx, "SELECT 1")
	return err
}

func (c *driverConn) Close() error {
	c.session.abandon(context.Background())
	return nil
}

func (c *driverConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	if len(args) == 0 && isScript(query) {
		err := c.runner().Script(ctx, query)
		c.notePragma(query, err != nil)
		return driver.ResultNoRows, c.refuseOpen(ctx, err)
	}
	result, err := c.runner().Exec(ctx, query, arguments(args)...)
	c.notePragma(query, false)
	return driverResult{result}, c.refuseOpen(ctx, err)
}

func (c *driverConn) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	result, err := c.runner().Query(ctx, query, arguments(args)...)
	c.notePragma(query, false)
	return &driverRows{of: result}, c.refuseOpen(ctx, err)
}

// notePragma follows each call. The writer has a call set its PRAGMAs back, unless that is in a transaction, or is a script that fails.
func (c *driverConn) notePragma(query string, cutShort bool) {
	c.altered = c.altered || (c.tx != nil || cutShort) && hasPragma([]byte(query))
}

var errLeftOpen = errors.New("the call left a transaction open, which was rolled back, since a pool may send the next call on another connection: use BeginTx")

// refuseOpen fails a call that has begun a transaction of which package sql doesn't know.
func (c *driverConn) refuseOpen(ctx context.Context, err error) error {
	if err != nil || c.tx != nil || c.session.ended != nil || c.session.autocommits() {
		return numbered(err)
	}
	c.session.abandon(ctx)
	return errLeftOpen
}

func isScript(query string) bool {
	_, rest := sqltext.Cut([]byte(query))
	second, _ := sqltext.Cut(rest)
	return second != nil
}

func arguments(values []driver.NamedValue) []any {
	args := make([]any, len(values))
	for i, v := range values {
		args[i] = v.Value
		if v.Name != "" {
			args[i] = sql.Named(v.Name, v.Value)
		}
	}
	return args
}

func (c *driverConn) Begin() (driver.Tx, error) {
	return c.BeginTx(context.Background(), driver.TxOptions{})
}

// BeginTx takes any isolation level, since every transaction is serializable. It sends nothing: the
// transaction begins with its first statement.
func (c *driverConn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	if keyOf(ctx) != "" {
		return nil, errSessionKey
	}
	begin := beginWrite
	if options.ReadOnly {
		begin = "BEGIN TRANSACTION READONLY"
	}
	c.tx = c.session.lazyTx(begin)
	return driverTx{c, ctx}, nil
}

type driverTx struct {
	conn *driverConn
	ctx  context.Context
}

// Commit also rolls back, since package sql takes the transaction for ended even if COMMIT fails.
func (t driverTx) Commit() error { return t.end(t.ctx, commitRequest, rollbackRequest) }

func (t driverTx) Rollback() error {
	ctx, cancel := briefly(t.ctx)
	defer cancel()
	_ = t.end(ctx, rollbackRequest) // however that goes, the transaction can no longer commit
	return nil
}

func (t driverTx) end(ctx context.Context, requests ...[]byte) error {
	s, begun := t.conn.session, !t.conn.tx.mustBegin()
	t.conn.tx, s.begin = nil, ""
	if !begun {
		return s.ended
	}
	_, _, err := s.send(ctx, ordinary, requests...)
	if err != nil && !s.autocommits() {
		s.abandon(ctx) // it may still be in the transaction, where the pool's next statement must not land
	}
	return numbered(err)
}

func (c *driverConn) Prepare(query string) (driver.Stmt, error) { return driverStmt{c, query}, nil }

// A driverStmt is only its text: the writer keeps the prepared statements.
type driverStmt struct {
	conn  *driverConn
	query string
}

func (driverStmt) Close() error  { return nil }
func (driverStmt) NumInput() int { return -1 }

func (driverStmt) Exec([]driver.Value) (driver.Result, error) { return nil, errors.ErrUnsupported }
func (driverStmt) Query([]driver.Value) (driver.Rows, error)  { return nil, errors.ErrUnsupported }

func (s driverStmt) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	return s.conn.ExecContext(ctx, s.query, args)
}

func (s driverStmt) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	return s.conn.QueryContext(ctx, s.query, args)
}

type driverResult struct{ of Result }

func (r driverResult) LastInsertId() (int64, error) { return r.of.LastInsertID, nil }
func (r driverResult) RowsAffected() (int64, error) { return r.of.RowsAffected, nil }

type driverRows struct {
	of  Result // without the rows that have been taken
	row []any
}

func (r *driverRows) Columns() []string                       { return r.of.Columns }
func (r *driverRows) ColumnTypeDatabaseTypeName(i int) string { return r.of.types[i] }
func (r *driverRows) Close() error                            { return nil }

func (r *driverRows) NextRow() error {
	if len(r.of.Rows) == 0 {
		return io.EOF
	}
	r.row, r.of.Rows = r.of.Rows[0].Values, r.of.Rows[1:]
	return nil
}

// Next is what package sql calls before Go 1.27.
func (r *driverRows) Next(dest []driver.Value) error {
	if err := r.NextRow(); err != nil {
		return err
	}
	for i, value := range r.row {
		dest[i] = unlessRespelled(timeOrValue(value, r.of.types[i]), value)
	}
	return nil
}
