package migrate

import (
	"slices"

	"paddock/internal/base/hrana"
)

// A Script runs SQL on one tenant. All that it changes is kept or dropped together.
type Script interface {
	Exec(sql string) error
	Query(sql string, args ...any) ([][]any, error)
}

// listTable has the steps that a database has taken. Tools that compare schemas, such as drizzle-kit,
// leave tables named libsql_* alone.
const listTable = "libsql_migrations"

// names returns the set of a query's first values.
func names(s Script, sql string) (map[any]bool, error) {
	rows, err := s.Query(sql)
	set := make(map[any]bool, len(rows))
	for _, row := range rows {
		set[row[0]] = true
	}
	return set, err
}

// readList returns the database's tables that may list migrations, and the steps in its own list.
func readList(s Script) (tables, listed map[any]bool, err error) {
	tables, err = names(s, `SELECT lower(name) FROM sqlite_schema WHERE type = 'table'`)
	if err == nil && tables[listTable] {
		listed, err = names(s, `SELECT CAST(name AS TEXT) FROM `+listTable)
	}
	return tables, listed, err
}

// unlisted returns those of the plan's first steps that aren't listed.
func (p *Plan) unlisted(level int, listed map[any]bool) []Step {
	return slices.DeleteFunc(slices.Clone(p.Steps[:min(level, len(p.Steps))]), func(step Step) bool { return listed[step.Name] })
}

// Locate returns the tenant's progress, raised by what its database shows. It lists there again
// any step that the tenant has taken and its own SQL has removed.
func (p *Plan) Locate(s Script, at Progress) (Progress, error) {
	tables, listed, err := readList(s)
	if err != nil {
		return at, err
	}
	var failure error
	now := p.reconcile(at, func(step Step) bool {
		if listed[step.Name] || failure != nil {
			return failure == nil
		}
		var applied bool
		applied, failure = appliedByTool(s, tables, step)
		return applied
	}, len(tables) == 0)
	if failure != nil {
		return at, failure
	}
	for _, step := range p.unlisted(now.Level, listed) {
		if _, err := list(s, step.Name); err != nil {
			return at, err
		}
	}
	return now, nil
}

// Complete says whether the database lists all that the tenant has taken.
func (p *Plan) Complete(s Script, at Progress) (bool, error) {
	_, listed, err := readList(s)
	return len(p.unlisted(at.Level, listed)) == 0, err
}

// Unreadable returns the progress of a tenant on which Locate failed.
func (p *Plan) Unreadable(at Progress, why string) Progress {
	if at.Level >= len(p.Steps) {
		return at
	}
	return at.Fail(p.Steps[at.Level], "reading "+listTable+": "+why)
}

// Advance takes the step after at. That fails unless the database then lists it and all before it,
// since a copy of the database has nothing else to go by.
func (p *Plan) Advance(s Script, at Progress) (Progress, error) {
	step := p.Steps[at.Level]
	added, err := list(s, step.Name)
	if err == nil && added {
		err = s.Exec(step.SQL)
	}
	if err != nil {
		return at, err
	}
	_, listed, err := readList(s)
	if missing := p.unlisted(at.Level+1, listed); err == nil && len(missing) > 0 {
		err = &hrana.Error{Code: "SQLITE_CONSTRAINT", Message: "afterwards " + listTable + " wouldn't list " + missing[0].Name +
			"; neither a migration nor a trigger may change that table"}
	}
	if err != nil {
		return at, err
	}
	return at.Reach(at.Level + 1), nil
}

// Skip lists the named step without running it.
func Skip(s Script, name string) error {
	_, err := list(s, name)
	return err
}

// list notes a step as taken, and says whether that is new.
func list(s Script, name string) (added bool, _ error) {
	if err := s.Exec(`CREATE TABLE IF NOT EXISTS ` + listTable + `(name TEXT PRIMARY KEY, applied_at TEXT NOT NULL) WITHOUT ROWID`); err != nil {
		return false, err
	}
	rows, err := s.Query(`INSERT OR IGNORE INTO `+listTable+` VALUES (?, datetime()) RETURNING 1`, name)
	return len(rows) > 0, err
}
