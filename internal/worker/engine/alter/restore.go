package alter

import (
	"strings"

	"paddock/internal/base/sqltext"
)

// A view's columns are named after their text, and tools compare the stored text with their own. So a definition has
// backquotes in place of its double quotes only while it can't be compiled, and so can't be used either.

// wasQuoted stands before each such word. Being in the text, it outlasts an export.
const wasQuoted = "/*quoted*/"

// Waiting returns the definitions with such backquotes, if the statement may give them a table or a column that they lack.
func Waiting(conn Conn, sql []byte) ([]Definition, error) {
	stmt, _ := sqltext.Cut(sql)
	if !sqltext.Starts(stmt, "create", "table") && !sqltext.Starts(stmt, "create", "view") &&
		!sqltext.Starts(stmt, "create", "virtual") && !sqltext.Starts(stmt, "alter", "table") {
		return nil, nil
	}
	s := steps{conn: conn}
	return s.definitions(wasQuoted), s.err
}

// Restored returns, with their own text, those of them in which every word in double quotes would now be a name.
func Restored(conn Conn) (restored []Definition, _ error) {
	s := steps{conn: conn}
	for _, d := range s.definitions(wasQuoted) {
		own := ownText(d.SQL)
		judged, err := JudgeQuotes(conn, []byte(own))
		if _, hasText := QuotedText(err); err != nil && !hasText {
			return nil, err
		} else if err == nil && string(judged) == own && own != d.SQL {
			restored = append(restored, Definition{d.Type, d.Name, own})
		}
	}
	return restored, s.err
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
