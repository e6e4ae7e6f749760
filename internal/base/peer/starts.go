package peer

import (
	"errors"
	"slices"
	"time"
)

const maxFormerStarts = 64

var (
	errRestarted  = errors.New("another process has started under the peer's name")
	errSuperseded = errors.New("it is a process whose name has passed to another")
)

// starts keeps a node to one process of each peer's name, and from ever going back to an earlier one.
// A store that was replaced, and then wakes up, could otherwise vote beside its replacement.
type starts struct {
	current uint64
	ordinal uint64 // of current, or 0 if it has told none
	since   time.Time
	former  []uint64
	age     *age // of current
}

// admit decides about a handshake that began at the given time, and has just finished.
func (s *starts) admit(start, ordinal uint64, began, now time.Time) (replaces bool, err error) {
	switch {
	case start == s.current:
		s.ordinal = max(s.ordinal, ordinal)
		return false, nil
	case s.ordinal != 0 && ordinal > s.ordinal: // it is the later one, even if it was met first: the other may have woken from a pause
		s.former = slices.DeleteFunc(s.former, func(former uint64) bool { return former == start })
	case slices.Contains(s.former, start):
		return false, errSuperseded
	case began.Before(s.since):
		// These may be the delayed last words of a dead process. A live one will dial again.
		return false, errRestarted
	}
	replaces = s.current != 0
	if replaces {
		s.retire(s.current)
	}
	s.current, s.ordinal, s.since = start, ordinal, now
	return replaces, nil
}

func (s *starts) retire(start uint64) {
	if !slices.Contains(s.former, start) {
		s.former = append(s.former[max(len(s.former)-maxFormerStarts+1, 0):], start)
	}
}

// SetOrdinal gives this process a number that is higher than that of any earlier one of its name that may still run.
// Until then, a peer takes it for later than those that it has met before, and for earlier than those that it meets afterwards.
func (t *Transport) SetOrdinal(ordinal uint64) { t.ordinal.Store(ordinal) }

// A Lineage is the processes that a node has met under one name.
type Lineage struct {
	Current uint64   `json:"current"`
	Former  []uint64 `json:"former,omitempty"`
}

// recall takes in what was known before this process started.
func (s *starts) recall(known Lineage) {
	if slices.Contains(known.Former, s.current) { // it has come back, and so is no reason to refuse any other
		*s = starts{}
	}
	for _, start := range known.Former {
		s.retire(start)
	}
	if s.current == 0 {
		s.current = known.Current
	} else if known.Current != 0 && known.Current != s.current {
		s.retire(known.Current)
	}
}

// Lineage returns what a later start of this node should pass to [Transport.Recall].
func (t *Transport) Lineage(node string) Lineage {
	t.link(node, mainLane)
	t.mu.RLock()
	defer t.mu.RUnlock()
	s := t.remotes[node].starts
	return Lineage{s.current, slices.Clone(s.former)}
}

// Recall refuses a peer's former starts from now on, and breaks any connection to one.
func (t *Transport) Recall(node string, known Lineage) {
	t.link(node, mainLane)
	t.mu.Lock()
	t.remotes[node].starts.recall(known)
	t.mu.Unlock()
	for _, c := range t.connections() {
		if c.link.node == node && slices.Contains(known.Former, c.remote.start) {
			c.close(errSuperseded)
		}
	}
}
