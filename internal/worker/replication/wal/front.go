package wal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"paddock/internal/base/fsutil"
)

// A released segment and a lost one are both just missing. So an empty file's name says where the log's front is:
// no segment from there on has been given up. Without that file, a start takes the first segment for the front.
const frontFormat = "%016x.front"

// offsetsIn returns the offsets in the names of the log's files of one kind, rising.
func (s *segments) offsetsIn(format string) (offsets []uint64, _ error) {
	names, err := os.ReadDir(s.dir) // sorted, and so by offset
	for _, name := range names {
		var offset uint64
		if _, err := fmt.Sscanf(name.Name(), format, &offset); err == nil && name.Name() == fmt.Sprintf(format, offset) {
			offsets = append(offsets, offset)
		}
	}
	return offsets, err
}

// findFront reads the front, and notes it if it wasn't. starts are those of the segments.
func (s *segments) findFront(starts []uint64) error {
	fronts, err := s.offsetsIn(frontFormat)
	switch {
	case err != nil:
		return err
	case len(starts) == 0:
		return s.moveFront(0)
	case len(fronts) == 0:
		return s.moveFront(starts[0])
	}
	s.front = fronts[len(fronts)-1]
	return nil
}

// moveFront must succeed before any segment below the offset is given up.
func (s *segments) moveFront(to uint64) error {
	path := func(front uint64) string { return filepath.Join(s.dir, fmt.Sprintf(frontFormat, front)) }
	earlier, err := s.offsetsIn(frontFormat)
	for _, front := range earlier {
		err = errors.Join(err, os.Remove(path(front)))
	}
	_ = os.WriteFile(path(to), nil, 0o600) // a full disk must still be able to give segments up
	s.front = to
	return errors.Join(err, fsutil.SyncDir(s.dir))
}
