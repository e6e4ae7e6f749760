package protocol

import (
	"slices"

	"paddock/internal/base/fault"
)

// One of the two members that a takeover hears under a full head (W3) may be a copy of a worker that still runs. Then only one
// real replica is closed, and it may be any. So a read needs the word of all who would have to store a commit (W4).
// A late standby holds reads up as it does commits, until the mark is cleared.

// trustsOneStandby says whether the word of one can confirm the reads that have arrived.
func (t *Tenure) trustsOneStandby() bool { return !t.bound || fault.Off(fault.W4) }

// words returns the last read that some standby has confirmed, and the last that all have.
func (t *Tenure) words() (some, all uint64) {
	all = t.asked
	for _, s := range t.standbys {
		some, all = max(some, s.confirmed), min(all, s.confirmed)
	}
	return some, min(some, all)
}

// countWords is C5's count. It gives up on a second standby that is known to be mute, and has any other watched.
func (t *Tenure) countWords() {
	some, all := t.words()
	if t.trustsOneStandby() {
		t.confirmed = max(t.confirmed, some)
		return
	}
	if t.confirmed = max(t.confirmed, all); !t.readHeld() {
		return
	}
	if t.owedRead <= t.confirmed {
		t.owedRead, t.owedReadAt = some, t.node.now
	}
	t.hold(slices.ContainsFunc(t.standbys, t.mute))
}

// readHeld says whether an answer waits for a second standby's word.
func (t *Tenure) readHeld() bool {
	some, _ := t.words()
	return t.own != nil && some > t.confirmed
}

// mute says whether a standby is known not to confirm reads in time.
func (t *Tenure) mute(s *stream) bool {
	return s.lost || s.confirmer != nil && t.node.now < s.confirmer.lateUntil
}

// findLateWords gives up on a standby for which a read has waited too long.
func (t *Tenure) findLateWords() {
	if !t.readHeld() || !t.overdue(t.owedReadAt) {
		return
	}
	for _, s := range t.standbys {
		if s.confirmed < t.owedRead {
			s.confirmer.lateUntil = t.node.now + lateFor
		}
	}
	t.fallBack()
	t.advance()
}
