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

// IntoOrFrom returns the token that names the table of a statement that starts with INSERT, REPLACE or DELETE, or else nil.
func IntoOrFrom(sql []byte) []byte {
	t, verb := opening(sql)
	if !is(verb, "insert") && !is(verb, "replace") && !is(verb, "delete") {
		return nil
	}
	if is(t.next(), "or") { // and else it was INTO or FROM
		t.next()
		t.next()
	}
	name := t.next()
	if is(t.next(), ".") {
		return t.next()
	}
	return name
}

// IsName says whether a token, with or without quotes, is a name that is in lower case and needs none.
func IsName(token []byte, name string) bool { return is(bytes.Trim(token, "\"'`[]"), name) }
