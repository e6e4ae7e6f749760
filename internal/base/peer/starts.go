package peer

import (
	"errors"
	"slices"
	"time"
)

const maxFormerStarts = 16

var (
	errRestarted  = errors.New("another process has started under the peer's name")
	errSuperseded = errors.New("it is a process whose name has passed to another")
)

// starts keeps a node to one process of each peer's name, and from ever going back to an earlier one.
// A store that was replaced, and then wakes up, could otherwise vote beside its replacement.
type starts struct {
	current uint64
	since   time.Time
	former  []uint64
}

// admit decides about a handshake that began at the given time, and has just finished.
func (s *starts) admit(start uint64, began, now time.Time) (replaces bool, err error) {
	switch {
	case start == s.current:
		return false, nil
	case slices.Contains(s.former, start):
		return false, errSuperseded
	case began.Before(s.since):
		// These may be the delayed last words of a dead process. A live one will dial again.
		return false, errRestarted
	}
	replaces = !s.since.IsZero()
	if replaces {
		s.former = append(s.former[max(len(s.former)-maxFormerStarts+1, 0):], s.current)
	}
	s.current, s.since = start, now
	return replaces, nil
}
