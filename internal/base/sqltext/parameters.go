package sqltext

import (
	"iter"
	"strconv"
	"strings"
)

// parameters yields each use of a parameter in sql, as it is written.
func parameters(sql []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		for len(sql) > 0 {
			n, _ := Piece(sql)
			if startsParameter(sql[0]) && !yield(string(sql[:n])) {
				return
			}
			sql = sql[n:]
		}
	}
}

// HasBareParameter says whether sql has a ? with no number.
func HasBareParameter(sql []byte) bool {
	for p := range parameters(sql) {
		if p == "?" {
			return true
		}
	}
	return false
}

// CountParameters returns how many arguments a statement takes, and whether all its parameters are like ?2.
func CountParameters(sql []byte) (count int, numbered bool) {
	seen, numbered := map[string]bool{}, true
	for p := range parameters(sql) {
		if number, err := strconv.Atoi(p[1:]); p[0] == '?' && err == nil {
			count = max(count, number)
		} else if p == "?" || !seen[p] {
			seen[p], count, numbered = true, count+1, false
		}
	}
	return count, numbered
}

// Misnumbered returns the first parameter like $2, :2 or @p2 that SQLite gives another of the first n arguments than its
// number says, or "", and the argument that is meant. To SQLite that is a name, which takes the next argument where it first appears.
func Misnumbered(sql []byte, n int) (_ string, meant int) {
	seen, last, shift := map[string]bool{}, 0, 0
	for p := range parameters(sql) {
		if number, err := numberOf(p); err == nil && number == 0 {
			shift = 1 // they count from 0
		}
	}
	for p := range parameters(sql) {
		number, err := numberOf(p)
		switch {
		case p[0] == '?' && err == nil:
			last = max(last, number)
		case p == "?" || !seen[p]:
			seen[p] = true
			if last++; err == nil && number+shift != last && last <= n {
				return p, number + shift
			}
		}
	}
	return "", 0
}

func numberOf(parameter string) (int, error) {
	if end := strings.IndexAny(parameter[1:], ":("); end >= 0 { // to SQLite, the cast in $2::bigint is a part of the name
		parameter = parameter[:1+end]
	}
	if digits, ok := strings.CutPrefix(parameter, "@p"); ok {
		return strconv.Atoi(digits)
	}
	return strconv.Atoi(parameter[1:])
}

// HasLabelledParameter says whether sql has one with a name or a number.
func HasLabelledParameter(sql []byte) bool {
	for p := range parameters(sql) {
		if p != "?" {
			return true
		}
	}
	return false
}
