package hrana

import (
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"paddock/internal/base/buffer"
	"paddock/internal/base/jsonstr"
)

const maxDepth = 100

// A scanner takes JSON values off its input. After the first error it is at the end of the input,
// so every loop ends and the caller checks once.
type scanner struct {
	in    []byte
	pos   int
	depth int
	text  []byte // room for strings that differ from their JSON
	err   error
}

func (s *scanner) fail(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at byte %d: %s", s.pos, fmt.Sprintf(format, args...))
	}
	s.pos = len(s.in)
}

// peek returns the next byte that is not white space, or 0 at the end.
func (s *scanner) peek() byte {
	for ; s.pos < len(s.in); s.pos++ {
		if c := s.in[s.pos]; c > ' ' || (c != ' ' && c != '\n' && c != '\t' && c != '\r') {
			return c
		}
	}
	return 0
}

// take skips c if it is next.
func (s *scanner) take(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.pos++
	return true
}

func (s *scanner) expect(c byte) {
	if !s.take(c) {
		s.fail("expected %q", c)
	}
}

// open enters an object or an array, and says whether it has a first member.
func (s *scanner) open(start, end byte) bool {
	s.expect(start)
	if s.take(end) {
		return false
	}
	s.depth++
	if s.depth > maxDepth {
		s.fail("nested more than %d deep", maxDepth)
	}
	return s.err == nil
}

// next says whether another member follows, and otherwise leaves the object or array.
func (s *scanner) next(end byte) bool {
	if s.take(',') {
		return true
	}
	s.expect(end)
	s.depth--
	return false
}

func (s *scanner) object() bool    { return s.open('{', '}') }
func (s *scanner) nextField() bool { return s.next('}') }
func (s *scanner) array() bool     { return s.open('[', ']') }
func (s *scanner) nextItem() bool  { return s.next(']') }

// field takes a field's name. Null means absent throughout Hrana, so for a null it takes the
// value too and returns false.
func (s *scanner) field() (name []byte, present bool) {
	name = s.string()
	s.expect(':')
	return name, s.peek() != 'n' || !s.word("null")
}

func (s *scanner) word(w string) bool {
	end := s.pos + len(w)
	if end > len(s.in) || string(s.in[s.pos:end]) != w {
		return false
	}
	s.pos = end
	return true
}

func (s *scanner) bool() bool {
	s.peek()
	if s.word("true") {
		return true
	}
	if !s.word("false") {
		s.fail("expected true or false")
	}
	return false
}

func (s *scanner) number() []byte {
	s.peek()
	start := s.pos
	s.word("-")
	if !s.word("0") {
		s.digits()
	}
	if s.word(".") {
		s.digits()
	}
	if s.word("e") || s.word("E") {
		_ = s.word("+") || s.word("-")
		s.digits()
	}
	return s.in[start:s.pos]
}

func (s *scanner) digits() {
	start := s.pos
	for s.pos < len(s.in) && s.in[s.pos]-'0' <= 9 {
		s.pos++
	}
	if s.pos == start {
		s.fail("expected a digit")
	}
}

func (s *scanner) int32() int32 {
	n, err := strconv.ParseInt(string(s.number()), 10, 32)
	if err != nil {
		s.fail("expected a 32-bit integer")
	}
	return int32(n)
}

// string takes a string. The result is nil only after an error.
func (s *scanner) string() []byte {
	s.expect('"')
	rest := s.in[s.pos:]
	if n := jsonstr.PlainRun(rest); n < len(rest) && rest[n] == '"' {
		s.pos += n + 1
		return rest[:n:n]
	}
	return s.escapedString()
}

func (s *scanner) escapedString() []byte {
	start := len(s.text)
	for {
		n := jsonstr.PlainRun(s.in[s.pos:])
		s.text = buffer.Append(s.text, s.in[s.pos:s.pos+n])
		s.pos += n
		if s.word(`\"`) { // as around each name in an ORM's SQL
			s.text = append(s.text, '"')
			continue
		}
		r, size := utf8.DecodeRune(s.in[s.pos:])
		if r < ' ' || (r == utf8.RuneError && size <= 1) {
			s.fail("a string is unfinished, or holds a control character or invalid UTF-8")
			return nil
		}
		s.pos += size
		switch r {
		case '"':
			return s.text[start:len(s.text):len(s.text)]
		case '\\':
			r = s.escape()
		}
		s.text = utf8.AppendRune(s.text, r)
	}
}

var escapes = [256]rune{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// escape takes what follows a backslash. Half a surrogate pair becomes U+FFFD when it is encoded.
func (s *scanner) escape() rune {
	if s.pos < len(s.in) && escapes[s.in[s.pos]] != 0 {
		s.pos++
		return escapes[s.in[s.pos-1]]
	}
	r := s.codeUnit()
	if after := s.pos; utf16.IsSurrogate(r) && s.word(`\u`) {
		s.pos--
		if pair := utf16.DecodeRune(r, s.codeUnit()); pair != utf8.RuneError || s.err != nil {
			return pair
		}
		s.pos = after
	}
	return r
}

func (s *scanner) codeUnit() rune {
	if s.word("u") && s.pos+4 <= len(s.in) {
		if n, err := strconv.ParseUint(string(s.in[s.pos:s.pos+4]), 16, 16); err == nil {
			s.pos += 4
			return rune(n)
		}
	}
	s.fail("invalid escape in a string")
	return 0
}

// skip takes any value.
func (s *scanner) skip() {
	switch s.peek() {
	case '{':
		for more := s.object(); more; more = s.nextField() {
			if _, present := s.field(); present {
				s.skip()
			}
		}
	case '[':
		for more := s.array(); more; more = s.nextItem() {
			s.skip()
		}
	case '"':
		s.string()
	case 't', 'f':
		s.bool()
	default:
		if !s.word("null") {
			s.number()
		}
	}
}

// rawString passes over a string, and returns its length as it is written.
func (s *scanner) rawString() (length int, plain bool) {
	s.expect('"')
	start := s.pos
	for plain = true; ; plain = false {
		s.pos += jsonstr.PlainRun(s.in[s.pos:])
		if s.pos == len(s.in) || s.word(`"`) {
			return s.pos - start, plain
		}
		s.word(`\`)
		s.pos = min(s.pos+1, len(s.in))
	}
}

// count takes any value, and returns how many it has, itself included.
func (s *scanner) count() int64 {
	n := int64(1)
	switch s.peek() {
	case '{':
		for more := s.object(); more; more = s.nextField() {
			s.rawString()
			s.expect(':')
			n += s.count()
		}
	case '[':
		for more := s.array(); more; more = s.nextItem() {
			n += s.count()
		}
	case '"':
		s.rawString()
	default:
		s.skip()
	}
	return n
}
