package sqltext

import (
	"bytes"
	"slices"
)

// maxBrackets bounds the memory for a statement that nests too deeply to be of any use.
const maxBrackets = 10_000

// HasCommaLimit says whether a statement has a LIMIT a, b that may differ from LIMIT a OFFSET b.
func HasCommaLimit(stmt []byte) bool {
	var limits [][]byte // for each open bracket: what follows its LIMIT, while that clause lasts
	var limit []byte
	for t := (tokens{stmt}); ; {
		switch token := t.next(); {
		case token == nil, len(limits) > maxBrackets:
			return false
		case is(token, "("):
			limits, limit = append(limits, limit), nil
		case is(token, ")") && len(limits) > 0:
			limits, limit = limits[:len(limits)-1], limits[len(limits)-1]
		case is(token, "limit"):
			limit = t.rest
		case endsLimit(token):
			limit = nil
		case is(token, ",") && limit != nil && !repeats(limit):
			return true
		}
	}
}

func endsLimit(token []byte) bool {
	return token == nil || slices.ContainsFunc([]string{")", ";", "on", "returning"}, func(word string) bool { return is(token, word) })
}

// repeats says whether a LIMIT has the same number, or the same named parameter, on both sides of its comma.
func repeats(limit []byte) bool {
	t := tokens{limit}
	first := t.next()
	return !is(first, "?") && is(t.next(), ",") && bytes.Equal(first, t.next()) && endsLimit(t.next())
}
