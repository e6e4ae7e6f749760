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

	"paddock/internal/base/sqlscript"
)

const (
	ctrlC = "\x03"
	// term.Terminal takes Ctrl-C for the end of input, so it is given this key in its place.
	cancelKey = '\a'
	// term.Terminal silently drops what a line has beyond this many characters.
	maxTypedLine = 4096
	// The kernel keeps this many bytes of a line, while it does the editing.
	maxCookedLine = 4095
)

var errLongLine = fmt.Errorf("a typed line must have under %d characters: break it, or run it from a file", maxTypedLine)

// An editor turns keystrokes into statements.
type editor struct {
	*term.Terminal
	console *console
	input   sqlscript.Splitter
	adrift  bool // some text was refused or has failed, and nobody knows where its statement ends
}

func newEditor(keyboard io.Reader, screen io.Writer) *editor {
	e := &editor{console: &console{keyboard: bufio.NewReader(keyboard), Writer: screen}}
	e.Terminal = term.NewTerminal(e.console, "")
	e.AutoCompleteCallback = func(line string, pos int, key rune) (string, int, bool) {
		switch key {
		case '\t': // dropped otherwise, even from a pasted string
			return line[:pos] + "\t" + line[pos:], pos + 1, true
		case cancelKey:
			e.input.Take()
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
	refusal := e.console.refusal
	e.console.refusal = nil
	if refusal == nil && !e.adrift && utf8.RuneCountInString(line) >= maxTypedLine {
		refusal = errLongLine
	}
	if e.adrift = e.adrift || refusal != nil; e.adrift {
		e.input.Take()
		return nil, refusal
	}
	return e.input.Feed(line), nil
}

// failed follows an error, and says whether all is now ignored until Ctrl-C. A paste stops at its first error as
// a script does: the rest may be the body of a trigger whose head was misspelt.
func (e *editor) failed() bool {
	if e.adrift = e.adrift || len(bytes.TrimSpace(e.console.keys)) > 0; e.adrift {
		e.input.Take()
	}
	return e.adrift
}

// A terminal that was asked to puts these around what is pasted.
const pasteStart, pasteEnd = "\x1b[200~", "\x1b[201~"

var (
	errBadPaste   = errors.New("the pasted text has a control character, or one that isn't UTF-8, which the prompt would drop: run it from a file")
	errEarlyPaste = errors.New("so much text came before the prompt that the terminal may have cut it: paste it again")
)

// A console gives the editor its keys. It takes in a paste whole, and gives it out by the line.
type console struct {
	keyboard *bufio.Reader
	io.Writer
	keys    []byte // that the editor has yet to get
	refusal error  // of a paste, in whose place the statement is cancelled
}

func (c *console) Read(p []byte) (int, error) {
	for len(c.keys) == 0 {
		if err := c.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(p, c.keys)
	if end := bytes.IndexByte(p[:n], '\r'); end >= 0 {
		n = end + 1
	}
	c.keys = c.keys[n:]
	return n, nil
}

func (c *console) fill() error {
	if c.atPaste() {
		return c.paste()
	}
	key, err := c.keyboard.ReadByte()
	if c.keys = []byte{key}; key == ctrlC[0] {
		c.keys = []byte{cancelKey, '\r'}
	}
	return err
}

// atPaste waits for as many bytes as it takes to tell, since a mark may come in parts.
func (c *console) atPaste() bool {
	for n := 1; n <= len(pasteStart); n++ {
		if next, _ := c.keyboard.Peek(n); string(next) != pasteStart[:n] {
			return false
		}
	}
	return true
}

// takeEarly takes for a paste the bytes that came before the prompt, unmarked and through the kernel's editing.
func (c *console) takeEarly(size int) error {
	text := make([]byte, size)
	if _, err := io.ReadFull(c.keyboard, text); err != nil {
		return err
	}
	if c.accept(text); size >= maxCookedLine {
		c.refuse(errEarlyPaste)
	}
	return nil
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
	c.accept(text[len(pasteStart) : len(text)-len(pasteEnd)])
	return nil
}

func (c *console) accept(text []byte) {
	c.keys = []byte(strings.NewReplacer("\r\n", "\r", "\n", "\r").Replace(string(text)))
	if bytes.ContainsFunc(c.keys, func(r rune) bool { return r == utf8.RuneError || unicode.IsControl(r) && r != '\t' && r != '\r' }) {
		c.refuse(errBadPaste)
	}
}

func (c *console) refuse(why error) { c.keys, c.refusal = []byte{cancelKey, '\r'}, why }
