// Package fsutiltest damages the temporary files that this process has open, as a bad disk would.
package fsutiltest

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A Damage spoils a file at an offset, where it has the byte was.
type Damage func(f *os.File, at int64, was byte) error

// Damages has each kind, by name.
var Damages = map[string]Damage{
	"a flipped bit": func(f *os.File, at int64, was byte) error {
		_, err := f.WriteAt([]byte{was ^ 8}, at)
		return err
	},
	"cut short": func(f *os.File, at int64, _ byte) error { return f.Truncate(at) },
}

// At spoils each open file beneath dir where it first has the text, and fails the test if none has.
func (d Damage) At(t testing.TB, dir, text string) {
	t.Helper()
	descriptors, _ := filepath.Glob("/proc/self/fd/*") // it fails only for a bad pattern
	found := false
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); !strings.HasPrefix(target, dir+"/") {
			continue
		}
		content, _ := os.ReadFile(path) // it may have been closed since
		if at := bytes.Index(content, []byte(text)); at >= 0 {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err == nil {
				err = errors.Join(d(f, int64(at), content[at]), f.Close())
			}
			if err != nil {
				t.Fatal(err)
			}
			found = true
		}
	}
	if !found {
		t.Fatalf("no file beneath %s has %q", dir, text)
	}
}
