//go:build linux

package fault

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// When an fsync fails, Linux keeps the pages in its cache and marks them clean. Every process can then read
// them, and every later fsync succeeds, but they reach the disk only if they are written again.
// A test build lists such bytes in an attribute of their file, which outlasts the process.
const unwrittenAttribute = "user.paddock.unwritten"

type span struct{ From, To int64 }

func unwritten(f *os.File) (spans []span, _ error) {
	var text [1024]byte
	n, err := unix.Fgetxattr(int(f.Fd()), unwrittenAttribute, text[:])
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text[:n], &spans)
	return spans, err
}

func setUnwritten(f *os.File, spans []span) error {
	text, err := json.Marshal(spans)
	return errors.Join(err, unix.Fsetxattr(int(f.Fd()), unwrittenAttribute, text, 0))
}

// PowerCut zeroes the bytes that failed fsyncs have left only in the cache, in all of a stopped node's files.
func PowerCut(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		spans, err := unwritten(f)
		if len(spans) == 0 {
			return err
		}
		for _, s := range spans {
			if _, err := f.WriteAt(make([]byte, s.To-s.From), s.From); err != nil {
				return err
			}
		}
		return setUnwritten(f, nil)
	})
}
