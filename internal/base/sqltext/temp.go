package sqltext

import "bytes"

// First returns sql from its first statement on, without the semicolons, space and comments before that.
func First(sql []byte) []byte {
	t, word := opening(sql)
	return sql[len(sql)-len(t.rest)-len(word):]
}

// CreatesTemp says whether a statement makes a temporary table, view, index or trigger, and says so.
func CreatesTemp(sql []byte) bool {
	t := tokens{First(sql)}
	if !is(t.next(), "create") {
		return false
	}
	word := t.next()
	if is(word, "temp") || is(word, "temporary") {
		return true
	}
	if is(word, "unique") || is(word, "virtual") {
		t.next()
	}
	if word = t.next(); is(word, "if") {
		_, _, word = t.next(), t.next(), t.next()
	}
	return is(bytes.Trim(word, "\"'`[]"), "temp") && is(t.next(), ".")
}
