package sqltext

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Limited is an UPDATE or a DELETE that ends in a LIMIT, which not every build of SQLite can parse.
type Limited struct {
	// Schema and Table are as they are written. The schema has its dot, if there is one.
	Schema, Table string
	// Params are the names of the parameters, by number. Those without one have the empty string.
	Params []string

	// The statement's parts. Each parameter has its number, so that they may change places.
	verb, alias, hint, set, where, returning, limit string
}

// ParseLimited reads a statement from [Cut]. It refuses one with a FROM behind its SET, or with a common table
// expression of its table's name. Whether the rest is sound is for SQLite to say.
func ParseLimited(stmt []byte) (l Limited, ok bool) {
	stmt, l.Params, ok = numberParams(stmt)
	c := clauses{rest: stmt}
	with := c.until("update", "delete")
	l.verb = with + c.take(1)
	if c.at("or") {
		l.verb += c.take(2)
	} else if c.at("from") {
		l.verb += c.take(1)
	}
	ends := []string{"as", "indexed", "not", "set", "where", "returning", "order", "limit"}
	l.Table = c.until(append(ends, ".")...)
	if c.at(".") {
		l.Schema, l.Table = l.Table+c.take(1), c.until(ends...)
	}
	if l.alias = c.until(ends[1:]...); c.at("indexed") {
		l.hint = c.take(3)
	} else if c.at("not") {
		l.hint = c.take(2)
	}
	l.set = c.until(append(ends[4:], "from")...)
	for c.at("from") && is(c.last, "distinct") {
		l.set += c.take(1) + c.until(append(ends[4:], "from")...)
	}
	ok = ok && !c.at("from")
	l.where = c.until(append(ends[5:], "group", "having", "union", "intersect", "except")...) // which the subquery would accept
	ok = ok && c.at(ends[5:]...)
	l.returning, l.limit = c.until(ends[6:]...), c.until("limit")
	ok = ok && c.at("limit")
	l.limit += c.until(";")
	return l, ok && c.depth == 0 && !defines(with, l.Table)
}

// ByKey returns the statement with a subquery in place of its LIMIT. The key is a list of expressions that tell rows apart.
func (l *Limited) ByKey(key string) []byte {
	table := l.Schema + l.Table + l.alias
	return fmt.Appendf(nil, "%s %s %s WHERE (%s) IN (SELECT %[4]s FROM %[2]s %[5]s %s %s) %s", l.verb, table, l.set, key, l.hint, l.where, l.limit, l.returning)
}

// clauses cuts a statement at the words that are outside all brackets.
type clauses struct {
	rest  []byte
	last  []byte // token that was taken
	depth int
}

func (c *clauses) at(words ...string) bool {
	token := (&tokens{c.rest}).next()
	return c.depth == 0 && slices.ContainsFunc(words, func(word string) bool { return is(token, word) })
}

// take returns so many tokens, with the space and the comments before each.
func (c *clauses) take(count int) string {
	t := tokens{c.rest}
	for range count {
		if c.last = t.next(); is(c.last, "(") && c.depth >= 0 {
			c.depth++
		} else if is(c.last, ")") {
			c.depth--
		}
	}
	taken := c.rest[:len(c.rest)-len(t.rest)]
	if c.rest = t.rest; c.last == nil {
		return "" // and no comment that has no end
	}
	return string(taken)
}

func (c *clauses) skip(word string) {
	if c.at(word) {
		c.take(1)
	}
}

func (c *clauses) until(words ...string) string {
	var taken strings.Builder
	for len(c.rest) > 0 && !c.at(words...) {
		taken.WriteString(c.take(1))
	}
	return taken.String()
}

// defines says whether a WITH may have a table of this name.
func defines(with, name string) bool {
	bare := func(token string) string {
		return strings.Map(func(r rune) rune {
			if strings.ContainsRune("\"'`[]", r) {
				return -1
			}
			return r
		}, string(TrimStart([]byte(token))))
	}
	for c := (clauses{rest: []byte(with)}); len(c.rest) > 0; c.take(1) {
		c.skip("with")
		c.skip("recursive")
		if strings.EqualFold(bare(c.until("as", "(")), bare(name)) {
			return true
		}
		c.until(",")
	}
	return false
}

// maxParams is SQLite's limit.
const maxParams = 32766

// numberParams replaces each parameter by ? and the number that SQLite gives it, and returns their names.
func numberParams(stmt []byte) (numbered []byte, names []string, ok bool) {
	numbers := map[string]int{}
	for len(stmt) > 0 {
		n, _ := measure(stmt)
		for strings.IndexByte("?:@#", stmt[0]) >= 0 && n < len(stmt) && inWord(stmt[n]) && (stmt[0] != '?' || stmt[n]-'0' < 10) {
			n++
		}
		token := stmt[:n]
		if stmt = stmt[n:]; strings.IndexByte("?:@#$", token[0]) < 0 {
			numbered = append(numbered, token...)
			continue
		}
		name, number := string(token), len(names)+1
		switch {
		case name == "?":
			name = ""
		case name[0] == '?':
			number, _ = strconv.Atoi(name[1:])
		case numbers[name] != 0:
			number = numbers[name]
		}
		inTclStyle := startsWith(stmt, "(") || startsWith(stmt, "::")
		if number < 1 || number > maxParams || len(name) == 1 || inTclStyle {
			return nil, nil, false
		}
		names = append(names, make([]string, max(0, number-len(names)))...)
		if numbers[name] = number; names[number-1] == "" {
			names[number-1] = name
		}
		numbered = fmt.Appendf(numbered, "?%d ", number)
	}
	return numbered, names, true
}
