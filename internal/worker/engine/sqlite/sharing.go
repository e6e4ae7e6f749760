package sqlite

import (
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// This file is the list of what a connection may do and still serve another stream. Anything else
// marks it, and a marked connection is closed when its stream lets go of it.
//
//   - Queries, changes of rows and transaction control. They may call any function,
//     and use the main database's tables and sharedTables.
//   - The PRAGMAs in sharedPragmas, and those that never reach SQLite.
//   - Setting a switch, which the next stream sets for itself. No statement outlasts that.
//   - Using a virtual table, unless that changes its settings. It is gone before another database is attached.
//   - Parsing a schema. If that names a collation which doesn't exist, it must be the last one.
//
// In case something slips past that list, SQLite's own switches are compared with our notes whenever a statement
// is kept, and whenever the connection returns to the pool.

// sharedTables are the table-valued functions that SQLite registers when they are first used. Each
// connection uses them as it opens, so that PRAGMA module_list doesn't tell who else has. The
// prefix keeps a tenant's tables of these names out of the way.
const sharedTables = `temp.json_each, temp.json_tree, temp.jsonb_each, temp.jsonb_tree`

// sharedPragmas read the schema or the file.
var sharedPragmas = strings.Fields(`application_id data_version foreign_key_list freelist_count
	index_info index_list index_xinfo page_count table_info table_xinfo user_version`)

// sharedKind says whether a statement may be on the list.
func sharedKind(kind sqltext.Kind) bool { return kind != sqltext.Define && kind != sqltext.Explain }

// marked says whether c has done anything that isn't on the list. Naming a PRAGMA's table registers a
// module, even where the authorizer never hears of it.
func (c *Conn) marked() bool { return c.guard.marked || c.db.Modules() != c.modules }

// sharedAction says whether a part of a statement is on the list.
func sharedAction(action core.Action, name, database string) bool {
	if strings.EqualFold(database, "temp") {
		return false
	}
	switch action {
	case core.Read:
		return !strings.HasPrefix(strings.ToLower(name), "sqlite_temp_")
	case core.Select, core.Recursive, core.Function,
		core.Insert, core.Update, core.Delete,
		core.Transaction, core.Savepoint,
		core.Pragma: // sharedPragma judges those that get through
		return true
	}
	return false
}

// sharedPragma says whether a PRAGMA that reaches SQLite is on the list. Tuning and switches get
// that far only to be read.
func sharedPragma(p pragma) bool {
	class := pragmaClasses[p.name]
	return class == tunes || class == tunesAndEchoes || p.switchIndex() >= 0 || slices.Contains(sharedPragmas, p.name)
}

// scrub ends the transaction that c's stream left open, and says whether c is then fit for any other.
func (c *Conn) scrub() bool {
	if c.broken || c.marked() || c.guard.tuned || c.Writing() || c.extended && !c.schema.virtual || c.Memory() > maxIdleConnBytes {
		return false
	}
	if c.InTransaction() && c.safely(func() error { return c.exec(`ROLLBACK`) }) != nil {
		return false
	}
	return !c.Reading() && c.asNoted()
}
