package devtest

import (
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// A Terminal runs the program in a folder, as a person would.
type Terminal struct {
	*testing.T
	Dir   string
	Env   []string // on top of the test's
	input func() io.Reader
}

// With returns a terminal whose commands read input.
func (t Terminal) With(input string) Terminal {
	t.input = func() io.Reader { return strings.NewReader(input) }
	return t
}

// Redirected returns a terminal whose commands have the file itself as their standard input.
func (t Terminal) Redirected(file *os.File) Terminal {
	t.input = func() io.Reader { return file }
	return t
}

// execute returns what the command printed, and checks its exit status and that the output matches.
func (t Terminal) execute(succeeds bool, pattern string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), Binary(t), args...)
	cmd.Dir, cmd.Env = t.Dir, append(os.Environ(), t.Env...)
	if t.input != nil {
		cmd.Stdin = t.input()
	}
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	said := string(out)
	if !succeeds {
		said = complaints.String()
	}
	if (err == nil) != succeeds || !regexp.MustCompile(pattern).MatchString(said) {
		t.Fatalf("paddock %q: %v, and wanted %q:\n%s%s", args, err, pattern, out, &complaints)
	}
	return strings.TrimSpace(said)
}

// Prints runs the words of line and more, which must succeed with output that matches. It returns that output.
func (t Terminal) Prints(pattern, line string, more ...string) string {
	t.Helper()
	return t.execute(true, pattern, append(strings.Fields(line), more...)...)
}

// Fails is like [Terminal.Prints], for a command that must fail with a complaint that matches.
func (t Terminal) Fails(pattern, line string, more ...string) {
	t.Helper()
	t.execute(false, pattern, append(strings.Fields(line), more...)...)
}
