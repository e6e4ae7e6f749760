// Package dbfile reads a user's SQLite file as of one commit, or fails. It takes no lock, so it never holds up the file's application.
package dbfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
)

// ErrInUse is part of each error that says that the file alone may not be a whole database.
var ErrInUse = errors.New("make a whole copy")

// Send passes send the file's content, from its present offset. If the file is in use or changes meanwhile, send's reader fails
// before its end, and Send returns why. A pipe's content is passed as it is, since nothing shows where that comes from.
func Send(file *os.File, send func(io.Reader) error) error {
	start, err := file.Stat()
	switch {
	case err != nil:
		return err
	case start.IsDir():
		return fmt.Errorf("%s is a folder, not an SQLite file", file.Name())
	case !start.Mode().IsRegular():
		return send(file)
	}
	r := &reader{file: file, path: file.Name(), start: start}
	if path, err := filepath.EvalSymlinks(r.path); err == nil { // for /dev/stdin too, if a file was redirected to it
		r.path = path
	}
	r.path = strings.TrimSuffix(r.path, ".gz") // gzip leaves the others where they were
	time.Sleep(untilNextTick(start.ModTime(), time.Now()))
	if err := r.unchanged(); err != nil {
		return err
	}
	err = send(r)
	if failure := r.failure.Load(); err != nil && failure != nil {
		return *failure // the other is only that of a broken upload
	}
	return err
}

// untilNextTick returns how long a write could still leave a file's time as it is. Some file systems count in whole seconds, or in two.
func untilNextTick(modified, now time.Time) time.Duration {
	tick := 20 * time.Millisecond
	if modified.Nanosecond() == 0 {
		tick += 2 * time.Second
	}
	return min(tick, modified.Add(tick).Sub(now))
}

// A reader returns no byte that it has read after the file began to change.
type reader struct {
	file    *os.File
	path    string // of the database, beside which SQLite keeps its journals
	start   os.FileInfo
	failure atomic.Pointer[error]
}

func (r *reader) Read(p []byte) (int, error) {
	n, err := r.file.Read(p)
	if failure := r.unchanged(); failure != nil {
		r.failure.CompareAndSwap(nil, &failure)
	}
	if failure := r.failure.Load(); failure != nil {
		return 0, *failure
	}
	return n, err
}

func (r *reader) unchanged() error {
	for _, suffix := range []string{"-wal", "-journal"} {
		if beside, err := os.Stat(r.path + suffix); err == nil && beside.Size() > 0 {
			return r.inUse("may lack changes that are in " + r.path + suffix)
		}
	}
	if isLocked(r.file) {
		return r.inUse("is locked for writing")
	}
	now, err := r.file.Stat()
	if err == nil && (now.Size() != r.start.Size() || !now.ModTime().Equal(r.start.ModTime())) {
		return r.inUse("changed while it was being read, so it is in use")
	}
	return err
}

// SQLite locks these bytes while it writes: https://sqlite.org/fileformat.html. One that keeps its journal in memory
// shows nothing else of a transaction that is half in the file.
const pendingByte, lockBytes = 1 << 30, 512

func (r *reader) inUse(how string) error {
	return fmt.Errorf("%s %s: %w with `sqlite3 %[1]s \"VACUUM INTO 'copy.db'\"`, and use that", r.path, how, ErrInUse)
}
