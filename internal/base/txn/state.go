// Package txn is the state machine of a stream's transaction. It does no I/O, reads no clock and knows no transport.
//
// A [State] says how the transaction stands with its client. Everyone who needs to know drives the same one: the writer
// with what SQLite did, a [Plan] with a request's text before it runs, and whoever refuses a request in the writer's place.
//
//	         BEGIN, SAVEPOINT                 it ends, and its client hasn't asked for that
//	idle ───────────────────────────▶ open ──────────────────────────────────────────────▶ lost
//	  ▲   COMMIT, ROLLBACK, RELEASE    │                                                    │
//	  └────────────────────────────────┴──────────────────── ROLLBACK ──────────────────────┘
package txn

import "paddock/internal/base/sqltext"

type phase uint8

const (
	idle phase = iota
	open
	lost // it is rolled back, and its client hasn't said ROLLBACK yet
)

// A State is how a stream's transaction stands. The zero value is outside any.
type State struct {
	phase    phase
	readOnly bool
	wrote    bool
	nest     *savepoints // if one of them began it
}

// Open returns the state of an open transaction of which nothing more is known. No RELEASE ends it.
func Open() State { return State{phase: open} }

// Lost returns the state of a transaction that has ended without its client's asking. Every statement then fails
// until ROLLBACK, or the rest of the transaction would commit one by one.
func Lost() State { return State{phase: lost} }

// Inside says whether the client takes the stream to be in a transaction.
func (s *State) Inside() bool { return s.phase != idle }

// Lost says whether that transaction is lost.
func (s *State) Lost() bool { return s.phase == lost }

// ReadOnly says whether the open transaction may never write.
func (s *State) ReadOnly() bool { return s.readOnly }

// TriedToWrite says whether the open transaction has run a write, even one that failed or changed nothing.
func (s *State) TriedToWrite() bool { return s.wrote }

// MayCommit says whether a statement of this kind is one that ends the transaction and keeps its writes, or may be.
func (s *State) MayCommit(kind sqltext.Kind) bool {
	return kind == sqltext.Commit || kind == sqltext.Release && (s.phase == idle || s.nest != nil)
}

// A Verdict is what to do with a statement.
type Verdict uint8

// The verdicts.
const (
	Run         Verdict = iota
	Refuse              // its transaction is lost
	Acknowledge         // it is the ROLLBACK of a lost transaction, and has succeeded without running
)

// Admit comes before each statement.
func (s *State) Admit(kind sqltext.Kind) Verdict {
	switch {
	case s.phase != lost:
		return Run
	case kind == sqltext.Rollback:
		*s = State{}
		return Acknowledge
	}
	return Refuse
}

// A Result is what became of a statement that was run.
type Result struct {
	Failed   bool
	CutShort bool // by a limit or a cancel
	Open     bool // SQLite has a transaction open afterwards
}

// A Change is what a statement has done to the transaction.
type Change uint8

// The changes.
const (
	Stays Change = iota
	Begins
	Ends
	Loses // the caller rolls back whatever SQLite has left of it
)

// Settle comes after each statement that was run.
func (s *State) Settle(kind sqltext.Kind, sql []byte, result Result) Change {
	switch {
	case s.phase == lost, s.phase == idle && !result.Open:
		return Stays
	case s.phase == idle:
		s.begin(kind, sql)
		return Begins
	case !result.Open && (!result.Failed || kind == sqltext.Rollback):
		*s = State{}
		return Ends
	case !result.Open, result.CutShort && !s.readOnly && (s.wrote || kind != sqltext.Query):
		*s = Lost()
		return Loses
	}
	s.wrote = s.wrote || kind.Writes() && !s.readOnly
	if s.nest != nil && !result.Failed {
		s.nest.follow(kind, sql)
	}
	return Stays
}

// Suppose takes a statement as its sender means it: it succeeds, unless the transaction's own state rules that out.
func (s *State) Suppose(kind sqltext.Kind, sql []byte) Change {
	switch {
	case s.phase == idle && Opens(kind):
		s.begin(kind, sql)
		return Begins
	case s.phase == idle:
	case kind == sqltext.Commit, kind == sqltext.Rollback, s.nest != nil && !s.nest.follow(kind, sql):
		*s = State{}
		return Ends
	}
	return Stays
}

// Opens says whether a statement of this kind begins a transaction if none is open.
func Opens(kind sqltext.Kind) bool {
	return kind == sqltext.Begin || kind == sqltext.BeginWrite || kind == sqltext.BeginReadOnly || kind == sqltext.Savepoint
}

func (s *State) begin(kind sqltext.Kind, sql []byte) {
	*s = State{phase: open, readOnly: kind == sqltext.BeginReadOnly}
	if kind == sqltext.Savepoint {
		s.nest = &savepoints{counts: map[nameSum]int{}}
		s.nest.follow(kind, sql)
	}
}

// fork returns a state that goes its own way from here.
func (s *State) fork() State {
	forked := *s
	if s.nest != nil {
		forked.nest = s.nest.clone()
	}
	return forked
}
