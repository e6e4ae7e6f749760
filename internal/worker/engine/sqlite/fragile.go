package sqlite

import (
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
)

// A Definition is a row of sqlite_schema. An index that a constraint made has no SQL.
type Definition = core.Definition

// FragileIndexes returns the indexes whose entries another build of SQLite may compute otherwise. It errs on that side.
func FragileIndexes(schema []Definition) (fragile []Definition) {
	generating := map[string]bool{}
	for _, d := range schema {
		if d.Kind == "table" && generatesFragile(d.SQL) {
			generating[core.Fold(d.Name)] = true
		}
	}
	for _, d := range schema {
		if d.Kind != "index" {
			continue
		}
		words := wordsOf(d.SQL)
		if isFragile(words[slices.Index(words, "(")+1:]) || generating[core.Fold(d.Table)] {
			fragile = append(fragile, d)
		}
	}
	return fragile
}

// generatesFragile says whether a table has a generated column with a fragile expression.
func generatesFragile(create string) bool {
	words := wordsOf(create)
	for i := 1; i < len(words); i++ {
		if words[i-1] != "as" || words[i] != "(" {
			continue
		}
		end := i + 1
		for depth := 1; depth > 0 && end < len(words); end++ {
			switch words[end] {
			case "(":
				depth++
			case ")":
				depth--
			}
		}
		if isFragile(words[i:end]) {
			return true
		}
	}
	return false
}

// steady are the words before a bracket that are no function, or one that has no dealings with real numbers.
var steady = strings.Fields(`( , = < > + - * / % and or not in is between case when then else where
	abs coalesce ifnull iif length lower ltrim max min nullif rtrim trim upper`)

// isFragile says whether expressions call a function that isn't steady, or may turn a real number into text or back.
func isFragile(words []string) bool {
	for i, word := range words {
		next := ""
		if i+1 < len(words) {
			next = words[i+1]
		}
		switch {
		case next == "(" && !slices.Contains(steady, word),
			word+next == "||", word+next == "->", word == "like", word == "glob", word == "regexp",
			word == ".", word[0]-'0' < 10 && strings.Contains(word, "e"):
			return true
		}
	}
	return false
}

// wordsOf returns the tokens of sql, folded.
func wordsOf(sql string) (words []string) {
	folded := core.Fold(sql)
	for at, text := 0, []byte(folded); at < len(text); {
		n, blank := sqltext.Piece(text[at:])
		if !blank {
			words = append(words, folded[at:at+n])
		}
		at += n
	}
	return words
}

// Stale says whether the database may have indexes that another build computed, and this one would compute otherwise.
// Any write stamps the file as this build's, so the first must rebuild them.
func (s *Schema) Stale() bool { return s.stale }

func (s *Schema) hasFragileIndexes() bool {
	if s.catalog == nil {
		return true
	}
	definitions := make([]Definition, len(s.catalog.Objects))
	for i, object := range s.catalog.Objects {
		definitions[i] = object.Value().Definition()
	}
	return len(FragileIndexes(definitions)) > 0
}
