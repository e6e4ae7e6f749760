package hrana

import (
	"encoding/json"
	"slices"
	"strconv"
	"testing"

	"paddock/internal/base/sqlcall"
)

func FuzzAMessageIsJSONWithItsIDsWhereItSays(f *testing.F) {
	f.Add(`{"type":"hello","jwt":null}`)
	f.Add(`{"request":{"sql_id": 3,"sql":"a\n","type":"store_sql"},"request_id":-1,"type":"request"}`)
	f.Add(`{"type":"request","request_id":0,"request":{"type":"batch","stream_id":1,"batch":{"steps":[{"stmt":{"sql_id" : 10}},{"stmt":{"sql":"\"sql_id\":2"}}]}}}`)
	f.Fuzz(func(t *testing.T, data string) {
		var m Message
		if m.Decode([]byte(data)) != nil {
			return
		}
		if !json.Valid([]byte(data)) || m.Field != "" && !json.Valid(m.JSON) {
			t.Fatalf("took %q", m.JSON)
		}
		for _, use := range m.Uses {
			if id, err := strconv.Atoi(string(m.JSON[use.From:use.To])); err != nil || id != int(use.ID) {
				t.Fatalf("%v in %s", use, m.JSON)
			}
		}
	})
}

func FuzzAnAnswerSplitsIntoItsResults(f *testing.F) {
	f.Add(`}]"\`, `"baton":"é",`, uint8(2))
	f.Fuzz(func(t *testing.T, first, second string, step uint8) {
		var a Answer
		a.Reset(nil, false)
		a.Fail(&sqlcall.Error{Message: first})
		a.Describe([]string{second}, sqlcall.NoColumns, false, true)
		answer := a.Finish([]byte("+baton/1"))
		var want struct{ Results []json.RawMessage }
		if err := json.Unmarshal(answer, &want); err != nil {
			t.Fatal(err)
		}
		var s Splitter
		got := []string{""}
		for piece := range slices.Chunk(answer, int(step)+1) {
			for len(piece) > 0 {
				part, ended, rest := s.Next(piece)
				if got[len(got)-1], piece = got[len(got)-1]+string(part), rest; ended {
					got = append(got, "")
				}
			}
		}
		if !slices.Equal(got, []string{string(want.Results[0]), string(want.Results[1]), ""}) || string(s.Baton()) != "+baton/1" {
			t.Fatalf("got %q and %s from %s", got, s.Baton(), answer)
		}
	})
}
