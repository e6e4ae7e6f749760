package cluster

import (
	"slices"
	"time"

	"paddock/api"
)

// This file decides which places count, of those for which one part has reported. Each counts until it is ended, or a new one
// takes its location, as when a place was emptied. One that goes on reporting beside that counts again.

// mayBeSame says whether two locations may be one. A mark from below level 3 has none.
func mayBeSame(a, b string) bool { return a == b || a == "" || b == "" }

const (
	// A place that has reported between another's reports so often is followed beside it. Once may be a late report.
	turnsBeside = 2
	// A follower that has reported within lately may still run, whether its place counts or not.
	lately    = 15 * time.Second
	maxPlaces = 8
)

// A placeMark is the last that one part has reported for one place.
type placeMark struct {
	api.BackupMark
	Heard time.Time `json:"heard,omitzero"`
	Turns int       `json:"turns,omitempty"`
	Ended bool      `json:"ended,omitempty"` // it doesn't count
}

// placeMarks are those of one part, of which the last to be heard comes first.
type placeMarks []placeMark

func (all placeMarks) with(mark api.BackupMark, now time.Time) placeMarks {
	next := placeMarks{{BackupMark: mark, Heard: now}}
	own := slices.IndexFunc(all, func(m placeMark) bool { return m.Place == mark.Place })
	for i, m := range all {
		if i == own {
			next[0].Turns = min(m.Turns+min(i, 1), turnsBeside)
			continue
		}
		if own < 0 {
			m.Turns = 0
		}
		if m.Ended = m.Ended || m.Turns < turnsBeside && mayBeSame(m.Where, mark.Where); !m.Ended || m.mayRun(now) {
			next = append(next, m)
		}
	}
	return next[:min(len(next), maxPlaces)]
}

func (m placeMark) mayRun(now time.Time) bool { return now.Sub(m.Heard).Abs() < lately }

// sets returns, for each place of the first part that is wanted, the marks of all its parts in order. A part that reports only
// for a place which has no first part is given as it is. parts is how many the last report said that there are.
func sets(byPart map[int]placeMarks, parts int, wanted func(placeMark) bool) (marks []api.BackupMark) {
	of := func(part int) placeMarks {
		return slices.DeleteFunc(slices.Clone(byPart[part]), func(m placeMark) bool { return !wanted(m) })
	}
	firsts := of(1)
	if parts > 0 && (len(firsts) == 0 || len(firsts) == 1 && firsts[0].Parts != parts) {
		firsts = placeMarks{{BackupMark: api.BackupMark{Part: 1, Parts: parts}}}
	}
	for _, first := range firsts {
		marks = append(marks, first.BackupMark)
		for part := 2; part <= first.Parts; part++ {
			mark := api.BackupMark{Part: part, Parts: first.Parts}
			for _, m := range of(part) {
				astray := !slices.ContainsFunc(firsts, func(f placeMark) bool { return f.Place == m.Place })
				if m.Parts == first.Parts && (m.Place == first.Place || astray && mark.Place == 0) {
					mark = m.BackupMark
				}
			}
			marks = append(marks, mark)
		}
	}
	return marks
}
