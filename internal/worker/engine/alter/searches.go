package alter

import (
	"errors"
	"hash/maphash"
	"slices"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A search is an FTS5 index that has words of the table's values, but no copy of them. It can take a row out only by the text that went in.
type search struct {
	name    string
	columns []string // of the table, that it may have words of
	sum     uint64   // of their text
	agreed  bool     // it has just the words of its content, for all that is known yet
}

// VirtualTableOf reads a CREATE VIRTUAL TABLE: its module, and FTS5's option content, which may be abbreviated. Both are folded.
func VirtualTableOf(create string) (module, content string, hasContent bool) {
	using := after(lex(create), "using")
	if len(using) == 0 {
		return "", "", false
	}
	parts, _ := partsOf(using)
	for _, part := range parts {
		if option := "content"; len(part) > 1 && part[1].is("=") && strings.HasPrefix(option, sqltext.Fold(part[0].text)) {
			if content, hasContent = "", true; len(part) > 2 {
				content = sqltext.Fold(part[2].name())
			}
		}
	}
	return sqltext.Fold(using[0].name()), content, hasContent
}

func mentions(sql, word string) bool {
	return slices.ContainsFunc(lex(sql), func(t token) bool { return sameName(t.name(), word) })
}

// selectsAll says whether a star gives values, which that of EXISTS (SELECT * ...) doesn't.
func selectsAll(sql string) bool {
	var third, second, last token
	for t := range scan(sql) {
		if tested := third.is("exists") && second.is("("); t.is("*") && last.is("select", "distinct", "all", ",", ".") && !tested {
			return true
		}
		third, second, last = second, last, t
	}
	return false
}

// searches returns those whose content is the table or a view of it, and those that its triggers fill.
func (j *job) searches() (found []search) {
	for _, row := range j.run("SELECT name, sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0") {
		module, content, external := VirtualTableOf(row[1])
		if module != "fts5" || !external {
			continue
		}
		sources := j.sourcesOf(row[0], row[1], content)
		s := search{name: row[0], columns: slices.DeleteFunc(j.values("SELECT name FROM pragma_table_xinfo(%s, 'main')", text(j.table)), func(column string) bool {
			return !slices.ContainsFunc(sources, func(sql string) bool { return mentions(sql, column) || selectsAll(sql) })
		})}
		if len(s.columns) > 0 {
			s.sum, s.agreed = j.sumText(s.columns), content != ""
			found = append(found, s)
		}
	}
	return found
}

// sourcesOf returns the definitions by which the table's values may get into an index.
func (j *job) sourcesOf(search, create, content string) (sources []string) {
	var all []Definition
	var triggers []trigger
	defined := map[string]Definition{}
	for _, row := range j.run("SELECT type, name, sql, tbl_name FROM main.sqlite_schema WHERE type IN ('table', 'view', 'trigger')") {
		d := Definition{row[0], row[1], row[2]}
		if d.Type == "trigger" {
			triggers = append(triggers, triggerOf(row[3], d.SQL))
		} else {
			defined[sqltext.Fold(d.Name)] = d
		}
		if d.Type != "table" {
			all = append(all, d)
		}
	}
	filling := leadingTo(sqltext.Fold(search), sqltext.Fold(j.table), triggers, defined)
	all = users(all, []string{sqltext.Fold(j.table)})
	if sameName(content, j.table) || slices.ContainsFunc(all, func(d Definition) bool { return d.Type == "view" && sameName(d.Name, content) }) {
		sources = append(sources, create)
	}
	for _, d := range all {
		if filling[d.SQL] {
			sources = append(sources, d.SQL)
		}
	}
	for i := 0; i < len(sources); i++ {
		for _, d := range all {
			if d.Type == "view" && !slices.Contains(sources, d.SQL) && mentions(sources[i], d.Name) {
				sources = append(sources, d.SQL)
			}
		}
	}
	return sources
}

// rebuildWithSearches does it twice if that changes their text, since only then is the slow check of the old text worth while.
func (j *job) rebuildWithSearches(create string) {
	searches := j.searches()
	if len(searches) == 0 {
		j.rebuild(create)
		return
	}
	j.run("SAVEPOINT libsql_searches")
	j.rebuild(create)
	if searches = slices.DeleteFunc(searches, func(s search) bool { return j.sumText(s.columns) == s.sum }); len(searches) > 0 {
		j.run("ROLLBACK TO libsql_searches")
		for i, s := range searches {
			searches[i].agreed = s.agreed && j.agrees(s.name)
		}
		j.rebuild(create)
	}
	for _, s := range searches {
		j.refill(s)
	}
	j.run("RELEASE libsql_searches")
}

func (j *job) sumText(columns []string) (sum uint64) {
	casts := make([]string, len(columns))
	for i, column := range columns {
		casts[i] = "CAST(" + name(column) + " AS TEXT)"
	}
	j.scan(func(row []sqlcall.Value) {
		for _, v := range row {
			if v.Type == sqlcall.Text {
				sum += maphash.Bytes(j.seed, v.Bytes)
			}
		}
	}, "SELECT %s FROM main.%s", strings.Join(casts, ", "), name(j.table))
	return sum
}

func (j *job) agrees(search string) bool {
	if j.err != nil {
		return false
	}
	j.run("INSERT INTO main.%s(%[1]s, rank) VALUES ('integrity-check', 1)", name(search))
	if failure, own := errors.AsType[*sqlcall.Error](j.err); own && !failure.Imposed && (failure.Code == "SQLITE_CORRUPT" || failure.Code == "SQLITE_ERROR") {
		j.err = nil
		return false
	}
	return true
}

// refill gives an index the new text, or else needs it to be empty.
func (j *job) refill(s search) {
	if s.agreed {
		j.run("INSERT INTO main.%s(%[1]s) VALUES ('rebuild')", name(s.name))
		return
	}
	const words = "temp.libsql_altered_words"
	j.run("CREATE VIRTUAL TABLE %s USING fts5vocab(main, %s, instance)", words, name(s.name))
	if j.value("SELECT 1 FROM %s LIMIT 1", words) != "" {
		j.refuse("this would change the text of values in %s.%s, and only your application knows what the full-text index %s has of them; "+
			"in one transaction, empty that with its command 'delete-all', alter the column, and fill it again", j.table, j.name, s.name)
	}
	j.run("DROP TABLE %s", words)
}
