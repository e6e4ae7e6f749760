package engine

import (
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/concurrent"
	"paddock/internal/worker/engine/sqlite"
)

// A transaction is what the writer keeps for a stream's open transaction, beside its state. Outside one it is zero.
//
// One that may write, and hasn't yet done so in the write turn, keeps a transcript. With that it can
// catch up: move from its snapshot to the latest pages, if its client couldn't have told the difference.
// A deferred transaction does that at its first write. A concurrent one writes to an overlay
// meanwhile, and does it at its COMMIT.
type transaction struct {
	number    uint64 // which no other of the engine's has
	unnoticed bool   // see [executor.heedFailedScript]

	spares    bool             // it has asked for foreign keys off, too late for that to take effect
	keepsTurn bool             // it was concurrent, and has caught up
	order     concurrent.Order // of its rowids since then
	habit     uint64           // the shape of its first query, if it is deferred and hasn't written

	transcript *concurrent.Transcript
	overlay    *overlay
}

func (t *transaction) concurrent() bool { return t.overlay != nil }

// memory returns the bytes that it holds outside SQLite.
func (t *transaction) memory() (bytes int64) {
	if t.transcript != nil {
		bytes += t.transcript.Bytes()
	}
	if t.overlay != nil {
		bytes += t.overlay.PendingBytes()
	}
	return bytes
}

// makeOrdinary ends its chance to catch up. Nothing may be pending in its overlay.
func (t *transaction) makeOrdinary(d *Database) {
	if t.overlay != nil {
		d.rowIDs.Leave()
	}
	t.transcript, t.overlay = nil, nil
}

func (t *transaction) end(d *Database) {
	t.makeOrdinary(d)
	*t = transaction{}
}

// beginsConcurrent says whether a statement asks for a concurrent transaction, or the tenant's setting makes it one.
func (req *Request) beginsConcurrent(kind sqltext.Kind, sql []byte) bool {
	if kind != sqltext.Begin && kind != sqltext.BeginWrite {
		return false
	}
	mode := sqltext.ModeOf(sql)
	return mode == sqltext.Concurrent || req.Concurrent && !req.ReadOnly && mode != sqltext.Exclusive
}

// begin notes the transaction that a statement has begun, from the given vars.
func (x *executor) begin(kind sqltext.Kind, isConcurrent bool, sql []byte, vars sqlite.Session) {
	x.tx.number = x.engine.begun.Add(1)
	endsInTheTurn := x.turn == writing && !x.plan.Open()
	if kind == sqltext.BeginWrite || x.state.ReadOnly() || x.req.ReadOnly || endsInTheTurn || !isConcurrent && !x.plan.Open() {
		return
	}
	x.tx.transcript = concurrent.NewTranscript(sql, vars)
	if isConcurrent {
		x.db.rowIDs.Join()
		x.tx.overlay = new(overlay)
	}
	x.attachment = pinned // the next statement needs another binding
}

// noteHabit teaches the tenant whether transactions that begin as this one did go on to write.
func (s *session) noteHabit(wrote bool) {
	if s.tx.habit != 0 {
		s.owner.habits.Note(s.tx.habit, wrote)
		s.tx.habit = 0
	}
}
