package shell

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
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

var errLongLine = fmt.Errorf("a typed line must have under %d characters: break it, or run it from a file. "+
	"Press Ctrl-C to go on: until then all is ignored, since it may be the rest of that statement", maxTypedLine)

// An editor turns keystrokes into statements.
type editor struct {
	*term.Terminal
	console *console
	input   splitter
	adrift  bool // a line was cut, so nobody knows where its statement ends
}

func newEditor(keyboard io.Reader, screen io.Writer) *editor {
	e := &editor{console: &console{keyboard: bufio.NewReader(keyboard), Writer: screen}}
	e.Terminal = term.NewTerminal(e.console, "")
	e.AutoCompleteCallback = func(line string, pos int, key rune) (string, int, bool) {
		switch key {
		case '\t': // dropped otherwise, even from a pasted string
			return line[:pos] + "\t" + line[pos:], pos + 1, true
		case cancelKey:
			e.input.take()
			e.adrift = false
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
	if e.console.refused {
		e.console.refused = false
		return nil, errBadPaste
	}
	if e.adrift {
		return nil, nil
	}
	if utf8.RuneCountInString(line) >= maxTypedLine {
		e.input.take()
		e.adrift = true
		return nil, errLongLine
	}
	return e.input.feed(line), nil
}

// A terminal that was asked to puts these around what is pasted.
const pasteStart, pasteEnd = "\x1b[200~", "\x1b[201~"

var errBadPaste = errors.New("the pasted text has a control character, or one that isn't UTF-8, which the prompt would drop: run it from a file")

// A console gives the editor its keys. It takes in a paste whole, while the terminal is still raw.
type console struct {
	keyboard *bufio.Reader
	io.Writer
	keys    []byte // that the editor has yet to get
	refused bool   // a paste, in whose place the statement is cancelled
}

func (c *console) Read(p []byte) (int, error) {
	for len(c.keys) == 0 {
		if err := c.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, c.keys)
	c.keys = c.keys[n:]
	return n, nil
}

func (c *console) fill() error {
	if _, err := c.keyboard.Peek(1); err != nil {
		return err
	}
	if next, _ := c.keyboard.Peek(min(c.keyboard.Buffered(), len(pasteStart))); string(next) == pasteStart {
		return c.paste()
	}
	key, err := c.keyboard.ReadByte()
	if c.keys = []byte{key}; key == ctrlC[0] {
		c.keys = []byte{cancelKey, '\r'}
	}
	return err
}

func (c *console) paste() error {
	var text []byte
	for !bytes.HasSuffix(text, []byte(pasteEnd)) {
		more, err := c.keyboard.ReadBytes('~')
		if err != nil {
			return err
		}
		text = append(text, more...)
	}
	c.keys = []byte(strings.NewReplacer("\r\n", "\r", "\n", "\r").Replace(string(text[len(pasteStart) : len(text)-len(pasteEnd)])))
	if bytes.ContainsFunc(c.keys, func(r rune) bool { return r == utf8.RuneError || unicode.IsControl(r) && r != '\t' && r != '\r' }) {
		c.keys, c.refused = []byte{cancelKey, '\r'}, true
	}
	return nil
}
