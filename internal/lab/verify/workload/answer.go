package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"paddock/internal/lab/verify/history"
)

// A reply is a send, and what its client needs in order to go on.
type reply struct {
	history.Send
	baton string
	rows  [][]value
	body  []byte // of an administration call
}

type failure struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

type result struct {
	Rows        [][]value  `json:"rows"`
	StepResults []*result  `json:"step_results"`
	StepErrors  []*failure `json:"step_errors"`
}

// fail keeps the answer's first error.
func (r *reply) fail(f *failure) {
	if f != nil && r.Code == "" {
		r.Code, r.Message = f.Code, f.Message
		r.Garbled = r.Garbled || f.Code == ""
	}
}

func (r *reply) parseRefusal(header http.Header, body []byte) error {
	var f failure
	if err := json.Unmarshal(body, &f); err != nil {
		return err
	}
	r.fail(&f)
	retryable := r.Status == http.StatusServiceUnavailable || r.Status == http.StatusTooManyRequests
	if header.Get("Content-Type") != "application/json" || retryable && header.Get("Retry-After") == "" {
		return fmt.Errorf("a refusal with the headers %v", header)
	}
	return nil
}

func (r *reply) parsePipeline(body []byte) error {
	var outer struct {
		Baton   string          `json:"baton"`
		Results json.RawMessage `json:"results"`
	}
	var results []struct {
		Error    *failure `json:"error"`
		Response struct {
			Result result `json:"result"`
		} `json:"response"`
	}
	if err := errors.Join(json.Unmarshal(body, &outer), json.Unmarshal(outer.Results, &results)); err != nil {
		return err
	}
	r.baton, r.Digest = outer.Baton, history.Hash(outer.Results)
	r.Lent = strings.HasPrefix(r.baton, "+@")
	for _, one := range results {
		r.fail(one.Error)
		r.take(&one.Response.Result)
	}
	return nil
}

func (r *reply) take(res *result) {
	if res == nil {
		return
	}
	r.rows = append(r.rows, res.Rows...)
	for _, step := range res.StepResults {
		r.take(step)
	}
	for _, f := range res.StepErrors {
		r.fail(f)
	}
}

func (r *reply) parseCursor(body []byte) error {
	for line := range bytes.Lines(body) {
		var entry struct {
			Row   []value  `json:"row"`
			Error *failure `json:"error"`
		}
		if err := json.Unmarshal(line, &entry); err != nil {
			return err
		}
		r.fail(entry.Error)
		if entry.Row != nil {
			r.rows = append(r.rows, entry.Row)
		}
	}
	return nil
}

// echoes says whether a note came back as it was sent with its mark.
func echoes(mark, note value) bool {
	m, err := strconv.ParseUint(mark.Value, 10, 64)
	note.Base64 = strings.TrimRight(note.Base64, "=")
	return err == nil && note == noteOf(history.Mark(m))
}

// parseSights reads the rows of a successful answer as exactly n sights.
func (r *reply) parseSights(n int) error {
	if len(r.rows) != n {
		return fmt.Errorf("%d rows in place of %d", len(r.rows), n)
	}
	for _, row := range r.rows {
		if len(row) != 4 && (len(row) != 6 || !echoes(row[4], row[5])) {
			return fmt.Errorf("the row %.100v", row)
		}
		length, lengthErr := strconv.Atoi(row[1].Value)
		chain, chainErr := strconv.ParseUint(row[2].Value, 10, 64)
		if err := errors.Join(lengthErr, chainErr); err != nil {
			return err
		}
		r.Saw = append(r.Saw, history.Sight{Owner: row[0].Value, Length: length, Chain: chain, Damaged: row[3].Value != "0"})
	}
	return nil
}
