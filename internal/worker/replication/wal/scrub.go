package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"paddock/internal/base/fsutil"
)

// scrubStep is how much is read at a time. Any entry fits.
const scrubStep = 4 << 20

// A span is a run of sound entries and beacons.
type span struct{ from, to uint64 }

// Scrub reads back every entry that is on disk and not released, and returns the first damage that the start didn't find. Nothing
// else reads a standby's entries until they are needed. It calls between after each step, and ends early if that says false.
func (l *Log) Scrub(between func() bool) error {
	s := l.segments
	s.mu.RLock()
	files := maps.Clone(s.files)
	s.mu.RUnlock()
	var buf []byte
	for _, start := range slices.Sorted(maps.Keys(files)) {
		if s.displaced(start) {
			return fmt.Errorf("%w: %s was deleted or replaced", ErrCorrupt, s.path(start))
		}
		f := files[start]
		for _, sound := range slices.Concat(f.found, []span{{firstEntry(start), f.stored.Load()}}) {
			for at := sound.from; at < sound.to && start >= s.released.Load(); {
				size := int(min(sound.to-at, scrubStep))
				buf = slices.Grow(buf[:0], size)[:size]
				if err := s.readAt(buf, at); errors.Is(err, ErrReleased) {
					break
				} else if err != nil {
					return err
				}
				read := soundEntries(buf, at, f.key)
				if read == 0 {
					return fmt.Errorf("%w at offset %d of %s", ErrCorrupt, at, l.cfg.Dir)
				}
				if at += read; !between() {
					return nil
				}
			}
		}
	}
	return nil
}

// soundEntries returns how many bytes at the start of b are whole and sound entries and beacons.
func soundEntries(b []byte, offset, key uint64) (size uint64) {
	for {
		if _, ok := parseBeacon(b[size:], offset+size, key); ok {
			size += beaconSize
		} else if content, ok := parse(b[size:], offset+size, key); ok {
			size += Overhead + uint64(len(content))
		} else {
			return size
		}
	}
}

// displaced says whether a segment's name no longer leads to its open file, which the next start then wouldn't find.
func (s *segments) displaced(start uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	f := s.files[start]
	return f != nil && !isAt(f.File, s.path(start))
}

// isAt says false only if the path is known to lead elsewhere, or nowhere.
func isAt(f *os.File, path string) bool {
	named, err := os.Stat(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	open, err := f.Stat()
	return err != nil || os.SameFile(open, named)
}

// putBack gives displaced segments their names again, since their open files are the last copies. Nothing may be writing.
// It leaves alone another directory that has taken the log's place.
func (s *segments) putBack() error {
	var displaced []uint64
	for _, start := range slices.Sorted(maps.Keys(s.files)) {
		if s.displaced(start) {
			displaced = append(displaced, start)
		}
	}
	if len(displaced) > 0 && !isAt(s.folder, s.dir) {
		if err := os.Mkdir(s.dir, 0o700); err != nil {
			return err
		}
	}
	for _, start := range displaced {
		if err := fsutil.Replace(s.path(start), io.NewSectionReader(s.files[start], 0, SegmentSize)); err != nil {
			return err
		}
	}
	return nil
}
