package migrate

import (
	"errors"
	"strings"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/sqlcall"
)

// A list speaks for the file that a tenant came from, and the migrations that it names may be added long afterwards.
// So the tenant's first write pins the list, and one that has changed since is only grounds for a hold.

const (
	noRows  = 1 // the pin of a list that is empty, absent or can't be read
	lostPin = 2 // the pin of forgotten content, which no list has
)

func pinOf(listed set) uint64 {
	if len(listed) == 0 {
		return noRows
	}
	return max(lostPin+1, xxh3.HashString(strings.Join(listed.sorted(), "\n")))
}

// Unpinned says whether the list would be believed, whatever it said.
func (s Standing) Unpinned() bool { return s.basis == byList && s.pin == 0 }

// Pin returns what to give [Progress.Pinned] if the tenant's SQL writes next, or 0 if there is no need.
func (s Standing) Pin(q Query) (uint64, error) {
	if !s.Unpinned() {
		return 0, nil
	}
	listed, err := q.list()
	if _, unreadable := errors.AsType[*sqlcall.Error](err); err != nil && !unreadable {
		return 0, err
	}
	return pinOf(listed), nil
}

// Pinned returns the progress to log with the first write of the tenant's own SQL.
func (at Progress) Pinned(pin uint64) Progress {
	if at.Unpinned() {
		at.pin = pin
	}
	return at
}

// altered says whether the list isn't the one that was pinned.
func (s Standing) altered(listed set) bool { return s.pin != 0 && s.pin != pinOf(listed) }
