package core

import "strings"

// These are like those of corrections.go, for printf, dates and REGEXP.

// digitsBeforeRounding returns how many digits of a float to compute. SQLite rounds when it computes 18, and otherwise
// cuts them off. So unless more than 16 may be kept, 18 would be rounded twice.
func digitsBeforeRounding(count, kept, exact int32) int32 {
	if exact == 0 || kept > 0 && kept <= 16 {
		return min(count, 17)
	}
	return count
}

// computeDay first applies the zone of a time that has no date, which 'start of' and 'weekday' would drop.
func (m *machine) computeDay(date int32) {
	if m.memory[date+dateHasDay] == 0 && m.memory[date+dateHasJulian] == 0 && m.memory[date+dateHasTime] != 0 {
		m._computeJD(date)
	}
	m._computeYMD(date)
}

// findSign says whether the number in 'weekday N' has a minus sign. One in its exponent doesn't count.
func (m *machine) findSign(number, _ int32) int32 {
	return bit(strings.HasPrefix(strings.TrimSpace(m.peekString(number)), "-"))
}

// A quantifier is the *, +, ? or braces that a pattern had last, if it had one.
type quantifier struct {
	active, lazy bool
	term         int32
}

// follow takes the next character, and says whether to skip it. A ? that makes a quantifier lazy changes no match,
// and any further quantifier applies to the whole term, where SQLite applies both to its last instruction.
func (q *quantifier) follow(c int32, term *int32) bool {
	if q.active && !q.lazy && c == '?' {
		q.lazy = true
		return true
	}
	if q.active {
		*term = q.term
	}
	*q = quantifier{active: strings.ContainsRune("*+?{", c), term: *term}
	return false
}

// ignoresCase says whether a pattern is regexpi's, by how it reads a capital.
func (m *machine) ignoresCase(pattern int32) bool {
	const letter = 12
	input := m.push()
	defer m.pop()
	m.set32(input+patternText, input+letter)
	m.set32(input+patternPosition, 0)
	m.set32(input+patternSize, 1)
	m.memory[input+letter] = 'A'
	read, _ := m.table[m.get32(pattern+patternReader)].(func(int32) int32)
	return read(input) == 'a'
}

func isCapital(c int32) bool { return 'A' <= c && c <= 'Z' }

func small(c int32) int32 { return c + bit(isCapital(c))*('a'-'A') }

// appendToPattern folds a capital that was written as an escape, for regexpi.
func (m *machine) appendToPattern(pattern, op, c int32) int32 {
	const match, inClass = 1, 9 // RE_OP_MATCH and RE_OP_CC_VALUE
	if (op == match || op == inClass) && isCapital(c) && m.ignoresCase(pattern) {
		c = small(c)
	}
	return m._re_append(pattern, op, c)
}

// asWritten undoes the folding of the character that was read last.
func (m *machine) asWritten(pattern, c int32) int32 {
	if written := int32(m.memory[m.get32(pattern+patternText)+m.get32(pattern+patternPosition)-1]); small(written) == c {
		return written
	}
	return c
}

func (m *machine) beginRange(pattern, _, c int32) int32 {
	m.rangeStart = m.asWritten(pattern, c)
	return 0
}

// endRange adds a range to a class. For regexpi it adds the small forms of its capitals, where SQLite folds its ends,
// so that [0-Z] takes in the characters between Z and a.
func (m *machine) endRange(pattern, op, c int32) int32 {
	from, to := m.rangeStart, m.asWritten(pattern, c)
	if m.ignoresCase(pattern) {
		if from > to {
			from, to = small(from), small(to)
		} else if from <= 'Z' && to >= 'A' {
			m._re_append(pattern, op, small(max(from, 'A')))
			m._re_append(pattern, op, small(min(to, 'Z')))
		}
	}
	m._re_append(pattern, op, from)
	return m._re_append(pattern, op, to)
}
