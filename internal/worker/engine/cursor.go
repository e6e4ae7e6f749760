package engine

import (
	"errors"
	"fmt"

	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

// The baton leads a cursor. So a cursor can start early only once its remaining steps tell what they will
// make of the stream, and it fails if they then do otherwise.

// A cursor is sent in chunks of these sizes.
const smallChunk, largeChunk = 128 << 10, 1 << 20

func (r *run) chunkBytes() int64 {
	if r.largeChunks {
		return largeChunk
	}
	return smallChunk
}

var errNotAsForeseen = fmt.Errorf("%w: a BEGIN, COMMIT or ROLLBACK of this cursor failed or was skipped after its baton was sent, "+
	"so its transaction is rolled back; start a new stream", ErrBadRequest)

// ErrReaderLeft is for [Request.Flush] to return if the client stops reading after it was sent the baton. Its
// transaction then goes on, unless the rest of the cursor would have begun or ended one.
var ErrReaderLeft = errors.New("the cursor was closed before its end")

var errCursorClosed = sqlite.NewError("SQLITE_INTERRUPT", ErrReaderLeft.Error())

// readerLeft returns the error with which a cursor then ends.
func (r *run) readerLeft() error {
	if r.open() && r.forecast.boundary < r.stepNumber() {
		return errCursorClosed // all that is left of the cursor only reads
	}
	return ErrReaderLeft
}

// A forecast says from which of a cursor's steps on its plan tells what will become of the stream. It counts them from 1.
type forecast struct {
	made     bool
	unknown  int  // the last step whose effect only running it shows
	boundary int  // the last that begins or ends a transaction
	promised bool // the baton that has left is in a transaction
}

// streams says whether the answer so far may leave.
func (r *run) streams() bool {
	if !r.req.Cursor || r.req.Flush == nil || r.turn == writing {
		return false
	}
	if !r.forecast.made {
		r.foresee()
	}
	// A COMMIT of writes may fail, or never run. Its early baton would then let the client's next writes commit alone.
	// Likewise only running the steps shows whether the transaction that they leave open is one that has deferred its keys.
	unsure := r.state.TriedToWrite() || r.session.Defers() && r.plan.Open()
	return r.forecast.unknown < r.stepNumber() && (r.forecast.boundary < r.stepNumber() || !unsure)
}

func (r *run) stepNumber() int { return len(r.outcomes) + 1 }

func (r *run) foresee() {
	f := forecast{made: true}
	sure, commits, mayBeOpen := true, false, r.open() || r.plan.Begins
	for i, step := range r.body.Requests[0].Steps {
		switch kind := sqltext.Classify(step.SQL.Text); kind {
		case sqltext.Query, sqltext.Explain:
		case sqltext.Pragma:
			if name, sets := sqltext.PragmaOf(step.SQL.Text); sets && sqlite.IsSwitch(name) {
				f.unknown = i + 1
			}
		case sqltext.Begin, sqltext.BeginReadOnly, sqltext.Commit, sqltext.Rollback:
			// A ROLLBACK behind a COMMIT is there in case that doesn't end the transaction.
			sure = txn.Opens(kind) || !mayBeOpen || len(step.Condition) == 0 || kind == sqltext.Rollback && commits
			f.boundary, commits = i+1, kind == sqltext.Commit
		default:
			f.unknown = i + 1
		}
	}
	if !sure {
		f.unknown = max(f.unknown, f.boundary)
	}
	r.forecast = f
}

// flush sends the cursor's lines so far. A slow client holds up nobody, and uses no SQL time.
func (r *run) flush() error {
	r.req.task.Pause()
	r.leaveTurn(r.db)
	return r.offTheClock(func() (err error) {
		if err := r.keepCursor(); err != nil {
			return err
		}
		var baton []byte
		if !r.flushed {
			if baton, err = r.earlyBaton(); err != nil {
				return err
			}
		}
		r.flushed, r.req.task.Refusable = true, false
		chunk := r.answer.Chunk(baton)
		r.req.tab.bytes += int64(len(chunk))
		if r.stream != nil {
			r.stream.sending.Store(true)
		}
		err = r.whileNotReading(func() error { return r.req.Flush(chunk, r.basis()) })
		if errors.Is(err, ErrReaderLeft) {
			return r.readerLeft()
		}
		r.largeChunks = r.req.LargeChunks && r.kept.Share(r.cursorMemory(largeChunk)) == nil // speed is no reason to overdraw
		return err
	})
}

// earlyBaton returns the baton for the stream as the cursor will leave it.
func (r *run) earlyBaton() (_ []byte, err error) {
	f := &r.forecast
	f.promised = r.open()
	if f.boundary >= r.stepNumber() {
		f.promised = r.plan.Open()
	}
	held := f.promised || r.needsWriter()
	if held && r.stream == nil {
		if r.stream, err = r.db.newStream(r.req, nil); err != nil {
			return nil, err
		}
	}
	return r.batonOf(f.promised, held), nil
}

// keepPromise fails a cursor whose baton has turned out wrong, once its steps' own errors have left.
func (r *run) keepPromise() error {
	if !r.flushed || r.forecast.promised == r.state.Inside() {
		return nil
	}
	if err := r.flush(); err != nil {
		return err
	}
	return errNotAsForeseen
}
