package hrana

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"

	"pgregory.net/rapid"
)

const pipeline = `{"baton":null,"extra":[{"a":[1.5e3,true,null]}],"requests":[
	{"type":"store_sql","sql_id":0,"sql":"SELECT \"\u00e9\ud83d\ude00\n\""},
	{"batch":{"steps":[
		{"condition":null,"stmt":{"sql_id":0,"sql":null,"want_rows":false,"args":[
			{"value":"-42","type":"integer"},{"type":"float","value":1e999},{"type":"blob","base64":"AQ=="},{"type":"null"}]}},
		{"stmt":{"sql":"","named_args":[{"name":"a","value":{"type":"text","value":""}}]},
		 "condition":{"conds":[{"type":"not","cond":{"type":"error","step":0}},{"type":"is_autocommit"}],"type":"and"}}
	]},"type":"batch"},{"type":"close"}]}`

func TestDecode(t *testing.T) {
	var b Body
	if err := b.Decode([]byte("\uFEFF"+pipeline), false, nil); err != nil {
		t.Fatal(err)
	}
	want := []sqlcall.Request{
		{Type: sqlcall.StoreSQL, SQL: sqlcall.SQL{Text: []byte("SELECT \"é😀\n\""), HasText: true, HasID: true}},
		{Type: sqlcall.Batch, Steps: []sqlcall.Step{
			{SQL: sqlcall.SQL{HasID: true}, SkipRows: true, Fields: sqlcall.HasArgs | sqlcall.HasWantRows, Args: []sqlcall.Arg{
				{Value: sqlcall.Value{Type: sqlcall.Integer, Int: -42}}, {Value: sqlcall.Value{Type: sqlcall.Float, Float: math.Inf(1)}}, {Value: sqlcall.Value{Type: sqlcall.Blob, Bytes: []byte{1}}}, {},
			}},
			{
				SQL: sqlcall.SQL{Text: []byte{}, HasText: true}, Fields: sqlcall.HasNamedArgs, NamedArgs: []sqlcall.Arg{{Name: []byte("a"), Value: sqlcall.Value{Type: sqlcall.Text, Bytes: []byte{}}}},
				Condition: sqlcall.Condition{{Kind: sqlcall.IfAll, Step: -1, Size: 4}, {Kind: sqlcall.IfNot, Step: -1, Size: 2}, {Kind: sqlcall.IfError, Step: 0, Size: 1}, {Kind: sqlcall.IfAutocommit, Step: -1, Size: 1}},
			},
		}},
		{Type: sqlcall.Close},
	}
	if !reflect.DeepEqual(b.Requests, want) {
		t.Fatalf("got  %+v\nwant %+v", b.Requests, want)
	}
	holds := b.Requests[1].Steps[1].Condition.Holds
	if !holds([]sqlcall.Outcome{sqlcall.Skipped}, true) || holds([]sqlcall.Outcome{sqlcall.Failed}, true) || holds([]sqlcall.Outcome{sqlcall.Succeeded}, false) {
		t.Error("the condition is evaluated wrongly")
	}
}

func TestDecodeSaysWhatIsWrong(t *testing.T) {
	for change, want := range map[[2]string]string{
		{`"requests"`, `"request"`}:        `"requests" is missing`,
		{`"close"`, `"open"`}:              `unknown type of request "open"`,
		{`"-42"`, `-42`}:                   "string of digits",
		{`"-42"`, `"9223372036854775808"`}: "fits 64 bits",
		{`"AQ=="`, `"A"`}:                  "base64",
		{`"step":0`, `"step":1`}:           "earlier step",
		{`"sql":null`, `"sql":""`}:         "exactly one",
		{`SELECT`, "\xff"}:                 "UTF-8",
		{`true`, strings.Repeat("[", 200)}: "nested",
		{`"close"}]}`, `"close"}]}{}`}:     "text follows",
	} {
		err := new(Body).Decode([]byte(strings.Replace(pipeline, change[0], change[1], 1)), false, nil)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", change[1], err, want)
		}
	}
}

// FuzzDecode checks that only valid JSON is accepted, that it means the same once encoding/json has
// rewritten it, and that its conditions can be evaluated.
func FuzzDecode(f *testing.F) {
	f.Add([]byte(pipeline), false)
	f.Add([]byte(strings.Replace(pipeline, `1e999}`, `1,"value":null,"type":"null"}`, 1)), false)
	f.Add([]byte(`{"baton":"a\/b","batch":{"steps":[{"stmt":{"sql":"\ud83d\u0041"}}]}}`), true)
	f.Fuzz(func(t *testing.T, data []byte, cursor bool) {
		var b, again Body
		err := b.Decode(data, cursor, nil)
		if n := Measure(data); len(b.Requests) > n.requests+1 || len(b.steps) > n.steps+1 || len(b.args) > n.args+1 ||
			len(b.conds) > n.conds+maxDepth || err == nil && len(b.text) > n.text {
			t.Fatalf("measured %+v, and decoded %+v", n, b)
		}
		if Invalid(data, cursor) != (err != nil) {
			t.Fatalf("Invalid disagrees with %v", err)
		}
		if err != nil {
			return
		}
		data = bytes.TrimPrefix(data, []byte("\uFEFF"))
		var indented bytes.Buffer
		if err := json.Indent(&indented, data, "", "\t"); err != nil {
			t.Fatalf("accepted, but: %v", err)
		}
		var escaped bytes.Buffer
		json.HTMLEscape(&escaped, indented.Bytes())
		if err := again.Decode(escaped.Bytes(), cursor, nil); err != nil || !reflect.DeepEqual(b.Requests, again.Requests) {
			t.Fatalf("%+v became %+v, %v", b.Requests, again.Requests, err)
		}
		for _, r := range b.Requests {
			for i, step := range r.Steps {
				step.Condition.Holds(make([]sqlcall.Outcome, i), true)
			}
		}
	})
}

// FuzzScanner checks that the scanner and encoding/json accept the same texts, and read the same strings.
func FuzzScanner(f *testing.F) {
	for _, seed := range []string{pipeline, `"12345678\ud83d\ud83d\ude00\udc00é\\"`, `[-0.1e+2,{"":null}]`, "01", "[1,]"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s := scanner{in: data}
		s.skip()
		s.peek()
		valid := json.Valid(data) && utf8.Valid(data)
		if accepted := s.err == nil && s.pos == len(data); accepted != valid && bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) < maxDepth {
			t.Fatalf("accepted = %t (%v)", accepted, s.err)
		}
		var want string
		if valid && json.Unmarshal(data, &want) == nil {
			if got := (&scanner{in: data}).string(); string(got) != want {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
	})
}

func TestValuesEncodeAsJSONReadsThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := []byte(rapid.String().Draw(t, "text") + string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")))
		n, x := rapid.Int64().Draw(t, "integer"), rapid.Float64().Draw(t, "float")
		var a Answer
		a.Reset([]byte(" "), false)
		a.BeginSteps(sqlcall.Execute)
		a.BeginStep(sqlcall.NoColumns)
		row := []sqlcall.Value{{Type: sqlcall.Text, Bytes: text}, {Type: sqlcall.Blob, Bytes: text}, {Type: sqlcall.Integer, Int: n}, {Type: sqlcall.Float, Float: x}, {}}
		size, unfit := sqlcall.RowBytes(row)
		if (unfit == nil) != utf8.Valid(text) {
			t.Fatalf("the row's measure gave %v", unfit)
		}
		a.Row(row, size)
		if want := len(jsonstr.Append(nil, text)) - len(`""`) + base64.RawStdEncoding.EncodedLen(len(text)); unfit == nil && size != want && size != want-1 {
			t.Fatalf("the row was measured at %d bytes, and has %d", size, want)
		}
		a.EndStep(sqlcall.Effect{})
		a.EndSteps()
		var got struct {
			Results []struct {
				Response struct {
					Result struct{ Rows [][]map[string]any }
				}
			}
		}
		if err := json.Unmarshal(a.Finish(nil), &got); err != nil {
			t.Fatal(err)
		}
		want := [][]map[string]any{{
			{"type": "text", "value": string([]rune(string(text)))},
			{"type": "blob", "base64": base64.RawStdEncoding.EncodeToString(text)},
			{"type": "integer", "value": strconv.FormatInt(n, 10)},
			{"type": "float", "value": x},
			{"type": "null"},
		}}
		if rows := got.Results[0].Response.Result.Rows; !reflect.DeepEqual(rows, want) {
			t.Fatalf("got %v, want %v", rows, want)
		}
	})
}
