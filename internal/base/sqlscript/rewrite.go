package sqlscript

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
)

// A Rewriter makes dumps load that wouldn't as they stand. Those of Python and DB Browser have a virtual table's content twice:
// as its rows, and as those of its shadow tables, in which SQLite stores it. Only the shadow tables have
// the rowids, and the words of an index that keeps no content, so those are loaded, as from sqlite3's own dumps.
type Rewriter struct {
	// IntoEmpty says that the database has nothing but what the script creates, so that this may be replaced.
	IntoEmpty bool

	created  map[string]*virtualTable // by [word.key]
	declared string                   // by the last statement but its own rows: it has no shadow tables yet
	needed   []string                 // the shadow tables without which those that were replaced would be broken
}

type virtualTable struct {
	name, module, definition string
	suffixes                 []string             // of the shadow tables that it has
	shadows                  map[string]Statement // the dump's CREATE TABLEs, which wait for a row
}

// shadowSuffixes are those of each module.
var shadowSuffixes = map[string][]string{
	"fts5":      {"config", "content", "data", "docsize", "idx"},
	"rtree":     {"node", "parent", "rowid"},
	"rtree_i32": {"node", "parent", "rowid"},
	"geopoly":   {"node", "parent", "rowid"},
}

var createVirtual = regexp.MustCompile(`^(?i)CREATE\s+VIRTUAL\s+TABLE\s+(IF\s+NOT\s+EXISTS\s+)?`)

// declaration follows INSERT INTO sqlite_schema, where a dump declares a virtual table without creating its shadow tables.
const declaration = "(type,name,tbl_name,rootpage,sql)VALUES('table',"

// Rewrite returns what to run in place of the script's next statements.
func (m *Rewriter) Rewrite(statements ...Statement) (rewritten []Statement) {
	for _, s := range statements {
		if len(m.created) == 0 && m.declared == "" && strings.HasPrefix(s.Text, "INSERT INTO ") && !strings.HasPrefix(s.Text, "INSERT INTO sqlite_") {
			rewritten = append(rewritten, s)
		} else {
			rewritten = append(rewritten, m.rewrite(s)...)
		}
	}
	return rewritten
}

func (m *Rewriter) rewrite(s Statement) []Statement {
	start, declared := words(s.Text, 9), m.declared
	m.declared = ""
	if rest, found := after(start, "insert into"); found {
		if table := rest[0].name(); declared == "" || table != declared {
			return m.insert(s, rest[0].key())
		}
		m.declared = declared
		return nil
	}
	if rest, found := after(start, "create table"); found {
		rest, _ = after(rest, "if not exists")
		if table := rest[0].key(); m.ownerOf(table) != nil {
			m.ownerOf(table).shadows[table] = s
			return nil
		}
	}
	if rest, found := after(start, "drop table if exists"); found && m.ownerOf(rest[0].key()) != nil {
		return nil
	}
	if rest, found := after(start, "drop table"); found {
		for _, w := range rest { // one of them is its name
			delete(m.created, w.key())
		}
	}
	if opening := createVirtual.FindString(s.Text); opening != "" && m.IntoEmpty {
		m.create(strings.TrimSuffix(s.Text[len(opening):], ";"))
	}
	if s.Text == `DELETE FROM "sqlite_sequence";` && m.IntoEmpty { // older Pythons have it before the tables whose names sort later
		return []Statement{{Line: s.Line, Text: "CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq);"}, s}
	}
	if len(start) > 0 && slices.ContainsFunc([]string{"commit", "end", "rollback", "alter"}, start[0].is) {
		return append(m.end(s.Line), s)
	}
	return []Statement{s}
}

// end forgets the dump. It returns statements that change nothing, but fail if the dump had only some of a table's shadows.
func (m *Rewriter) end(line int) (checks []Statement) {
	for _, table := range m.needed {
		checks = append(checks, Statement{Line: line, Text: fmt.Sprintf("INSERT INTO %s SELECT * FROM %[1]s WHERE 0;", sqltext.QuoteName(table))})
	}
	*m = Rewriter{}
	return checks
}

// create notes a table, given what follows CREATE VIRTUAL TABLE.
func (m *Rewriter) create(definition string) {
	start := words(definition, len(definition))
	if len(start) < 3 || !start[1].is("using") {
		return
	}
	if m.created == nil {
		m.created = map[string]*virtualTable{}
	}
	module := start[2].key()
	options := map[string]string{}
	for i := 3; i+2 < len(start); i++ {
		if start[i+1] == "=" {
			options[start[i].key()] = start[i+2].name()
		}
	}
	_, elsewhere := options["content"]
	suffixes := slices.DeleteFunc(slices.Clone(shadowSuffixes[module]), func(suffix string) bool {
		return suffix == "content" && elsewhere && options["contentless_unindexed"] != "1" || suffix == "docsize" && options["columnsize"] == "0"
	})
	m.created[start[0].key()] = &virtualTable{start[0].name(), module, "CREATE VIRTUAL TABLE " + definition, suffixes, map[string]Statement{}}
}

// ownerOf returns the virtual table that has made a shadow table of this name, or nil.
func (m *Rewriter) ownerOf(table string) *virtualTable {
	cut := strings.LastIndexByte(table, '_')
	if t := m.created[table[:max(cut, 0)]]; t != nil && slices.Contains(t.suffixes, table[cut+1:]) {
		return t
	}
	return nil
}

// insert returns what to run for a row. At the first of a shadow table, its virtual table is dropped and only declared.
func (m *Rewriter) insert(s Statement, table string) []Statement {
	if _, values, found := strings.Cut(s.Text, declaration); found && (table == "sqlite_master" || table == "sqlite_schema") {
		if name := words(values, 1); len(name) > 0 {
			m.declared = name[0].name()
		}
	}
	if t := m.created[table]; t != nil && t.module == "fts5vocab" { // a view of another table's words
		return nil
	}
	t := m.ownerOf(table)
	if t == nil || t.shadows[table].Text == "" {
		return []Statement{s}
	}
	delete(m.created, table[:strings.LastIndexByte(table, '_')])
	for _, suffix := range t.suffixes {
		m.needed = append(m.needed, t.name+"_"+suffix)
	}
	rewritten := []Statement{
		{Line: s.Line, Text: `DROP TABLE IF EXISTS ` + sqltext.QuoteName(t.name) + ";"},
		{Line: s.Line, Text: fmt.Sprintf("INSERT INTO sqlite_schema%s%s,%[2]s,0,%s);", declaration, sqltext.QuoteText(t.name), sqltext.QuoteText(t.definition))},
	}
	for _, name := range slices.Sorted(maps.Keys(t.shadows)) {
		rewritten = append(rewritten, t.shadows[name])
	}
	return append(rewritten, s)
}
