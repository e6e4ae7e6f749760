// Package concurrent lets a transaction run on a snapshot without the write turn, and later move to the latest pages.
// It keeps a transcript of what the client has seen, runs that again, and tells whether the client could have noticed.
// It also keeps such transactions' new rowids apart, and learns which of them had better take the turn.
package concurrent

import (
	"cmp"
	"errors"

	"paddock/internal/base/fault"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
)

// ErrConflict fails a concurrent transaction whose client has seen what the latest pages wouldn't give.
var ErrConflict = &sqlcall.Error{Code: "SQLITE_BUSY", Extended: "SQLITE_BUSY_SNAPSHOT",
	Message: "SQLITE_BUSY: database is locked: this concurrent transaction conflicts with one that committed first. " +
		"Nothing of it was applied. Send ROLLBACK, then run it again"}

// A Runner is a connection, with the session and the chance that it is attached with.
type Runner struct {
	Conn    *sqlite.Conn
	Session *sqlite.Session
	Chance  *Chance
}

// Record runs a statement, and adds it to the transcript.
func (t *Transcript) Record(r Runner, step *sqlcall.Step, rows sqlite.Rows) (effect sqlcall.Effect, err error) {
	first := &take{entry: t.add(step, r.Chance.Now()), rows: rows, fresh: t.fresh}
	if draw := r.Chance.Draw; draw != nil {
		first.seed = new(draw.Seed)
	}
	first.spares, first.quoted = r.Session.SparesChildren, r.Conn.BearsQuoted()
	first.entry.seen, first.entry.wrote, effect, err = r.play(first)
	first.noteCutOff(err)
	t.bytes += 8 * first.newRows
	return effect, err
}

func (r Runner) play(t *take) (seen, wrote digest, effect sqlcall.Effect, err error) {
	defer r.Chance.EndStatement()
	if t.quoted && t.again {
		defer r.Conn.BearQuoted()()
	}
	r.Chance.take, r.Session.SparesChildren = t, t.spares
	effect, err = r.Conn.Execute(&t.step, t)
	r.Chance.take = nil
	seen, wrote = t.finish(effect, err, r.Conn.Selected().Any)
	return seen, wrote, effect, err
}

// Session returns the transaction's from before its BEGIN. A replay must start from that.
func (t *Transcript) Session() sqlite.Session { return t.session }

// Replay runs the transcript on the connection's pages. Unless its client would have seen the same, it returns the shape
// of the statement that is to blame. After an error the connection can't be used.
func (t *Transcript) Replay(r Runner) (culprit uint64, err error) {
	if _, err := r.Conn.Execute(&t.begin, sqlite.NoRows{}); err != nil {
		return 0, err
	}
	// A subquery inside a write may decide otherwise now, as it would have had the transaction come later.
	// But not if rowids are out of order: the highest would then be another's, where SQLite's is one's own.
	order, decidedOtherwise := r.Chance.RowOrder, false
	for _, e := range t.entries {
		if e.cutOff.why != nil && e.cutOff.rows == 0 {
			continue // its client has seen nothing of it
		}
		seen, wrote, _, err := r.play(&take{entry: e, again: true, rows: sqlite.NoRows{}})
		if _, own := errors.AsType[*sqlcall.Error](err); err != nil && !own || r.Conn.Broken() {
			return 0, cmp.Or(err, error(ErrConflict))
		}
		if order.Disorder == 0 && order.rows != nil && order.rows.Lost {
			order.Disorder = sqltext.Shape(e.step.SQL.Text)
		}
		decidedOtherwise = decidedOtherwise || wrote != e.wrote
		switch {
		case order.Mattered(r.Conn):
			return order.Disorder, nil
		case seen != e.seen && !fault.Off(fault.Conflicts), !r.Conn.InTransaction():
			return sqltext.Shape(e.step.SQL.Text), nil
		case decidedOtherwise && order.Disorder != 0:
			return order.Disorder, nil
		}
	}
	return 0, nil
}

// An Order follows whether a replay has given a row a lower rowid than another transaction's. The zero Order follows nothing.
type Order struct {
	Disorder uint64        // the shape of the statement that did, if one did
	rows     *sqlite.Order // during the replay, and afterwards if there is disorder
}

// Begin comes before the replay of a concurrent transaction.
func (o *Order) Begin(t *Transcript) { o.rows = &sqlite.Order{Fresh: t.fresh} }

// End follows a replay. The transaction's later statements are followed only if there is disorder.
func (o *Order) End() {
	if o.Disorder == 0 {
		o.rows = nil
	}
}

// Mattered says whether rowids are out of order, and the connection's last statement may have been able to tell.
func (o *Order) Mattered(conn *sqlite.Conn) bool {
	return o.Disorder != 0 && (o.rows.Mattered || conn.Selected().Opaque)
}
