package hrana

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

func TestAbortAnswersEachRequestOfAnUnreadBody(t *testing.T) {
	const head = `{"baton":"+b","requests":[{"type":"store_sql","sql_id":0,"sql":"SELECT '{[\"\\`
	rest := strings.NewReader(`"},{"type":"batch","batch":{"steps":[{"stmt":{"sql_id":0}}]}},{"type":"close"}]}`)
	answer, _ := Abort([]byte(head), rest, false, Refusal{Code: "TOO_LARGE"})
	reply, err := DecodeReply(answer)
	if err != nil || reply.Baton != "!?b" || len(reply.Results) != 3 || reply.Results[2].Error.Code != "STREAM_EXPIRED" || rest.Len() > 0 {
		t.Fatalf("got %s, %v", answer, err)
	}
}

// FuzzAbort checks that an answer is JSON, and never one that lets a transaction go on.
func FuzzAbort(f *testing.F) {
	f.Add([]byte(`{"baton":"+b","requests":[{"type":"sequence","sql":"ROLLBACK; DELETE FROM t"},{"type":"describe","sql":""}]}`), false, true)
	f.Add([]byte(`{"baton":"!b","batch":{"steps":[{"stmt":{"sql":"RELEASE a"}},{"stmt":{"sql_id":1},"condition":{"type":"is_autocommit"}}]}}`), true, false)
	f.Add([]byte(`{"baton":"+b","requests":[{"type":"execute"`), false, false)
	f.Fuzz(func(t *testing.T, body []byte, cursor, maybeApplied bool) {
		answer, ok := Abort(body, nil, cursor, Refusal{Code: "NO", MaybeApplied: maybeApplied})
		if !ok {
			return
		}
		for line := range bytes.Lines(answer) {
			reply, err := DecodeReply(line)
			if mark, _ := CutMark([]byte(reply.Baton)); err != nil || !json.Valid(line) || mark == Open {
				t.Fatalf("%s gave %s, %v", body, answer, err)
			}
		}
	})
}

func TestAnAnswerThatNeedsNoTokenStaysSmall(t *testing.T) {
	const step = `{"stmt":{"sql":"BEGIN"}}`
	why := Refusal{Code: "UNAUTHORIZED", Message: strings.Repeat("no ", 60)}
	for requests, results := range map[string]int{
		strings.Repeat(`{"type":"execute",`+step[1:]+",", 900):                                  901,
		strings.Repeat(`{"type":"execute",`+step[1:]+",", 20_000):                               maxUnreadRequests,
		`{"type":"batch","batch":{"steps":[` + strings.Repeat(step+",", 20_000) + step + `]}},`: 2,
	} {
		body := `"requests":[` + requests + `{"type":"get_autocommit"}]}`
		aborted, _ := Abort([]byte(`{"baton":"+x",`+body), nil, false, why)
		var begins Body
		if err := begins.Outline([]byte("{"+body), false); err != nil {
			t.Fatal(err)
		}
		for baton, answer := range map[string][]byte{"!?x": aborted, "": begins.RefuseBeginning(why.Code, why.Message)} {
			if reply, err := DecodeReply(answer); err != nil || len(answer) > 2*maxStandIn || len(reply.Results) != results || reply.Baton != baton {
				t.Errorf("got %d bytes with %d results and the baton %q (%v), want %d and %q", len(answer), len(reply.Results), reply.Baton, err, results, baton)
			}
		}
	}
}
