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

func (o *output) chunkBytes() int64 {
	if o.largeChunks {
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
func (o *output) readerLeft() error {
	if o.x.open() && o.forecast.boundary < o.stepNumber() {
		return errCursorClosed // all that is left of the cursor only reads
	}
	return ErrReaderLeft
}

// A forecast says from which of a cursor's steps on its plan tells what will become of the stream. It counts them from 1.
type forecast struct {
	made     bool
	unknown  int             // the last step whose effect only running it shows
	boundary int             // the last that begins or ends a transaction
	promised bool            // the baton that has left is in a transaction
	settings sqlite.Settings // of that baton
}

// streams says whether the answer so far may leave.
func (o *output) streams() bool {
	if !o.x.req.Cursor || o.x.req.Flush == nil || o.x.turn == writing {
		return false
	}
	if !o.forecast.made {
		o.foresee()
	}
	// A COMMIT of writes may fail, or never run. Its early baton would then let the client's next writes commit alone.
	// Likewise only running the steps shows whether the transaction that they leave open is one that has deferred its keys.
	unsure := o.x.state.TriedToWrite() || o.x.vars.Defers() && o.x.plan.Open()
	return o.forecast.unknown < o.stepNumber() && (o.forecast.boundary < o.stepNumber() || !unsure)
}

func (o *output) stepNumber() int { return len(o.outcomes) + 1 }

func (o *output) foresee() {
	f := forecast{made: true}
	sure, commits, mayBeOpen := true, false, o.x.open() || o.x.plan.Begins
	for i, step := range o.call.Requests[0].Steps {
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
	o.forecast = f
}

// flush sends the cursor's lines so far. A slow client holds up nobody, and uses no SQL time.
func (o *output) flush() error {
	o.x.req.task.Pause()
	o.x.leaveTurn()
	return o.x.meter.offTheClock(func() (err error) {
		if err := o.keepCursor(); err != nil {
			return err
		}
		var baton []byte
		if !o.x.meter.flushed {
			if o.forecast.promised = o.x.open(); o.forecast.boundary >= o.stepNumber() {
				o.forecast.promised = o.x.plan.Open()
			}
			o.forecast.settings = o.x.vars.Lasting()
			if baton, err = o.checkout.earlyBaton(o.forecast.promised); err != nil {
				return err
			}
		}
		o.x.meter.flushed, o.x.req.task.Refusable = true, false
		chunk := o.answer.Chunk(baton)
		o.x.req.tab.bytes += int64(len(chunk))
		if o.x.stream != nil {
			o.x.stream.sending.Store(true)
		}
		err = o.admission.whileNotReading(func() error { return o.x.req.Flush(chunk, o.x.basis()) })
		if errors.Is(err, ErrReaderLeft) {
			return o.readerLeft()
		}
		o.largeChunks = o.x.req.LargeChunks && o.x.kept.Share(o.cursorMemory(largeChunk)) == nil // speed is no reason to overdraw
		return err
	})
}

// cursorMemory is what the request holds while it waits for its client to take a chunk of so many bytes.
func (o *output) cursorMemory(chunk int) int64 {
	return o.checkout.keptMemory(o.keptBytes()) + 2*int64(chunk) + o.x.req.bodyMemory
}

// keepCursor moves a cursor's memory out of the pool for running statements, where a slow reader
// would hold up others. A later chunk can't wait for room, since it would keep that memory meanwhile.
func (o *output) keepCursor() (err error) {
	defer o.x.engine.makeRoom()
	switch bytes := o.cursorMemory(o.answer.Len()); {
	case o.x.meter.flushed:
		err = o.x.kept.Stretch(bytes)
	case o.x.kept.Keep(bytes) != nil:
		err = o.x.kept.Await(bytes, cursorPatience, o.x.meter.unwanted)
	}
	o.x.meter.releaseMemory()
	return err
}

// keepPromise fails a cursor whose baton has turned out wrong, once its steps' own errors have left.
func (o *output) keepPromise() error {
	if !o.x.meter.flushed || o.forecast.promised == o.x.state.Inside() && o.forecast.settings == o.x.vars.Lasting() {
		return nil
	}
	if err := o.flush(); err != nil {
		return err
	}
	return errNotAsForeseen
}
