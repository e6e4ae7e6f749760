// Package readlease lets the transaction that has the write turn run its statements with no confirmation each.
//
// A read lease is a confirmation that lasts for a short time, and whoever would overtake it waits that long (H1 to H5 in
// docs/internals/protocol.md). No commit, and no read outside a transaction, rests on one.
//
// [Holder] and [Grant] do no I/O and read no clock. Their times are the uptime of the worker that keeps them.
package readlease

import (
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

// A Holder is one transaction's read lease. The zero value has none.
type Holder struct{ held, asked span }

// A span is where a read lease starts, by both clocks. Both were read before the question was sent.
type span struct {
	round  uint64 // of that question; 0 if there is none
	own    time.Duration
	caller Reading
	later  time.Duration // than both readings
}

// within says whether less than d has passed by both clocks.
func (s *span) within(d, now time.Duration, caller Reading) bool {
	d += s.later
	return s.round != 0 && (now-s.own < d || fault.Off(fault.H2Own)) && (caller.within(d, s.caller) || fault.Off(fault.H2Caller))
}

// Covers says whether a statement that has arrived with that reading needs no confirmation (H2).
func (h *Holder) Covers(now time.Duration, caller Reading) bool {
	return h.held.within(timing.ReadLease, now, caller) || h.held.round != 0 && fault.Off(fault.H1)
}

// Due says whether such a statement should ask for a read lease, or for its renewal.
func (h *Holder) Due(now time.Duration, caller Reading) bool {
	awaited := h.asked.round != 0 && now-h.asked.own < timing.ReadLeaseRenewal
	return caller.Known() && !awaited && !h.held.within(timing.ReadLeaseRenewal, now, caller)
}

// Ask comes before the question with that round is sent. Rounds rise from 1. The reading is of any request that has arrived.
func (h *Holder) Ask(round uint64, now time.Duration, caller Reading) {
	h.asked = span{round: round, own: now, caller: caller}
}

// Granted hears that the question with that round has been granted. The read lease counts from when it was asked for (H1),
// and later by the time for which the grantor says that it had the question first. That clock may be a sixteenth fast.
func (h *Holder) Granted(round uint64, queued time.Duration) {
	if h.asked.round == 0 || h.asked.round > round {
		return
	}
	h.held, h.asked = h.asked, span{}
	h.held.later = max(queued, 0) * 15 / 16
}

// End gives up the read lease, and any that has been asked for (H3).
func (h *Holder) End() { *h = Holder{} }

// A Grant is what a grantor keeps of the last read lease that it gave. The zero value binds nobody.
type Grant struct {
	Holder lease.ReplicaID
	Until  time.Duration // before which nobody may overtake the holder (H4, H5)
}

// Give returns the grant of a read lease that is given now.
func Give(holder lease.ReplicaID, now time.Duration) Grant {
	return Grant{holder, now + timing.ReadLeaseWait}
}

// Left returns for how long the grant still binds.
func (g Grant) Left(now time.Duration) time.Duration { return max(g.Until-now, 0) }
