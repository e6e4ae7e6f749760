package sqlite

import (
	"strings"

	"github.com/ncruces/go-sqlite3"

	"paddock/internal/base/sqltext"
)

// A guard is what the authorizer knows, and what it has seen.
type guard struct {
	trusted bool  // our own SQL is running
	running *stmt // the tenant's statement that is being prepared or run

	marked   bool // it has done something that isn't on the list in sharing.go
	usedTemp bool // something was created in the temporary database
	hasTemp  bool // and is still there
	deferred bool // defer_foreign_keys may be on
}

var (
	errAttach = NewError("SQLITE_AUTH", "ATTACH and VACUUM INTO are not allowed: a tenant has one database. To copy it, export or fork it")
	errPragma = NewError("SQLITE_AUTH", "this PRAGMA is not allowed here")
)

// authorize is asked about each part of each statement that SQLite prepares, its own included.
func (c *Conn) authorize(action sqlite3.AuthorizerActionCode, name, arg, database, _ string) sqlite3.AuthorizerReturnCode {
	s := c.guard.running
	switch {
	case c.guard.trusted:
		return sqlite3.AUTH_OK
	case s == nil:
		return sqlite3.AUTH_DENY
	}
	c.guard.marked = c.guard.marked || !sharedAction(action, name, database)
	switch action {
	case sqlite3.AUTH_ATTACH:
		if !s.vacuums || name != "" { // plain VACUUM attaches a scratch file
			_ = c.fail(errAttach)
			return sqlite3.AUTH_DENY
		}
	case sqlite3.AUTH_READ:
		s.checks = s.checks || checksIntegrity(name, "pragma_")
	case sqlite3.AUTH_PRAGMA:
		s.checks = s.checks || checksIntegrity(name, "")
		p := pragma{strings.ToLower(name), arg}
		verdict := c.authorizePragma(s, p, database)
		c.guard.marked = c.guard.marked || verdict == sqlite3.AUTH_OK && !sharedPragma(p)
		return verdict
	case sqlite3.AUTH_CREATE_VTABLE:
		s.virtualTable = name
	case sqlite3.AUTH_INSERT:
		c.guard.usedTemp = c.guard.usedTemp || database == "temp"
	}
	return sqlite3.AUTH_OK
}

// authorizePragma lets through only what changes no setting. Many PRAGMAs act as soon as they are
// prepared, so the rest are ignored here and carried out by execute.
func (c *Conn) authorizePragma(s *stmt, p pragma, database string) sqlite3.AuthorizerReturnCode {
	class, own := pragmaClasses[p.name], p.name == s.ownPragma
	sets := p.arg != "" || own && s.ownArgument
	writes := class == maintains || class == headerField && sets
	switch {
	case class == forbidden,
		writes && (!own || s.kind != sqltext.Define || strings.EqualFold(database, "temp")):
		_ = c.fail(errPragma)
		return sqlite3.AUTH_DENY
	case p.name == "defer_foreign_keys":
		c.guard.deferred = true
		return sqlite3.AUTH_OK
	case p.name == "data_version" && c.extended && !own: // FTS5 asks
		return sqlite3.AUTH_OK
	case p.name == "optimize" && !optimizesAll(p.arg):
		s.pragma = p
		return sqlite3.AUTH_IGNORE
	case class == inspects, class == maintains, class == headerField,
		!sets && (class == tunes || class == tunesAndEchoes || p.switchIndex() >= 0):
		return sqlite3.AUTH_OK
	}
	if s.kind == sqltext.Pragma {
		s.pragma = p
	}
	return sqlite3.AUTH_IGNORE
}

// checkTemp finds out whether any temporary table, view or trigger is left.
func (c *Conn) checkTemp() error {
	c.guard.hasTemp = false
	return c.query(`SELECT 1 FROM temp.sqlite_schema WHERE name NOT LIKE 'sqlite\_%' ESCAPE '\' LIMIT 1`,
		func(*sqlite3.Stmt) { c.guard.hasTemp = true })
}
