package bench

import (
	"slices"
	"strconv"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/lab/ledger"
)

// appendPosting appends, byte for byte, what @libsql/client 0.18 sends for batch(posting, "write").
// It sends every JavaScript number as a float.
func appendPosting(b []byte, p ledger.Posting) []byte {
	b = append(b, `{"requests":[`+
		`{"type":"store_sql","sql_id":0,"sql":"`+ledger.InsertEntry+`"},`+
		`{"type":"store_sql","sql_id":1,"sql":"`+ledger.InsertLine+`"},`+
		`{"type":"store_sql","sql_id":2,"sql":"`+ledger.UpdateBalance+`"},`+
		`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE","args":[],"named_args":[],"want_rows":false}},`+
		`{"condition":{"type":"ok","step":0},"stmt":{"sql_id":0,"args":[{"type":"text","value":"`...)
	b = append(append(b, p.Ref...), `"},`...)
	b = append(appendFloat(b, p.PostedAt), `,{"type":"text","value":"`...)
	b = append(append(b, p.Memo...), `"}],"named_args":[],"want_rows":true}},`...)
	b = appendStep(b, '1', '1', p.Debit, p.Amount)
	b = appendStep(b, '2', '1', p.Credit, -p.Amount)
	b = appendStep(b, '3', '2', p.Amount, p.Debit)
	b = appendStep(b, '4', '2', -p.Amount, p.Credit)
	return append(b, `{"condition":{"type":"ok","step":5},"stmt":{"sql":"COMMIT","args":[],"named_args":[],"want_rows":false}},`+
		`{"condition":{"type":"not","cond":{"type":"ok","step":6}},"stmt":{"sql":"ROLLBACK","args":[],"named_args":[],"want_rows":false}}]}},`+
		`{"type":"close"}]}`...)
}

func appendStep(b []byte, afterStep, sqlID byte, first, second int64) []byte {
	b = append(append(b, `{"condition":{"type":"ok","step":`...), afterStep)
	b = append(append(b, `},"stmt":{"sql_id":`...), sqlID)
	b = appendFloat(append(b, `,"args":[`...), first)
	b = appendFloat(append(b, ','), second)
	return append(b, `],"named_args":[],"want_rows":true}},`...)
}

func appendFloat(b []byte, n int64) []byte {
	return append(strconv.AppendInt(append(b, `{"type":"float","value":`...), n, 10), '}')
}

// appendRead appends what @libsql/client sends for execute() of a balance read.
func appendRead(b []byte, account int64) []byte {
	b = append(b, `{"requests":[{"type":"execute","stmt":{"sql":"`+ledger.ReadBalance+`","args":[`...)
	return append(appendFloat(b, account), `],"named_args":[],"want_rows":true}},{"type":"close"}]}`...)
}

// decodeAnswer returns the result of the request before the final close, or the first error.
func decodeAnswer(body []byte, requests int) (*hrana.Reply, error) {
	answer, err := hrana.DecodeReply(body)
	if err != nil || len(answer.Results) != requests || slices.Contains(answer.Results, nil) {
		return nil, wrongAnswer(body)
	}
	for _, r := range answer.Results {
		if r.Error != nil {
			return nil, sqlError(r.Error)
		}
	}
	return answer.Results[requests-2], nil
}

func sqlError(e *hrana.Error) error { return &api.Error{Code: api.Code(e.Code), Message: e.Message} }

func wrongAnswer(body []byte) error { return api.Errorf(WrongAnswer, "%.1000s", body) }

func checkPosting(body []byte) error {
	const commit, steps = 6, 8
	result, err := decodeAnswer(body, 5)
	if err != nil {
		return err
	}
	if len(result.Results) != steps || len(result.StepErrors) != steps {
		return wrongAnswer(body)
	}
	for i, step := range result.Results[:commit+1] {
		if failed := result.StepErrors[i]; failed != nil {
			return sqlError(failed)
		}
		if step == nil || i > 0 && i < commit && step.Affected != 1 {
			return wrongAnswer(body)
		}
	}
	return nil
}

func checkRead(body []byte) error {
	result, err := decodeAnswer(body, 2)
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
