package bench

import (
	"slices"
	"strconv"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/hrana"
	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
)

// This file writes, byte for byte, the bodies that @libsql/client 0.18 sends, and reads the answers.

// A Result is what one statement answered.
type Result struct {
	Rows    [][]any
	Changed int64
}

const closeStream = `{"type":"close"}]}`

// appendExecute appends what execute() sends.
func appendExecute(b []byte, s client.Statement) []byte {
	b = jsonstr.AppendText(append(b, `{"requests":[{"type":"execute","stmt":{"sql":`...), s.SQL)
	return append(appendArgs(b, s.Args), `},`+closeStream...)
}

// appendBatch appends what batch(statements, "write") sends.
func appendBatch(b []byte, statements []client.Statement) []byte {
	var stored storedSQL
	b = append(b, `{"requests":[`...)
	for _, s := range statements {
		b = stored.store(b, s.SQL)
	}
	b = appendBare(append(b, `{"type":"batch","batch":{"steps":[{`...), "BEGIN IMMEDIATE")
	for i, s := range statements {
		b = stored.appendStatement(appendAfter(b, i), s)
	}
	b = appendBare(appendAfter(b, len(statements)), "COMMIT")
	b = strconv.AppendInt(append(b, `},{"condition":{"type":"not","cond":{"type":"ok","step":`...), int64(len(statements)+1), 10)
	return append(appendBare(append(b, `}},`...), "ROLLBACK"), `}]}},`+closeStream...)
}

// A stream is the client's side of a transaction().
type stream struct {
	baton  string // "" before the first answer
	stored storedSQL
}

func (s *stream) appendStart(b []byte) []byte {
	if s.baton == "" {
		return append(b, `{"requests":[`...)
	}
	return append(jsonstr.AppendText(append(b, `{"baton":`...), s.baton), `,"requests":[`...)
}

// appendExecute appends what the transaction's execute() sends. The first takes the BEGIN along.
func (s *stream) appendExecute(b []byte, statement client.Statement) []byte {
	b = append(s.stored.store(s.appendStart(b), statement.SQL), `{"type":"batch","batch":{"steps":[{`...)
	if s.baton == "" {
		b = appendAfter(appendBare(b, "BEGIN IMMEDIATE"), 0)
	}
	return append(s.stored.appendStatement(b, statement), `}]}}]}`...)
}

// appendEnd appends what commit() or rollback() sends.
func (s *stream) appendEnd(b []byte, sql string) []byte {
	return append(appendBare(append(s.appendStart(b), `{"type":"execute",`...), sql), `},`+closeStream...)
}

// storedSQL holds the texts that a stream has stored, by their ids.
type storedSQL []string

// store appends a request that stores the text, unless that was done before.
func (s *storedSQL) store(b []byte, sql string) []byte {
	if slices.Contains(*s, sql) {
		return b
	}
	b = strconv.AppendInt(append(b, `{"type":"store_sql","sql_id":`...), int64(len(*s)), 10)
	*s = append(*s, sql)
	return append(jsonstr.AppendText(append(b, `,"sql":`...), sql), `},`...)
}

func (s *storedSQL) appendStatement(b []byte, statement client.Statement) []byte {
	b = strconv.AppendInt(append(b, `"stmt":{"sql_id":`...), int64(slices.Index(*s, statement.SQL)), 10)
	return appendArgs(b, statement.Args)
}

// appendAfter ends a step, and begins one that runs if the numbered step succeeded.
func appendAfter(b []byte, step int) []byte {
	return append(strconv.AppendInt(append(b, `},{"condition":{"type":"ok","step":`...), int64(step), 10), `},`...)
}

func appendBare(b []byte, sql string) []byte {
	return append(append(append(b, `"stmt":{"sql":"`...), sql...), `","args":[],"named_args":[],"want_rows":false}`...)
}

// appendArgs ends a statement. An argument is a string, an int64, or several of those in a slice.
func appendArgs(b []byte, args []any) []byte {
	b = append(b, `,"args":[`...)
	for _, arg := range args {
		switch arg := arg.(type) {
		case []int64:
			for _, n := range arg {
				b = appendNumber(b, n)
			}
		case int64:
			b = appendNumber(b, arg)
		default:
			b = append(jsonstr.AppendText(append(b, `{"type":"text","value":`...), arg.(string)), `},`...)
		}
	}
	if len(args) > 0 {
		b = b[:len(b)-1]
	}
	return append(b, `],"named_args":[],"want_rows":true}`...)
}

// appendNumber appends a float, as which the client sends every JavaScript number.
func appendNumber(b []byte, n int64) []byte {
	return append(strconv.AppendInt(append(b, `{"type":"float","value":`...), n, 10), `},`...)
}

// decodeAnswer returns the answer's baton and the result that is so many from its end, or the first error.
func decodeAnswer(body []byte, fromEnd int) (baton string, _ *hrana.Reply, _ error) {
	answer, err := hrana.DecodeReply(body)
	if err != nil || len(answer.Results) < fromEnd || slices.Contains(answer.Results, nil) {
		return "", nil, wrongAnswer(body)
	}
	for _, r := range answer.Results {
		if r.Error != nil {
			return answer.Baton, nil, sqlError(r.Error)
		}
	}
	return answer.Baton, answer.Results[len(answer.Results)-fromEnd], nil
}

// decodeExecute reads the answer to [appendExecute] or [stream.appendEnd].
func decodeExecute(body []byte) (Result, error) {
	_, reply, err := decodeAnswer(body, 2)
	if err != nil {
		return Result{}, err
	}
	return Result{reply.Rows, reply.Affected}, nil
}

// decodeBatch reads the answer to [appendBatch] for n statements, which must have committed.
func decodeBatch(body []byte, n int) ([]Result, error) {
	_, reply, err := decodeAnswer(body, 2)
	if err != nil {
		return nil, err
	}
	results, err := decodeSteps(body, reply, n+3, n+2)
	if err != nil {
		return nil, err
	}
	return results[1 : n+1], nil
}

// decodeExecute reads the answer to [stream.appendExecute].
func (s *stream) decodeExecute(body []byte) (Result, error) {
	steps := 1
	if s.baton == "" {
		steps++
	}
	baton, reply, err := decodeAnswer(body, 1)
	if s.baton = baton; err != nil {
		return Result{}, err
	}
	results, err := decodeSteps(body, reply, steps, steps)
	if err != nil {
		return Result{}, err
	}
	if baton == "" {
		return Result{}, wrongAnswer(body)
	}
	return results[steps-1], nil
}

// decodeSteps returns the results of a batch's first steps, which must all have run.
func decodeSteps(body []byte, batch *hrana.Reply, steps, first int) ([]Result, error) {
	if len(batch.Results) != steps || len(batch.StepErrors) != steps {
		return nil, wrongAnswer(body)
	}
	results := make([]Result, first)
	for i, step := range batch.Results[:first] {
		if failed := batch.StepErrors[i]; failed != nil {
			return nil, sqlError(failed)
		}
		if step == nil {
			return nil, wrongAnswer(body)
		}
		results[i] = Result{step.Rows, step.Affected}
	}
	return results, nil
}

func sqlError(e *sqlcall.Error) error { return &api.Error{Code: api.Code(e.Code), Message: e.Message} }

func wrongAnswer(body []byte) error { return api.Errorf(WrongAnswer, "%.1000s", body) }

func checkPosting(body []byte) error {
	const statements = 5
	results, err := decodeBatch(body, statements)
	if slices.ContainsFunc(results, func(r Result) bool { return r.Changed != 1 }) {
		return wrongAnswer(body)
	}
	return err
}

func checkRead(body []byte) error {
	result, err := decodeExecute(body)
	if err != nil {
		return err
	}
	if len(result.Rows) == 1 && len(result.Rows[0]) == 1 {
		if _, ok := result.Rows[0][0].(int64); ok {
			return nil
		}
	}
	return wrongAnswer(body)
}
