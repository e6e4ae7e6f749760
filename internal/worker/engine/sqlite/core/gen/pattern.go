package main

import (
	"fmt"
	"maps"
	"regexp"
	"strings"
)

// A pattern finds a place in one of SQLite's functions, whatever this release calls its variables. It is written
// like the translated code, and compared with that word by word. Brackets, commas and conversions are left out of
// both, so load32(v1+8) stands for int32(load32(mem, uint64(uint32(v1))+8)). Besides:
//
//	_      is any word
//	$name  is any word, but the same one wherever that name appears
//	...    skips a few words, as few as it can
//	@      marks the word after it, for a patch
type pattern string

const maxSkipped = 150

var (
	wordIn = regexp.MustCompile(`\.\.\.|\$?\w+|[^\s\w(),;\[\]{}]`)
	noise  = regexp.MustCompile(`\bmem :?= \*?m\.memory\b|\*?m\.memory, |\bmem, |\b(?:u?int|i)(?:32|64)\(|\bm\.`)
)

type word struct {
	text string
	at   int
}

func words(code string) []word {
	code = noise.ReplaceAllStringFunc(code, func(s string) string { return strings.Repeat(" ", len(s)) })
	code = strings.ReplaceAll(code, "*  memory", "      mem")
	var all []word
	for _, at := range wordIn.FindAllStringIndex(code, -1) {
		all = append(all, word{code[at[0]:at[1]], at[0]})
	}
	return all
}

// A match is what a pattern's names stand for, and its marked word.
type match struct {
	names  map[string]string
	marked word
}

// find returns the pattern's one match. The names that are known must stand for the same again.
func (p pattern) find(code []word, known map[string]string) (match, error) {
	var found []match
	wanted := words(string(p))
	for i := range code {
		if m, ok := (match{names: known}).extend(wanted, code[i:]); ok {
			if len(found) == 0 || m.marked != found[0].marked || !maps.Equal(m.names, found[0].names) {
				found = append(found, m)
			}
		}
	}
	if len(found) != 1 {
		return match{}, fmt.Errorf("%q matches in %d ways", p, len(found))
	}
	return found[0], nil
}

func (m match) extend(wanted, code []word) (match, bool) {
	for ; len(wanted) > 0; wanted = wanted[1:] {
		if len(code) == 0 {
			return m, false
		}
		switch want := wanted[0].text; {
		case want == "@":
			m.marked = code[0]
			continue
		case want == "...":
			for skipped := range min(maxSkipped, len(code)) {
				if longer, ok := m.extend(wanted[1:], code[skipped:]); ok {
					return longer, true
				}
			}
			return m, false
		case want[0] == '$' && m.names[want[1:]] == "":
			m.names = maps.Clone(m.names)
			m.names[want[1:]] = code[0].text
		case want != "_" && want != code[0].text && (want[0] != '$' || m.names[want[1:]] != code[0].text):
			return m, false
		}
		code = code[1:]
	}
	return m, true
}
