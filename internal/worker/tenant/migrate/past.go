package migrate

import (
	"errors"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
)

// Remembers says whether the timeline still has the standing at a txid.
func (at Progress) Remembers(txid lease.TXID) bool { return len(upTo(at.past.entries(), txid)) > 0 }

// Describes says whether the standing hasn't changed since a txid.
func (at Progress) Describes(txid lease.TXID) bool {
	entries := at.past.entries()
	return entries[len(entries)-1].from <= txid
}

// AddedBy returns how many of the first steps there were at a time.
func (p *Plan) AddedBy(when time.Time) (steps int) {
	for steps < len(p.Steps) && !p.Steps[steps].Added.After(when) {
		steps++
	}
	return steps
}

// LevelOfPast returns how many of the first steps some past content has, in versions that stand. at is from [Plan.Rewound].
// Unless exact, it may have others too.
func (p *Plan) LevelOfPast(q Query, at Progress) (level int, exact bool, err error) {
	if len(p.Steps) == 0 {
		return at.Level, true, nil
	}
	if at.listCounts() || p.Astray(at) || at.Untraced() { // it may have been made of a template, and not have been looked at
		at.hold = ""
		if at, err = p.Locate(q, at); err != nil {
			if _, spoilt := errors.AsType[*sqlcall.Error](err); spoilt {
				err = nil
			}
			return 0, false, err
		}
	}
	if p.Astray(at) {
		return 0, false, nil
	}
	level = p.Sound(at)
	return level, level == at.Level && at.ahead == "" && !at.unvouched && (!at.unsure || level >= len(p.Steps)), nil
}
