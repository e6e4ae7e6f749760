package check

import (
	"slices"
	"time"

	"paddock/internal/lab/verify/history"
)

// clockSlack allows for the rounding of commit times, and for a system clock that is being slewed.
const clockSlack = 10 * time.Millisecond

// skewed says whether a clock may have been set wrong by some time.
func skewed(faults []history.Fault, by time.Duration) bool {
	return slices.ContainsFunc(faults, func(f history.Fault) bool { return f.Skews && f.Start <= by })
}

// checkTimes checks that a fork at a time has every write that had been acknowledged by then, and
// none that was sent later. That holds until the first clock jumps.
func checkTimes(r *Report, book history.Book, ops []*history.Op, faults []history.Fault) {
	if !slices.ContainsFunc(ops, func(op *history.Op) bool { return op.At != 0 }) {
		return
	}
	byID := map[uint64]outcome{}
	for _, op := range ops {
		byID[op.ID] = outcomeOf(op)
	}
	outcomes := make([]outcome, len(book.Marks))
	for place, mark := range book.Marks {
		outcomes[place] = byID[mark.Op()]
	}
	for _, op := range ops {
		for _, s := range op.Sends {
			if s.Step != history.Timed || !s.OK() || skewed(faults, s.End) {
				continue
			}
			for place, o := range outcomes {
				has := place < s.Saw[0].Length
				if has && o.earliest > op.At+clockSlack || !has && o.acknowledged < op.At-clockSlack {
					r.fail(OnTime, op, "its fork at %s ends at length %d, but op %d, at %d, ran from %s to %s",
						seconds(op.At), s.Saw[0].Length, book.Marks[place].Op(), place+1, seconds(o.earliest), seconds(o.acknowledged))
					break
				}
			}
		}
	}
}
