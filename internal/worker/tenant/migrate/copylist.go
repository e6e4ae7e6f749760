package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/sqlcall"
)

// An import has nothing but a copy's list to go by. So in every copy, be it a file or a dump, the list says what the tenant's progress does.

// Concerns says whether a copy of a tenant must say which migrations it has. In a cluster with none, a table with the
// list's name is the tenant's own business, unless it came with a list that may yet be misread, or it is a branch.
func (p *Plan) Concerns(at Progress) bool {
	return len(p.Steps) > 0 || at.Level > 0 || at.pin > noRows || at == OfBranch
}

// A copyList takes the place of a database's own.
type copyList struct {
	names []string
	kept  string // selects the rows that it takes from the old one, with their dates, if there is an old one
}

// listOfCopy returns nil if the database's own list will do.
func (p *Plan) listOfCopy(q Query, at Progress) (*copyList, error) {
	if !p.Concerns(at) {
		return nil, nil
	}
	tables, err := q.tables()
	var listed set
	if err == nil {
		listed, err = q.listed()
	}
	if err == nil {
		at, err = p.Locate(q, at)
	}
	if err == nil && len(p.Steps) > 0 && at.unspoken() { // which only its writer can tell
		var e evidence
		e, err = p.readEvidence(q, at.Standing)
		at.unsure = at.unsure || !e.none && p.sign(e, at.origin == blank) != ""
	}
	if err != nil {
		return nil, err
	}
	names := p.names(at.Standing)
	beyond := at.Level > len(p.Steps) // a backup's plan may be older than its tenants
	if at.hold == api.HeldAstray {
		names, beyond = nil, true
	}
	altered := at.altered(listed)
	switch s := at.remembered(); {
	case len(names) == 0 && len(tables) == 0 && !beyond: // an empty file says enough
	case beyond || altered || s.unsure || s.unvouched:
		names = append(names, unsureRow)
	case len(names) == 0 && len(p.Steps) > 0:
		names = append(names, p.beforeRow())
	}
	if at.hold != api.HeldAstray {
		names = slices.Concat(names, p.versionTagRows(at), p.digestRows(at.Standing))
	}
	mayList := beyond || len(p.Steps) == 0 || at.basis == byList && !altered
	if names = p.marked(names); len(names) > 0 && foreign(listed, p.Group) != "" {
		mayList = false
	}
	if len(unlisted(names, listed)) == 0 && (mayList || len(listed) == len(names)) {
		return nil, nil
	}
	return q.newList(names, mayList, p.rowDate())
}

// newList returns one of the names, and of the old one's other rows if they are to be kept.
func (q Query) newList(names []string, keepOthers bool, undated string) (*copyList, error) {
	taken, err := q.keys(`type`, `sqlite_schema WHERE lower(name) = '`+listTable+`' AND type <> 'trigger'`)
	switch {
	case err != nil:
		return nil, err
	case len(taken) == 0:
		return &copyList{names: names}, nil
	case !taken["table"]:
		return nil, nil
	}
	dates, err := q.keys(`name`, `pragma_table_info('`+listTable+`')`)
	date, kept := "NULL", "name IN ('"+strings.Join(names, "', '")+"')"
	if dates["applied_at"] {
		date = "applied_at"
	}
	if keepOthers {
		kept = "name IS NOT NULL"
	}
	return &copyList{names, `SELECT CAST(name AS TEXT), coalesce(` + date + `, ` + undated + `) FROM main.` + listTable + ` WHERE ` + kept}, err
}

// RepairList gives a file the list of a copy. It changes nothing if the old one can't be read: an import then takes no step.
// The old table is never written, since it may have triggers.
func (p *Plan) RepairList(q Query, at Progress) error {
	list, err := p.listOfCopy(q, at)
	if _, spoilt := errors.AsType[*sqlcall.Error](err); spoilt {
		return nil
	} else if list == nil || err != nil {
		return err
	}
	if list.kept != "" {
		for _, sql := range []string{
			`PRAGMA foreign_keys = OFF`,
			`CREATE TEMP TABLE kept AS ` + list.kept,
			`DROP TABLE main.` + listTable,
			createList,
			`INSERT OR IGNORE INTO ` + listTable + ` SELECT * FROM temp.kept`,
		} {
			if _, err := q(sql); err != nil {
				return err
			}
		}
	}
	return q.enlistAt(list.names, p.rowDate())
}

// DumpList returns the statements that make the list of a copy in a dump, or none if the database's own will do. It only reads.
func (p *Plan) DumpList(q Query, at Progress) ([]string, error) {
	list, err := p.listOfCopy(q, at)
	if list == nil || err != nil {
		return nil, during("reading "+listTable+", or another tool's list", err)
	}
	names, _ := json.Marshal(append([]string{}, list.names...)) // strings, of which none has a quotation mark
	dated := `SELECT value, datetime() FROM json_each('` + string(names) + `')`
	if list.kept != "" {
		dated += ` UNION ALL ` + list.kept
	}
	rows, err := q(`WITH dated(name, at) AS (` + dated + `) SELECT quote(name), quote(min(at)) FROM dated GROUP BY name ORDER BY name`)
	statements := []string{strings.Replace(createList, " IF NOT EXISTS", "", 1) + ";"}
	for _, row := range rows {
		statements = append(statements, fmt.Sprintf(`INSERT INTO %q VALUES(%s,%s);`, listTable, row[0], row[1]))
	}
	return statements, err
}
