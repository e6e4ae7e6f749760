package alter

import (
	"slices"

	"paddock/internal/base/sqltext"
)

// A trigger has its names folded.
type trigger struct {
	on, sql string
	writes  []write
}

// A write is a statement of a trigger.
type write struct {
	table string
	sets  []string // for an UPDATE, its columns and maybe other words
}

func triggerOf(on, sql string) trigger {
	t, tokens := trigger{on: sqltext.Fold(on), sql: sql}, lex(sql)
	for i, word := range tokens {
		rest := tokens[i+1:]
		switch {
		case word.is("update") && len(rest) > 2 && rest[0].is("or"):
			rest = rest[2:]
		case word.is("delete") && len(rest) > 0 && rest[0].is("from"):
			rest = rest[1:]
		case !word.is("update", "into"):
			continue
		}
		if len(rest) > 2 && rest[1].is(".") {
			rest = rest[2:]
		}
		if len(rest) == 0 {
			continue
		}
		w := write{table: sqltext.Fold(rest[0].name())}
		if word.is("update") {
			w.sets = assigned(rest[1:])
		}
		t.writes = append(t.writes, w)
	}
	return t
}

// assigned returns the words before each "=" of an UPDATE that follows SET or a comma.
func assigned(update []token) (words []string) {
	depth, target := 0, false
	for _, t := range update {
		switch {
		case t.is(";"):
			return words
		case t.is("("):
			depth++
		case t.is(")"):
			depth--
		case t.is("=", "=="):
			target = false
		case depth == 0 && t.is("set", ","):
			target = true
		case target && !t.is(","):
			words = append(words, sqltext.Fold(t.name()))
		}
	}
	return words
}

// A reading is what some triggers may read, themselves or through views and generated columns.
type reading struct {
	defined map[string]Definition // the tables and views
	words   map[string]bool
	all     bool // any column
}

func (r *reading) add(sql string) {
	r.all = r.all || selectsAll(sql)
	target := false // of an INSERT, which isn't read
	for t := range scan(sql) {
		word, written := sqltext.Fold(t.name()), target
		if target = t.is("into"); written || r.words[word] {
			continue
		}
		r.words[word] = true
		if d := r.defined[word]; d.Type == "view" {
			r.add(d.SQL)
		} else if d.Type == "table" && slices.ContainsFunc(Columns(d.SQL), func(c Column) bool { return c.Generated }) {
			r.add(d.SQL)
		}
	}
}

// sees says whether a write may give those triggers a value, by firing them or by changing what they read.
func (r *reading) sees(w write) bool {
	return r.words[w.table] && (w.sets == nil || r.all || slices.ContainsFunc(w.sets, func(column string) bool { return r.words[column] }))
}

// leadingTo returns the SQL of the triggers that may write an index, themselves or by giving values to others.
// It leaves out those that only fire the altered table's own, since their values pass through its columns.
func leadingTo(search, altered string, triggers []trigger, defined map[string]Definition) map[string]bool {
	found := map[string]bool{}
	read := reading{defined: defined, words: map[string]bool{}}
	take := func(t trigger) {
		found[t.sql] = true
		read.add(t.sql)
	}
	for _, t := range triggers {
		if mentions(t.sql, search) {
			take(t)
		}
	}
	for known := 0; known < len(found); {
		known = len(found)
		for _, t := range triggers {
			if slices.ContainsFunc(t.writes, func(w write) bool { return w.table != altered && read.sees(w) }) && !found[t.sql] {
				take(t)
			}
		}
	}
	return found
}
