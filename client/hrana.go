package client

import (
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// Requests on a stream, in Hrana's JSON, that never vary.
var (
	closeRequest      = []byte(`{"type":"close"}`)
	commitRequest     = []byte(`{"type":"execute","stmt":{"sql":"COMMIT"}}`)
	rollbackRequest   = []byte(`{"type":"execute","stmt":{"sql":"ROLLBACK"}}`)
	autocommitRequest = []byte(`{"type": "get_autocommit"}`) // without the space, release 0.5.0 takes a script for @tursodatabase/serverless's
)

var errNotUTF8 = errors.New("text is not valid UTF-8: convert it, or pass bytes as a []byte argument")

// An opening is how a pipeline's body starts.
type opening string

const (
	ordinary opening = "{"
	// pinned declares that the sender fails rather than go on with another stream. It is said at the end, since a baton must come first.
	pinned opening = `,"pinned":true}`
	// retried declares, in the same way, that the sender runs its transaction again after a conflict.
	retried opening = `,"retries":true}`
	// keyedTransaction binds the request's key to a whole transaction, and not to the rest of the body.
	keyedTransaction opening = hrana.KeyedStart
)

func pipeline(start opening, baton string, requests [][]byte) []byte {
	end := opening("}")
	if start == pinned || start == retried {
		start, end = ordinary, start
	}
	b := append(make([]byte, 0, 128+len(baton)+len(requests[0])), start...)
	if baton != "" {
		b = append(jsonstr.AppendText(append(b, `"baton":`...), baton), ',')
	}
	b = append(b, `"requests":[`...)
	for _, request := range requests {
		b = append(comma(b), request...)
	}
	return append(append(b, ']'), end...)
}

// comma goes before each item of a list.
func comma(b []byte) []byte {
	if b[len(b)-1] == '[' {
		return b
	}
	return append(b, ',')
}

// appendSteps appends a batch in which each statement runs only if the one before succeeded. On an
// error it returns the index of the statement.
func appendSteps(b []byte, statements []Statement, wantRows bool) (_ []byte, failedAt int, err error) {
	b = append(b, `{"steps":[`...)
	for i, s := range statements {
		b = append(comma(b), '{')
		if i > 0 {
			b = append(strconv.AppendInt(append(b, `"condition":{"type":"ok","step":`...), int64(i-1), 10), "},"...)
		}
		if b, err = s.append(append(b, `"stmt":`...), wantRows); err != nil {
			return nil, i, err
		}
		b = append(b, '}')
	}
	return append(b, "]}"...), 0, nil
}

func (s Statement) append(b []byte, wantRows bool) (_ []byte, err error) {
	if !utf8.ValidString(s.SQL) {
		return nil, errNotUTF8
	}
	b = append(jsonstr.AppendText(append(b, `{"sql":`...), s.SQL), `,"args":[`...)
	var named []byte
	positional := 0
	for i, arg := range s.Args {
		if n, ok := arg.(sql.NamedArg); ok {
			if named == nil {
				named = []byte(`],"named_args":[`)
			}
			named = append(jsonstr.AppendText(append(comma(named), `{"name":`...), n.Name), `,"value":`...)
			named, err = appendArg(named, n.Value)
			named = append(named, '}')
		} else {
			b, err = appendArg(comma(b), arg)
			positional++
		}
		if err != nil {
			return nil, fmt.Errorf("argument %d: %w", i+1, err)
		}
	}
	if positional > 1 && strings.ContainsAny(s.SQL, "$:@") {
		if p, meant := sqltext.Misnumbered([]byte(s.SQL), positional); p != "" {
			return nil, fmt.Errorf("SQLite fills parameters like %s in the order in which they appear, and not by their numbers: write ?%d, and likewise for the others", p, meant)
		}
	}
	b = append(append(b, named...), ']')
	if !wantRows {
		b = append(b, `,"want_rows":false`...)
	}
	return append(b, '}'), nil
}

func appendArg(b []byte, arg any) ([]byte, error) {
	arg, err := sqlValue(arg)
	var value sqlcall.Value
	switch v := arg.(type) {
	case int64:
		value = sqlcall.Value{Type: sqlcall.Integer, Int: v}
	case float64:
		value = sqlcall.Value{Type: sqlcall.Float, Float: v}
	case string:
		value = sqlcall.Value{Type: sqlcall.Text, Bytes: []byte(v)}
	case []byte:
		value = sqlcall.Value{Type: sqlcall.Blob, Bytes: v}
	}
	return hrana.AppendValue(b, value), err
}

// sqlValue returns an argument as nil, an int64, a float64, a string or a []byte.
func sqlValue(arg any) (any, error) {
	arg, err := driver.DefaultParameterConverter.ConvertValue(arg)
	switch v := arg.(type) {
	case bool:
		if arg = int64(0); v {
			arg = int64(1)
		}
	case float64:
		if math.IsNaN(v) { // as SQLite stores it
			arg = nil
		}
	case time.Time:
		return spellTime(v)
	case string:
		if !utf8.ValidString(v) {
			return nil, errNotUTF8
		}
	case []byte:
		if v == nil {
			arg = nil
		}
	}
	return arg, err
}

// sqlError drops the code from the message, where it is repeated for clients that show nothing else.
func sqlError(e *sqlcall.Error) error {
	err := &Error{Code: api.Code(e.Code), ExtendedCode: api.Code(e.Extended), Message: strings.TrimPrefix(e.Message, e.Code+": ")}
	switch {
	case inDoubt(e):
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	case e.Kept:
		return fmt.Errorf("%w, since a FAIL has kept the rows that were written before this error: %w", ErrOutcomeUnknown, err)
	}
	return err
}

func inDoubt(e *sqlcall.Error) bool { return e != nil && api.Code(e.Code) == api.OutcomeUnknown }

// leavesDoubt says whether a request's result, or one of its steps, has an unknown outcome.
func leavesDoubt(result *hrana.Reply) bool {
	return result != nil && (inDoubt(result.Error) || slices.ContainsFunc(result.StepErrors, inDoubt))
}

func resultOf(r *hrana.Reply, txid uint64) Result {
	result := Result{Columns: r.Columns, Rows: make([]Row, len(r.Rows)), RowsAffected: r.Affected, LastInsertID: r.RowID, TXID: txid, types: r.Types}
	for i, values := range r.Rows {
		result.Rows[i].Values = values
	}
	return result
}
