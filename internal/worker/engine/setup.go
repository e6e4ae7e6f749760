package engine

import (
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

// A request fails where its own close would undo what it sets up: see [txn.Setup]. If that can't be known, or tools
// depend on its success, the tenant keeps a note instead: see [txn.Notes].

var (
	errUnended = sqlite.NewError("SQLITE_MISUSE", "this request begins a transaction and then closes its stream, which would roll that back, "+
		"so nothing from its BEGIN on was run. Use your client's transaction() or batch(). If it is a script: is its COMMIT missing?")
	errLoneTemp = sqlite.NewError("SQLITE_MISUSE", "this request makes a temporary table, view or trigger and then closes its stream, which would drop it. "+
		"Send the statements that use it in the same request or transaction")
	errLegacyExpected = sqlite.NewError("SQLITE_MISUSE", "PRAGMA legacy_alter_table=ON was sent by itself, so this stream lacks it, and a rebuild "+
		"that counts on it would damage the schema. Send the whole rebuild on one connection, or first send PRAGMA legacy_alter_table=OFF")
)

func errLonePragma(name string) *hrana.Error {
	users := "the statements that need it"
	if name == txn.LegacyAlter.Pragma() {
		users = "the ALTER TABLE that needs it"
	}
	return sqlite.NewError("SQLITE_MISUSE", fmt.Sprintf("PRAGMA %s lasts only as long as its stream, which this request closes before anything has used it. "+
		"Send it in one request or transaction with %s", name, users))
}

// setup is what a run knows of lone switches.
type setup struct {
	at        txn.Position // of the running statement; 0 in a script
	notes     txn.Notes    // that bind it
	sender    txn.Sender   // that its stream's notes have
	amendment txn.Amendment
}

// refuseSetup says why the running statement may not run, if its request would undo it, or a note speaks against it.
func (r *run) refuseSetup(kind sqltext.Kind, sql []byte) error {
	switch {
	case r.plan.Unended(r.at):
		return r.undone(errUnended)
	case kind != sqltext.Define:
		return nil
	case r.plan.Final() && r.plan.Last(r.at) && sqltext.CreatesTemp(sql):
		return r.undone(errLoneTemp)
	case r.lacks(txn.LegacyAlter):
		if sql = sqltext.First(sql); alter.IsDrop(sql) || sqltext.Starts(sql, "alter", "table") {
			return errLegacyExpected
		}
	}
	return nil
}

// undone returns the error for a statement that a close would undo. If that close was only supposed, the stream ends all
// the same, so that nothing runs which was sent behind the statement and counts on it.
func (r *run) undone(why *hrana.Error) error {
	if r.plan.Closes() {
		return why
	}
	r.closed = true
	return sqlite.NewError(why.Code, why.Message+" (Over WebSocket, a stream's first request is judged as if the stream closed after it. "+
		"If you keep your stream or connection, open a new one, and begin it with another statement, such as SELECT 1.)")
}

// lacks says whether the statement's sender may count on a switch that its stream doesn't have.
func (r *run) lacks(s txn.Switch) bool { return r.notes.Has(s) && !r.session.Changed(s.Pragma()) }

// judgePragma follows a PRAGMA that has succeeded. Only SQLite reads its argument right, so one that has to fail is taken back here.
func (r *run) judgePragma(sql []byte, before sqlite.Session) error {
	name, sets := sqltext.PragmaOf(sqltext.First(sql))
	if !sets || r.at == 0 || !sqlite.Matters(name) || name == txn.KeysOff.Pragma() && r.open() {
		return nil
	}
	changed, lone := r.session.Changed(name), r.plan.Lone(r.at, name)
	if changed && lone && r.plan.Final() && name != txn.KeysOff.Pragma() {
		r.session = before
		return r.undone(errLonePragma(name))
	}
	for _, s := range []txn.Switch{txn.KeysOff, txn.LegacyAlter} {
		switch {
		case s.Pragma() != name:
		case changed && lone:
			r.amendment.Add |= s
		case !changed && !before.Changed(name): // it isn't just putting back what its own stream had changed
			r.notes = r.notes.With(txn.Amendment{End: s})
			if lone && !r.plan.Writes { // or a resend of those might find the note gone
				r.amendment.End |= s
			}
		}
	}
	return nil
}

// amendNotes logs what the request has done to the tenant's notes, so that those outlast a sleep or a change of writer.
func (r *run) amendNotes() error {
	a := r.amendment
	a.Party = r.req.Party
	if r.plan.Runs() {
		a.Withdraw, r.sender = r.sender, 0
	}
	if a.Empty() || r.req.ReadOnly {
		return nil
	}
	switch {
	case r.finished:
	case r.keepsStream():
		a.Add = 0
		if a.Party != txn.Operator { // such a client leaves no note, so any that stands is another's
			a.End = 0
		}
	case a.Add != 0:
		a.By = txn.SenderOf(rand.Uint64())
		if len(r.req.Key) > 0 {
			a.By = txn.SenderOf(xxh3.Hash(r.req.Key)) // the same in every attempt
		}
		r.sender = a.By
	}
	if r.req.Notes.With(a) == r.req.Notes {
		return nil
	}
	txid, err := r.req.Log.Amend(r.ctx, a, r.turn != noTurn)
	r.txid = max(r.txid, txid)
	r.look()
	return err
}

// keepsStream says whether the client is sure to go on with the stream. A pool of libsql-client-go isn't: it sends a bare statement,
// and later a close that races with the next one. Clients that keep their streams ask how each statement has left them.
func (r *run) keepsStream() bool {
	return r.state.Inside() || r.req.Cursor || r.body.Requests[len(r.body.Requests)-1].Type == hrana.GetAutocommit
}
