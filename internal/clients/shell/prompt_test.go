package shell

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A desk has a real terminal. Its screen takes the shell's results too, but only once they are let through.
type desk struct {
	t              *testing.T
	keys, terminal *os.File
	running, let   chan struct{}

	mu     sync.Mutex
	screen strings.Builder
}

func newDesk(t *testing.T) *desk {
	d := &desk{t: t, running: make(chan struct{}, 9), let: make(chan struct{})}
	d.keys = d.open("/dev/ptmx")
	d.must(unix.IoctlSetPointerInt(int(d.keys.Fd()), unix.TIOCSPTLCK, 0))
	n, err := unix.IoctlGetInt(int(d.keys.Fd()), unix.TIOCGPTN)
	d.must(err)
	d.terminal = d.open(fmt.Sprint("/dev/pts/", n))
	return d
}

func (d *desk) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *desk) open(name string) *os.File {
	f, err := os.OpenFile(name, os.O_RDWR|unix.O_NOCTTY, 0)
	d.must(err)
	d.t.Cleanup(func() { _ = f.Close() })
	return f
}

func (d *desk) Write(p []byte) (int, error) {
	if string(p) == help {
		d.running <- struct{}{}
		<-d.let
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.screen.Write(p)
}

func (d *desk) shown() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.screen.String()
}

func (d *desk) until(what string, done func() bool) {
	d.t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			d.t.Fatalf("no %s on %q", what, d.shown())
		}
	}
}

func (d *desk) await(text string) {
	d.t.Helper()
	d.until(text, func() bool { return strings.Contains(d.shown(), text) })
}

// paste marks the text if the terminal was last asked to.
func (d *desk) paste(text string) {
	if s := d.shown(); strings.LastIndex(s, "\x1b[?2004h") > strings.LastIndex(s, "\x1b[?2004l") {
		text = pasteStart + text + pasteEnd
	}
	_, err := d.keys.WriteString(text)
	d.must(err)
}

// prompt starts a shell with no session, which can run only commands.
func (d *desk) prompt() {
	s, err := New(nil, d, d, "list")
	d.must(err)
	var prompting sync.WaitGroup
	prompting.Go(func() { _ = s.Prompt(d.t.Context(), d.terminal, d, "acme") })
	d.t.Cleanup(func() { // or its last act would reset the next terminal with the same descriptor
		_ = d.keys.Close()
		prompting.Wait()
	})
	d.await("acme> ")
}

// wantOnly checks the errors so far, once the prompt has read all.
func (d *desk) wantOnly(message string) {
	d.t.Helper()
	d.await("Error: ")
	_, err := d.keys.WriteString(ctrlC + ".last\r")
	d.must(err)
	d.await("no command .last")
	if s := d.shown(); !strings.Contains(s, "Error: "+message) || strings.Count(s, "Error: ") != 2 {
		d.t.Errorf("wanted only %q, and got %.200q", message, strings.Split(s, "Error: ")[1:])
	}
}

func TestAPasteRunsWholeOrIsRefused(t *testing.T) {
	long := ".mode " + strings.Repeat("x", 5000) + "\r.rest\r"
	for name, c := range map[string]struct{ text, want string }{
		"a long line":         {long, errLongLine.Error()},
		"a control character": {".mode a\fb\x1a\r.rest\r", errBadPaste.Error()},
		"an error":            {".mode é\r.rest\r", `there is no mode "é"`},
	} {
		t.Run(name+" while a statement runs", func(t *testing.T) {
			d := newDesk(t)
			d.prompt()
			d.paste(".help\r")
			<-d.running
			d.paste(c.text)
			d.awaitInput()
			close(d.let)
			d.wantOnly(c.want)
		})
	}
	for text, want := range map[string]string{long: errEarlyPaste.Error(), ".early\r": "there is no command .early"} {
		t.Run("before the prompt", func(t *testing.T) {
			d := newDesk(t)
			d.paste(text)
			d.awaitInput()
			d.prompt()
			d.wantOnly(want)
		})
	}
}

func (d *desk) awaitInput() {
	d.until("input", func() bool {
		n, _ := unix.IoctlGetInt(int(d.terminal.Fd()), unix.TIOCINQ)
		return n > 0
	})
}
