package engine

import (
	"bytes"
	"errors"
	"fmt"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

// Most clients replace a stream without telling their application, and a switch such as foreign_keys goes with it.
// So a request must put back any switch that it changes, unless:
//
//   - its client declares that it never replaces the stream;
//   - it leaves a transaction open, whose stream can't be lost unnoticed. That doesn't do for foreign_keys, which can't be put back there;
//   - the switch is foreign_keys, and the token can't cascade: a read-only one, or a schema tool's.

var (
	errKeysLeftOff = sqlite.NewError("SQLITE_MISUSE", "PRAGMA foreign_keys=OFF might be gone by your next call, so neither it nor the rest of this request was run. "+
		"Send it in one script with the statements that need it, before any BEGIN, and end that script with PRAGMA foreign_keys=ON. "+
		"A schema tool needs a token of its own, from `paddock tenant token TENANT --rebuild`")
	errToolCascades = sqlite.KeyActionError("and the token is a schema tool's, which may have turned foreign keys off. " +
		"If the rows should change, send PRAGMA foreign_keys=ON in one script with this statement, before any BEGIN. Give an application an ordinary token")
	errNotedKeys = sqlite.KeyActionError("and the tenant remembers a PRAGMA foreign_keys=OFF from before Paddock's upgrade. " +
		clearingAdvice("foreign_keys=ON"))
	errNotedLegacy = sqlite.NewError("SQLITE_MISUSE", "the tenant remembers a PRAGMA legacy_alter_table=ON from before Paddock's upgrade, which this stream lacks, "+
		"and a rebuild that counts on it would damage the schema. "+clearingAdvice("legacy_alter_table=OFF"))
)

func clearingAdvice(setting string) string {
	return fmt.Sprintf("Once the client that sent it has stopped, send PRAGMA %s %s by itself with the admin token", txn.ForAllClients, setting)
}

func errSwitchLeft(name string) *hrana.Error {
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
func (r *run) noted(s txn.Switch) bool {
	return r.req.Noted&^r.switches.stated&s != 0 && !r.session.Changed(s.Pragma())
}

// rebuilding says whether the request is a schema tool's, which may have turned foreign keys off on another stream.
func (r *run) rebuilding() bool { return r.req.Rebuilds && r.switches.stated&txn.KeysOff == 0 }

// refuseForSwitch says why a statement may not run for want of a switch.
func (r *run) refuseForSwitch(kind sqltext.Kind, sql []byte) error {
	switch {
	case r.switches.refusal != nil && !cleansUp(kind, sql):
		return r.switches.refusal
	case kind == sqltext.Define && r.noted(txn.LegacyAlter):
		if sql = sqltext.First(sql); alter.IsDrop(sql) || sqltext.Starts(sql, "alter", "table") {
			return errNotedLegacy
		}
	}
	return nil
}

// cleansUp says whether a statement may run behind a refusal. Clients send these whatever has failed, and some don't expect their errors.
func cleansUp(kind sqltext.Kind, sql []byte) bool {
	name, _ := sqltext.PragmaOf(sqltext.First(sql))
	return kind == sqltext.Rollback || kind == sqltext.Pragma && sqlite.IsSwitch(name)
}

// explainCascade has the refusal of a cascade name its cause.
func (r *run) explainCascade(err error) error {
	switch {
	case !errors.Is(err, sqlite.ErrKeyAction), r.tx.spares:
	case r.rebuilding():
		return errToolCascades
	case r.noted(txn.KeysOff):
		return errNotedKeys
	}
	return err
}

// judgePragma follows a PRAGMA that has succeeded. Only SQLite reads its argument right, so one that has to fail is taken back here.
func (r *run) judgePragma(sql []byte, before sqlite.Session) error {
	name, sets := sqltext.PragmaOf(sqltext.First(sql))
	if !sets || r.at == 0 || !sqlite.Matters(name) {
		return nil
	}
	s, changed, mayLast := txn.SwitchOf(name), r.session.Changed(name), !r.plan.Autocommit()
	if s == txn.KeysOff {
		changed, mayLast = changed && r.session.AskedKeysOff, r.req.Rebuilds || r.req.ReadOnly
	}
	if changed && !mayLast && !r.body.Pinned && r.plan.LastWord(r.at, name) {
		// If a close may follow, the stream ends all the same, so that nothing runs which was sent behind the request.
		r.session, r.switches.refusal, r.closed = before, errSwitchLeft(name), r.closed || r.plan.Final() && !r.plan.Closes()
		return r.switches.refusal
	}
	switch {
	case s == txn.KeysOff && r.open(): // where it does nothing
		r.tx.spares = r.session.AskedKeysOff
	case changed:
		r.switches.stated &^= s
	default:
		r.switches.stated |= s
		if r.req.Operator && bytes.Contains(sql, []byte(txn.ForAllClients)) {
			r.switches.cleared |= s
		}
	}
	return nil
}

// clearNotes does as the operator has asked. A request in the write turn clears none, since a resend of its writes would find them gone.
func (r *run) clearNotes() error {
	if r.switches.cleared == 0 || r.turn != noTurn {
		return nil
	}
	txid, err := r.req.Log.ClearNotes(r.ctx, r.switches.cleared)
	r.txid = max(r.txid, txid)
	r.look()
	return err
}
