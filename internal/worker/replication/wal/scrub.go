package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// scrubStep is how much is read at a time. Any entry fits.
const scrubStep = 4 << 20

// Scrub reads back every entry that is on disk and not released, and returns the first damage. Nothing else reads
// a standby's entries until they are needed. It calls between after each step, and ends early if that says false.
func (l *Log) Scrub(between func() bool) error {
	s := l.segments
	s.mu.RLock()
	files := maps.Clone(s.files)
	s.mu.RUnlock()
	var buf []byte
	for _, start := range slices.Sorted(maps.Keys(files)) {
		for at, end := firstEntry(start), files[start].stored.Load(); at < end && start >= s.released.Load(); {
			size := int(min(end-at, scrubStep))
			buf = slices.Grow(buf[:0], size)[:size]
			if err := s.readAt(buf, at); errors.Is(err, ErrReleased) {
				break
			} else if err != nil {
				return err
			}
			sound := soundEntries(buf, at)
			if sound == 0 {
				return fmt.Errorf("%w at offset %d of %s", ErrCorrupt, at, l.cfg.Dir)
			}
			if at += sound; !between() {
				return nil
			}
		}
	}
	return nil
}

// soundEntries returns how many bytes at the start of b are whole and sound entries.
func soundEntries(b []byte, offset uint64) (size uint64) {
	for {
		content, ok := parse(b[size:], offset+size)
		if !ok {
			return size
		}
		size += Overhead + uint64(len(content))
	}
}
