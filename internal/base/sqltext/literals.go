package sqltext

import (
	"bytes"
	"iter"
	"slices"
)

// wholeToken is like measure, but doesn't stop inside a number or a blob.
func wholeToken(sql []byte) int {
	n, _ := measure(sql)
	switch {
	case is(sql[:n], "x") && startsWith(sql[n:], "'"):
		digits, _ := measure(sql[n:])
		n += digits
	case startsNumber(sql):
		for n < len(sql) && (InWord(sql[n]) || sql[n] == '.' || (sql[n] == '+' || sql[n] == '-') && sql[n-1]|0x20 == 'e' && startsNumber(sql[n+1:])) {
			n++
		}
	}
	return n
}

func startsNumber(sql []byte) bool {
	sql = bytes.TrimPrefix(sql, []byte("."))
	return len(sql) > 0 && sql[0]-'0' < 10
}

// Literals yields each number, string and blob in sql as it is written, and each comment. Text in double quotes
// counts too, since SQLite may take it for a string, unless it looks like a plain name.
func Literals(sql []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(sql) > 0 {
			token := sql[:wholeToken(sql)]
			sql = sql[len(token):]
			isBlob := len(token) > 1 && token[0]|0x20 == 'x' && token[1] == '\''
			isComment := startsWith(token, "--") || startsWith(token, "/*")
			if (literal(token) || startsNumber(token) || isBlob || isComment) && !yield(token) {
				return
			}
		}
	}
}

// HasValues says whether any of sql's [Literals] could tell something about its sender. Those in known can't.
func HasValues(sql []byte, known map[string]bool) bool {
	for token := range Literals(sql) {
		if !commonplace(token) && !known[string(token)] {
			return true
		}
	}
	return false
}

// commonplace is true of the literals that are part of a statement's form: 0, 1, 'now', and up to two punctuation marks in quotes.
func commonplace(token []byte) bool {
	switch string(token) {
	case "0", "1", "'now'", CommentMark:
		return true
	}
	return token[0] == '\'' && len(token) <= 4 && !slices.ContainsFunc(token, InWord)
}

// bindable says whether a token is a whole string, or an integer in decimal that fits 64 bits.
func bindable(token []byte) bool {
	if token[0] == '\'' {
		return bytes.Count(token, token[:1])%2 == 0
	}
	return len(token) <= 18 && !slices.ContainsFunc(token, func(c byte) bool { return c-'0' >= 10 })
}
