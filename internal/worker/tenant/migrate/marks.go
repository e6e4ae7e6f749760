package migrate

import (
	"encoding/binary"
	"fmt"
)

// An odd mark is one fact about the version in which a database took a step, and an even one is a [marks.toolPin]. 0 is none.
type mark uint32

// markRow begins the row with which a copy's list carries a mark.
const markRow = "(version "

func (m mark) row() string { return fmt.Sprintf("%s%08x)", markRow, uint32(m)) }

// marks is a set, in order and with four bytes for each, so that standings can be compared.
type marks string

func (s marks) at(i int) mark { return mark(binary.BigEndian.Uint32([]byte(s[4*i : 4*i+4]))) }

// find returns the offset at which a mark is, or belongs.
func (s marks) find(m mark) (offset int, found bool) {
	for i := range len(s) / 4 {
		if s.at(i) >= m {
			return 4 * i, s.at(i) == m
		}
	}
	return len(s), false
}

func (s marks) has(m mark) bool {
	_, found := s.find(m)
	return found
}

func (s marks) with(m mark) marks {
	i, found := s.find(m)
	if found || m == 0 {
		return s
	}
	return s[:i] + marks(binary.BigEndian.AppendUint32(nil, uint32(m))) + s[i:]
}

func (s marks) without(m mark) marks {
	if i, found := s.find(m); found {
		return s[:i] + s[i+4:]
	}
	return s
}

// toggled returns the marks that just one of two sets has.
func (s marks) toggled(by marks) marks {
	for i := range len(by) / 4 {
		if m := by.at(i); s.has(m) {
			s = s.without(m)
		} else {
			s = s.with(m)
		}
	}
	return s
}

func (s marks) rows() (rows []string) {
	for i := range len(s) / 4 {
		rows = append(rows, s.at(i).row())
	}
	return rows
}

// marksIn returns those that a list has rows for.
func marksIn(listed set) (s marks) {
	for row := range listed {
		var m mark
		if _, err := fmt.Sscanf(row, markRow+"%x)", &m); err == nil {
			s = s.with(m)
		}
	}
	return s
}
