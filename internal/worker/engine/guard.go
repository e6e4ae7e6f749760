package engine

import (
	"bytes"
	"fmt"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

// A guard is the [policy] for a client's request. It refuses what the client would get wrong, or would count on in vain.
//
// A request fails where its own close would undo what it sets up: see [txn.Setup].
// And most clients replace a stream without telling their application, and a switch such as foreign_keys goes with it.
// So a request must put back any switch that it changes, unless:
//
//   - its client declares that it never replaces the stream;
//   - it leaves a transaction open, whose stream can't be lost unnoticed. That doesn't do for foreign_keys, which can't be put back there;
//   - the switch is foreign_keys, and the token can't cascade: a read-only one, or a schema tool's.
type guard struct {
	x        *executor
	stock    stock.Guard
	pinned   bool // see [sqlcall.Options]
	switches switches
}

var (
	errUnended = sqlite.NewError("SQLITE_MISUSE", "this request begins a transaction and then closes its stream, which would roll that back, "+
		"so nothing from its BEGIN on was run. Use your client's transaction() or batch(). If it is a script: is its COMMIT missing?")
	errLoneTemp = sqlite.NewError("SQLITE_MISUSE", "this request makes a temporary table, view or trigger and then closes its stream, which would drop it. "+
		"Send the statements that use it in the same request or transaction")
	errKeysLeftOff = sqlite.NewError("SQLITE_MISUSE", "PRAGMA foreign_keys=OFF might be gone by your next call, so neither it nor the rest of this request was run. "+
		"Send it in one script with the statements that need it, before any BEGIN, and end that script with PRAGMA foreign_keys=ON. "+
		"A schema tool needs a token of its own, from `paddock tenant token TENANT --rebuild`")
	errToolCascades = sqlite.KeyActionError("and the token is a schema tool's, which may have turned foreign keys off. " +
		"If the rows should change, send PRAGMA foreign_keys=ON in one script with this statement, before any BEGIN. Give an application an ordinary token")
	errNotedKeys = sqlite.KeyActionError("and the tenant remembers a PRAGMA foreign_keys=OFF from before Paddock's upgrade. " +
		clearingAdvice("foreign_keys=ON"))
	errLegacyRename = sqlite.NewError("SQLITE_MISUSE", "under legacy_alter_table, foreign keys follow a renamed table only while they are on, "+
		"and an earlier call may have turned them off. Send PRAGMA foreign_keys=OFF or ON in one script with this statement, before any BEGIN")
	errNotedLegacy = sqlite.NewError("SQLITE_MISUSE", "the tenant remembers a PRAGMA legacy_alter_table=ON from before Paddock's upgrade, which this stream lacks, "+
		"and a rebuild that counts on it would damage the schema. "+clearingAdvice("legacy_alter_table=OFF"))
)

func clearingAdvice(setting string) string {
	return fmt.Sprintf("Once the client that sent it has stopped, send PRAGMA %s %s by itself with the admin token", txn.ForAllClients, setting)
}

func errSwitchLeft(name string) *sqlcall.Error {
	if name == txn.KeysOff.Pragma() {
		return errKeysLeftOff
	}
	return sqlite.NewError("SQLITE_MISUSE", fmt.Sprintf("PRAGMA %s might be gone by your next call, so neither it nor the rest of this request was run. "+
		"Send it in one script or batch with the statements that need it, and set it back at the end. Or send it inside a transaction", name))
}

// switches is what a request has done about them so far.
type switches struct {
	refusal error      // of a PRAGMA, on which the rest of the request may count
	stated  txn.Switch // it has set these itself, and so counts on no earlier request's
	cleared txn.Switch // the operator has asked to clear the notes of these
}

// noted says whether the tenant has a note of a switch on which the request may count, though its stream lacks it.
func (g *guard) noted(s txn.Switch) bool {
	return g.x.req.Noted&^g.switches.stated&s != 0 && !g.x.vars.Changed(s.Pragma())
}

// keepsChildren says whether the request is a schema tool's, which may have turned foreign keys off on another stream.
func (g *guard) keepsChildren() bool { return g.x.req.Rebuilds && g.switches.stated&txn.KeysOff == 0 }

func (g *guard) quotesStrings() bool { return g.x.limits.QuotedStrings }

func (g *guard) refuse(kind sqltext.Kind, step *sqlcall.Step) error {
	sql, plan := step.SQL.Text, &g.x.plan
	if err := g.stock.Check(stock.Statement{SQL: sql, Positional: len(step.Args), Opens: txn.Opens(kind) && !plan.Autocommit()}); err != nil {
		return err
	}
	switch {
	case plan.Unended(g.x.at):
		return g.x.undone(errUnended)
	case kind == sqltext.Define && plan.Final() && plan.Last(g.x.at) && sqltext.CreatesTemp(sql):
		return g.x.undone(errLoneTemp)
	case g.switches.refusal != nil && !cleansUp(kind, sql):
		return g.switches.refusal
	case kind == sqltext.Define && g.noted(txn.LegacyAlter):
		if alter.IsDrop(sql) || sqltext.Starts(sql, "alter", "table") {
			return errNotedLegacy
		}
	case kind == sqltext.Define && g.x.vars.Changed(txn.LegacyAlter.Pragma()) && g.x.vars.ChecksKeys() && (g.keepsChildren() || g.noted(txn.KeysOff)):
		if sqltext.Starts(sql, "alter", "table") && sqltext.NewName(sql) != "" {
			return errLegacyRename
		}
	}
	return nil
}

// cleansUp says whether a statement may run behind a refusal. Clients send these whatever has failed, and some don't expect their errors.
func cleansUp(kind sqltext.Kind, sql []byte) bool {
	name, _ := sqltext.PragmaOf(sql)
	return kind == sqltext.Rollback || kind == sqltext.Pragma && sqlite.IsSwitch(name)
}

func (g *guard) cascadeError(kind sqltext.Kind) error {
	switch {
	case g.x.tx.spares:
		return sqlite.ErrKeyAction
	case g.keepsChildren():
		return errToolCascades
	case g.noted(txn.KeysOff):
		return errNotedKeys
	}
	return g.stock.CascadeError(kind)
}

// changes says whether the PRAGMA of this name, which has left such a session, has asked for other than its default and got it.
func changes(after *sqlite.Session, name string) bool {
	return after.Changed(name) && (txn.SwitchOf(name) != txn.KeysOff || after.AskedKeysOff)
}

func (g *guard) judgePragma(sql []byte) error {
	name, sets := sqltext.PragmaOf(sql)
	mayLast := !g.x.plan.Autocommit()
	if txn.SwitchOf(name) == txn.KeysOff {
		mayLast = g.x.req.Rebuilds || g.x.req.ReadOnly
	}
	if !sets || !sqlite.Matters(name) || mayLast || g.pinned || !g.x.plan.LastWord(g.x.at, name) {
		return nil
	}
	after, err := g.x.conn.SessionAfter(sql) // only SQLite reads its argument right
	if err != nil || !changes(&after, name) {
		return err
	}
	// If a close may follow, the stream ends all the same, so that nothing runs which was sent behind the request.
	g.switches.refusal, g.x.closed = errSwitchLeft(name), g.x.closed || g.x.plan.Final() && !g.x.plan.Closes()
	return g.switches.refusal
}

func (g *guard) notePragma(sql []byte) {
	name, sets := sqltext.PragmaOf(sql)
	if !sets || !sqlite.Matters(name) {
		return
	}
	s := txn.SwitchOf(name)
	switch {
	case s == txn.KeysOff && g.x.open(): // where it does nothing
		g.x.tx.spares = g.x.vars.AskedKeysOff
	case changes(&g.x.vars, name):
		g.switches.stated &^= s
	default:
		g.switches.stated |= s
		if g.x.req.Operator && bytes.Contains(sql, []byte(txn.ForAllClients)) {
			g.switches.cleared |= s
		}
	}
}

// clearNotes does as the operator has asked. A request in the write turn clears none, since a resend of its writes would find them gone.
func (g *guard) clearNotes() error {
	if g.switches.cleared == 0 || g.x.turn != noTurn {
		return nil
	}
	txid, err := g.x.req.Log.ClearNotes(g.x.ctx, g.switches.cleared)
	g.x.txid = max(g.x.txid, txid)
	g.x.look()
	return err
}
