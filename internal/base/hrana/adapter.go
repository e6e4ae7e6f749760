package hrana

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// An Adapter serves one of libSQL's calls that have no stream, as a pipeline of one request and a close.
type Adapter struct {
	// Request returns the pipeline for a call's body. It is the same each time, so an idempotency key holds.
	Request func(body []byte) ([]byte, error)
	result  func(json.RawMessage) ([]byte, *Failure, error)
	// perValue is the memory that Request takes for each value in the call's field.
	perValue int64
}

// The adapters, for POST /v1/execute, /v1/batch and /.
var (
	ExecuteAdapter    = &Adapter{wrapField("execute", "stmt"), wrapResult, 0}
	BatchAdapter      = &Adapter{wrapField("batch", "batch"), wrapResult, 0}
	StatementsAdapter = &Adapter{statementsRequest, statementsResult, perValue}
)

// The memory that a conversion takes, in bytes. TestAConversionTakesNoMoreMemoryThanItSays measures it.
const perCall, perByte, perValue = 16 << 10, 16, 1280

// Memory returns at least how much [Adapter.Request] allocates for a body.
func (a *Adapter) Memory(body []byte) int64 {
	s, values := scanner{in: body}, int64(0)
	if a.perValue > 0 {
		values = s.count()
	}
	return perCall + perByte*int64(len(body)) + a.perValue*values
}

// A Failure is the error of a call's SQL.
type Failure struct {
	Code     string `json:"code"`
	Extended string `json:"extended_code"`
	Message  string `json:"message"`
}

// Answer returns the call's answer for that of its pipeline, or else why its SQL failed.
func (a *Adapter) Answer(pipeline []byte) ([]byte, *Failure, error) {
	var answer struct {
		Results []struct {
			Error    *Failure
			Response struct{ Result json.RawMessage }
		}
	}
	if err := json.Unmarshal(pipeline, &answer); err != nil || len(answer.Results) == 0 {
		return nil, nil, cmp.Or(err, errors.New("it has no result"))
	}
	if failure := answer.Results[0].Error; failure != nil {
		return nil, failure, nil
	}
	return a.result(answer.Results[0].Response.Result)
}

// readFields returns the named field of a call, and the start of its pipeline. A field that only a pipeline has would be dropped, so it fails.
func readFields(body []byte, name string) (field json.RawMessage, start []byte, _ error) {
	if !json.Valid(body) || !utf8.Valid(body) {
		return nil, nil, cmp.Or(json.Unmarshal(body, new(struct{})), errors.New("it is not valid UTF-8"))
	}
	s, fields := scanner{in: body}, map[string]json.RawMessage{}
	for more := s.object(); more; more = s.nextField() {
		other := string(s.string())
		if other != name && other != "client" {
			return nil, nil, fmt.Errorf("it has the field %.40q, and this call takes only %q", other, name)
		}
		s.expect(':')
		s.peek()
		from := s.pos
		s.count()
		fields[other] = body[from:s.pos]
	}
	if s.err != nil {
		return nil, nil, s.err
	}
	if start = []byte("{"); fields["client"] != nil {
		start = fmt.Appendf(start, `"client":%s,`, fields["client"])
	}
	if fields[name] == nil {
		return nil, nil, fmt.Errorf("the field %q is missing", name)
	}
	return fields[name], start, nil
}

const thenClose = `},{"type":"close"}]}`

func wrapField(request, name string) func([]byte) ([]byte, error) {
	return func(body []byte) ([]byte, error) {
		field, start, err := readFields(body, name)
		return fmt.Appendf(start, `"requests":[{"type":%q,%q:%s`+thenClose, request, name, field), err
	}
}

func wrapResult(result json.RawMessage) ([]byte, *Failure, error) {
	return slices.Concat([]byte(`{"result":`), result, []byte("}")), nil, nil
}

// A statement of POST / is its SQL, or an object that has arguments too. Those are plain JSON, but for blobs.
type statement struct {
	SQL    json.RawMessage `json:"q"`
	Params json.RawMessage `json:"params"`
}

func (s *statement) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		s.SQL = bytes.Clone(text)
		return nil
	}
	type plain statement
	return unmarshalStrictly(text, (*plain)(s))
}

func unmarshalStrictly(text []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	return d.Decode(into)
}

// statementsRequest returns a batch of BEGIN, the statements, COMMIT and ROLLBACK. A lone statement that
// changes no rows needs no transaction, and may not bear one, so it has queries in their place.
func statementsRequest(body []byte) ([]byte, error) {
	field, b, err := readFields(body, "statements")
	var statements []statement
	if err == nil {
		err = json.Unmarshal(field, &statements)
	}
	if err != nil {
		return nil, err
	}
	around := [3]string{"BEGIN", "COMMIT", "ROLLBACK"}
	var steps []byte
	for i, s := range statements {
		var sql string
		if err := json.Unmarshal(s.SQL, &sql); err != nil {
			return nil, fmt.Errorf(`statement %d has no text in "q"`, i+1)
		}
		switch kind := sqltext.Classify([]byte(sql)); kind {
		case sqltext.Begin, sqltext.BeginWrite, sqltext.BeginReadOnly, sqltext.Commit, sqltext.Rollback, sqltext.Savepoint, sqltext.Release, sqltext.RollbackTo:
			return nil, errors.New("each call is one transaction, so it can't begin or end another: send all of its statements in one call")
		case sqltext.Insert, sqltext.Modify:
		default:
			if len(statements) == 1 {
				around = [3]string{"SELECT 1", "SELECT 1", "SELECT 1"}
			}
		}
		steps = fmt.Appendf(steps, `{"condition":{"type":"ok","step":%d},"stmt":{"sql":%s`, i, s.SQL)
		if steps, err = appendParams(steps, s.Params); err != nil {
			return nil, fmt.Errorf("statement %d: %w", i+1, err)
		}
		steps = append(steps, "}},"...)
	}
	return fmt.Appendf(b, `"`+statementsField+`":true,"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":%q}},%s`+
		`{"condition":{"type":"ok","step":%d},"stmt":{"sql":%q}},{"condition":{"type":"not","cond":{"type":"ok","step":%d}},"stmt":{"sql":%q}}]}`+thenClose,
		around[0], steps, len(statements), around[1], len(statements)+1, around[2]), nil
}

// statementsField marks the pipeline of a POST /, for package stock.
const statementsField = "from_statements"

func appendParams(b []byte, params json.RawMessage) (_ []byte, err error) {
	var list []json.RawMessage
	var named map[string]json.RawMessage
	switch {
	case params == nil:
		return b, nil
	case json.Unmarshal(params, &list) == nil:
		b = append(b, `,"args":[`...)
		for i := 0; i < len(list) && err == nil; i++ {
			b, err = appendPlainValue(comma(b), list[i])
		}
	case json.Unmarshal(params, &named) == nil:
		b = append(b, `,"named_args":[`...)
		for _, name := range slices.Sorted(maps.Keys(named)) {
			b = append(jsonstr.AppendText(append(comma(b), `{"name":`...), name), `,"value":`...)
			if b, err = appendPlainValue(b, named[name]); err != nil {
				break
			}
			b = append(b, '}')
		}
	default:
		err = errors.New(`"params" must be a list or an object`)
	}
	return append(b, ']'), err
}

func appendPlainValue(b []byte, v json.RawMessage) ([]byte, error) {
	var blob struct{ Base64 json.RawMessage }
	switch {
	case v[0] == 'n':
		return AppendValue(b, sqlcall.Value{}), nil
	case v[0] == 't', v[0] == 'f':
		return AppendValue(b, sqlcall.Value{Type: sqlcall.Integer, Int: map[byte]int64{'t': 1}[v[0]]}), nil
	case v[0] == '"':
		return fmt.Appendf(b, `{"type":"text","value":%s}`, v), nil
	case v[0] == '{' && unmarshalStrictly(v, &blob) == nil && blob.Base64 != nil:
		return fmt.Appendf(b, `{"type":"blob","base64":%s}`, blob.Base64), nil
	case v[0] == '{', v[0] == '[':
		return b, errors.New(`an argument must be null, a number, a string or {"base64": ...}`)
	case bytes.ContainsAny(v, ".eE"):
		return fmt.Appendf(b, `{"type":"float","value":%s}`, v), nil
	}
	n, err := strconv.ParseInt(string(v), 10, 64)
	if err != nil {
		return b, fmt.Errorf("the integer %.40s is beyond %d: send it as a string", v, math.MaxInt64)
	}
	return AppendValue(b, sqlcall.Value{Type: sqlcall.Integer, Int: n}), nil
}

// A plainValue is a value of Hrana's, in the JSON that POST / has for it.
type plainValue []byte

func (p *plainValue) UnmarshalJSON(text []byte) error {
	var v struct {
		Type          string
		Value, Base64 json.RawMessage
	}
	err := json.Unmarshal(text, &v)
	switch *p = plainValue(v.Value); {
	case v.Type == "null":
		*p = plainValue("null")
	case v.Type == "integer":
		*p = bytes.Trim(*p, `"`)
	case v.Type == "blob":
		*p = fmt.Appendf(nil, `{"base64":%s}`, v.Base64)
	case v.Type == "float" && !bytes.ContainsAny(*p, ".eE"):
		*p = append(*p, ".0"...)
	}
	return err
}

func (p plainValue) MarshalJSON() ([]byte, error) { return p, nil }

func statementsResult(result json.RawMessage) ([]byte, *Failure, error) {
	var batch struct {
		Errors  []*Failure `json:"step_errors"`
		Results []struct {
			Cols     []struct{ Name string }
			Rows     [][]plainValue
			Affected int64 `json:"affected_row_count"`
		} `json:"step_results"`
	}
	if err := json.Unmarshal(result, &batch); err != nil || len(batch.Results) < 3 {
		return nil, nil, cmp.Or(err, errors.New("it lacks steps"))
	}
	if failure := cmp.Or(batch.Errors...); failure != nil {
		return nil, failure, nil
	}
	answers := []any{}
	for _, r := range batch.Results[1 : len(batch.Results)-2] {
		columns := make([]string, len(r.Cols))
		for i, column := range r.Cols {
			columns[i] = column.Name
		}
		answers = append(answers, map[string]any{"results": map[string]any{"columns": columns, "rows": r.Rows, "rows_written": r.Affected}})
	}
	var answer bytes.Buffer
	out := json.NewEncoder(&answer)
	out.SetEscapeHTML(false)
	err := out.Encode(answers)
	return answer.Bytes(), nil, err
}
