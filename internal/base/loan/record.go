package loan

import "time"

const (
	// recordLength is how many loans are judged together.
	recordLength = 64
	// restFor is how long a standby makes no offer after most of those were recalled.
	restFor = 10 * time.Second
)

// A Record is how a standby's loans have lately ended. One that is recalled has cost two runs and a trip, and saved little.
// That is the rule where the caller isn't near after all, or where the workers are overloaded. The zero value is a good one.
type Record struct {
	loans, recalls int
	restsUntil     time.Duration
}

// Lent counts a loan.
func (r *Record) Lent(now time.Duration) {
	if r.loans++; r.loans < recordLength {
		return
	}
	if 2*r.recalls > r.loans {
		r.restsUntil = now + restFor
	}
	r.loans, r.recalls = 0, 0
}

// Recalled counts a recall.
func (r *Record) Recalled() { r.recalls++ }

// Offers says whether to offer to borrow.
func (r *Record) Offers(now time.Duration) bool { return now >= r.restsUntil }
