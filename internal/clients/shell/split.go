package shell

import (
	"strings"

	"paddock/internal/base/sqltext"
)

const byteOrderMark = "\uFEFF" // white space to SQLite

// A statement is SQL or a dot command, with the line that it starts on.
type statement struct {
	text    string
	line    int
	unended bool // the input ended before its semicolon
}

func (s statement) isCommand() bool { return strings.HasPrefix(s.text, ".") }

// A place is where in a statement the splitter is. A trigger's body has semicolons of its own, so
// a trigger ends only at "; END ;".
type place int

const (
	between place = iota // before a statement's first token
	afterExplain
	afterCreate
	inStatement
	inTrigger
	afterTriggerSemicolon
	afterTriggerEnd
)

func (p place) next(token string) place {
	is := func(word string) bool { return strings.EqualFold(token, word) }
	switch {
	case is(";") && (p == inTrigger || p == afterTriggerSemicolon):
		return afterTriggerSemicolon
	case is(";"):
		return between
	case p == afterTriggerSemicolon && is("end"):
		return afterTriggerEnd
	case p >= inTrigger, p == afterCreate && is("trigger"):
		return inTrigger
	case p == between && is("explain"), p == afterExplain && (is("query") || is("plan")):
		return afterExplain
	case p <= afterExplain && is("create"), p == afterCreate && (is("temp") || is("temporary")):
		return afterCreate
	}
	return inStatement
}

// A splitter cuts lines of input into statements.
type splitter struct {
	place  place
	closer string // what ends the quotation or comment that is open, if any
	lines  int
	start  int // the line of the unfinished statement
	text   strings.Builder
	toEnd  string // the comment or command that took the rest of the last line
}

// feed takes a line without its ending, and returns the statements that it completes.
func (s *splitter) feed(line string) (complete []statement) {
	s.lines, s.toEnd = s.lines+1, ""
	if !s.unfinished() && strings.HasPrefix(line, ".") {
		s.toEnd = line
		return []statement{{text: strings.TrimSuffix(line, "\r"), line: s.lines}}
	}
	for rest := line + "\n"; rest != ""; {
		n, isToken := s.scan(rest)
		piece, before := rest[:n], s.place
		rest = rest[n:]
		if isToken {
			s.place = s.place.next(piece)
		}
		switch {
		case before == between && s.place == between:
			continue
		case before == between:
			s.start = s.lines
		}
		s.text.WriteString(piece)
		if s.place == between {
			complete = append(complete, s.take())
		}
	}
	return complete
}

// scan returns the length of the next piece of text, and whether it starts a token.
func (s *splitter) scan(text string) (n int, isToken bool) {
	if closer := s.closer; closer != "" {
		end := strings.Index(text, closer)
		if end < 0 {
			return len(text), false
		}
		s.closer = ""
		return end + len(closer), false
	}
	switch c := text[0]; {
	case strings.HasPrefix(text, "--"):
		s.toEnd = text
		return len(text), false
	case strings.HasPrefix(text, "/*"):
		s.closer = "*/"
		return 2, false
	case c == '\'' || c == '"' || c == '`':
		s.closer = text[:1]
	case c == '[':
		s.closer = "]"
	case strings.HasPrefix(text, byteOrderMark):
		return len(byteOrderMark), false
	case c == ' ' || c >= '\t' && c <= '\r':
		return 1, false
	}
	for n < len(text) && inWord(text[n]) {
		n++
	}
	return max(n, 1), true
}

func inWord(c byte) bool {
	return c >= 0x80 || c == '_' || c == '$' || c >= '0' && c <= '9' || c|0x20 >= 'a' && c|0x20 <= 'z'
}

// skippedLines says whether a comment or command has just taken text that follows a CR. Inside a definition
// that is let pass, since a dump has those as they were stored.
func (s *splitter) skippedLines() bool {
	return strings.Contains(strings.TrimSpace(s.toEnd), "\r") && (s.lines == 1 || !sqltext.Starts([]byte(s.text.String()), "create"))
}

func (s *splitter) unfinished() bool { return s.place != between || s.closer != "" }

func (s *splitter) quoting() bool { return s.closer != "" && s.closer != "*/" }

// take returns the statement so far, which may be empty, and starts another.
func (s *splitter) take() statement {
	taken := statement{text: s.text.String(), line: s.start}
	s.text.Reset()
	s.place, s.closer = between, ""
	return taken
}
