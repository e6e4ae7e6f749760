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
	t, err := takeTerminal(int(keyboard.Fd()))
	if err != nil {
		return err
	}
	defer t.restore()
	editor := newEditor(keyboard, screen)
	editor.SetBracketedPasteMode(true)
	defer editor.SetBracketedPasteMode(false)
	if err := editor.console.takeEarly(t.early); err != nil {
		return err
	}
	fmt.Fprintln(screen, "End statements with a semicolon. Type .help for more, or Ctrl-D to leave.")
	for {
		editor.SetPrompt(name + "> ")
		if editor.input.Unfinished() || editor.adrift {
			editor.SetPrompt(strings.Repeat(".", len(name)) + "> ")
		}
		if width, height, err := term.GetSize(t.fd); err == nil && width > 0 {
			_ = editor.SetSize(width, height) // it fails only if the screen does, as ReadLine will
		}
		statements, err := editor.readStatements()
		switch {
		case errors.Is(err, io.EOF):
			fmt.Fprintln(screen)
			return nil
		case err == nil && len(statements) == 0:
		case err == nil:
			err = t.interruptibly(func() error { return s.runAll(ctx, statements) })
		case !errors.Is(err, errLongLine) && !errors.Is(err, errBadPaste) && !errors.Is(err, errEarlyPaste):
			return err
		}
		switch {
		case errors.Is(err, errQuit):
			return nil
		case errors.Is(err, client.ErrOutcomeUnknown), err != nil && ctx.Err() != nil:
			return err
		case err != nil:
			fmt.Fprintln(screen, "Error:", printable(cmp.Or(errors.Unwrap(err), err).Error())) // without its line number
			if editor.failed() {
				fmt.Fprintln(screen, "Press Ctrl-C to go on: until then all is ignored, since it may be the rest of that text.")
			}
		}
	}
}
