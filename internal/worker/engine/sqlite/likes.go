package sqlite

import (
	"slices"
	"strings"
	"unicode"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// What a database stores may not depend on a stream's setting, or two streams would keep one index by different rules.
// So LIKE in an index or a generated column always ignores case, and a stream that wants otherwise is refused.

var errStoredLike = NewError("SQLITE_MISUSE", "PRAGMA case_sensitive_like can't be on while an index or a generated column has LIKE, which always ignores case there. "+
	"With the PRAGMA off, define that again with GLOB, which always heeds case")

// admitLikes comes before each run of a statement.
func (c *Conn) admitLikes(s *stmt, sql []byte) error {
	if c.switches&core.CaseSensitiveLike == 0 || s.kind != sqltext.Query && !s.kind.Writes() {
		return nil
	}
	stores := c.schema.storesLike || s.kind == sqltext.Define && storesLike(string(sql))
	var unread []ownSQL          // the databases that c.schema doesn't speak for
	if c.schema.catalog == nil { // it has just changed, or only SQLite can read it
		unread = append(unread, "main")
	}
	if c.guard.hasTemp {
		unread = append(unread, "temp")
	}
	for _, database := range unread {
		all, err := c.query(`SELECT sql FROM ` + database + `.sqlite_schema WHERE instr(lower(sql), 'like')`)
		if err != nil {
			return err
		}
		for _, definition := range all {
			stores = stores || storesLike(string(definition.Bytes))
		}
	}
	if stores {
		return errStoredLike
	}
	return nil
}

// storesLike says whether a statement defines an index or a generated column that has LIKE.
func storesLike(sql string) bool {
	if !strings.Contains(core.Fold(sql), "like") {
		return false
	}
	words := wordsOf(sql)
	start := words[:min(3, len(words))]
	if slices.Contains(start, "index") {
		return hasLike(words[max(0, slices.Index(words, "(")):])
	}
	if !slices.Contains(start, "table") {
		return false
	}
	for i, depth := 0, 0; i < len(words); i++ {
		switch word := words[i]; {
		case word == "(":
			depth++
		case word == ")":
			depth--
		case word != "as":
		case depth == 0 && words[0] == "create": // a query gives its rows, and they are stored as they are
			return false
		case hasLike(inBrackets(words[i+1:])):
			return true
		}
	}
	return false
}

// inBrackets returns the bracket that words begin with, up to its end.
func inBrackets(words []string) []string {
	depth := 0
	for i, word := range words {
		switch word {
		case "(":
			depth++
		case ")":
			depth--
		}
		if depth <= 0 {
			return words[:i+1]
		}
	}
	return nil
}

// hasLike says whether an expression has the operator or the function. A column may have that name too.
func hasLike(words []string) bool {
	for i := 1; i+1 < len(words); i++ {
		qualified := i > 1 && words[i-1] == "." && !unicode.IsDigit(rune(words[i-2][0])) // a number may end in a point too
		beginsOperand := qualified || slices.Contains([]string{"(", ",", "where", "and", "or"}, words[i-1])
		if words[i] == "like" && !beginsOperand && words[i+1] != ")" && words[i+1] != "," {
			return true
		}
	}
	return calls(words, "like")
}

// LikeIndexes returns those of a schema's indexes whose entries may depend on how LIKE treats case.
func LikeIndexes(schema []Definition) (indexes []Definition) {
	generating := map[string]bool{}
	for _, d := range schema {
		if d.Kind == "table" && storesLike(d.SQL) {
			generating[core.Fold(d.Name)] = true
		}
	}
	for _, d := range schema {
		if d.Kind == "index" && (generating[core.Fold(d.Table)] || storesLike(d.SQL)) {
			indexes = append(indexes, d)
		}
	}
	return indexes
}
