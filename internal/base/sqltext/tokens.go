package sqltext

import (
	"bytes"
	"strings"
)

// tokens cuts SQL into words, quoted strings and names, parameters, and single characters.
type tokens struct{ rest []byte }

const byteOrderMark = "\uFEFF" // white space to SQLite

// next returns the next token, or nil at the end.
func (t *tokens) next() []byte {
	for len(t.rest) > 0 {
		n, blank := measure(t.rest)
		token := t.rest[:n]
		t.rest = t.rest[n:]
		if !blank {
			return token
		}
	}
	return nil
}

// opening returns the first word of the first statement, and what follows it. SQLite passes over semicolons before it.
func opening(sql []byte) (t tokens, word []byte) {
	t.rest = sql
	for word = t.next(); is(word, ";"); {
		word = t.next()
	}
	return t, word
}

// measure returns the length of the token, space or comment that b starts with.
func measure(b []byte) (n int, blank bool) {
	switch c := b[0]; {
	case c == ' ' || c >= '\t' && c <= '\r':
		return 1, true
	case startsWith(b, byteOrderMark):
		return len(byteOrderMark), true
	case startsParameter(c):
		return parameterLength(b), false
	case InWord(c):
		for n < len(b) && InWord(b[n]) {
			n++
		}
		return n, false
	case startsWith(b, "--"):
		return through(b, 2, "\n"), true
	case startsWith(b, "/*"):
		return through(b, 2, "*/"), true
	case c == '[':
		return through(b, 1, "]"), false
	case isQuote(c):
		for n < len(b) && b[n] == c { // a doubled quote goes on
			n += through(b[n:], 1, string(b[:1]))
		}
		return n, false
	}
	return 1, false
}

func isQuote(c byte) bool { return c == '\'' || c == '"' || c == '`' }

func startsParameter(c byte) bool { return c == '?' || c == ':' || c == '@' || c == '$' || c == '#' }

// parameterLength follows SQLite, which takes Tcl's variables too: $a::b, and $a(b) with any signs or quotes in its brackets.
func parameterLength(b []byte) int {
	n := 1
	for b[0] == '?' && n < len(b) && b[n]-'0' < 10 {
		n++
	}
	for named := false; b[0] != '?' && n < len(b); n++ {
		switch {
		case InWord(b[n]):
			named = true
		case startsWith(b[n:], "::"):
			n++
		case b[n] == '(' && named:
			end := bytes.IndexAny(b[n:], ") \t\n\v\f\r")
			if end < 0 {
				return len(b)
			} else if b[n+end] == ')' {
				end++
			}
			return n + end
		default:
			return n
		}
	}
	return n
}

// Unquote returns what a token names.
func Unquote(token string) string {
	if token == "" || token[0] != '[' && !isQuote(token[0]) {
		return token
	}
	quote, inside := token[:1], token[1:max(1, len(token)-1)]
	if quote == "[" {
		return inside
	}
	return strings.ReplaceAll(inside, quote+quote, quote)
}

func startsWith(b []byte, prefix string) bool {
	return len(b) >= len(prefix) && string(b[:len(prefix)]) == prefix
}

// through returns the length of b up to and including the first end at or after from.
func through(b []byte, from int, end string) int {
	if i := bytes.Index(b[from:], []byte(end)); i >= 0 {
		return from + i + len(end)
	}
	return len(b)
}

// InWord says whether a byte can be part of a keyword or an unquoted name.
func InWord(c byte) bool {
	return (c|0x20)-'a' < 26 || c-'0' < 10 || c == '_' || c == '$' || c >= 0x80
}

// finds says whether word comes before the next semicolon.
func (t *tokens) finds(word string) bool {
	for token := t.next(); token != nil && token[0] != ';'; token = t.next() {
		if is(token, word) {
			return true
		}
	}
	return false
}

// is compares a token with lower-case ASCII, ignoring case as SQLite does.
func is(token []byte, word string) bool {
	if len(token) != len(word) {
		return false
	}
	for i, c := range token {
		if c-'A' < 26 {
			c |= 0x20
		}
		if c != word[i] {
			return false
		}
	}
	return true
}

// Piece returns the length of the token, space or comment that sql starts with, and whether SQLite
// passes over it. sql isn't empty.
func Piece(sql []byte) (n int, blank bool) { return measure(sql) }
