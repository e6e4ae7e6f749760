package sqltext

import "bytes"

// tokens cuts SQL into words, quoted strings and names, and single characters.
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

// measure returns the length of the token, space or comment that b starts with.
func measure(b []byte) (n int, blank bool) {
	switch c := b[0]; {
	case c == ' ' || c >= '\t' && c <= '\r':
		return 1, true
	case startsWith(b, byteOrderMark):
		return len(byteOrderMark), true
	case inWord(c):
		for n < len(b) && inWord(b[n]) {
			n++
		}
		return n, false
	case startsWith(b, "--"):
		return through(b, 2, "\n"), true
	case startsWith(b, "/*"):
		return through(b, 2, "*/"), true
	case c == '[':
		return through(b, 1, "]"), false
	case c == '\'' || c == '"' || c == '`':
		// A doubled quote reads as two strings, which is as good as one.
		return through(b, 1, string(b[:1])), false
	}
	return 1, false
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

func inWord(c byte) bool {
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
