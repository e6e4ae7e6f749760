package sqlite

import (
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite/core"
)

// A guard is what the authorizer knows, and what it has seen.
type guard struct {
	trusted    bool      // our own SQL is running
	refreshing bool      // see [Conn.refreshVirtualTables], whose queries are in the sandbox, but need no right
	running    *stmt     // the tenant's statement that is being prepared or run
	selected   Selection // of the last one that ran

	marked           bool // it has done something that isn't on the list in sharing.go
	usedTemp         bool // something was created in the temporary database
	hasTemp          bool // the temporary database isn't empty, or wasn't at some time in the open transaction
	tuned            bool // FTS5 has taken a setting, which it keeps even after a rollback
	tookRow          bool // see [Conn.TookSchemaRow]
	editedStatistics bool // see [Conn.EditedStatistics]
	ownsFixes        bool // the open transaction may change [FixTables], as when it has made every table

	declared alter.NameSet   // a dump's virtual tables, which sqlite_schema may have though SQLite doesn't see them yet
	dumped   map[string]bool // see [Conn.JudgeLater]
}

var (
	errAttach = NewError("SQLITE_AUTH", "ATTACH and VACUUM INTO are not allowed: a tenant has one database. To copy it, export or fork it")
	errPragma = NewError("SQLITE_AUTH", "this PRAGMA is not allowed here")
)

// Authorize is asked about each part of each statement that SQLite prepares, its own included.
func (h *host) Authorize(action core.Action, name, arg, database string) core.Verdict {
	c := (*Conn)(h)
	s := c.guard.running
	switch {
	case c.guard.trusted:
		return core.Allow
	case s == nil:
		return core.Deny
	}
	c.guard.marked = c.guard.marked || !sharedAction(action, name, database)
	if !c.authorizeFixes(s, action, name, arg, database) {
		return core.Deny
	}
	s.editsStatistics = s.editsStatistics || editsStatistics(action, name)
	switch action {
	case core.Attach:
		if !s.vacuums || name != "" { // plain VACUUM attaches a scratch file
			_ = c.fail(errAttach)
			return core.Deny
		}
	case core.Read:
		s.checks = s.checks || checksIntegrity(name, "pragma_")
	case core.Pragma:
		s.checks = s.checks || checksIntegrity(name, "")
		p := pragma{strings.ToLower(strings.Clone(name)), strings.Clone(arg)}
		verdict := c.authorizePragma(s, p, database)
		c.guard.marked = c.guard.marked || verdict == core.Allow && !sharedPragma(p)
		if c.guard.marked && !c.whole && s.Stmt != nil { // a virtual table's own, and too late for parseWhole
			_ = c.fail(errPragma)
			return core.Deny
		}
		return verdict
	case core.CreateVirtualTable:
		s.virtualTable = strings.Clone(name)
	case core.Insert:
		// FTS5 prepares its own statements while the tenant's runs.
		c.guard.tuned = c.guard.tuned || c.extended && s.Stmt != nil && strings.HasSuffix(name, "_config")
		c.guard.usedTemp = c.guard.usedTemp || database == "temp"
	}
	return core.Allow
}

func (h *host) Selects(opaque bool) {
	if s := h.guard.running; s != nil && !h.guard.trusted {
		s.selects = Selection{Any: true, Opaque: s.selects.Opaque || opaque}
	}
}

// authorizePragma lets through only what changes no setting. Many PRAGMAs act as soon as they are
// prepared, so the rest are ignored here and carried out by execute.
func (c *Conn) authorizePragma(s *stmt, p pragma, database string) core.Verdict {
	class, own := pragmaClasses[p.name], p.name == s.ownPragma
	sets := p.arg != "" || own && s.ownArgument
	writes := class == maintains || class == headerField && sets
	switch {
	case class == forbidden,
		writes && (!own || s.kind != sqltext.Define || strings.EqualFold(database, "temp")):
		_ = c.fail(errPragma)
		return core.Deny
	case p.name == "data_version" && c.extended && !own: // FTS5 asks
		return core.Allow
	case p.name == "optimize" && !optimizesAll(p.arg):
		s.pragma = p
		return core.Ignore
	case class == inspects, class == maintains, class == headerField,
		!sets && (class == tunes || class == tunesAndEchoes || p.switchIndex() >= 0):
		return core.Allow
	}
	if s.kind == sqltext.Pragma {
		s.pragma = p
	}
	return core.Ignore
}

// checkTemp finds out whether any temporary table, view or trigger is left.
func (c *Conn) checkTemp() error {
	found, err := c.query(`SELECT 1 FROM temp.sqlite_schema WHERE name NOT LIKE 'sqlite\_%' ESCAPE '\' LIMIT 1`)
	c.guard.hasTemp = len(found) > 0 || c.guard.hasTemp && c.InTransaction()
	return err
}
