package alter

import (
	"crypto/sha256"
	"strings"

	"paddock/internal/base/sqltext"
)

// A view's columns are named after their text, and tools compare the stored text with their own. So a definition has
// backquotes in place of its double quotes only while it can't be compiled, and so can't be used either.

// wasQuoted stands before each such word. Being in the text, it outlasts an export.
const wasQuoted = anyMark + "*/"

// hadText follows the name of a definition that has strings in double quotes, while it can't be compiled to show that.
// Without it, the next drop would take them for names.
const hadText = anyMark + " strings*/"

const anyMark = "/*quoted"

// cutAtName splits a stored definition behind its name, which SQLite makes its third word.
func cutAtName(sql string) (head, tail string) {
	n := 0
	for t := range scan(sql) {
		if n++; n == 3 {
			return sql[:t.to], sql[t.to:]
		}
	}
	return sql, ""
}

func withTextMark(sql string) string {
	head, tail := cutAtName(withoutTextMark(sql))
	return head + hadText + tail
}

func withoutTextMark(sql string) string {
	head, tail := cutAtName(sql)
	return head + strings.TrimPrefix(tail, hadText)
}

// Waiting returns the definitions with either mark, if the statement may give them a table or a column that they lack.
func Waiting(conn Conn, sql []byte) ([]Definition, error) {
	stmt, _ := sqltext.Cut(sql)
	if !sqltext.Starts(stmt, "create", "table") && !sqltext.Starts(stmt, "create", "view") &&
		!sqltext.Starts(stmt, "create", "virtual") && !sqltext.Starts(stmt, "alter", "table") {
		return nil, nil
	}
	s := steps{conn: conn}
	return s.definitions(anyMark), s.err
}

// Restored returns, with their own text, those of them in which every word in double quotes would now be a name, or whose
// strings show again. It fails if one of the dumped, which are given by [Unjudged], turns out to have a string.
func Restored(conn Conn, dumped map[string]bool) (restored []Definition, _ error) {
	s := steps{conn: conn}
	for _, d := range s.definitions(anyMark) {
		unmarked := withoutTextMark(d.SQL)
		own := ownText(unmarked)
		judged, err := JudgeQuotes(conn, []byte(own))
		if _, hasText := QuotedText(err); err != nil && (!hasText || dumped[Unjudged([]byte(d.SQL))]) {
			return nil, err
		} else if own != d.SQL && (hasText && own == unmarked || !hasText && string(judged) == own) {
			restored = append(restored, Definition{d.Type, d.Name, own})
		}
	}
	return restored, s.err
}

// Unjudged returns what tells a definition with backquotes from others, as sent and as stored: a digest of its
// words from the first such one on. It is "" for one with none.
func Unjudged(sql []byte) string {
	_, tail, marked := strings.Cut(string(sql), wasQuoted)
	if !marked {
		return ""
	}
	end := 0
	for t := range scan(tail) {
		if !t.is(";") {
			end = t.to
		}
	}
	sum := sha256.Sum256([]byte(tail[:end]))
	return string(sum[:])
}

func ownText(sql string) string {
	var marked []token
	for t := range scan(sql) {
		if t.text[0] == '`' && strings.HasSuffix(sql[:t.from], wasQuoted) {
			t.from -= len(wasQuoted)
			marked = append(marked, t)
		}
	}
	return requote(sql, marked, "", `"`)
}
