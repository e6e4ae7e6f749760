package migrate

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"paddock/internal/base/migrationfile"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A framework's migrations are code, so a step is some of them written out as SQL, and the framework can still run the
// originals on the tenant. It goes by its own table. So a step must add to each such table, or say that it is
// none of that table's. And each of its records must be new, which stops a step that the framework has run first, or run in part.

// candidates selects the tables whose columns are worth a look.
var candidates = func() string {
	var names []string
	var renamed strings.Builder
	for _, f := range migrationfile.Frameworks {
		if names = append(names, sqltext.QuoteText(f.Table)); f.AnyName != "" {
			renamed.WriteString(" OR instr(lower(sql), " + sqltext.QuoteText(f.AnyName) + ")")
		}
	}
	return `sqlite_schema WHERE type = 'table' AND rootpage > 0 AND (lower(name) IN (` + strings.Join(names, ", ") + `)` + renamed.String() + `)`
}()

// sharedTable is the list of dbmate and golang-migrate, and of frameworks such as Active Record and Ecto.
const sharedTable = "schema_migrations"

var notFor = regexp.MustCompile(`(?im)^\s*--\s*paddock:\s*not for (.+?)\s*$`)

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
	migrationfile.Framework // with the table's real name

	// The keys of its rows before the step's first record, after its latest, and at any time before that one.
	first, last, had set

	recorded bool
	inserted bool // some row, whatever the table had
}

// frameworkLists leaves out the tables that [Plan.JudgeTool] guards: golang-migrate's, and dbmate's.
// That is just like Active Record's, so it is dbmate's only if the plan or the new SQL has a file of dbmate's.
func (p *Plan) frameworkLists(q Query, sql string) (lists []frameworkList, _ error) {
	tables, err := q.keys(`lower(name)`, candidates)
	if err != nil {
		return nil, err
	}
	for _, table := range tables.sorted() {
		columns, err := q.keys(`lower(name)`, `pragma_table_info(`+sqltext.QuoteText(table)+`, 'main')`)
		if err != nil {
			return nil, during("reading "+table, err)
		}
		i := slices.IndexFunc(migrationfile.Frameworks, func(f migrationfile.Framework) bool { return f.Keeps(table, columns) })
		if i < 0 || table == sharedTable && columns["version"] && (columns["dirty"] || len(columns) == 1 && p.usesDbmate(sql)) {
			continue
		}
		list := frameworkList{Framework: migrationfile.Frameworks[i], had: set{}}
		list.Table = table
		lists = append(lists, list)
	}
	return lists, nil
}

func (p *Plan) usesDbmate(sql string) bool {
	return migrationfile.File{SQL: sql}.IsDbmates() || slices.ContainsFunc(p.Steps, func(s Step) bool { return s.file().IsDbmates() })
}

// rows returns their keys.
func (l *frameworkList) rows(q Query) (set, error) {
	key := "quote(" + strings.ReplaceAll(l.Key, " ", ") || quote(") + ")"
	rows, err := q.keys(key, "main."+sqltext.QuoteName(l.Table))
	return rows, during("reading "+l.Table, err)
}

// gained returns how many rows are of migrations that the table hasn't stood for.
func (l *frameworkList) gained(rows set) int {
	highest := 0 // a count stands for all lower numbers too
	for key := range l.had {
		if number, err := strconv.Atoi(key); l.Counts && err == nil {
			highest = max(highest, number)
		}
	}
	return len(slices.DeleteFunc(unlisted(rows.sorted(), l.had), func(key string) bool {
		number, err := strconv.Atoi(key)
		return l.Counts && err == nil && number < highest
	}))
}

// branchedBlindly says whether the step has begun a branch beside a head that it took no notice of. That may be further along the same branch.
func (l *frameworkList) branchedBlindly() bool {
	return l.Heads && l.inserted && slices.ContainsFunc(l.first.sorted(), func(head string) bool { return l.last[head] })
}

// meant returns how many rows an INSERT would add if the table were empty. So neither a filter nor OR IGNORE hides one that is there.
func (l *frameworkList) meant(q Query, statement []byte) (int, error) {
	rows := sqltext.InsertedRows(statement)
	if rows == "" {
		return 0, nil
	}
	values, err := q(fmt.Sprintf(`WITH %s AS (SELECT * FROM main.%[1]s WHERE 0) SELECT 1 FROM (%s) LIMIT %d`, sqltext.QuoteName(l.Table), rows, maxRows))
	return len(values), unlessSpoilt(err) // the statement reports its own mistakes, and only the real table has a rowid
}

// record runs a statement that writes the table. Each row that it means to write must be news.
func (l *frameworkList) record(q Query, statement []byte, run func() (changed int64, _ error)) error {
	before, err := l.rows(q)
	if err != nil {
		return err
	}
	if maps.Copy(l.had, before); !l.recorded {
		l.first = before
	}
	meant, err := l.meant(q, statement)
	if err != nil {
		return err
	}
	changed, err := run()
	if err != nil {
		return err
	}
	l.recorded, l.inserted = true, l.inserted || meant > 0
	if l.last, err = l.rows(q); err == nil && (changed == 0 || !sqltext.Starts(statement, "delete") && l.gained(l.last) < max(meant, int(changed))) {
		return refusal("`%.200s` adds nothing to %s for some migration, so the framework may have run that one on this tenant. "+
			"Run the rest with the framework too, and then skip this migration there", sqltext.TrimStart(statement), l.Table)
	}
	return err
}

func refusal(format string, args ...any) error {
	return &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Message: fmt.Sprintf(format, args...)}
}

// A Run runs a step's SQL. It leaves the running of each statement to a watcher, if it has one.
type Run = func(sql string, watcher ...sqltext.Watcher) error

func (p *Plan) run(s *Step, q Query, run Run) error {
	if s.Mindful {
		return p.RunMindful(q, run, s.SQL)
	}
	return run(s.SQL)
}

// RunMindful has run take a step's SQL, and fails if a framework could run any of that again, or may have run it.
func (p *Plan) RunMindful(q Query, run Run, sql string) error {
	lists, err := p.frameworkLists(q, sql)
	if err != nil {
		return err
	}
	except := disclaimed(sql)
	if lists = slices.DeleteFunc(lists, func(l frameworkList) bool { return except[l.Table] }); len(lists) == 0 || sqltext.Classify([]byte(sql)) == sqltext.Empty {
		return run(sql)
	}
	err = run(sql, func(statement []byte, run func() (int64, error)) error {
		written := sqltext.Fold(sqltext.Unquote(string(sqltext.WrittenTable(statement))))
		if i := slices.IndexFunc(lists, func(l frameworkList) bool { return l.Table == written }); i >= 0 {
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
		if !l.recorded && left[l.Table] {
			return refusal("it adds nothing to %s, so %s could run it again. Add the row that the framework would, "+
				"or the line `-- paddock: not for %[1]s` if it is none of those. If no framework uses that table any more, drop it", l.Table, l.Name)
		}
		if l.branchedBlindly() {
			return refusal("it starts a branch in %s, which %s may have run on this tenant. Name the heads that it follows, as in `INSERT INTO %[1]s "+
				"SELECT 'NEW' WHERE (SELECT group_concat(%[3]s ORDER BY %[3]s) FROM %[1]s) = 'OLD,OTHER'`", l.Table, l.Name, l.Key)
		}
	}
	return err
}
