package client

import (
	"cmp"
	"context"
	"slices"
	"unicode/utf8"

	"paddock/internal/base/hrana"
	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqltext"
)

// A Statement is one SQL statement and its arguments. An argument is nil, a number, a bool, a
// string, a []byte, a time.Time (stored as RFC 3339 text, in UTC), a driver.Valuer, or a sql.NamedArg.
type Statement struct {
	SQL  string
	Args []any
}

// SQL returns a Statement, for [DB.Batch].
func SQL(sql string, args ...any) Statement { return Statement{sql, args} }

func (s Statement) endsTransaction() bool {
	kind := sqltext.Classify([]byte(s.SQL))
	return kind == sqltext.Commit || kind == sqltext.Rollback
}

// A runner gives [DB], [Session] and [Tx] the same ways to run a statement.
type runner struct {
	run func(ctx context.Context, request []byte) (r *hrana.Reply, txid uint64, err error)
	// lazy, if set, is the session of a transaction that begins with its first statement.
	lazy *Session
	// tx is nil outside one. No statement may follow one that ends it. If it has a key, no statement may commit it.
	tx *Tx
}

// checkEnds refuses SQL that would step out of the runner's transaction, or leave its key unused.
func (r runner) checkEnds(ctx context.Context, sql string) error {
	if r.tx == nil {
		return nil
	}
	if err := r.tx.takeKey(keyOf(ctx)); err != nil {
		return err
	}
	ended := false
	for next, rest := sqltext.Cut([]byte(sql)); next != nil; next, rest = sqltext.Cut(rest) {
		kind := sqltext.Classify(next)
		switch {
		case ended:
			return errLeavesTx
		case r.tx.key != "" && kind == sqltext.Commit:
			return errCommitsWithoutKey
		}
		ended = kind == sqltext.Commit || kind == sqltext.Rollback
	}
	return nil
}

func (r runner) mustBegin() bool { return r.lazy != nil && r.lazy.begin != "" }

// begin begins the transaction, and in the same round trip runs the statements if that succeeded.
func (r runner) begin(ctx context.Context, wantRows bool, statements ...Statement) ([]Result, error) {
	results, failedAt, err := r.chain(ctx, append([]Statement{{SQL: r.lazy.begin}}, statements...), wantRows)
	if len(results) > 0 {
		r.lazy.begin = ""
		r.lazy.left = slices.ContainsFunc(statements[:len(results)-1], Statement.endsTransaction)
	} else if failedAt < 1 {
		r.lazy.ended = cmp.Or(r.lazy.ended, err) // or the rest would commit without these
	}
	return results, err
}

// Exec runs one statement, and discards any rows.
func (r runner) Exec(ctx context.Context, sql string, args ...any) (Result, error) {
	return r.execute(ctx, Statement{sql, args}, false)
}

// Query runs one statement, and returns all its rows. For very many rows, use [DB.Cursor].
func (r runner) Query(ctx context.Context, sql string, args ...any) (Result, error) {
	return r.execute(ctx, Statement{sql, args}, true)
}

// QueryRow runs one statement, and returns its first row. Errors come from [Row.Scan].
func (r runner) QueryRow(ctx context.Context, sql string, args ...any) Row {
	result, err := r.Query(ctx, sql, args...)
	switch {
	case err != nil:
		return Row{err: err}
	case len(result.Rows) == 0:
		return Row{err: ErrNoRows}
	}
	return result.Rows[0]
}

// Script runs statements that are separated by semicolons, until one fails. Those before it stay
// applied, unless they are in a transaction. A [Tx] refuses a script that goes on after a COMMIT or a ROLLBACK.
func (r runner) Script(ctx context.Context, sql string) error {
	if !utf8.ValidString(sql) {
		return errNotUTF8
	}
	if err := r.checkEnds(ctx, sql); err != nil {
		return err
	}
	if r.mustBegin() {
		if _, err := r.begin(ctx, false); err != nil {
			return err
		}
	}
	_, _, err := r.run(ctx, append(jsonstr.AppendText([]byte(`{"type":"sequence","sql":`), sql), '}'))
	return err
}

func (r runner) execute(ctx context.Context, s Statement, wantRows bool) (Result, error) {
	if r.tx != nil && cmp.Or(r.tx.key, keyOf(ctx)) != "" {
		if err := r.checkEnds(ctx, s.SQL); err != nil {
			return Result{}, err
		}
	}
	if r.mustBegin() {
		results, err := r.begin(ctx, wantRows, s)
		if err != nil {
			return Result{}, err
		}
		return results[1], nil
	}
	request, err := s.append([]byte(`{"type":"execute","stmt":`), wantRows)
	if err != nil {
		return Result{}, err
	}
	reply, txid, err := r.run(ctx, append(request, '}'))
	if err != nil {
		return Result{}, err
	}
	return resultOf(reply, txid), nil
}

// chain runs the statements in one round trip, each only if the last succeeded. It returns the
// results so far, and if one statement is to blame for the error, its index; otherwise -1.
func (r runner) chain(ctx context.Context, statements []Statement, wantRows bool) (results []Result, failedAt int, err error) {
	request, failedAt, err := appendSteps(append(make([]byte, 0, 256*len(statements)), `{"type":"batch","batch":`...), statements, wantRows)
	if err != nil {
		return nil, failedAt, err
	}
	reply, txid, err := r.run(ctx, append(request, '}'))
	if err != nil {
		return nil, -1, err
	}
	if len(reply.Results) != len(statements) || len(reply.StepErrors) != len(statements) {
		return nil, -1, errMalformed
	}
	results = make([]Result, len(statements))
	for i, step := range reply.Results {
		if failed := reply.StepErrors[i]; failed != nil {
			return results[:i], i, sqlError(failed)
		}
		if step == nil {
			return nil, -1, errMalformed
		}
		results[i] = resultOf(step, txid)
	}
	return results, -1, nil
}
