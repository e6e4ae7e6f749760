package alter

import (
	"regexp"
	"slices"
	"strings"
)

// InsistOnNames returns a statement with backquotes, which SQLite never reads as a string, for the double quotes that
// can only have meant a column. It returns nil if there are none. Most may have meant either, and stay.
func InsistOnNames(stmt []byte) []byte {
	t := lex(string(stmt))
	var insisting []byte
	copies := copied(t)
	for i, word := range t {
		if !quotedWord.MatchString(word.text) || !makesNoSenseAsText(t, i) && !slices.Contains(copies, word) {
			continue
		}
		if insisting == nil {
			insisting = slices.Clone(stmt)
		}
		insisting[word.from], insisting[word.to-1] = '`', '`'
	}
	return insisting
}

const (
	condition  = `(^| )(where|and|or|when|on|\(|not) `
	number     = `([-+] )?(\. ?)?\d\S* (\. )?(\d\S* )?`
	comparison = `([<>=!] )+`
)

// These match the tokens before a word or after it, each followed by a space.
var (
	opensTest   = regexp.MustCompile(`(?i)(` + condition + `| set \S+ = )$`) // any other = may compare the word
	isNot       = regexp.MustCompile(`(?i) is not $`)
	tests       = regexp.MustCompile(`(?i)^(isnull |notnull |(is |is not |not )null |` + comparison + number + `)`)
	numberFirst = regexp.MustCompile(`(?i)` + condition + number + comparison + `$`)
	endsTest    = regexp.MustCompile(`(?i)^($|(;|\)|and|or|then) )`)
	computes    = regexp.MustCompile(`^([*/%+] |- [^>])`)
)

var (
	quotedWord = regexp.MustCompile("^\"[^\"`]+\"$")
	noNumber   = regexp.MustCompile(`^"[\pL_]`)
)

// makesNoSenseAsText says whether t[i] alone is tested for NULL, is compared with a number, or begins a calculation.
func makesNoSenseAsText(t []token, i int) bool {
	if i == 0 || !noNumber.MatchString(t[i].text) {
		return false
	}
	const reach = 8
	before, after := spaced(t[max(i-reach, 0):i]), spaced(t[i+1:min(i+reach, len(t))])
	return opensTest.MatchString(before) && !isNot.MatchString(before) && tests.MatchString(after) ||
		numberFirst.MatchString(before) && endsTest.MatchString(after) ||
		t[i-1].is("where", "and", "or", "when", "(", "select", "then", "else", ",", "=") && computes.MatchString(after)
}

// spaced returns the tokens with a space after each, and a question mark for each that is quoted.
func spaced(tokens []token) string {
	var s strings.Builder
	for _, t := range tokens {
		if isQuote(t.text[0]) || t.text[0] == '[' {
			t.text = "?"
		}
		s.WriteString(t.text + " ")
	}
	return s.String()
}

// copied returns the words that an INSERT INTO t(...) SELECT ... FROM puts into columns which it spells just so,
// as tools do when they rebuild a table.
func copied(t []token) (words []token) {
	open := slices.IndexFunc(t, func(t token) bool { return t.is("(") })
	from := slices.IndexFunc(t, func(t token) bool { return t.is("from") })
	if open < 0 || from < open || !t[0].is("insert", "replace") {
		return nil
	}
	columns, rest := items(t[open+1 : from])
	if len(rest) < 2 || !rest[1].is("select") {
		return nil
	}
	values, _ := items(rest[2:])
	for i := range min(len(columns), len(values)) {
		if len(columns[i]) == 1 && len(values[i]) == 1 && columns[i][0].text == values[i][0].text {
			words = append(words, values[i][0])
		}
	}
	return words
}

// items splits a list at its commas, and returns what follows it.
func items(t []token) (list [][]token, rest []token) {
	for {
		next, _ := item(t)
		list, t = append(list, next), t[len(next):]
		if len(t) == 0 || !t[0].is(",") {
			return list, t
		}
		t = t[1:]
	}
}
