package engine

import (
	"bytes"
	"cmp"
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
		"that counts on it would damage the schema. Send the whole rebuild on one connection, or first send PRAGMA legacy_alter_table=OFF. "+
		"If the client that sent it has gone, send PRAGMA "+txn.ForAllClients+" legacy_alter_table=OFF with the admin token")
)

func errLonePragma(name string) *hrana.Error {
	users := "the statements that need it"
	if name == txn.LegacyAlter.Pragma() {
		users = "the ALTER TABLE that needs it"
	}
	return sqlite.NewError("SQLITE_MISUSE", fmt.Sprintf("PRAGMA %s lasts only as long as its stream, which this request closes before anything has used it. "+
		"Send it in one request or transaction with %s", name, users))
}

func errSharedToken(name string) *hrana.Error {
	return sqlite.NewError("SQLITE_MISUSE", fmt.Sprintf("PRAGMA %s lasts only as long as its stream, and with a tenant's token Paddock can't tell which later "+
		"requests count on it. Send it in one script with the statements that need it, before any BEGIN. "+
		"Or give this tool a token of its own: paddock token create NAME --scope sql. In case the tool carries on, "+
		"the tenant refuses what would do harm without this PRAGMA, until this client, or the admin token in paddock shell, sets it back in a call of its own", name))
}

// setup is what a run knows of the switches that a client may count on beyond its stream.
type setup struct {
	at        txn.Position // of the running statement; 0 in a script
	notes     txn.Notes    // that bind it
	sender    txn.Sender   // that its stream's notes have
	amendment txn.Amendment
	refused   txn.Switch // or several, which its client may count on all the same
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
	if !sets || r.at == 0 || !sqlite.Matters(name) {
		return nil
	}
	s := txn.SwitchOf(name)
	if s == txn.KeysOff && r.open() {
		r.tx.spares = r.session.AskedKeysOff
		return nil
	}
	changed, lone := r.session.Changed(name), r.plan.Lone(r.at, name)
	if changed && lone {
		if err := r.refuseLone(name); err != nil {
			r.session = before
			return err
		}
	}
	switch {
	case s == 0, r.req.ReadOnly:
	case !changed && !before.Changed(name): // it isn't just putting back what its own stream had changed
		r.notes = r.notes.With(txn.Amendment{End: s, ForAll: true})
		// A resend of writes might find the note gone. And a client that follows its stream ends its notes on that one.
		if lone && !r.plan.Writes && (r.req.Party == txn.Operator || !r.followsStream()) {
			r.amendment.End |= s
			r.amendment.ForAll = r.amendment.ForAll || bytes.Contains(sql, []byte(txn.ForAllClients))
		}
	case changed && r.servesTransaction(s):
	case r.sender == 0 && hrana.FromEarlierShell(r.req.Body): // which would never end its note, and needs none
	case r.sender != 0, r.amendment.Add != 0, changed && (lone || r.followsStream()):
		r.noteSwitch(s, changed && (s == txn.KeysOff || !r.plan.Final()))
	}
	return nil
}

// refuseLone says why a switch may not be changed that nothing in its request uses, if it may not.
func (r *run) refuseLone(name string) error {
	s := txn.SwitchOf(name)
	switch {
	case s != txn.KeysOff && r.plan.Final():
		return r.undone(errLonePragma(name))
	case s == 0, r.req.ReadOnly, r.req.Party != txn.TenantTokens, r.followsStream(), r.servesTransaction(s):
		return nil
	case r.plan.Final():
		r.closed = r.closed || !r.plan.Closes() // as in [run.undone]
	}
	// Its client would put it back on another stream, in the very words with which any application connects.
	r.refused |= s
	r.notes = r.notes.With(txn.Amendment{Add: s})
	return errSharedToken(name)
}

// servesTransaction says whether a switch is set for a transaction, which can't lose its stream unnoticed.
func (r *run) servesTransaction(s txn.Switch) bool {
	return s == txn.LegacyAlter && (r.open() || !r.plan.Autocommit())
}

// endNotes has the stream's notes withdrawn, as the work that they were for is over. A client that doesn't keep its stream goes on counting on them.
func (r *run) endNotes() {
	if r.sender.IsKept() {
		r.noteSwitch(txn.KeysOff|txn.LegacyAlter, false)
	}
}

// isWholeDump says whether the running statement ends a request that has turned keys off and made all of the tenant's tables.
// A dump never turns them on again, so its OFF is taken to be for that request. One from an earlier request keeps its note.
func (r *run) isWholeDump() bool {
	return r.dump == dumpHasAll && r.plan.Last(r.at) && r.req.Notes.Of(r.sender) == 0
}

// disconnects says whether an application has closed its connection, which ends its PRAGMAs as in SQLite. A pool's close doesn't mean that.
func (r *run) disconnects() bool { return r.finished && r.closed && r.sender == r.sender.Owned() }

// heedNotes takes on the notes that bind a stream. Its own don't, nor does that of a refusal to another party.
func (r *run) heedNotes(own txn.Sender) {
	others := txn.Amendment{Withdraw: own, Party: txn.TenantTokens}
	if r.req.Party != txn.TenantTokens {
		others.End = txn.KeysOff | txn.LegacyAlter
	}
	r.notes, r.sender = r.req.Notes.With(others), own
}

// noteSwitch has the stream's note of a switch added or withdrawn.
func (r *run) noteSwitch(s txn.Switch, stands bool) {
	a := &r.amendment
	if a.Withdraw == 0 && r.sender != 0 {
		a.Add = r.req.Notes.Of(r.sender)
	}
	if r.sender == 0 {
		r.sender = txn.SenderOf(rand.Uint64())
		if len(r.req.Key) > 0 {
			r.sender = txn.SenderOf(xxh3.Hash(r.req.Key)) // the same in every attempt
		}
		if r.guard.Client().ForgetsTransactions { // that client has no pool
			r.sender = r.sender.Owned()
		} else if r.followsStream() {
			r.sender = r.sender.Kept()
		}
	}
	a.Withdraw, a.By, a.Add = cmp.Or(a.Withdraw, r.sender), r.sender, a.Add&^s
	if stands {
		a.Add |= s
	}
	if a.Add == 0 || r.plan.Closes() {
		a.By, r.sender = 0, 0
	}
}

// amendNotes logs what the request has done to the tenant's notes, so that those outlast a sleep or a change of writer.
func (r *run) amendNotes() error {
	if r.disconnects() {
		r.endNotes()
	}
	a := r.amendment
	if r.turn == writing {
		a.Withdraw = 0 // see [run.withdrawNotes]
	}
	if err := r.amend(a); err != nil {
		return err
	}
	return r.amend(txn.Amendment{Add: r.refused})
}

// withdrawNotes follows a request's writes. Had those been refused, its client might have sent them again on a new stream.
func (r *run) withdrawNotes() {
	if r.turn == writing && r.amendment.Withdraw != 0 {
		_ = r.amend(r.amendment) // the answer must leave, and a note that stays only refuses
	}
}

func (r *run) amend(a txn.Amendment) error {
	a.Party = r.req.Party
	if r.req.Notes.With(a) == r.req.Notes {
		return nil
	}
	txid, err := r.req.Log.Amend(r.ctx, a, r.turn != noTurn)
	r.txid = max(r.txid, txid)
	r.look()
	return err
}

// followsStream says whether the client asks how the request has left its stream, as those do that mean to go on with it.
// They may lose it all the same, so a switch of theirs needs its note as much as any.
func (r *run) followsStream() bool { return !r.plan.Final() && r.body.AsksAutocommit() }
