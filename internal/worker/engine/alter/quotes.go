package alter

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// In a stored view, trigger or constraint, a word in double quotes is a string if it names no column, since old schemas
// count on that. SQLite looks up no name when it stores a view or a trigger, and ALTER TABLE looks them up only in the
// stored text. So each part of a new definition is first compiled as a statement of its own, where such a word is an error.

var quotedText = regexp.MustCompile(`(?s)no such column: "(.*)" - should this be a string literal`)

// QuotedText returns the word in double quotes that an error says is no column, if it says so.
func QuotedText(err error) (word string, is bool) {
	if failure, own := errors.AsType[*sqlcall.Error](err); own {
		if match := quotedText.FindStringSubmatch(failure.Message); match != nil {
			return match[1], true
		}
	}
	return "", false
}

// AsText returns a statement with single quotes for the double quotes around a word.
func AsText(stmt, word string) string {
	return requote(stmt, slices.DeleteFunc(lex(stmt), func(t token) bool { return !t.doubleQuoted() || t.name() != word }), "", "'")
}

// QuotesWords says whether a statement has a word in double quotes.
func QuotesWords(stmt string) bool {
	for t := range scan(stmt) {
		if t.doubleQuoted() {
			return true
		}
	}
	return false
}

// StoresExpressions says whether a statement may put into the schema what SQLite doesn't check: a view, a trigger, a column or a constraint.
func StoresExpressions(sql []byte) bool {
	if start := sqltext.TrimStart(sql); len(start) == 0 || strings.IndexByte("cCaA;", start[0]) < 0 { // every request comes by here
		return false
	}
	sql, _ = sqltext.Cut(sql)
	return sqltext.Starts(sql, "create", "view") || sqltext.Starts(sql, "create", "trigger") || sqltext.Starts(sql, "alter", "table")
}

// JudgeQuotes refuses such a statement if it has a word in double quotes that names no column.
// Otherwise it returns the statement to run. A part that can't be compiled yet, as when its table doesn't exist,
// gets backquotes, which are always names, until [Restored] takes them away.
func JudgeQuotes(conn Conn, sql []byte) ([]byte, error) { return judgeWords(conn, sql, everyWord) }

func everyWord(string) bool { return true }

// judgeWords is JudgeQuotes, but gives backquotes only to the words that are at risk.
func judgeWords(conn Conn, sql []byte, atRisk func(word string) bool) ([]byte, error) {
	first, rest := sqltext.Cut(sql)
	if bytes.IndexByte(first, '"') < 0 || sqltext.Classify(rest) != sqltext.Empty {
		return sql, nil
	}
	s, stmt := steps{conn: conn}, string(first)
	if !QuotesWords(stmt) {
		return first, nil
	} else if tooLong(first) {
		s.refuse("a definition with words in double quotes may have at most %d tokens, and this one has more: %.60s", maxTokens, stmt)
		return sql, s.err
	}
	var parts []part
	switch t := lex(stmt); {
	case t[1].is("table"):
		parts = addedParts(t[2:])
	case s.changesNothing(t[2:], t[1].is("trigger")):
	case t[1].is("view"):
		parts = []part{{tokens: after(t, "as")}}
	default:
		parts = triggerParts(t)
	}
	stmt = s.judgeQuotes(stmt, parts, atRisk)
	return []byte(stmt), s.err
}

// changesNothing says whether the rest of a CREATE has IF NOT EXISTS, and a name that exists. Triggers have names of their own.
func (s *steps) changesNothing(t []token, isTrigger bool) bool {
	if len(t) < 6 || !t[0].is("if") || !t[1].is("not") {
		return false
	}
	named := t[3]
	if t[4].is(".") {
		named = t[5]
	}
	return s.value("SELECT 1 FROM main.sqlite_schema WHERE name = %s COLLATE NOCASE AND (type = 'trigger') = %t", text(named.name()), isTrigger) != ""
}

// A part is a piece of a definition, and what makes a statement of it.
type part struct {
	before, after string
	tokens        []token
	generates     bool     // a column, where the rowid has no name
	rows          []string // that it may name only where it stands, in a trigger
}

func (t token) doubleQuoted() bool { return t.text[0] == '"' && len(t.text) > 1 }

func (s *steps) judgeQuotes(sql string, parts []part, atRisk func(word string) bool) string {
	var unchecked []token
	for _, p := range parts {
		probe, quoted := p.statement(sql)
		if len(quoted) == 0 || s.err != nil {
			continue
		}
		if s.meetsTemporary(p.tokens) || p.generates && slices.ContainsFunc(quoted, func(t token) bool { return slices.Contains(rowidNames, sqltext.Fold(t.name())) }) {
			unchecked = append(unchecked, quoted...)
			continue
		}
		err := s.conn("EXPLAIN "+probe, func([]sqlcall.Value) {})
		failure, own := errors.AsType[*sqlcall.Error](err)
		if _, isText := QuotedText(err); own && !isText && !failure.Imposed {
			unchecked = append(unchecked, quoted...)
		} else {
			s.err = err
		}
	}
	unchecked = slices.DeleteFunc(unchecked, func(t token) bool { return !atRisk(t.name()) })
	slices.SortFunc(unchecked, func(a, b token) int { return a.from - b.from })
	return requote(sql, slices.Compact(unchecked), wasQuoted, "`") // parts may overlap
}

// meetsTemporary says whether a statement of those words may find a temporary table, which a stored definition wouldn't.
func (s *steps) meetsTemporary(words []token) bool {
	return slices.ContainsFunc(s.values("SELECT name FROM temp.sqlite_schema WHERE type IN ('table', 'view')"), func(table string) bool {
		return slices.ContainsFunc(words, func(t token) bool { return sameName(t.name(), table) })
	})
}

// statement returns the part as one, and its words in double quotes. NULL stands for what only a trigger may say.
func (p part) statement(sql string) (_ string, quoted []token) {
	var b strings.Builder
	for t := p.tokens; len(t) > 0; {
		n, text := 1, t[0].text
		switch {
		case p.rows == nil:
		case len(t) > 2 && t[1].is(".") && !t[2].is("*") && slices.Contains(p.rows, sqltext.Fold(t[0].name())):
			n, text = 3, " NULL"
			if p.isWholeResult(len(p.tokens)-len(t), n) && !wouldSeeAlias(t[n:], t[2].name()) { // which names a subquery's column
				text += " AS " + name(t[2].name())
			}
		case len(t) > 3 && t[0].is("raise") && t[3].is(")"):
			n, text = 4, " NULL"
		case len(t) > 5 && t[0].is("raise") && t[5].is(")"): // a message of one word was never a name
			n, text = 6, " NULL"
		case len(t) > 5 && t[0].is("raise") && t[3].is(","):
			n, text = 4, " ("
		}
		if n == 1 && t[0].doubleQuoted() {
			quoted = append(quoted, t[0])
		}
		b.WriteString(text)
		if n < len(t) {
			b.WriteString(sql[t[n-1].to:t[n].from])
		}
		t = t[n:]
	}
	return p.before + b.String() + p.after, quoted
}

// wouldSeeAlias says whether the rest of a SELECT has a name in double quotes by itself. That finds a result only if AS has named it.
func wouldSeeAlias(rest []token, alias string) bool {
	rest, _ = upTo(rest, ")", "union", "except", "intersect")
	for i := 1; i < len(rest); i++ {
		if rest[i].doubleQuoted() && sameName(rest[i].name(), alias) && !rest[i-1].is(".", "as", "join") {
			return true
		}
	}
	return false
}

// isWholeResult says whether the n tokens at a position are one of a SELECT's results.
func (p part) isWholeResult(at, n int) bool {
	if at == 0 || at+n == len(p.tokens) || !p.tokens[at-1].is("select", "distinct", "all", ",") ||
		!p.tokens[at+n].is(",", ")", "from", "where", "group", "order", "limit", "union", "except", "intersect") {
		return false
	}
	for depth := 0; at > 0 && depth >= 0; at-- {
		switch t := p.tokens[at-1]; {
		case t.is(")"):
			depth++
		case t.is("("):
			depth--
		case depth == 0 && t.is("select", "from", "by", "limit", "set"):
			return t.is("select")
		}
	}
	return false
}

// requote returns sql with other quotes around some of its words, which are in order, and a mark before each.
func requote(sql string, words []token, mark, quote string) string {
	var b strings.Builder
	at := 0
	for _, t := range words {
		b.WriteString(sql[at:t.from] + mark + quote + strings.ReplaceAll(t.name(), quote, quote+quote) + quote)
		at = t.to
	}
	return b.String() + sql[at:]
}

// after returns what follows the first such word.
func after(t []token, word string) []token {
	if i := slices.IndexFunc(t, func(t token) bool { return t.is(word) }); i >= 0 {
		return t[i+1:]
	}
	return nil
}

// triggerParts returns a trigger's WHEN and its statements.
func triggerParts(t []token) (parts []part) {
	t = after(t, "on")
	begin := 1 // a table or a column may be called begin
	for begin+1 < len(t) && (!t[begin].is("begin") || !t[begin+1].is("select", "insert", "update", "delete", "replace", "with", "values")) {
		begin++
	}
	if begin+1 >= len(t) {
		return nil
	}
	rows := []string{"new", "old"}
	parts = []part{{before: "SELECT ", tokens: after(t[:begin], "when"), rows: rows}}
	for t = t[begin+1:]; ; {
		end := slices.IndexFunc(t, func(t token) bool { return t.is(";") })
		if end < 0 {
			return parts
		}
		parts = append(parts, part{tokens: t[:end], rows: rows})
		parts, t = append(parts, upsertParts(t[:end])...), t[end+1:]
	}
}

// upsertParts returns each DO UPDATE of a trigger's statement as an UPDATE. SQLite looks up no name in one until
// its table has a key that could set it off.
func upsertParts(t []token) (parts []part) {
	target := after(t, "into")
	n := 1
	for n+1 < len(target) && target[n].is(".", "as") {
		n += 2
	}
	for t = after(target, "set"); t != nil; t = after(t, "set") {
		update := []string{"UPDATE"}
		for _, word := range target[:n] {
			update = append(update, word.text)
		}
		clause, _ := upTo(t, "on")
		parts, t = append(parts, part{before: strings.Join(update, " ") + " SET ", tokens: clause, rows: []string{"new", "old", "excluded"}}), t[len(clause):]
	}
	return parts
}

// addedParts returns the expressions of the column or the constraint that the rest of an ALTER TABLE adds.
func addedParts(t []token) []part {
	if len(t) > 2 && t[1].is(".") {
		t = t[2:]
	}
	if len(t) < 4 || !t[1].is("add") {
		return nil
	}
	table, added := t[0].name(), t[2:]
	if added[0].is("column") {
		added = added[1:]
	}
	return expressions(table, added)
}

// expressions returns the CHECKs in the definition of a column or a constraint, and what generates the column.
func expressions(table string, definition []token) (parts []part) {
	from := ") FROM " + name(table) + ")"
	if !definition[0].is(tableConstraints...) {
		from += " FROM (SELECT NULL AS " + name(definition[0].name()) + ")"
	}
	for i := 0; i+1 < len(definition); i++ {
		if definition[i].is("check", "as") && definition[i+1].is("(") {
			expression, _ := item(definition[i+2:])
			parts, i = append(parts, part{before: "SELECT (SELECT (", tokens: expression, after: from, generates: definition[i].is("as")}), i+len(expression)
		}
	}
	return parts
}
