package loan

import (
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/readlease"
)

// An ID names a loan among all of a borrower's.
type ID struct {
	Tenant string
	Name   Name
}

// Loans is the borrower's side, for all tenants. Data is whatever its user keeps with each loan. The zero value has none.
type Loans[Data any] struct{ byID map[ID]*Borrowed[Data] }

// A Borrowed is one loan. It outlasts its return, since that may have to be sent again.
type Borrowed[Data any] struct {
	Data Data

	name       Name
	lease      readlease.Holder
	transcript Transcript
	returned   bool
}

// An Ask is when a borrower made its offer, by its own clock and by the caller's.
type Ask struct {
	At     time.Duration
	Caller readlease.Reading
}

// Accept takes a loan whose answer has been confirmed (C4, C5). It returns nil if the loan was recalled before it arrived (H3).
func (all *Loans[Data]) Accept(id ID, ask Ask, queued time.Duration) *Borrowed[Data] {
	if all.byID[id] != nil && !fault.Off(fault.H3Return) {
		return nil
	}
	b := all.add(id)
	b.lease.Ask(1, ask.At, ask.Caller)
	b.lease.Granted(1, queued)
	return b
}

func (all *Loans[Data]) add(id ID) *Borrowed[Data] {
	if all.byID == nil {
		all.byID = map[ID]*Borrowed[Data]{}
	}
	b := &Borrowed[Data]{name: id.Name}
	all.byID[id] = b
	return b
}

// Find returns a loan that hasn't been forgotten, or nil.
func (all *Loans[Data]) Find(id ID) *Borrowed[Data] { return all.byID[id] }

// Recall returns the loan that its writer asks for. One that is unknown gets an entry, so that it is never accepted.
func (all *Loans[Data]) Recall(id ID) (b *Borrowed[Data], known bool) {
	if b = all.byID[id]; b != nil {
		return b, true
	}
	b = all.add(id)
	b.returned = true
	return b, false
}

// Forget drops a loan once its writer has taken it back, or once its read lease and its caller's patience have ended.
func (all *Loans[Data]) Forget(id ID) { delete(all.byID, id) }

// Covers says whether the borrower may run a request that has arrived with that reading (H2). If not, it returns the loan.
func (b *Borrowed[Data]) Covers(now time.Duration, caller readlease.Reading) bool {
	return b.lease.Covers(now, caller)
}

// Keep adds a request that has run, and says whether its answer may leave. If not, the writer must run it.
func (b *Borrowed[Data]) Keep(s Step) bool {
	return (!b.returned || fault.Off(fault.H3Return)) && b.transcript.Add(s)
}

// Return ends the read lease (H3), and gives all that the borrower has answered. Each call gives the same.
func (b *Borrowed[Data]) Return() Return {
	if b.returned = true; !fault.Off(fault.H3Return) {
		b.lease.End()
	}
	return Return{Name: b.name, Steps: b.transcript.Steps}
}
