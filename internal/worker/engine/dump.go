package engine

import (
	"bytes"

	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

var errDump = sqlite.NewError("SQLITE_CONSTRAINT", "this is a dump with tables of its own, and the tenant has taken migrations that its rows may lack, "+
	"so its transaction was rolled back: make a new tenant of it with `paddock tenant import NAME DUMP`. "+
	"If the rows need no migration, leave out the first PRAGMA")

// A dumpStage is how much a request, or a transaction, has shown of a dump.
type dumpStage uint8

const (
	noDump dumpStage = iota
	dumpOpened
	dumpHasTable
	dumpHasAll // it has made every table of the tenant. An older release takes this for dumpOpened
)

// followDump notes the stage. It keeps the rows of a dump out of a tenant that has taken migrations, since they would never take those.
func (x *executor) followDump(kind sqltext.Kind, sql []byte) error {
	if kind == sqltext.Insert && !x.req.Migrated && x.db.pages.Size() == 0 && sqltext.IsQuotedDumpRow(sql) {
		x.db.dumped.Store(true)
	}
	if x.dump == noDump && kind != sqltext.Begin && kind != sqltext.Pragma {
		return nil
	}
	sql = bytes.TrimRight(sqltext.TrimStart(sql), "; \t\r\n")
	switch row := kind == sqltext.Insert && sqltext.IsDumpRow(sql); {
	case string(sql) == sqltext.DumpDeferral && x.req.Migrated && x.plan.Final() && x.plan.Last(x.at):
		return x.undone(errDump) // the rest would come on other streams, where nothing tells it from an application's SQL
	case string(sql) == sqltext.DumpDeferral, string(sql) == sqltext.DumpBegin && !x.vars.ChecksKeys():
		x.dump, x.early = dumpOpened, nil
	case bytes.HasPrefix(sql, []byte(sqltext.DumpTable)):
		x.dump = max(x.dump, dumpHasTable)
	case row && x.dump >= dumpHasTable && x.req.Migrated:
		x.dump = noDump
		x.loseTransaction(txn.ByDump) // so that a client that goes on after errors loads no later row
		return errDump
	case !row && !sqltext.IsDumpChore(sql) && kind != sqltext.Define && kind != sqltext.Pragma && kind != sqltext.Begin && kind != sqltext.BeginWrite:
		x.dump = noDump
	}
	return nil
}

// restoresSchema says whether a statement that defines something is part of a dump, whose schema may have had strings in
// double quotes. Scripts that rebuild a table open just as dumps do. But a dump is a whole database, and alters nothing.
func (x *executor) restoresSchema(sql []byte) (bool, error) {
	switch sql = sqltext.First(sql); {
	case x.dump != noDump && x.lenient:
		return true, nil
	case x.dump == noDump || x.migrating || !sqltext.Starts(sql, "create"):
		return false, nil
	case x.dump == dumpHasAll:
		return true, nil
	}
	if has, err := x.conn.HasTables(); has || err != nil {
		return false, err
	}
	x.dump = dumpHasAll
	x.db.dumped.Store(true)
	return true, nil
}

// SawDump says whether a dump has begun to fill the database while it had no tables, since it was opened.
func (d *Database) SawDump() bool { return d.dumped.Load() }

// doubtDump follows whatever may have brought the tenant tables that aren't the dump's.
func (s *session) doubtDump() { s.dump = min(s.dump, dumpHasTable) }
