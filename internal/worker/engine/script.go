package engine

import (
	"context"
	"fmt"
	"time"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// A Script runs Paddock's own SQL, or an operator's, on one stream and in the tenant's sandbox.
// SQL errors are *hrana.Error.
type Script struct {
	run     *run
	changes int64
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
	r := d.newRun(ctx, &Request{})
	defer r.free()
	return r.update(scriptTimeFactor, fn, commit)
}

// update needs the write turn, and leaves it.
func (r *run) update(timeFactor time.Duration, fn func(*Script) error, commit func(*pages.Writer) (lease.TXID, error)) (lease.TXID, error) {
	d := r.db
	r.turn = writing
	defer r.leave()
	w, err := d.pages.Writer(), r.script(timeFactor, fn)
	if err == nil && w.Drafted() && commit != nil {
		_, err = commit(w)
	}
	if err != nil || w.Drafted() {
		r.abandon()
	}
	r.detach()
	return d.pages.TXID(), err
}

// View calls fn on a snapshot, and returns its txid, which may not be committed yet.
func (d *Database) View(ctx context.Context, fn func(*Script) error) (lease.TXID, error) {
	r := d.newRun(ctx, &Request{ReadOnly: true})
	defer r.free()
	return r.view(scriptTimeFactor, fn)
}

func (r *run) view(timeFactor time.Duration, fn func(*Script) error) (lease.TXID, error) {
	defer r.leave()
	r.txid = r.db.pages.TXID()
	err := r.script(timeFactor, fn)
	r.detach()
	return r.txid, err
}

var errLeftOpen = sqlite.NewError("SQLITE_ERROR", "the script leaves a transaction open; end it with COMMIT")

func (r *run) script(timeFactor time.Duration, fn func(*Script) error) error {
	r.req.tab.open(r.engine.now())
	defer r.db.finish(r.req)
	err := r.metered(func() error {
		r.timeUpAt += (timeFactor - 1) * r.limits.SQLTime
		r.leftThen = timeFactor * r.limits.SQLTime
		return fn(&Script{run: r})
	})
	if err == nil && r.req.Cancelled() {
		return errCancelled
	}
	if err == nil && r.state.Inside() {
		return errLeftOpen
	}
	return err
}

// OnlyLooks says, before the first statement, that the script isn't expected to change the schema. It then
// gets a connection that has its statements prepared, and not a new one. A wrong guess costs only time.
func (s *Script) OnlyLooks() { s.run.req.onlyLooks = true }

// Changed says whether the script has changed any page so far, outside a transaction that is still open.
func (s *Script) Changed() bool { return s.run.db.pages.Writer().Drafted() }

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
	step := hrana.Step{SQL: hrana.SQL{Text: []byte(sql), HasText: true}, Args: make([]hrana.Arg, len(args))}
	for i, arg := range args {
		switch v := &step.Args[i].Value; arg := arg.(type) {
		case nil:
		case int:
			*v = hrana.Value{Type: hrana.Integer, Int: int64(arg)}
		case int64:
			*v = hrana.Value{Type: hrana.Integer, Int: arg}
		case float64:
			*v = hrana.Value{Type: hrana.Float, Float: arg}
		case string:
			*v = hrana.Value{Type: hrana.Text, Bytes: []byte(arg)}
		case []byte:
			*v = hrana.Value{Type: hrana.Blob, Bytes: arg}
		default:
			return 0, fmt.Errorf("SQLite has no value of type %T", arg)
		}
	}
	effect, err := s.run.statement(&step, rows)
	return effect.Affected, err
}
