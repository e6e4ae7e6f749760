package shell

import (
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/term"
)

const (
	ctrlC = "\x03"
	// term.Terminal takes Ctrl-C for the end of input, so it is given this key in its place.
	cancelKey = '\a'
	// term.Terminal silently drops what a line has beyond this many characters.
	maxTypedLine = 4096
)

var errLongLine = fmt.Errorf("a typed line must have under %d characters: break it, or run it from a file", maxTypedLine)

// An editor turns keystrokes into statements.
type editor struct {
	*term.Terminal
	input splitter
}

func newEditor(keyboard io.Reader, screen io.Writer) *editor {
	e := &editor{Terminal: term.NewTerminal(console{keyboard, screen}, "")}
	e.AutoCompleteCallback = func(line string, pos int, key rune) (string, int, bool) {
		switch key {
		case '\t': // dropped otherwise, even from a pasted string
			return line[:pos] + "\t" + line[pos:], pos + 1, true
		case cancelKey:
			e.input.take()
			return "", 0, true
		}
		return "", 0, false
	}
	return e
}

// readStatements reads one line, and returns the statements that it completes.
func (e *editor) readStatements() ([]statement, error) {
	line, err := e.ReadLine()
	if err != nil {
		return nil, err
	}
	if utf8.RuneCountInString(line) >= maxTypedLine {
		e.input.take()
		return nil, errLongLine
	}
	return e.input.feed(line), nil
}

type console struct {
	keyboard io.Reader
	io.Writer
}

func (c console) Read(p []byte) (int, error) {
	n, err := c.keyboard.Read(p[:len(p)/2])
	return copy(p, bytes.ReplaceAll(p[:n], []byte(ctrlC), []byte{cancelKey, '\r'})), err
}
