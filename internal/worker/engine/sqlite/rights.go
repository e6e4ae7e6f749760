package sqlite

import (
	"fmt"
	"slices"
	"strings"

	"paddock/internal/base/rights"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// While SQLite compiles a statement, whoever has sent it, the statement notes which rights it needs. Before each run those
// are compared with [Binding.Rights]. So one prepared statement serves every limited token. See journal/rights.md.

// A use is what a statement does with a table, whose name is folded. With no actions, it changes the schema.
type use struct {
	table    string
	actions  rights.Actions
	replaces bool // it deletes rows that are in the way, perhaps in a trigger, and returns none of them
}

var (
	changesSchema = use{}
	readsAll      = use{table: rights.AnyTable, actions: rights.Read}
)

// ErrNoSchemaRight refuses a definition, or whatever else could get around one.
var ErrNoSchemaRight = NewError("SQLITE_AUTH", "the token lacks the right to change the schema, which CREATE, ALTER, DROP, ANALYZE, REINDEX and VACUUM need, for temporary objects too")

var errConstraintsOff = NewError("SQLITE_AUTH", "the token lacks the right to change the schema, which it needs to write with foreign_keys off, or with ignore_check_constraints or case_sensitive_like on, "+
	"or to turn defer_foreign_keys off inside a transaction")

// refusal returns nil if the rights cover the use.
func (u use) refusal(allowed rights.Rights) error {
	lacking := u.actions &^ allowed.On(u.table)
	switch {
	case u == changesSchema:
		return ErrNoSchemaRight
	case lacking == 0:
		return nil
	case u.table == rights.AnyTable:
		return NewError("SQLITE_AUTH", fmt.Sprintf("the token lacks the right %s on every table, which this statement needs", lacking))
	}
	return NewError("SQLITE_AUTH", fmt.Sprintf("the token lacks the right %s on the table %.255s", lacking, u.table))
}

// Any token may read the schema, which its client's library needs, and use the table-valued functions that only compute.
var (
	schemaTables    = []string{"sqlite_master", "sqlite_temp_master"}
	computingTables = []string{"json_each", "json_tree", "jsonb_each", "jsonb_tree", "generate_series"}
	// rowPragmas report on the rows of tables.
	rowPragmas = []string{"foreign_key_check", "integrity_check", "quick_check"}
)

// useOf returns what an action needs, if it needs anything. One that isn't known here needs every right.
func useOf(action core.Action, name, arg string) (_ use, needs bool) {
	switch action {
	case core.Read, core.Select, core.Recursive, core.Transaction, core.Savepoint: // core.ReadTable says more than the first
		return use{}, false
	case core.Function: // the only one that runs SQL, on any table that it is given
		return readsAll, strings.EqualFold(arg, "rtreecheck")
	}
	switch name = rights.Fold(name); action {
	case core.ReadTable:
		return use{table: name, actions: rights.Read}, !slices.Contains(schemaTables, name)
	case core.ReadFunction:
		if pragma, is := strings.CutPrefix(name, "pragma_"); is {
			return useOf(core.Pragma, pragma, "")
		}
		return readsAll, !slices.Contains(computingTables, name)
	case core.Pragma: // the sandbox lets one write only in a statement that defines
		return readsAll, slices.Contains(rowPragmas, name)
	case core.Insert:
		return use{table: name, actions: rights.Insert}, true
	case core.Update: // SQLite asks so when it declares a virtual table's columns. It lets nobody update those tables
		return use{table: name, actions: rights.Update}, !slices.Contains(schemaTables, name)
	case core.Delete, core.Replace:
		return use{table: name, actions: rights.Delete, replaces: action == core.Replace}, true
	case core.WriteVirtually:
		return use{table: name, actions: rights.Write}, true
	}
	return changesSchema, true
}

// Use refuses at once too, since SQLite may compile a statement again while it runs.
func (h *host) Use(action core.Action, name, arg string) bool {
	s := h.guard.running
	switch {
	case s == nil || h.guard.trusted || h.guard.refreshing:
		return true
	case s.kind == sqltext.Define: // which needs every right, and may name thousands of tables
		return h.on.Rights == rights.Full || (*Conn)(h).fail(ErrNoSchemaRight) == nil
	}
	u, needs := useOf(action, name, arg)
	if !needs {
		return true
	}
	if !slices.Contains(s.uses, u) {
		s.uses = append(slices.Clip(s.uses), u) // its other plans may share them
	}
	return h.on.Rights == rights.Full || (*Conn)(h).fail(u.refusal(h.on.Rights)) == nil
}

// Limited is part of a [textKey], so SQLite compiles a statement again only for a token of the same kind.
func (h *host) Limited() bool { return h.on.Rights != rights.Full && !h.guard.trusted }

// admitUses comes before each run of a statement, which may have been prepared for somebody with more rights.
func (c *Conn) admitUses(s *stmt) error {
	if c.on.Rights == rights.Full {
		return nil
	}
	if s.kind == sqltext.Define {
		return ErrNoSchemaRight
	}
	for _, u := range s.uses {
		if u.actions&rights.Write != 0 && !u.replaces && s.changesRows() && s.width > 0 { // the authorizer doesn't hear of RETURNING's columns
			u.actions |= rights.Read
		}
		if err := u.refusal(c.on.Rights); err != nil {
			return err
		}
	}
	// Turning the deferral off would forget the keys that are broken.
	forgets := s.pragma.name == deferral && c.on.Session.Defers() && c.InTransaction() && !c.db.Boolean(s.pragma.arg)
	const safeguards = core.ChecksKeys | core.IgnoresChecks | core.CaseSensitiveLike // the last bends triggers and checks
	if forgets || s.kind.Writes() && c.db.Switches()&safeguards != core.ChecksKeys {
		return errConstraintsOff
	}
	return nil
}
