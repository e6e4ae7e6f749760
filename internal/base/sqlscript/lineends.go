package sqlscript

import (
	"errors"
	"strings"
)

// lineEnds decides what CRLF means in quoted text. While every line outside quotes ends in it, it is
// the file's line end, and stands for LF. Otherwise it is data.
type lineEnds struct {
	crlf, lf  bool // seen outside quotes
	quoted    bool // CRLF was seen inside quotes
	converted bool
}

var errMixedLineEnds = errors.New("it ends in LF, but the lines before it end in CRLF, which was stored as LF in quoted text: " +
	"give the script one kind of line end")

var errUnclearCRLF = errors.New("its lines end in CRLF, so a CRLF in its quoted text could be a line end or data: " +
	"send it with LF line ends, and give a CRLF that is data in an argument, or as char(13, 10)")

var errBareCR = errors.New("the script's lines end in CR alone, where SQLite ends no comment: save it with LF or CRLF")

// note takes each line with its end, before the statements that it completes go to apply.
func (e *lineEnds) note(line string, quoting bool) error {
	switch crlf := strings.HasSuffix(line, "\r\n"); {
	case quoting:
		e.quoted = e.quoted || crlf
	case crlf:
		e.crlf = true
	case strings.HasSuffix(line, "\n"):
		e.lf = true
	}
	if e.lf && e.converted {
		return errMixedLineEnds
	}
	return nil
}

func (e *lineEnds) apply(s Statement) Statement {
	if e.crlf && !e.lf && strings.Contains(s.Text, "\r\n") {
		s.Text = strings.ReplaceAll(s.Text, "\r\n", "\n")
		e.converted = e.quoted
	}
	return s
}
