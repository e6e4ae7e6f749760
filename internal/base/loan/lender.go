package loan

import (
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/timing"
)

const (
	// RecallAfter is the age at which a loan is recalled. The few transactions that take longer go on at the writer.
	RecallAfter = timing.ReadLease / 3
	// recallPatience is how long a borrower may take to answer that. It ends with the read lease, unless the writer was late.
	recallPatience = timing.ReadLeaseWait - RecallAfter
	// reviewEvery is how soon an overdue loan is ended, once somebody has begun to wait for it.
	reviewEvery = 20 * time.Millisecond
)

// A Lender is the writer's side, for one tenure. The zero value has made no loan.
type Lender struct {
	name       Name // of the loan that stands, or 0
	lentAt     time.Duration
	recalled   bool
	recalledAt time.Duration

	bars      int
	distrusts bool
}

// Lend makes a loan of the transaction that has the write turn, unless something bars that (N1). It grants a read lease (H1).
func (l *Lender) Lend(name Name, now time.Duration) bool {
	if l.name != 0 || !l.MayLend() {
		return false
	}
	l.name, l.lentAt, l.recalled = name, now, false
	return true
}

// MayLend says whether Lend would succeed once no loan stands.
func (l *Lender) MayLend() bool { return l.bars == 0 && !l.distrusts }

// Return ends a loan, and says whether it stood. Only then may the writer run its transcript (N3).
func (l *Lender) Return(name Name) bool {
	if l.name == 0 || l.name != name && !fault.Off(fault.N3Loan) {
		return false
	}
	l.name = 0
	return true
}

// Overrules says whether the writer answers a request of the lent transaction without waiting for the loan's end. It
// doesn't: a transcript may yet come, and so it can't call the transaction lost (N4).
func (l *Lender) Overrules(name Name) bool { return fault.Off(fault.N4) && l.name == name }

// Bar stops new loans until Unbar, so that whoever waits for the present one's end isn't overtaken (H4).
func (l *Lender) Bar() { l.bars++ }

// Unbar undoes one Bar.
func (l *Lender) Unbar() { l.bars-- }

// Distrust stops new loans for good. It follows a transcript whose answers weren't the writer's, which might happen again.
func (l *Lender) Distrust() { l.distrusts = true }

// A Need says who waits for a loan's end.
type Need uint8

// The needs.
const (
	Nobody Need = iota
	Queue       // others wait for the write turn, as they would for any transaction
	Urgent      // a request of its own has come to the writer, or something must stop it or change its terms
)

// An Action is what the writer must do about the loan that stands.
type Action uint8

// The actions.
const (
	Wait   Action = iota
	Recall        // ask the borrower to return it
	Lose          // roll its transaction back. The loan has ended, and no return counts any more
)

// Review says what to do now, and how soon to ask again. Ask at once when the need becomes urgent.
func (l *Lender) Review(now time.Duration, need Need) (_ Action, again time.Duration) {
	bound := max(l.lentAt+timing.ReadLeaseWait, l.recalledAt+recallPatience) - now
	switch {
	case l.name == 0:
		return Wait, reviewEvery
	case need != Nobody && (l.recalled && bound <= 0 || fault.Off(fault.H4)):
		l.name = 0
		return Lose, 0
	case l.recalled && bound <= 0:
		return Wait, reviewEvery
	case l.recalled:
		return Wait, bound
	case need != Urgent && now < l.lentAt+RecallAfter:
		return Wait, l.lentAt + RecallAfter - now
	}
	l.recalled, l.recalledAt = true, now
	return Recall, max(l.lentAt+timing.ReadLeaseWait-now, recallPatience)
}
