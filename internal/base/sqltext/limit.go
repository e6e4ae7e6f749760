package sqltext

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Limited is an UPDATE or a DELETE that ends in a LIMIT, which not every build of SQLite can parse.
type Limited struct {
	// Schema and Table are names, without their quotes. The schema is empty if the statement has none.
	Schema, Table string
	// Params are the names of the parameters, by number. Those without one have the empty string.
	Params []string
	// Unlimited is the statement up to its ORDER BY or LIMIT. It points into the text that was parsed.
	Unlimited []byte

	// The statement's parts. Each parameter has its number, so that they may change places.
	verb, target, hint, set, where, returning, limit []byte
}

// ParseLimited reads a statement from [Cut]. It refuses one with a FROM behind its SET, or with a common table
// expression of its table's name. Whether the rest is sound is for SQLite to say.
func ParseLimited(stmt []byte) (l Limited, ok bool) {
	c := clauses{rest: stmt, uncut: stmt}
	c.until("update", "delete")
	with := stmt[:len(stmt)-len(c.rest)]
	if c.take(); c.skip("or") {
		c.take()
	}
	c.skip("from")
	l.verb = c.cut()
	if l.Table = c.name(); c.skip(".") {
		l.Schema, l.Table = l.Table, c.name()
	}
	if c.skip("as") {
		c.take()
	}
	l.target = c.cut()
	if c.skip("not") || c.skip("indexed") && c.skip("by") {
		c.take()
	}
	l.hint = c.cut()
	for more := c.skip("set"); more; more = is(c.last, "distinct") && c.skip("from") {
		c.until("from", "where", "returning", "order", "limit")
	}
	l.set = c.cut()
	if c.skip("where") {
		c.until("returning", "order", "limit")
	}
	l.where = c.cut()
	if c.skip("returning") {
		c.until("order", "limit")
	}
	l.returning, l.Unlimited = c.cut(), stmt[:len(stmt)-len(c.rest)]
	if c.skip("order") {
		c.until("limit")
	}
	if !c.skip("limit") {
		return l, false
	}
	c.until(";")
	l.limit = c.cut()
	ok = c.depth == 0 && !defines(with, l.Table) && l.numberParams()
	return l, ok
}

// ByKey returns the statement with a subquery in place of its LIMIT. The key is a list of expressions that tell rows apart.
func (l *Limited) ByKey(key string) []byte {
	return fmt.Appendf(nil, "%s %s %s WHERE (%s) IN (SELECT %[4]s FROM %[2]s %[5]s %s %s) %s", l.verb, l.target, l.set, key, l.hint, l.where, l.limit, l.returning)
}

// clauses cuts a statement at the words that are outside all brackets.
type clauses struct {
	rest  []byte
	uncut []byte // the same, with what has been taken since the last cut
	last  []byte // token that was taken
	depth int
}

// cut returns what has been taken since it was last called. That ends with a token, and never in a comment.
func (c *clauses) cut() []byte {
	taken := c.uncut[:len(c.uncut)-len(c.rest)]
	c.uncut = c.rest
	return taken
}

// takeUnless takes the next token, and says whether it did: not at the end, nor if it is one of the words.
func (c *clauses) takeUnless(words ...string) bool {
	t := tokens{c.rest}
	token := t.next()
	switch {
	case token == nil, c.depth == 0 && slices.ContainsFunc(words, func(word string) bool { return is(token, word) }):
		return false
	case is(token, "(") && c.depth >= 0:
		c.depth++
	case is(token, ")"):
		c.depth--
	}
	c.rest, c.last = t.rest, token
	return true
}

func (c *clauses) take() bool { return c.takeUnless() }

// skip takes the next token if it is that word.
func (c *clauses) skip(word string) bool { return c.depth == 0 && Starts(c.rest, word) && c.take() }

func (c *clauses) until(words ...string) {
	for more := true; more; {
		more = c.takeUnless(words...)
	}
}

func (c *clauses) name() string {
	c.take()
	return Unquote(string(c.last))
}

// defines says whether a WITH has a table of this name.
func defines(with []byte, name string) bool {
	for c := (clauses{rest: with}); c.take(); c.until(",") {
		if c.skip("recursive"); strings.EqualFold(c.name(), name) {
			return true
		}
	}
	return false
}

// maxParams is SQLite's limit.
const maxParams = 32766

// numberParams replaces each parameter by ? and the number that SQLite gives it, and notes their names.
func (l *Limited) numberParams() (ok bool) {
	numbers := map[string]int{}
	for _, part := range []*[]byte{&l.verb, &l.set, &l.where, &l.returning, &l.limit} {
		numbered := make([]byte, 0, len(*part))
		for rest := *part; len(rest) > 0; {
			n, _ := measure(rest)
			token := rest[:n]
			if rest = rest[n:]; !startsParameter(token[0]) {
				numbered = append(numbered, token...)
				continue
			}
			name, number := string(token), len(l.Params)+1
			switch {
			case name == "?":
				name = ""
			case name[0] == '?':
				number, _ = strconv.Atoi(name[1:])
			case numbers[name] != 0:
				number = numbers[name]
			}
			if inTclStyle := bytes.ContainsAny(token[1:], "(:"); number < 1 || number > maxParams || len(name) == 1 || inTclStyle {
				return false
			}
			l.Params = append(l.Params, make([]string, max(0, number-len(l.Params)))...)
			if numbers[name] = number; l.Params[number-1] == "" {
				l.Params[number-1] = name
			}
			numbered = fmt.Appendf(numbered, "?%d ", number)
		}
		*part = numbered
	}
	return true
}
