package sqltext

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// A Mode is the word that follows BEGIN.
type Mode uint8

// The modes.
const (
	Deferred Mode = iota // also a BEGIN that names no mode
	Immediate
	Exclusive
	Concurrent // which SQLite doesn't know
)

// ModeOf returns the mode of a statement that starts with BEGIN.
func ModeOf(sql []byte) Mode {
	mode, _, _ := findMode(sql)
	return mode
}

// AsDeferred returns a statement that starts with BEGIN, without its mode.
func AsDeferred(sql []byte) []byte {
	mode, start, end := findMode(sql)
	if mode == Deferred {
		return sql
	}
	return slices.Concat(sql[:start], []byte("DEFERRED"), sql[end:])
}

func findMode(sql []byte) (mode Mode, start, end int) {
	t, _ := opening(sql)
	word := t.next()
	switch {
	case is(word, "immediate"):
		mode = Immediate
	case is(word, "exclusive"):
		mode = Exclusive
	case is(word, "concurrent"):
		mode = Concurrent
	}
	end = len(sql) - len(t.rest)
	return mode, end - len(word), end
}

// Shape returns a hash that is the same for statements that differ only in their numbers, strings,
// spacing and case. It is never 0.
func Shape(sql []byte) uint64 {
	t, shape := tokens{First(sql)}, make([]byte, 0, 256)
	for word := t.next(); word != nil && !is(word, ";"); word = t.next() {
		if word[0] != '\'' && word[0]-'0' >= 10 {
			shape = append(shape, word...)
		}
		shape = append(shape, ' ')
	}
	return xxh3.Hash(bytes.ToLower(shape)) | 1
}

// SavepointOf returns the name in a SAVEPOINT, a RELEASE or a ROLLBACK TO, as SQLite compares it: unquoted, with ASCII in lower case.
func SavepointOf(sql []byte) string {
	t, last := tokens{sql}, []byte(nil)
	for word := t.next(); word != nil; word = t.next() {
		if !is(word, ";") {
			last = word
		}
	}
	name := []byte(Unquote(string(last)))
	for i, c := range name {
		if c-'A' < 26 {
			name[i] |= 0x20
		}
	}
	return string(name)
}
