package sqlite

import (
	"regexp"
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// A Definition is a row of sqlite_schema. An index that a constraint made has no SQL.
type Definition = core.Definition

// Fragility is what of a schema may mean something else in another build of SQLite. It errs on that side.
type Fragility struct {
	// Indexes are all but those that hold only stored values, in one of SQLite's three fixed orders.
	// Among them may be FTS5 tables with content of their own, and tables WITHOUT ROWID.
	Indexes []Definition
	// Doubted are those of them that SQL can't rely on until they are checked. The rest only share a table with a column that may read otherwise.
	Doubted []Definition
	// Witnesses are the indexes that may hold a default as the release that made them read it. 0.4.0 rebuilt none of these.
	Witnesses []Definition
	// Searches are the FTS5 tables whose content is external or absent.
	Searches []Definition
	// Printed are the columns whose default depends on [sqlitefile.PrintsDefaults].
	Printed []Definition
	Habits  sqlitefile.Habits // that make a difference to it
}

// FragilityOf judges a schema by its text.
func FragilityOf(schema []Definition) (f Fragility) {
	tables := map[string]tableTraits{}
	for _, d := range schema {
		if calls(wordsOf(d.SQL), "round", "printf", "format") {
			f.Habits |= sqlitefile.RoundsNearHalves
		}
		if calls(wordsOf(d.SQL), "abs") {
			f.Habits |= sqlitefile.KeepsNegativeZero
		}
		if d.Kind == "table" && !core.IsVirtual(d.Kind, d.SQL) {
			t := traitsOf(d.SQL)
			tables[core.Fold(d.Name)], f.Habits = t, f.Habits|t.habits
			for _, column := range t.printed {
				f.Printed = append(f.Printed, Definition{Name: column, Table: d.Name})
			}
		}
	}
	for _, d := range schema {
		var fragile, apart bool
		switch t := tables[core.Fold(d.Table)]; {
		case d.Kind == "index":
			plain := isPlainIndex(wordsOf(d.SQL))
			// No column of a constraint's index was added later, so each is in every row.
			holds := func(columns []string) bool {
				return slices.ContainsFunc(wordsOf(d.SQL), func(word string) bool { return slices.Contains(columns, sqltext.Unquote(word)) })
			}
			apart = plain && !t.collates && (d.SQL != "" || !t.generates) && !holds(t.unsteady)
			if fragile = len(t.unsteady) > 0 || t.collates || !plain; plain && !t.generates && holds(t.printed) {
				f.Witnesses = append(f.Witnesses, d)
			}
		case core.IsVirtual(d.Kind, d.SQL):
			// With external content, only the application knows what the index is meant to hold.
			module, content, external := alter.VirtualTableOf(d.SQL)
			if module == "fts5" && external {
				f.Searches = append(f.Searches, d)
			}
			if fragile = module == "fts5" && !external; module == "fts5" && tables[content].habits&sqlitefile.PrintsDefaults != 0 {
				f.Witnesses = append(f.Witnesses, d)
			}
		case d.Kind == "table":
			fragile = t.collates && slices.Contains(wordsOf(d.SQL), "without")
		}
		if fragile {
			f.Indexes = append(f.Indexes, d)
		}
		if fragile && !apart {
			f.Doubted = append(f.Doubted, d)
		}
	}
	return f
}

// Differ says whether the schema's values may read otherwise with some habits than with others.
func (f Fragility) Differ(a, b sqlitefile.Habits) bool {
	return (a^b)&f.Habits&^sqlitefile.SpellsDefaults != 0
}

type tableTraits struct {
	unsteady  []string // the columns that are generated, or have a default that not every SQLite reads alike
	printed   []string // those of them whose default depends on [sqlitefile.PrintsDefaults]
	generates bool
	collates  bool // see namesCollation
	habits    sqlitefile.Habits
}

func traitsOf(create string) tableTraits {
	t := tableTraits{collates: namesCollation(wordsOf(create))}
	for _, c := range alter.Columns(core.Fold(create)) {
		affinity := Affinity(c.Type, true)
		steady, habits := judgeDefault(c.Default, affinity)
		if t.habits |= habits; !steady || c.Generated {
			t.unsteady = append(t.unsteady, c.Name)
		}
		if habits&sqlitefile.PrintsDefaults != 0 {
			t.printed = append(t.printed, c.Name)
		}
		t.generates = t.generates || c.Generated
	}
	return t
}

// Affinity follows https://sqlite.org/datatype3.html.
func Affinity(declared string, strict bool) string {
	declared = core.Fold(declared)
	has := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(declared, part) })
	}
	switch {
	case has("int"):
		return "INTEGER"
	case has("char", "clob", "text"):
		return "TEXT"
	case has("blob") || declared == "" || strict && declared == "any":
		return "BLOB"
	case has("real", "floa", "doub"): //nolint:misspell // of DOUBLE
		return "REAL"
	}
	return "NUMERIC"
}

var (
	decimalLiteral = regexp.MustCompile(`^[-+]*([\d_]*\.|\d[\d_]*e)`)
	longLiteral    = regexp.MustCompile(`e|.{16}`)
	// An exact literal is a short whole number, in quotes or not, or text that doesn't begin like a number.
	exactLiteral = regexp.MustCompile(`^'?[-+]?\d{1,15}(\.0*)?'?$|^x?'[^-+.\d\s]|^null$|^current_`)
)

// judgeDefault says whether every SQLite reads a default alike in the rows that lack its column, and which habits matter to that.
func judgeDefault(words []string, affinity string) (steady bool, _ sqlitefile.Habits) {
	literal, cast := "", false
	for i := 0; i < len(words) && words[i] != "as"; i++ {
		switch word := words[i]; {
		case word == "cast":
			cast = true
		case word == "(" && strings.Trim(literal, "-+") != "":
			return true, 0 // it is no constant, so it can't have been added to a table with rows
		case word != "(" && word != ")":
			literal += word
		}
	}
	decimal := decimalLiteral.MatchString(literal)
	switch {
	case decimal && !cast && affinity == "BLOB":
		return false, sqlitefile.WholeDefaults
	case cast, decimal && (affinity == "TEXT" || longLiteral.MatchString(literal)):
		return false, sqlitefile.PrintsDefaults | sqlitefile.SpellsDefaults | sqlitefile.WholeDefaults
	case literal == "true", literal == "false":
		return affinity != "TEXT", 0
	}
	return literal == "" || exactLiteral.MatchString(literal) || literal[0] == '\'' && (affinity == "TEXT" || affinity == "BLOB"), 0
}

// namesCollation says whether words name one other than SQLite's own three, whose order is part of its file format.
func namesCollation(words []string) bool {
	for i := 1; i < len(words); i++ {
		if words[i-1] == "collate" && !slices.Contains([]string{"binary", "nocase", "rtrim"}, sqltext.Unquote(words[i])) {
			return true
		}
	}
	return false
}

var plainWord = regexp.MustCompile("^[a-z_\"`[(),=<>![:^ascii:]]")

// isPlainIndex says whether an index computes nothing: it has only names, exact literals, comparisons and logic.
func isPlainIndex(words []string) bool {
	words = words[slices.Index(words, "(")+1:]
	for i, word := range words {
		if !plainWord.MatchString(word) && !exactLiteral.MatchString(word) ||
			slices.Contains([]string{"like", "glob", "regexp", "match"}, word) ||
			i > 0 && word == "(" && !slices.Contains([]string{"(", ",", "where", "and", "or", "not", "in"}, words[i-1]) ||
			i > 0 && word == words[i-1] && (word == "<" || word == ">") {
			return false
		}
	}
	return !namesCollation(words)
}

func calls(words []string, functions ...string) bool {
	for i := 1; i < len(words); i++ {
		if words[i] == "(" && slices.Contains(functions, sqltext.Unquote(words[i-1])) {
			return true
		}
	}
	return false
}

// wordsOf returns the tokens of sql, folded.
func wordsOf(sql string) (words []string) {
	folded := core.Fold(sql)
	for at, text := 0, []byte(folded); at < len(text); {
		n, blank := sqltext.Piece(text[at:])
		if !blank {
			words = append(words, folded[at:at+n])
		}
		at += n
	}
	return words
}
