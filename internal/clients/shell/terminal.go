package shell

import (
	"cmp"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// A terminal is the prompt's, from its start to its end. The kernel never gets to edit its input, not even while a
// statement runs, since it would cut long lines and drop characters.
type terminal struct {
	fd     int
	before *term.State
	mode   unix.Termios // raw, but for output
	early  int          // bytes that were waiting when it was taken
}

func takeTerminal(fd int) (*terminal, error) {
	before, err := term.MakeRaw(fd)
	if err != nil {
		return nil, err
	}
	t := &terminal{fd: fd, before: before}
	raw, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	if err == nil {
		t.early, err = unix.IoctlGetInt(fd, unix.TIOCINQ)
	}
	if err == nil {
		t.mode = *raw
		t.mode.Oflag |= unix.OPOST
		err = t.set(&t.mode)
	}
	if err != nil {
		t.restore()
		return nil, err
	}
	return t, nil
}

// interruptibly lets Ctrl-C send its signal while run runs.
func (t *terminal) interruptibly(run func() error) error {
	mode := t.mode
	mode.Lflag |= unix.ISIG
	mode.Cc[unix.VSUSP], mode.Cc[unix.VQUIT] = 0, 0 // off: each would throw away the input so far
	if err := t.set(&mode); err != nil {
		return err
	}
	err := run()
	return cmp.Or(t.set(&t.mode), err)
}

func (t *terminal) set(mode *unix.Termios) error {
	return unix.IoctlSetTermios(t.fd, unix.TCSETS, mode)
}

func (t *terminal) restore() { _ = term.Restore(t.fd, t.before) } // it fails only if the terminal is gone
