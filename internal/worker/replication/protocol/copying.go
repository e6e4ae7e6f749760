package protocol

import (
	"slices"

	"paddock/internal/base/timing"
)

// A new standby needs the whole log, so a failure sets off copies of minutes of traffic. While the worker is
// overloaded they would take all of its network. Those that no commit waits for then get only a share.

// copyShare is how many bytes of commits earn one of copies.
const copyShare = 3

// earnCopying notes a new record of so many bytes. What a held standby misses now is no extra load later.
func (t *Tenure) earnCopying(size int) {
	earned := size / copyShare
	if slices.ContainsFunc(t.standbys, func(s *stream) bool { return s.held }) {
		earned += size
	}
	t.node.copyCredit = min(t.node.copyCredit+earned, maxBatch)
}

// mayCopy says whether a standby that lags may be sent the records now, and charges for them if so.
func (t *Tenure) mayCopy(s *stream, records []Ref) bool {
	n := t.node
	if !n.env.Health.Overloaded() || !t.commitsWithout(s) {
		return true
	}
	if n.copyCredit <= 0 {
		return false
	}
	for _, ref := range records {
		n.copyCredit -= int(ref.Size)
	}
	return true
}

// commitsWithout says whether another standby has all of the log, or is an earlier member that soon will.
func (t *Tenure) commitsWithout(s *stream) bool {
	stuck := t.serving() && len(t.waiters) > 0 && t.node.now-t.stuckAt > 2*timing.Silence
	return !stuck && slices.ContainsFunc(t.standbys, func(other *stream) bool {
		returning := other.prior != 0 && !other.held && (other.replica == 0 || other.sent >= s.sent)
		return other != s && (other.sent == t.own.last() || returning) && t.fit(other)
	})
}
