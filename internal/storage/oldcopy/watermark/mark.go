// Package watermark decides which heads storage must show, to prove that it is no old copy of itself.
// It does no I/O and reads no clock. Its times are by one monotonic clock of the worker's. Package oldcopy makes the calls.
package watermark

import (
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A Mark is a high-water mark: a version of one head that storage has confirmed. Heads never go back, so storage that
// shows an earlier version is an old copy.
type Mark struct {
	Name    string        `json:"name"`
	Version lease.Version `json:"version"`
}

// Exposes says whether storage that has this head under the mark's name has gone back.
func (m Mark) Exposes(head lease.Head) bool {
	return head.Compare(m.Version) < 0 && !fault.Off(fault.Marks)
}

// Missing is the error of storage that lacks a mark.
type Missing struct{ Mark }

func (e Missing) Error() string {
	return "the storage is an old copy: its head " + e.Name + " has been seen in a later state"
}

// An Aged mark is one on its way between workers, whose clocks may differ. No journey may make it younger.
type Aged struct {
	Mark
	Age time.Duration `json:"age"`
}
