package hrana

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/buffer"
	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
)

// An Answer encodes the answer to a pipeline or a cursor while its requests run. Each request is
// answered by one of Fail, Done, Autocommit and Describe, or by BeginSteps, its steps and EndSteps.
// Each step is answered by SkipStep, by FailStep, or by BeginStep, its rows and then EndStep or
// FailStep.
type Answer struct {
	buf    []byte
	start  int // where the answer begins in buf
	cursor bool
	headed bool // the cursor's first line is out

	request    sqlcall.RequestType
	requestAt  int    // where the current request's result begins
	step       int    // index of the current step
	stepAt     int    // where its result begins
	stepErrors []byte // the batch's "step_errors" so far
}

// Reset starts an answer at the end of dst, whose memory it takes over.
func (a *Answer) Reset(dst []byte, cursor bool) {
	*a = Answer{buf: dst, start: len(dst), cursor: cursor, stepErrors: a.stepErrors[:0]}
	if !cursor {
		a.write(`{"results":[`)
	}
}

func (a *Answer) write(s string) { a.buf = append(a.buf, s...) }

// markup is about the most that stands around a value's bytes, or a row.
const markup = 64

// Len returns the number of bytes that are waiting in the answer.
func (a *Answer) Len() int { return len(a.buf) - a.start + len(a.stepErrors) }

// Sum returns a hash of the results so far. It comes before Finish, and so leaves out the baton.
func (a *Answer) Sum() [2]uint64 {
	sum := xxh3.Hash128(a.buf[a.start:])
	return [2]uint64{sum.Hi, sum.Lo}
}

// Finish returns dst with the rest of the answer appended. An empty baton closes the stream.
func (a *Answer) Finish(baton []byte) []byte {
	switch {
	case !a.cursor:
		a.buf = appendBaton(append(a.buf, "],"...), baton)
	case !a.headed:
		var room [128]byte
		head := append(appendBaton(append(room[:0], '{'), baton), '\n')
		a.buf, a.headed = slices.Insert(a.buf, a.start, head...), true
	}
	return a.buf
}

func appendBaton(b, baton []byte) []byte {
	return append(jsonstr.AppendOptional(append(b, `"baton":`...), baton), `,"base_url":null}`...)
}

// Chunk takes the lines of a cursor that are waiting. They are valid until the next call on a.
// Only the first chunk holds the baton.
func (a *Answer) Chunk(baton []byte) []byte {
	chunk := a.Finish(baton)[a.start:]
	a.buf, a.stepAt = a.buf[:a.start], a.start
	return chunk
}

func (a *Answer) beginResponse(t sqlcall.RequestType) {
	a.request, a.requestAt = t, len(a.buf)
	a.buf = comma(a.buf)
	a.write(`{"type":"ok","response":{"type":"`)
	a.write(requestNames[t])
	a.write(`"`)
}

// Fail answers a request with an error.
func (a *Answer) Fail(e *sqlcall.Error) {
	a.buf = append(appendError(append(comma(a.buf), `{"type":"error","error":`...), e), '}')
}

// Done answers a request that has no result.
func (a *Answer) Done(t sqlcall.RequestType) {
	a.beginResponse(t)
	a.write("}}")
}

// Autocommit answers GetAutocommit.
func (a *Answer) Autocommit(on bool) {
	a.beginResponse(sqlcall.GetAutocommit)
	a.buf = strconv.AppendBool(append(a.buf, `,"is_autocommit":`...), on)
	a.write("}}")
}

// Describe answers Describe. A parameter without a name is an empty string.
func (a *Answer) Describe(params []string, cols sqlcall.Columns, explain, readOnly bool) {
	a.beginResponse(sqlcall.Describe)
	a.write(`,"result":{"params":[`)
	for _, name := range params {
		a.buf = append(jsonstr.AppendOptional(append(comma(a.buf), `{"name":`...), []byte(name)), '}')
	}
	a.write(`],"cols":`)
	a.write(string(cols))
	a.buf = strconv.AppendBool(append(a.buf, `,"is_explain":`...), explain)
	a.buf = strconv.AppendBool(append(a.buf, `,"is_readonly":`...), readOnly)
	a.write("}}}")
}

// BeginSteps starts the answer to Execute or Batch.
func (a *Answer) BeginSteps(t sqlcall.RequestType) {
	if !a.cursor {
		a.beginResponse(t)
		a.write(`,"result":`)
		if t == sqlcall.Batch {
			a.write(`{"step_results":[`)
			a.stepErrors = append(a.stepErrors[:0], `],"step_errors":[`...)
		}
	}
	a.step, a.stepAt = 0, len(a.buf)
}

// DropSteps takes back a pipeline's BeginSteps, and all since.
func (a *Answer) DropSteps() { a.buf, a.stepErrors = a.buf[:a.requestAt], a.stepErrors[:0] }

func (a *Answer) inBatch() bool { return !a.cursor && a.request == sqlcall.Batch }

// EndSteps ends what BeginSteps started.
func (a *Answer) EndSteps() {
	if a.inBatch() {
		a.buf, a.stepErrors = append(buffer.Append(a.buf, a.stepErrors), "]}}}"...), a.stepErrors[:0]
	}
}

// Mark follows EndSteps, and gives the result a replication_index, if there is a result. A connection of libsql-client-go
// sends the highest one back, even after its pool has dropped its baton. Other clients ignore it.
func (a *Answer) Mark(n uint64) {
	if !a.cursor && bytes.HasPrefix(bytes.TrimPrefix(a.buf[a.requestAt:], []byte(",")), []byte(`{"type":"ok"`)) {
		a.buf = append(strconv.AppendUint(append(a.buf[:len(a.buf)-len("}}}")], `,"replication_index":"`...), n, 10), `"}}}`...)
	}
}

// nextStep moves on from a step that failed with e, if that isn't nil.
func (a *Answer) nextStep(e *sqlcall.Error) {
	if a.inBatch() {
		a.stepErrors = comma(a.stepErrors)
		if e == nil {
			a.stepErrors = append(a.stepErrors, "null"...)
		} else {
			a.stepErrors = appendError(a.stepErrors, e)
		}
	}
	a.step, a.stepAt = a.step+1, len(a.buf)
}

// SkipStep answers a step whose condition didn't hold.
func (a *Answer) SkipStep() {
	if !a.cursor {
		a.buf = append(comma(a.buf), "null"...)
	}
	a.nextStep(nil)
}

// FailStep answers a step with an error, and takes back its rows as far as they are still waiting.
func (a *Answer) FailStep(e *sqlcall.Error) {
	a.buf = a.buf[:a.stepAt]
	switch {
	case a.cursor:
		a.buf = strconv.AppendInt(append(a.buf, `{"type":"step_error","step":`...), int64(a.step), 10)
		a.buf = append(appendError(append(a.buf, `,"error":`...), e), "}\n"...)
	case a.request == sqlcall.Batch:
		a.buf = append(comma(a.buf), "null"...)
	default:
		a.buf = a.buf[:a.requestAt]
		a.Fail(e)
	}
	a.nextStep(e)
}

// BeginStep starts a step's result.
func (a *Answer) BeginStep(cols sqlcall.Columns) {
	a.buf = buffer.Regrow(a.buf, len(cols)+2*markup)
	if a.cursor {
		a.buf = strconv.AppendInt(append(a.buf, `{"type":"step_begin","step":`...), int64(a.step), 10)
		a.buf = append(append(append(a.buf, `,"cols":`...), cols...), "}\n"...)
		return
	}
	if a.request == sqlcall.Batch {
		a.buf = comma(a.buf)
	}
	a.buf = append(append(append(a.buf, `{"cols":`...), cols...), `,"rows":[`...)
}

// RowMarkup returns the most that the rest of a row takes.
func RowMarkup(values []sqlcall.Value) int { return markup * (len(values) + 2) }

// Row adds a row to the current step. size is its [RowBytes].
func (a *Answer) Row(values []sqlcall.Value, size int) {
	b := buffer.Regrow(a.buf, size+RowMarkup(values))
	if a.cursor {
		b = append(b, `{"type":"row","row":[`...)
	} else {
		b = append(comma(b), '[')
	}
	for i := range values {
		b = appendValue(comma(b), &values[i])
	}
	b = append(b, ']')
	a.buf = b
	if a.cursor {
		a.write("}\n")
	}
}

// EndStep ends a step that succeeded.
func (a *Answer) EndStep(e sqlcall.Effect) {
	if a.cursor {
		a.write(`{"type":"step_end"`)
	} else {
		a.write("]")
	}
	a.buf = strconv.AppendInt(append(a.buf, `,"affected_row_count":`...), e.Affected, 10)
	if e.Inserted {
		a.buf = append(strconv.AppendInt(append(a.buf, `,"last_insert_rowid":"`...), e.RowID, 10), `"}`...)
	} else {
		a.write(`,"last_insert_rowid":null}`)
	}
	switch {
	case a.cursor:
		a.write("\n")
	case a.request == sqlcall.Execute:
		a.write("}}")
	}
	a.nextStep(nil)
}
