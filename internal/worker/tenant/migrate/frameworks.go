package migrate

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"paddock/internal/base/migrationfile"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A framework's migrations are code, so a step is some of them written out as SQL, and the framework can still run the
// originals on the tenant. It goes by its own table. So a step must add to each table that may be such a one, or say that it is
// none of that table's. And each of its records must be new, which stops a step that the framework has run first, or run in part.

// likeFrameworks selects the tables that have the name of a list of migrations, or a column that only those have.
// D1's is left out, since its tool can't reach a tenant.
const likeFrameworks = `sqlite_schema WHERE type = 'table' AND lower(name) NOT IN ('` + listTable + `', 'd1_migrations') AND lower(name) NOT GLOB '*lock' AND (
	lower(name) GLOB '*migrat*' OR lower(name) GLOB '*schema*version*' OR lower(name) GLOB '*schema*revision*' OR lower(name) GLOB '*schema*history'
	OR lower(name) IN ('sequelizemeta', 'databasechangelog', 'play_evolutions', 'aerich')
	OR lower(sql) GLOB '*[^a-z_]version_num[^a-z_]*' OR lower(sql) GLOB '*[^a-z_]migration_time[^a-z_]*' OR lower(sql) GLOB '*[^a-z_]migration_name[^a-z_]*')`

// sharedTable is the list of dbmate and golang-migrate, and of frameworks such as Active Record and Ecto.
const sharedTable = "schema_migrations"

var (
	notFor = regexp.MustCompile(`(?im)^\s*--\s*paddock:\s*not for (.+?)\s*$`)
	// naming matches the columns that say which migration a row is of, and not when it ran.
	naming = regexp.MustCompile(`name$|^app$|^migration(_?id)?$|^version|^revision`)
)

// disclaimed returns the tables of which some SQL says that it is none of their migrations.
func disclaimed(sql string) set {
	tables := set{}
	for _, match := range notFor.FindAllStringSubmatch(sql, -1) {
		tables[sqltext.Fold(match[1])] = true
	}
	return tables
}

// A frameworkList is a table that a step must record itself in.
type frameworkList struct {
	table    string
	key      string // of a row
	recorded bool
}

// frameworkLists leaves out the tables of the tools whose own files are steps: see [Plan.JudgeTool].
func (q Query) frameworkLists(except set) (lists []frameworkList, _ error) {
	tables, err := q.keys(`lower(name)`, likeFrameworks)
	if err != nil {
		return nil, err
	}
	for _, table := range tables.sorted() {
		if except[table] || table != sharedTable && migrationfile.IsToolsTable(table) {
			continue
		}
		columns, err := q.keys(`lower(name)`, `pragma_table_info(`+sqltext.QuoteText(table)+`, 'main')`)
		if err != nil {
			return nil, during("reading "+table, err)
		}
		if tools, err := q.isSharedByTool(table, columns); err != nil {
			return nil, err
		} else if !tools {
			lists = append(lists, frameworkList{table: table, key: keyOf(columns.sorted())})
		}
	}
	return lists, nil
}

// isSharedByTool says whether a table is [sharedTable], as golang-migrate or dbmate make it. Active Record's is like dbmate's, but never alone.
func (q Query) isSharedByTool(table string, columns set) (bool, error) {
	if table != sharedTable || !columns["version"] {
		return false, nil
	}
	tables, err := q.tables()
	return columns["dirty"] || len(columns) == 1 && !tables["ar_internal_metadata"], err
}

func keyOf(columns []string) string {
	if slices.ContainsFunc(columns, naming.MatchString) {
		columns = slices.DeleteFunc(columns, func(column string) bool { return !naming.MatchString(column) })
	}
	for i, column := range columns {
		columns[i] = "quote(" + sqltext.QuoteName(column) + ")"
	}
	return strings.Join(columns, " || ' ' || ")
}

func (l *frameworkList) rows(q Query) (set, error) {
	rows, err := q.keys(l.key, "main."+sqltext.QuoteName(l.table))
	return rows, during("reading "+l.table, err)
}

// record runs a statement that writes the table. Each row that it means to write must be news.
func (l *frameworkList) record(q Query, statement []byte, run func() (changed int64, _ error)) error {
	before, err := l.rows(q)
	if err != nil {
		return err
	}
	if sqltext.SkipsConflicts(statement) {
		return refusal("it may skip a row of %s, which would hide that the framework has run that migration. Use a plain INSERT", l.table)
	}
	changed, err := run()
	if err != nil {
		return err
	}
	after, err := l.rows(q)
	if l.recorded = true; err == nil && (changed == 0 || !sqltext.Starts(statement, "delete") && int64(len(unlisted(after.sorted(), before))) < changed) {
		return refusal("`%.200s` adds nothing to %s for some migration, so the framework may have run that one on this tenant. "+
			"Run the rest with the framework too, and then skip this migration there", sqltext.TrimStart(statement), l.table)
	}
	return err
}

func refusal(format string, args ...any) error {
	return &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Message: fmt.Sprintf(format, args...)}
}

// A Run runs a step's SQL. It leaves the running of each statement to a watcher, if it has one.
type Run = func(sql string, watcher ...sqltext.Watcher) error

func (s *Step) run(q Query, run Run) error {
	if s.Mindful {
		return RunMindful(q, run, s.SQL)
	}
	return run(s.SQL)
}

// RunMindful has run take a step's SQL, and fails if a framework could run any of that again, or may have run it.
func RunMindful(q Query, run Run, sql string) error {
	lists, err := q.frameworkLists(disclaimed(sql))
	if err != nil {
		return err
	} else if len(lists) == 0 {
		return run(sql)
	}
	err = run(sql, func(statement []byte, run func() (int64, error)) error {
		written := sqltext.Fold(sqltext.Unquote(string(sqltext.WrittenTable(statement))))
		if i := slices.IndexFunc(lists, func(l frameworkList) bool { return l.table == written }); i >= 0 {
			return lists[i].record(q, statement, run)
		}
		_, err := run()
		return err
	})
	if err != nil {
		return err
	}
	left, err := q.tables()
	for _, l := range lists {
		if !l.recorded && left[l.table] {
			return refusal("it adds nothing to %s, so a framework that lists its migrations there could run it again. Add the row that the framework would, "+
				"or the line `-- paddock: not for %[1]s` if it is none of those. If no framework uses that table any more, drop it", l.table)
		}
	}
	return err
}
