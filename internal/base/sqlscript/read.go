// Package sqlscript reads files of SQL, as people and the programs that dump databases write them.
package sqlscript

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"paddock/api"
	"paddock/internal/base/textfile"
)

// maxStatement holds, in hexadecimal, a blob that fills a request.
const maxStatement = 2 * api.MaxRequestBytes

// maxHeld is how many statements may wait until the end of their line has been found sound.
const maxHeld = 1024

var (
	// ErrUnended is for a dump whose last statement is [Statement.Unended].
	ErrUnended = errors.New("the dump ends before this statement's semicolon, so none of it was loaded: was it cut short?")

	errNotText = errors.New("is not UTF-8 text: convert the script with iconv, or if it is a database, use `paddock tenant import`")
	errTooLong = fmt.Errorf("has a statement of over %d MiB: load the dump with `sqlite3 new.db < DUMP`, and use `paddock tenant import` on new.db", maxStatement>>20)
)

// Read returns a script's statements, in bounded memory. An error ends the sequence. The script is UTF-8, or
// UTF-16 with a byte order mark, and its lines may end in CRLF.
func Read(script io.Reader) iter.Seq2[Statement, error] {
	return func(yield func(Statement, error) bool) {
		r := reader{yield: yield}
		err := r.read(script)
		if err == nil && r.dump.undeclared() {
			err = errUndeclaredD1
		}
		if err != nil && !r.stopped {
			yield(Statement{}, err)
		}
	}
}

// Split is [Read] for SQL that may or may not be a file's text. It fails if its quoted text depends on which.
func Split(sql string) (statements []Statement, _ error) {
	r := reader{yield: func(s Statement, _ error) bool {
		statements = append(statements, s)
		return true
	}}
	err := r.read(strings.NewReader(sql))
	if r.ends.converted {
		return nil, errUnclearCRLF
	}
	return statements, err
}

// Clean returns a file's text in the form that gives [Split] the values that [Read] finds in the file.
func Clean(file string) (string, error) {
	r := reader{yield: func(Statement, error) bool { return true }}
	if err := r.read(strings.NewReader(file)); err != nil {
		return "", err
	}
	return r.ends.apply(Statement{Text: file}).Text, nil
}

type reader struct {
	Splitter
	ends    lineEnds
	dump    dump
	yield   func(Statement, error) bool
	stopped bool
}

func (r *reader) read(script io.Reader) error {
	lines := bufio.NewScanner(textfile.NewReader(script))
	lines.Buffer(make([]byte, 64<<10), maxStatement)
	lines.Split(new(lineCutter).cut)
	for !r.stopped && lines.Scan() && lines.Err() == nil { // after an error, the scanner gives the part of a line that it has
		if err := r.line(lines.Text()); err != nil {
			return err
		}
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("line %d %w", r.lines+1, errTooLong)
	} else if err != nil {
		return fmt.Errorf("read line %d: %w", r.lines+1, err)
	}
	if last := r.Take(); last.Text != "" {
		last.Unended = true
		r.emit(last)
	}
	return r.dump.end()
}

func (r *reader) line(line string) error {
	if !utf8.ValidString(line) || strings.IndexByte(line, 0) >= 0 {
		return fmt.Errorf("line %d %w", r.lines+1, errNotText)
	}
	if !r.Unfinished() && strings.HasPrefix(line, failedDump) {
		return fmt.Errorf("line %d: %w", r.lines+1, errFailedDump)
	}
	var complete []Statement
	ended := line
	if !strings.HasSuffix(line, "\n") {
		ended += "\n"
	}
	r.feed(ended, func(one Statement) bool {
		if complete = append(complete, one); len(complete) == maxHeld {
			r.emit(complete...)
			complete = complete[:0]
		}
		return !r.stopped
	})
	if r.text.Len() > maxStatement {
		return fmt.Errorf("line %d %w", r.start, errTooLong)
	}
	if r.skippedLines(r.dump.opened()) {
		return fmt.Errorf("line %d: %w", r.lines, errBareCR)
	}
	if err := r.ends.note(line, r.quoting()); err != nil {
		return fmt.Errorf("line %d: %w", r.lines, err)
	}
	r.emit(complete...)
	r.dump.declared = r.dump.declared || !r.Unfinished() && strings.HasSuffix(strings.TrimSpace(line), DumpEnd)
	return nil
}

func (r *reader) emit(statements ...Statement) {
	for _, s := range statements {
		r.dump.note(s.Text)
		r.stopped = r.stopped || !r.yield(r.ends.apply(s), nil)
	}
}

// A lineCutter is [bufio.ScanLines], but keeps each line's end, and searches a long line only once.
type lineCutter struct{ searched int }

func (c *lineCutter) cut(data []byte, atEOF bool) (int, []byte, error) {
	n := len(data)
	if i := bytes.IndexByte(data[c.searched:], '\n'); i >= 0 {
		n = c.searched + i + 1
	} else if !atEOF || n == 0 {
		c.searched = n
		return 0, nil, nil
	}
	c.searched = 0
	return n, data[:n], nil
}
