package alter

import (
	"iter"
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
)

// A token is a word, a quoted string or name, or a sign, with its place in the SQL.
type token struct {
	text     string
	from, to int
}

func (t token) is(words ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(t.text, word) })
}

// name returns what the token names, without its quotes.
func (t token) name() string { return sqltext.Unquote(t.text) }

func sameName(a, b string) bool { return sqltext.Fold(a) == sqltext.Fold(b) }

// scan yields the tokens of sql.
func scan(sql string) iter.Seq[token] {
	return func(yield func(token) bool) {
		for at, text := 0, []byte(sql); at < len(sql); {
			n, blank := sqltext.Piece(text[at:])
			if !blank && !yield(token{sql[at : at+n], at, at + n}) {
				return
			}
			at += n
		}
	}
}

// lex returns them all, which takes up to 32 times the text's size. SQL from a request must not be tooLong.
func lex(sql string) []token {
	return slices.AppendSeq(make([]token, 0, count([]byte(sql))), scan(sql))
}

func count(sql []byte) (tokens int) {
	for len(sql) > 0 {
		n, blank := sqltext.Piece(sql)
		if sql = sql[n:]; !blank {
			tokens++
		}
	}
	return tokens
}

// maxTokens bounds a definition that is taken apart here, in memory that no limit of the tenant's counts.
const maxTokens = 250_000

func tooLong(stmt []byte) bool { return len(stmt) > maxTokens && count(stmt) > maxTokens }

// words returns a statement's first tokens, without semicolons. No valid DROP or PRAGMA has more.
func words(stmt []byte) (first []token) {
	const most = 16
	for t := range scan(string(stmt)) {
		if len(first) == most {
			break
		}
		if !t.is(";") {
			first = append(first, t)
		}
	}
	return first
}

// item returns the tokens up to the end of one in a list.
func item(tokens []token) (_ []token, balanced bool) { return upTo(tokens, ",", ")", ";") }

// upTo returns the tokens before the first of the ends that lies outside any parentheses, and whether
// all that open among them close too.
func upTo(tokens []token, ends ...string) (_ []token, balanced bool) {
	depth := 0
	for i, t := range tokens {
		switch {
		case depth == 0 && t.is(ends...):
			return tokens[:i], true
		case t.is("("):
			depth++
		case t.is(")"):
			depth--
		}
	}
	return tokens, depth == 0
}

// A Statement is ALTER TABLE table ALTER COLUMN column TO definition.
type Statement struct {
	schema, table, column string
	name                  string // the column's, afterwards
	definition            string // which starts with that name
	hasKey                bool   // the definition says PRIMARY KEY
}

// Parse returns the statement that sql is. Anything else is SQLite's to run or to refuse.
func Parse(text []byte) (s Statement, ok bool) {
	stmt, rest := sqltext.Cut(text)
	if !sqltext.Starts(stmt, "alter", "table") || sqltext.Classify(rest) != sqltext.Empty || tooLong(stmt) {
		return s, false
	}
	sql := string(stmt)
	t := lex(strings.TrimSuffix(sql, ";"))[2:]
	if len(t) > 2 && t[1].is(".") {
		s.schema, t = t[0].name(), t[2:]
	}
	if len(t) < 6 || !t[1].is("alter") || !t[2].is("column") || !t[4].is("to") {
		return s, false
	}
	definition, balanced := item(t[5:])
	if !balanced || len(definition) != len(t[5:]) || definition[0].is(tableConstraints...) {
		return s, false
	}
	s.table, s.column, s.name = t[0].name(), t[3].name(), definition[0].name()
	s.definition, s.hasKey = span(sql, definition), primaryKey(definition) != nil
	return s, true
}

func span(sql string, tokens []token) string { return sql[tokens[0].from:tokens[len(tokens)-1].to] }

var tableConstraints = []string{"constraint", "primary", "unique", "check", "foreign"}

// primaryKey returns that clause of a column's definition, or nil.
func primaryKey(definition []token) []token {
	from := slices.IndexFunc(definition, func(t token) bool { return t.is("primary") })
	if from < 0 {
		return nil
	}
	to := from + 1
	for to < len(definition) && definition[to].is("key", "asc", "desc", "on", "conflict", "rollback", "abort", "fail", "ignore", "replace", "autoincrement") {
		to++
	}
	return definition[from:to]
}

// redefine returns a CREATE TABLE with the statement's definition in place of that column's. The
// column stays the primary key if it was, since drizzle-kit never repeats that.
func (s Statement) redefine(create string) (_ string, found bool) {
	for _, old := range columnsIn(create) {
		if sameName(old[0].name(), s.name) {
			definition := s.definition
			if key := primaryKey(old); key != nil && !s.hasKey {
				definition += " " + span(create, key)
			}
			return create[:old[0].from] + definition + create[old[len(old)-1].to:], true
		}
	}
	return "", false
}

// columnsIn returns the definitions of a CREATE TABLE's columns.
func columnsIn(create string) (columns [][]token) {
	for t := after(lex(create), "("); ; t = t[1:] {
		column, _ := item(t)
		if len(column) == 0 || column[0].is(tableConstraints...) {
			return columns
		}
		if columns, t = append(columns, column), t[len(column):]; len(t) == 0 || !t[0].is(",") {
			return columns
		}
	}
}
