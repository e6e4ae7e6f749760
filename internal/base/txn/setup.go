package txn

import (
	"strings"

	"paddock/internal/base/sqltext"
)

// A Setup is what a pipeline leaves on its stream if no statement fails: a transaction, settings and temporary tables.
//
// Stock clients close the stream after each call. The application would then go on as if it still had those, so a pipeline
// fails where its own close would undo its work.
type Setup struct {
	meant   State
	closes  bool
	final   bool     // it closes, or must be judged as if it did
	runs    bool     // any statement
	beganAt Position // that transaction, unless the pipeline inherited it

	// The last statement that uses tables, that reads a PRAGMA, and that sets each PRAGMA.
	usedAt, inspectedAt Position
	setAt               map[string]Position
}

func (u *Setup) follow(s *Statement) {
	u.runs = true
	if u.meant.Suppose(s.Kind, s.SQL) == Begins {
		u.beganAt = s.At
	}
	switch s.Kind {
	case sqltext.Query, sqltext.Explain, sqltext.Insert, sqltext.Modify:
		u.usedAt = s.At
	case sqltext.Define:
		if !sqltext.CreatesTemp(s.SQL) {
			u.usedAt = s.At
		}
	case sqltext.Pragma:
		name, hasArgument := sqltext.PragmaOf(s.SQL)
		if !hasArgument || strings.HasSuffix(name, "info") || strings.HasSuffix(name, "_list") || strings.HasSuffix(name, "_check") {
			u.inspectedAt = s.At
			return
		}
		if name == KeysOff.Pragma() && u.meant.Inside() { // where it does nothing
			return
		}
		if u.setAt == nil {
			u.setAt = map[string]Position{}
		}
		u.setAt[name] = s.At
	}
}

// Autocommit says whether the stream is outside any transaction by now, if no statement has failed.
func (u *Setup) Autocommit() bool { return !u.meant.Inside() }

// Close takes the pipeline's close, after which nothing runs.
func (u *Setup) Close() { u.closes, u.final = true, true }

// MayClose says that a close may come right after the pipeline.
func (u *Setup) MayClose() { u.final = true }

// Final says whether the stream may end with the pipeline.
func (u *Setup) Final() bool { return u.final }

// Closes says whether it has a close.
func (u *Setup) Closes() bool { return u.closes }

// Severs says whether the pipeline runs SQL in a transaction that it inherits, and then closes the stream without ending that.
// The transaction is lost, and the close fails too: a client that had its stream closed would commit the rest one by one.
func (u *Setup) Severs() bool { return u.closes && u.runs && u.meant.Inside() && u.beganAt == 0 }

// Unended says whether a statement belongs to a transaction that the pipeline begins, and closes the stream without ending.
func (u *Setup) Unended(at Position) bool {
	return u.final && u.meant.Inside() && u.beganAt != 0 && at >= u.beganAt
}

// Last says whether no later statement can use a temporary table that this one makes.
func (u *Setup) Last(at Position) bool { return at > max(u.usedAt, u.inspectedAt) }

// LastWord says whether no later statement sets the PRAGMA that this one sets.
func (u *Setup) LastWord(at Position, pragma string) bool { return u.setAt[pragma] <= at }
