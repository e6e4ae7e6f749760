package sqlscript

import (
	"strings"

	"paddock/internal/base/sqltext"
)

const byteOrderMark = "\uFEFF" // white space to SQLite

// A Statement is SQL or a dot command, with the line that it starts on.
type Statement struct {
	Text    string
	Line    int
	Unended bool // the input ended before its semicolon
}

// IsCommand says whether s is a dot command. That begins wherever a statement could, and ends with its line.
func (s Statement) IsCommand() bool { return strings.HasPrefix(s.Text, ".") }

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

// A Splitter cuts lines of input into statements.
type Splitter struct {
	place  place
	closer string // what ends the quotation or comment that is open, if any
	lines  int
	start  int // the line of the unfinished statement
	text   strings.Builder
	toEnd  string // the comment or command that took the rest of the last line
}

// Feed takes a line without its ending, and returns the statements that it completes.
func (s *Splitter) Feed(line string) (complete []Statement) {
	s.feed(line+"\n", func(one Statement) bool {
		complete = append(complete, one)
		return true
	})
	return complete
}

// feed is [Splitter.Feed], but takes the line with its LF, and passes on each statement at once, for as long as more are wanted.
func (s *Splitter) feed(line string, yield func(Statement) bool) {
	s.lines, s.toEnd = s.lines+1, ""
	for rest := line; rest != ""; {
		if !s.Unfinished() && rest[0] == '.' {
			s.toEnd = strings.TrimSuffix(rest, "\n")
			yield(Statement{Text: strings.TrimSuffix(s.toEnd, "\r"), Line: s.lines})
			return
		}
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
		if s.place == between && !yield(s.Take()) {
			return
		}
	}
}

// scan returns the length of the next piece of text, and whether it starts a token.
func (s *Splitter) scan(text string) (n int, isToken bool) {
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
	for n < len(text) && sqltext.InWord(text[n]) {
		n++
	}
	return max(n, 1), true
}

// skippedLines says whether a comment or command has just taken text that follows a CR. A dump has its definitions
// as they were stored, so there that is let pass, unless the text seems to end a statement.
func (s *Splitter) skippedLines(inDump bool) bool {
	_, skipped, found := strings.Cut(strings.TrimSpace(s.toEnd), "\r")
	return found && (!inDump || strings.Contains(skipped, ";") || !sqltext.Starts([]byte(s.text.String()), "create"))
}

// Unfinished says whether a statement or a comment has begun and not ended.
func (s *Splitter) Unfinished() bool { return s.place != between || s.closer != "" }

func (s *Splitter) quoting() bool { return s.closer != "" && s.closer != "*/" }

// Take returns the statement so far, which may be empty, and starts another.
func (s *Splitter) Take() Statement {
	taken := Statement{Text: s.text.String(), Line: s.start}
	s.text.Reset()
	s.place, s.closer = between, ""
	return taken
}
