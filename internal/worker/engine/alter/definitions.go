package alter

import (
	"slices"
	"strings"
)

// partsOf returns the items of the first list in brackets, and the tokens after that list.
func partsOf(tokens []token) (parts [][]token, rest []token) {
	start := slices.IndexFunc(tokens, func(t token) bool { return t.is("(") })
	if start < 0 {
		return nil, nil
	}
	for rest = tokens[start:]; len(rest) > 0 && rest[0].is("(", ","); {
		part, _ := item(rest[1:])
		if rest = rest[1+len(part):]; len(part) > 0 {
			parts = append(parts, part)
		}
	}
	return parts, rest[min(1, len(rest)):]
}

func isTableConstraint(part []token) bool {
	return part[0].is("constraint", "primary", "unique", "check", "foreign")
}

// A Column is what a table's SQL says of one.
type Column struct {
	Name, Type string
	Default    []string // its tokens
	Preceding  string   // the SQL up to those
	Generated  bool
}

// clauses are the reserved words that end a column's type or its default.
var clauses = []string{"constraint", "primary", "not", "null", "unique", "check", "default", "collate", "references", "as"}

// Columns reads those of a CREATE TABLE.
func Columns(create string) (columns []Column) {
	parts, _ := partsOf(lex(create))
	for _, part := range slices.DeleteFunc(parts, isTableConstraint) {
		c := Column{Name: part[0].name()}
		for rest := part; len(rest) > 0; {
			clause, _ := upTo(rest[1:], clauses...)
			switch {
			case len(rest) == len(part) && len(clause) > 0:
				c.Type = create[clause[0].from:clause[len(clause)-1].to]
			case rest[0].is("as"):
				c.Generated = true
			case len(rest) < len(part) && rest[0].is("default") && !part[len(part)-len(rest)-1].is("set"):
				if c.Default = nil; len(clause) > 0 {
					c.Preceding = create[:clause[0].from]
				}
				for _, t := range clause {
					c.Default = append(c.Default, t.text)
				}
			}
			rest = rest[1+len(clause):]
		}
		columns = append(columns, c)
	}
	return columns
}

// Term returns the expression at a position in an index, without its direction.
func Term(createIndex string, position int) string {
	parts, _ := partsOf(lex(createIndex))
	term := parts[position]
	if len(term) > 1 && term[len(term)-1].is("asc", "desc") {
		term = term[:len(term)-1]
	}
	return createIndex[term[0].from:term[len(term)-1].to]
}

// Condition returns that of a partial index, or "".
func Condition(createIndex string) string {
	if _, rest := partsOf(lex(createIndex)); len(rest) > 1 && rest[0].is("where") {
		return createIndex[rest[1].from:rest[len(rest)-1].to]
	}
	return ""
}

// WithoutKey returns a CREATE TABLE without its UNIQUE constraints on just these columns, and if so told, without its primary key.
// It says whether that took WITHOUT ROWID along.
func WithoutKey(create string, columns []string, primary bool) (_ string, gainsRowIDs bool) {
	var out strings.Builder
	copied := 0
	replace := func(tokens []token, with string) {
		out.WriteString(create[copied:tokens[0].from] + with)
		copied = tokens[len(tokens)-1].to
	}
	parts, options := partsOf(lex(create))
	for _, part := range parts {
		for i, t := range part {
			if !t.is("unique", "primary") {
				continue
			}
			named, rest := [][]token{part}, skipping(part[i+1:], "key", "asc", "desc")
			if isTableConstraint(part) {
				named, rest = partsOf(rest)
			}
			rest = skipping(rest, "on", "conflict", "rollback", "abort", "fail", "ignore", "replace")
			same := slices.EqualFunc(named, columns, func(term []token, column string) bool { return sameName(skipping(term, "(")[0].name(), column) })
			if t.is("primary") && primary || t.is("unique") && same {
				replace(part[i:len(part)-len(rest)], "CHECK (1)") // which may stand wherever a key may, also after a name
			}
		}
	}
	if gainsRowIDs = primary && slices.ContainsFunc(options, func(t token) bool { return t.is("without") }); gainsRowIDs {
		if replace(options, ""); slices.ContainsFunc(options, func(t token) bool { return t.is("strict") }) {
			out.WriteString("STRICT")
		}
	}
	return out.String() + create[copied:], gainsRowIDs
}

func skipping(tokens []token, words ...string) []token {
	for len(tokens) > 0 && tokens[0].is(words...) {
		tokens = tokens[1:]
	}
	return tokens
}
