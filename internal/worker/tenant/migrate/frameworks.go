package migrate

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"

	"paddock/internal/base/sqlcall"
)

// A framework's migrations are code, so a step is one of them written out as SQL, and the framework can still run the
// original on the tenant. It goes by its own table. So a step must add to that table, or say that it is none of the framework's.
// That also stops a step which the framework has run first.

type framework struct {
	name, table string
	key         string // of a row
	witness     string // a table that it makes too, if other tools have one of the same name
	example     string // of what records a migration
}

// activeRecords tells its schema_migrations from that of dbmate or golang-migrate.
const activeRecords = "ar_internal_metadata"

var frameworks = []framework{
	{name: "Django", table: "django_migrations", key: `app || ' ' || name`, example: "INSERT INTO django_migrations(app, name, applied) VALUES ('APP', 'NAME', datetime())"},
	{name: "Alembic", table: "alembic_version", key: `version_num`, example: "UPDATE alembic_version SET version_num = 'NEW' WHERE version_num = 'OLD'"},
	{name: "Active Record", table: "schema_migrations", key: `version`, witness: activeRecords, example: "INSERT INTO schema_migrations VALUES ('VERSION')"},
	{name: "Laravel", table: "migrations", key: `iif(batch, migration, migration)`, example: "INSERT INTO migrations(migration, batch) SELECT 'NAME', max(batch) + 1 FROM migrations"},
}

var notFor = regexp.MustCompile(`(?im)^\s*--\s*paddock:\s*not for (\w+)\s*$`)

// rows returns nil if the database doesn't have the framework's table.
func (f framework) rows(q Query, tables set) (set, error) {
	if !tables[f.table] || f.witness != "" && !tables[f.witness] {
		return nil, nil
	}
	rows, err := q.keys(f.key, "main."+f.table)
	if failure, failed := errors.AsType[*sqlcall.Error](err); failed && strings.HasPrefix(failure.Message, "no such column") {
		return nil, nil
	}
	return rows, during("reading "+f.table, err)
}

func frameworksRows(q Query) ([]set, error) {
	tables, err := q.tables()
	all := make([]set, len(frameworks))
	for i := 0; i < len(frameworks) && err == nil; i++ {
		all[i], err = frameworks[i].rows(q, tables)
	}
	return all, err
}

func (s *Step) run(q Query, run func(sql string) error) error {
	if s.Mindful {
		return RunMindful(q, run, s.SQL)
	}
	return run(s.SQL)
}

// RunMindful has run take a step's SQL, and fails if a framework's table then still says what it did before.
func RunMindful(q Query, run func(sql string) error, sql string) error {
	before, err := frameworksRows(q)
	if err == nil {
		err = run(sql)
	}
	declared := set{}
	for _, match := range notFor.FindAllStringSubmatch(sql, -1) {
		declared[strings.ToLower(match[1])] = true
	}
	for i, f := range frameworks {
		if err != nil || len(before[i]) == 0 || declared[f.table] {
			continue
		}
		var tables, after set
		if tables, err = q.tables(); err == nil {
			after, err = f.rows(q, tables)
		}
		if err == nil && maps.Equal(before[i], after) {
			err = &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Message: fmt.Sprintf("it adds nothing to %s, so %s could run it again. Add `%s;`, "+
				"or the line `-- paddock: not for %[1]s` if it is none of %[2]s's. If %[2]s has run it on this tenant, skip it", f.table, f.name, f.example)}
		}
	}
	return err
}
