package watermark

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
)

// A Summary is how far a worker knows storage to have come. It keeps that on its disk, and tells it to others.
// The names in its JSON are those that earlier releases read.
type Summary struct {
	// Version is the last that it gave its enrolment, which is its mark in the first group.
	lease.Version
	// Amnesiac says that it started without a summary, and that nobody has vouched for storage since.
	Amnesiac bool         `json:"stranger,omitempty"`
	Later    map[int]Mark `json:"landmarks,omitempty"` // its [Set.Own]
	Gossip   map[int]Aged `json:"rumours,omitempty"`
	Pending  []Mark       `json:"unfound,omitempty"` // its [Frontier.Pending]
}

// A Report is a call from one worker to another, or its reply. The zero value stands for no reply.
type Report struct {
	Summary
	// Clock is a time by the clock of the worker that is called. The ages in the gossip were taken no earlier.
	Clock time.Duration `json:"clock,omitempty"`
	// Missing is the mark by which the sender has found its storage to be an old copy. That is no verdict for others,
	// since the sender may be alone on that copy.
	Missing Mark `json:"lacked,omitzero"`
	// Era is the one in which the sender last stopped, for as long as all its marks are from before this start.
	Era string `json:"era,omitempty"`
	// Frontier, in a call, must be on the receiver's disk before it replies.
	Frontier []Mark `json:"lodged,omitempty"`
}

// Counts says whether a report's marks bind a worker that knows which eras were given up, or doesn't know yet.
//
// A worker may be off while the operator goes on with an old copy, and return with marks of the lost history. Those must stop only
// itself. A worker that doesn't know serves nothing yet, and its check will ask again.
func (r Report) Counts(givenUp []string, known bool) bool {
	return r.Era == "" || known && !slices.Contains(givenUp, r.Era)
}

// Poll returns the index of a reply whose mark can vouch for storage, or -1, and how many came from amnesiacs.
// It prefers a mark that has been raised, which a new cluster's aren't for a second.
func Poll(replies []Report) (voucher, amnesiacs int) {
	voucher = -1
	for i, r := range replies {
		if r.Amnesiac {
			amnesiacs++
		} else if answered := r.Clock != 0; answered && (voucher < 0 || r.Lease != 0) {
			voucher = i
		}
	}
	return voucher, amnesiacs
}
