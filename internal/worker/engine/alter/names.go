package alter

import (
	"errors"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// Names watches SQL that takes a table, a view or a column away. SQLite may let the views and triggers that have
// a lost column's name in double quotes go on with that as a string, at once or when the table is made again.
type Names struct {
	conn       Conn
	exempt     map[string]bool // the definitions that it can't affect, or that had strings already; nil if it takes nothing away
	threatened bool            // there are others, or some that may need a mark
	// Those that didn't compile beforehand may have had strings or not. So only the words count there that may name what goes.
	broken map[string]bool
	going  func(word string) bool
	// Those that had strings may no longer show it afterwards, and then get the mark [hadText].
	withText map[Definition]bool
}

// A Definition is a view's or a trigger's row of sqlite_schema.
type Definition struct{ Type, Name, SQL string }

func (d Definition) String() string { return d.Type + " " + d.Name }

// WatchNames is called before the script's first statement.
func WatchNames(conn Conn, script []byte) (Names, error) {
	var going []string
	for stmt, rest := sqltext.Cut(script); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		if table := losing(stmt); table != "" {
			going = append(going, sqltext.Fold(table))
		}
	}
	n, s := Names{conn: conn}, steps{conn: conn}
	if len(going) == 0 {
		return n, nil
	}
	n.exempt, n.broken, n.withText = map[string]bool{}, map[string]bool{}, map[Definition]bool{}
	if s.value(`SELECT 1 FROM main.sqlite_schema WHERE type IN ('view', 'trigger') AND instr(sql, '"')`) == "" {
		return n, s.err
	}
	all := s.definitions("")
	for _, d := range all {
		n.exempt[d.String()] = true
	}
	for _, d := range users(all, going) {
		if d.Type == "view" && slices.Contains(going, sqltext.Fold(d.Name)) && tooLong([]byte(d.SQL)) {
			continue // or nothing could drop it
		}
		judged, err := JudgeQuotes(conn, []byte(d.SQL))
		switch _, hasText := QuotedText(err); {
		case hasText:
			n.withText[d], n.threatened = true, true
		case err != nil:
			return n, err
		case string(judged) == d.SQL || withoutTextMark(d.SQL) == d.SQL:
			n.exempt[d.String()], n.threatened = false, n.threatened || QuotesWords(d.SQL)
			if string(judged) != d.SQL {
				n.broken[d.String()] = true
			}
		}
	}
	if len(n.broken) > 0 && s.err == nil {
		n.going = s.columnsOf(going)
	}
	return n, s.err
}

// columnsOf returns a test of whether a word may name a column of the tables. Any may, if one is a view that doesn't compile.
func (s *steps) columnsOf(tables []string) func(word string) bool {
	columns := map[string]bool{}
	for _, table := range tables {
		for _, column := range append(s.values("SELECT name FROM pragma_table_xinfo(%s, 'main')", text(table)), rowidNames...) {
			columns[sqltext.Fold(column)] = true
		}
	}
	if failure, own := errors.AsType[*sqlcall.Error](s.err); own && !failure.Imposed {
		s.err = nil
		return everyWord
	}
	return func(word string) bool { return columns[sqltext.Fold(word)] }
}

// losing returns the table or view that a statement drops or renames, or whose column it does, or "".
// SQLite checks the views and triggers after an ALTER TABLE, but not under legacy_alter_table.
func losing(stmt []byte) string {
	if IsDrop(stmt) || sqltext.Starts(stmt, "drop", "view") {
		t := words(stmt)
		return t[len(t)-1].name()
	}
	if !sqltext.Starts(stmt, "alter", "table") {
		return ""
	}
	t := words(stmt)[2:]
	if len(t) > 2 && t[1].is(".") {
		t = t[2:]
	}
	if len(t) < 2 || t[1].is("add") {
		return ""
	}
	return t[0].name()
}

func (s *steps) definitions(containing string) (all []Definition) {
	for _, row := range s.run("SELECT type, name, sql FROM main.sqlite_schema WHERE type IN ('view', 'trigger') AND instr(sql, %s)", text(containing)) {
		all = append(all, Definition{row[0], row[1], row[2]})
	}
	return all
}

// users returns the definitions that have one of the names, or that of another which does.
func users(all []Definition, names []string) (found []Definition) {
	having := map[string][]int{}
	for _, name := range names {
		having[name] = nil
	}
	for _, d := range all {
		having[sqltext.Fold(d.Name)] = nil
	}
	for i, d := range all {
		for t := range scan(d.SQL) {
			word := sqltext.Fold(t.name())
			if found, wanted := having[word]; wanted && (len(found) == 0 || found[len(found)-1] != i) {
				having[word] = append(found, i)
			}
		}
	}
	seen := make([]bool, len(all))
	for names = slices.Clone(names); len(names) > 0; names = names[1:] {
		for _, i := range having[names[0]] {
			if seen[i] {
				continue
			}
			if seen[i], found = true, append(found, all[i]); all[i].Type != "trigger" {
				names = append(names, sqltext.Fold(all[i].Name))
			}
		}
	}
	return found
}

// Idle says whether the script takes nothing away.
func (n Names) Idle() bool { return n.exempt == nil }

// Threatened says whether it may affect a name in a definition that exists already.
func (n Names) Threatened() bool { return n.threatened }

// Check is called after the last statement, and fails if a name has become a string. Where a table is still missing,
// nothing will check what takes its place, so it returns those definitions with backquotes, for the caller to store.
func (n Names) Check() (requoted []Definition, _ error) {
	s := steps{conn: n.conn}
	for _, d := range s.definitions("") {
		if n.withText[d] {
			judged, err := JudgeQuotes(n.conn, []byte(d.SQL))
			if _, hasText := QuotedText(err); err != nil && !hasText {
				return nil, err
			} else if err == nil && string(judged) != d.SQL {
				requoted = append(requoted, Definition{d.Type, d.Name, withTextMark(d.SQL)})
			}
		}
		if n.exempt[d.String()] {
			continue
		}
		atRisk := everyWord
		if n.broken[d.String()] {
			atRisk = n.going
		}
		judged, err := judgeWords(n.conn, []byte(d.SQL), atRisk)
		switch word, hasText := QuotedText(err); {
		case hasText && atRisk(word):
			s.refuse("the %s uses the column %s, which is gone; drop it or make it again", d, name(word))
		case hasText: // it had strings already
		case err != nil:
			return nil, err
		case string(judged) != d.SQL:
			requoted = append(requoted, Definition{d.Type, d.Name, string(judged)})
		}
	}
	return requoted, s.err
}

// A NameSet has names of tables.
type NameSet map[string]bool

// With adds one, and returns the set, which may have been nil.
func (s NameSet) With(table string) NameSet {
	if s == nil {
		s = NameSet{}
	}
	s[sqltext.Fold(table)] = true
	return s
}

// MayTake says whether a statement may give one of the names to something. A virtual table makes others, which it doesn't name.
func (s NameSet) MayTake(stmt []byte) bool {
	if sqltext.Starts(stmt, "alter") || sqltext.Starts(stmt, "create", "virtual") {
		return true
	}
	if !sqltext.Starts(stmt, "create") {
		return false
	}
	for t := range scan(string(stmt)) {
		if s[sqltext.Fold(t.name())] || t.is("(", "as") {
			return s[sqltext.Fold(t.name())]
		}
	}
	return false
}
