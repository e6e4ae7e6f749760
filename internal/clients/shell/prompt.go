package shell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"paddock/client"
)

// Prompt reads statements from a terminal, with line editing and history, until the person leaves.
func (s *Shell) Prompt(ctx context.Context, keyboard *os.File, screen io.Writer, name string) error {
	editor := newEditor(keyboard, screen)
	fmt.Fprintln(screen, "End statements with a semicolon. Type .help for more, or Ctrl-D to leave.")
	for {
		editor.SetPrompt(name + "> ")
		if editor.input.unfinished() || editor.adrift {
			editor.SetPrompt(strings.Repeat(".", len(name)) + "> ")
		}
		statements, err := readRaw(editor, int(keyboard.Fd()))
		switch {
		case errors.Is(err, io.EOF):
			fmt.Fprintln(screen)
			return nil
		case err == nil:
			err = s.runAll(ctx, statements)
		case !errors.Is(err, errLongLine) && !errors.Is(err, errBadPaste):
			return err
		}
		switch {
		case errors.Is(err, errQuit):
			return nil
		case errors.Is(err, client.ErrOutcomeUnknown), err != nil && ctx.Err() != nil:
			return err
		case err != nil:
			fmt.Fprintln(screen, "Error:", printable(cmp.Or(errors.Unwrap(err), err).Error())) // without its line number
		}
	}
}

// readRaw holds the terminal raw only while it reads, so that Ctrl-C can interrupt a statement.
func readRaw(editor *editor, fd int) ([]statement, error) {
	cooked, err := term.MakeRaw(fd)
	if err != nil {
		return nil, err
	}
	if width, height, err := term.GetSize(fd); err == nil && width > 0 {
		_ = editor.SetSize(width, height) // it fails only if the screen does, as ReadLine will
	}
	editor.SetBracketedPasteMode(true)
	statements, err := editor.readStatements()
	editor.SetBracketedPasteMode(false)
	return statements, errors.Join(err, term.Restore(fd, cooked))
}
