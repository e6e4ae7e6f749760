package engine

import (
	"context"
	"fmt"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// A Script runs Paddock's own SQL, or an operator's, on one stream and in the tenant's sandbox.
// SQL errors are *sqlcall.Error.
type Script struct {
	exec    executor
	changes int64
	sparing bool // no foreign key's action may change a row in its present statement
}

func (d *Database) newScript(ctx context.Context, req *Request) *Script {
	s := new(Script)
	s.exec.start(ctx, d, req, (*scriptPolicy)(s))
	return s
}

// A scriptPolicy is a script as its executor's [policy]. A script keeps its session, so it needs none of a client's rules.
type scriptPolicy Script

func (*scriptPolicy) refuse(sqltext.Kind, *sqlcall.Step) error { return nil }
func (*scriptPolicy) notePragma([]byte)                        {}
func (*scriptPolicy) quotesStrings() bool                      { return false }
func (s *scriptPolicy) keepsChildren() bool                    { return s.exec.migrating }

var errKeysStillBroken = &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Extended: "SQLITE_CONSTRAINT_FOREIGNKEY",
	Message: "FOREIGN KEY constraint failed: keys are still broken where the fix turns defer_foreign_keys off"}

// judgePragma keeps a fix's keys whole. A migration has rules of its own: see [Script.wrap].
func (s *scriptPolicy) judgePragma(sql []byte) error {
	if !s.exec.req.tab.fleetJob {
		return nil
	}
	forgets, err := s.exec.conn.ForgetsKeys(sql)
	if forgets {
		return errKeysStillBroken
	}
	return err
}

func (s *scriptPolicy) cascadeError(sqltext.Kind) error {
	if s.sparing {
		return errUnsaidKeys
	}
	return nil
}

// scriptTimeFactor is how many times a request's SQL time a script may take.
const scriptTimeFactor = 20

// Update calls fn in the write turn. If fn succeeds, commit gets all that it changed as one draft,
// so it is atomic whatever transactions it used. With a nil commit it is a dry run. Update returns
// the tenant's txid afterwards, which may not be committed yet.
func (d *Database) Update(ctx context.Context, fn func(*Script) error, commit func(*pages.Writer) (lease.TXID, error)) (lease.TXID, error) {
	if err := d.turn.EnterFirst(ctx, never()); err != nil {
		return 0, d.refusal(&d.turn, err)
	}
	return d.newScript(ctx, &Request{}).update(scriptTimeFactor, fn, commit)
}

// update needs the write turn, and leaves it.
func (s *Script) update(timeFactor time.Duration, fn func(*Script) error, commit func(*pages.Writer) (lease.TXID, error)) (lease.TXID, error) {
	x := &s.exec
	x.turn = writing
	defer x.release()
	w, err := x.db.pages.Writer(), s.run(timeFactor, fn)
	if err == nil && w.Drafted() && commit != nil {
		_, err = commit(w)
	}
	if err != nil || w.Drafted() {
		x.abandon()
	}
	x.detach()
	return x.db.pages.TXID(), err
}

// View calls fn on a snapshot, and returns its txid, which may not be committed yet.
func (d *Database) View(ctx context.Context, fn func(*Script) error) (lease.TXID, error) {
	return d.newScript(ctx, &Request{ReadOnly: true}).view(scriptTimeFactor, fn)
}

func (s *Script) view(timeFactor time.Duration, fn func(*Script) error) (lease.TXID, error) {
	x := &s.exec
	defer x.release()
	x.txid = x.db.pages.TXID()
	err := s.run(timeFactor, fn)
	x.detach()
	return x.txid, err
}

var errLeftOpen = sqlite.NewError("SQLITE_ERROR", "the script leaves a transaction open; end it with COMMIT")

func (s *Script) run(timeFactor time.Duration, fn func(*Script) error) error {
	x := &s.exec
	x.req.tab.open(x.engine.now())
	defer x.db.finish(x.req)
	err := x.meter.run(func() error {
		x.meter.timeUpAt += (timeFactor - 1) * x.limits.SQLTime
		x.meter.leftThen = timeFactor * x.limits.SQLTime
		return fn(s)
	})
	if err == nil && x.req.Cancelled() {
		return errCancelled
	}
	if err == nil && x.state.Inside() {
		return errLeftOpen
	}
	return err
}

// OnlyLooks says, before the first statement, that the script isn't expected to change the schema. It then
// gets a connection that has its statements prepared, and not a new one. A wrong guess costs only time.
func (s *Script) OnlyLooks() { s.exec.req.onlyLooks = true }

// Changed says whether the script has changed any page so far, outside a transaction that is still open.
func (s *Script) Changed() bool { return s.exec.db.pages.Writer().Drafted() }

// Changes counts the rows that the statements of [Script.Exec] have changed themselves.
func (s *Script) Changes() int64 { return s.changes }

// Query runs one statement. Arguments and values are nil, int64, float64, string or []byte, and an
// argument may be an int too.
func (s *Script) Query(sql string, args ...any) ([][]any, error) {
	var rows sqlite.Table
	_, err := s.Execute(&rows, sql, args...)
	return rows, err
}

// Execute is like [Script.Query], but passes the rows on. It returns how many the statement itself has changed.
func (s *Script) Execute(rows sqlite.Rows, sql string, args ...any) (changed int64, _ error) {
	step := sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql), HasText: true}, Args: make([]sqlcall.Arg, len(args))}
	for i, arg := range args {
		switch v := &step.Args[i].Value; arg := arg.(type) {
		case nil:
		case int:
			*v = sqlcall.Value{Type: sqlcall.Integer, Int: int64(arg)}
		case int64:
			*v = sqlcall.Value{Type: sqlcall.Integer, Int: arg}
		case float64:
			*v = sqlcall.Value{Type: sqlcall.Float, Float: arg}
		case string:
			*v = sqlcall.Value{Type: sqlcall.Text, Bytes: []byte(arg)}
		case []byte:
			*v = sqlcall.Value{Type: sqlcall.Blob, Bytes: arg}
		default:
			return 0, fmt.Errorf("SQLite has no value of type %T", arg)
		}
	}
	effect, err := s.exec.statement(&step, rows)
	return effect.Affected, err
}
