package cluster

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
)

// A permit is a start's notice, in its enrolment, that it may go on without storage (A2). Nobody can tell coordinators that are
// gone from ones that are cut off along with that start. So a permit expires, or their loss could never be accepted.
type permit struct {
	Start lease.Number `json:"start"` // 0 if it stands for several earlier ones
	// Coordinators has the directories, in order, of which a majority must renew the term. A cluster with its own etcd has none, and needs none.
	Coordinators []uint64      `json:"coordinators,omitempty"`
	Lasts        time.Duration `json:"lasts"`
	Expires      time.Time     `json:"expires"` // by the time that machines agree on
}

// withSlack allows for clocks that run at different rates.
func withSlack(d time.Duration) time.Duration { return d + d/16 }

// stands says whether so many of its coordinators are enough to renew a term.
func (w permit) stands(agrees func(directory uint64) bool) bool {
	ayes := 0
	for _, directory := range w.Coordinators {
		if agrees(directory) {
			ayes++
		}
	}
	return 2*ayes > len(w.Coordinators) || len(w.Coordinators) == 0
}

// withdraw removes the permit of a start, and those that have expired.
func withdraw(permits []permit, start lease.Number, passed time.Time) []permit {
	return slices.DeleteFunc(permits, func(w permit) bool { return w.Start == start || w.Expires.Before(passed) })
}

// condense joins the permits of earlier starts that name the same coordinators, so that a worker which keeps restarting leaves few.
func condense(permits []permit) (few []permit) {
	for _, w := range permits {
		i := slices.IndexFunc(few, func(o permit) bool { return slices.Equal(o.Coordinators, w.Coordinators) })
		if i < 0 {
			few = append(few, w)
			continue
		}
		few[i].Start, few[i].Lasts = 0, max(few[i].Lasts, w.Lasts)
		if w.Expires.After(few[i].Expires) {
			few[i].Expires = w.Expires
		}
	}
	return few
}
