package migrate

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// listTable has the steps that a database has taken, for the sake of its copies. Tools that compare
// schemas, such as drizzle-kit, leave tables named libsql_* alone.
const listTable = sqltext.MigrationsTable

const createList = `CREATE TABLE IF NOT EXISTS ` + listTable + `(name TEXT PRIMARY KEY, applied_at TEXT NOT NULL) WITHOUT ROWID`

// A copy's list has two more kinds of row, with names that no step can have.
const (
	unsureRow  = "(perhaps more)" // it may have more than it lists
	beforeMark = "(before "       // it surely has no step of the plan that begins with the one named here
)

func (p *Plan) beforeRow() string { return beforeMark + p.Steps[0].Name + ")" }

// A tenant can put anything into its tables, so only so much of one is read.
const (
	maxRows = 50_000
	maxKey  = 200
)

// A Query runs one statement on a database. Its own failure is a *sqlcall.Error.
type Query func(sql string) ([][]any, error)

// A set has the names of tables, or the rows of a list.
type set map[string]bool

func (s set) sorted() []string { return slices.Sorted(maps.Keys(s)) }

// keys returns the values of an expression. Each tenant that migrates compiles it three times, so it has no subquery.
func (q Query) keys(key, from string) (set, error) {
	values, err := q(fmt.Sprintf(`SELECT substr(CAST(%s AS TEXT), 1, %d) FROM %s LIMIT %d`, key, maxKey, from, maxRows))
	keys := make(set, len(values))
	for _, v := range values {
		text, _ := v[0].(string)
		keys[text] = true
	}
	return keys, err
}

func (q Query) tables() (set, error) {
	return q.keys(`lower(name)`, `sqlite_schema WHERE type = 'table'`)
}

func (q Query) list() (set, error) { return q.keys(`name`, listTable) }

// listed is [Query.list] for a database that may have none.
func (q Query) listed() (set, error) {
	tables, err := q.tables()
	if err != nil || !tables[listTable] {
		return nil, err
	}
	return q.list()
}

const dateNow = `datetime()`

func (q Query) enlist(names []string) error { return q.enlistAt(names, dateNow) }

// enlistAt is given the SQL of the rows' date.
func (q Query) enlistAt(names []string, date string) error {
	if len(names) == 0 {
		return nil
	}
	_, err := q(createList)
	if err == nil { // no name has a quotation mark
		_, err = q(`INSERT OR IGNORE INTO ` + listTable + ` VALUES ('` + strings.Join(names, `', `+date+`), ('`) + `', ` + date + `)`)
	}
	return err
}

// names returns those of the steps that a standing has.
func (p *Plan) names(s Standing) (names []string) {
	for i, step := range p.Steps {
		if s.Has(i) {
			names = append(names, step.Name)
		}
	}
	return names
}

func unlisted(names []string, listed set) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return listed[name] })
}

// during adds to an error of SQL what Paddock was doing, since it is none of the migration's.
func during(what string, err error) error {
	if failure, failed := errors.AsType[*sqlcall.Error](err); failed {
		return &sqlcall.Error{Code: failure.Code, Message: what + ": " + failure.Message}
	}
	return err
}

// Relist adds to the tenant's list what it has and doesn't list, as after its own SQL has removed rows.
func (p *Plan) Relist(q Query, at Progress) error {
	if p.exceededBy(at.Standing) || at.hold == api.HeldAstray { // its steps may have other names
		return nil
	}
	return p.relist(q, at)
}

func (p *Plan) relist(q Query, at Progress) error {
	names := p.marked(p.names(at.Standing))
	if len(names) == 0 {
		return nil
	}
	listed, err := q.listed()
	if err == nil && foreign(listed, p.Group) != "" { // its rows would pass for this group's
		listed = nil
		_, err = q(`DELETE FROM ` + listTable)
	}
	if err != nil {
		return err
	}
	return q.enlist(unlisted(names, listed))
}

// Advance has run take the step after at, and lists it. It fails unless the database then lists all that it has.
func (p *Plan) Advance(q Query, run Run, at Progress) error {
	after := at.reach(at.Level + 1)
	if err := p.relist(q, after); err != nil {
		return during("writing "+listTable, err)
	}
	if err := p.run(&p.Steps[at.Level], q, run); err != nil {
		return err
	}
	listed, err := q.listed()
	if missing := unlisted(p.names(after.Standing), listed); err == nil && len(missing) > 0 {
		err = &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Message: "afterwards " + listTable + " wouldn't list " + missing[0] +
			"; neither a migration nor a trigger may change that table"}
	}
	return err
}
