package sqlite

import (
	"strings"

	"paddock/internal/worker/engine/sqlite/core"
)

// FixTable has the keys of the fixes that a database has had. Without its key a fix would apply again, and with a false one
// never. So under [Binding.GuardsFixes], only the transaction that creates the table may change it, as a dump's does.
const FixTable = "libsql_fixes"

var errFixTable = NewError("SQLITE_AUTH", "the table "+FixTable+" keeps each fix from applying twice, so only the admin token can change or drop it. "+
	"Have your tools leave it out")

// A fixUse is what a statement does to [FixTable].
type fixUse struct{ creates, changes bool }

// authorizeFixes notes a part of s, and says whether it is allowed.
func (c *Conn) authorizeFixes(s *stmt, action core.Action, name, arg, database string) bool {
	switch action {
	case core.Insert, core.Update, core.Delete, core.CreateTable, core.DropTable:
	case core.CreateIndex, core.CreateTrigger:
		name = arg
	case core.AlterTable:
		name, database = arg, name
	default:
		return true
	}
	if !strings.EqualFold(name, FixTable) || database != "main" {
		return true
	}
	s.fixes.creates = s.fixes.creates || action == core.CreateTable
	s.fixes.changes = !s.fixes.creates // or it is the index of the table's own key
	return c.fail(c.mayChangeFixes(s)) == nil
}

func (c *Conn) mayChangeFixes(s *stmt) error {
	if s.fixes.changes && c.on.GuardsFixes && !c.guard.madeFixes {
		return errFixTable
	}
	return nil
}

// admitFixes comes before each run of a statement, which may have been prepared for somebody with more rights.
func (c *Conn) admitFixes(s *stmt) error {
	if !s.fixes.creates {
		return c.mayChangeFixes(s)
	}
	found, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE name = '` + FixTable + `' COLLATE NOCASE`)
	c.guard.madeFixes = c.guard.madeFixes || len(found) == 0 && err == nil
	return err
}
