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

// SkipsConflicts says whether a write has OR IGNORE or DO NOTHING.
func SkipsConflicts(sql []byte) bool {
	t, last := opening(sql)
	for word := t.next(); word != nil; last, word = word, t.next() {
		if is(last, "or") && is(word, "ignore") || is(last, "do") && is(word, "nothing") {
			return true
		}
	}
	return false
}

// A Watcher is given each statement of a script, and calls run for it, which returns how many rows the statement itself has changed.
type Watcher func(statement []byte, run func() (changed int64, _ error)) error

// IsName says whether a token, with or without quotes, is a name that is in lower case and needs none.
func IsName(token []byte, name string) bool { return is(bytes.Trim(token, "\"'`[]"), name) }
