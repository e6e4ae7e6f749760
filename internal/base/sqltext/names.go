package sqltext

import (
	"bytes"
	"strings"
)

// QuoteName returns a name as a quoted identifier.
func QuoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// QuoteText returns text as a string literal.
func QuoteText(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// Fold returns a name as SQLite compares it: with only its ASCII letters in lower case.
func Fold(name string) string {
	folded := []byte(name)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return string(folded)
}

// WrittenTable returns the token that names the table of an INSERT, a REPLACE, an UPDATE or a DELETE, or else nil.
func WrittenTable(sql []byte) []byte {
	t, verb := opening(sql)
	if is(verb, "with") {
		verb = t.afterWith()
	}
	if !is(verb, "insert") && !is(verb, "replace") && !is(verb, "update") && !is(verb, "delete") {
		return nil
	}
	name := t.next()
	if is(name, "or") {
		t.next()
		name = t.next()
	}
	if !is(verb, "update") { // it was INTO or FROM
		name = t.next()
	}
	if is(t.next(), ".") {
		return t.next()
	}
	return name
}

// InsertedRows returns a query for the rows that an INSERT or a REPLACE offers its table, or "" if it has no such part.
// The query's tables lack the qualifier main, so that a common table expression can stand in for them.
func InsertedRows(sql []byte) string {
	var with, rows []byte
	t, word := opening(sql)
	part, depth := &with, 0
	for ; word != nil; word = t.next() {
		peek := t
		next := peek.next()
		switch {
		case depth > 0:
		case part == &with && (is(word, "insert") || is(word, "replace")):
			part = nil
		case part == nil && (is(word, "values") && is(next, "(") || is(word, "select") || is(word, "with")):
			part = &rows
		case is(word, ";"), is(word, "returning"), is(word, "on") && is(next, "conflict"):
			t, part = tokens{}, nil
		}
		if is(word, "(") {
			depth++
		} else if is(word, ")") {
			depth--
		}
		if IsName(word, "main") && is(next, ".") {
			t = peek
		} else if part != nil {
			space := t.rest[:len(t.rest)-len(TrimStart(t.rest))]
			*part = append(append(*part, word...), space...)
		}
	}
	if rows == nil {
		return ""
	}
	return string(with) + "SELECT * FROM (" + string(rows) + "\n)"
}

// A Watcher is given each statement of a script, and calls run for it, which returns how many rows the statement itself has changed.
type Watcher func(statement []byte, run func() (changed int64, _ error)) error

// IsName says whether a token, with or without quotes, is a name that is in lower case and needs none.
func IsName(token []byte, name string) bool { return is(bytes.Trim(token, "\"'`[]"), name) }
