package hrana

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

// FuzzShape checks that a request which fits another's shape means what it would without it.
func FuzzShape(f *testing.F) {
	for _, change := range [][2]string{
		{"", ""}, {`"-42"`, `"7"`}, {`"-42"`, `-42`}, {`{"type":"null"}`, `{"type":"text","value":"\n"}`}, {`{"type":"null"}`, `{"type":"null"},{"type":"null"}`},
		{`"value":""`, `"value":"}}]}"`}, {`SELECT`, `DELETE`}, {`"close"}]}`, `"close"}]}{}`}, {`{"type":"text","value":""}`, `null`},
		{`{"type":"null"}`, `{"type":"null","x":` + strings.Repeat("[", 95) + strings.Repeat("]", 95) + `}`},
	} {
		f.Add([]byte(pipeline), []byte(strings.Replace(pipeline, change[0], change[1], 1)))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var got, want Body
		if want.decode(first, false, nil) != nil || want.Baton != nil {
			return
		}
		s := shapeOf(bytes.Clone(first))
		want = (Body{})
		if !got.decodeAs(s, second) {
			return
		}
		if err := want.decode(second, false, nil); err != nil || want.Baton != nil || got.Options != want.Options || len(want.Requests) > 0 && !reflect.DeepEqual(got.Requests, want.Requests) {
			t.Fatalf("got %+v, want %+v, %v", got.Requests, want.Requests, err)
		}
	})
}

func TestShapeIsLearntAndKeepsNothingOfItsUsers(t *testing.T) {
	key, _ := shapeKey([]byte(posting))
	var b, want Body
	var known Shapes
	if err := want.decode([]byte(posting), false, nil); err != nil {
		t.Fatal(err)
	}
	for range 100 * learnOneIn {
		data := []byte(posting)
		if err := b.Decode(data, false, &known); err != nil || !reflect.DeepEqual(b.Requests, want.Requests) {
			t.Fatalf("got %+v, %v", b.Requests, err)
		}
		clear(data)
		b.Requests[1].Steps[1].SQL.Text = []byte("as the engine resolves an id")
	}
	s, _ := known.get(key)
	if s == nil || !b.decodeAs(s, []byte(strings.Replace(posting, "rent", "wages", 1))) || string(b.Requests[1].Steps[1].Args[1].Bytes) != "wages" {
		t.Fatalf("the shape is %+v, and gave %+v", s, b.Requests)
	}
	if bytes.Contains(bytes.Join(s.between, nil), []byte("rent")) || strings.Contains(s.text, "rent") {
		t.Error("the shape holds a value")
	}
}

func TestATenantMeetsOnlyTheShapesThatItTaught(t *testing.T) {
	secret := strings.Replace(posting, "COMMIT", "SELECT 'secret'", 1) // with the same key
	key, _ := shapeKey([]byte(posting))
	var first, second, third Shapes
	first.learn(key, shapeOf([]byte(secret)))
	if _, ok := second.get(key); ok {
		t.Error("a tenant that has sent nothing has a shape")
	}
	second.learn(key, shapeOf([]byte(posting)))
	third.learn(key, shapeOf([]byte(secret)))
	mine, _ := first.get(key)
	if other, _ := second.get(key); other == nil || strings.Contains(other.text, "secret") {
		t.Errorf("the second tenant has %+v", other)
	}
	if same, _ := third.get(key); same == nil || same != mine {
		t.Error("two tenants hold a copy each")
	}
	number, _ := numbers.Get(mine.text)
	shapes.Delete(number)
	third.learn(key, shapeOf([]byte(secret)))
	if _, ok := first.get(key); ok {
		t.Error("a forgotten shape came back because another tenant sent it")
	}
}

const posting = `{"requests":[{"type":"store_sql","sql_id":0,"sql":"INSERT INTO entries(amount, memo) VALUES (?, ?)"},{"type":"batch","batch":{"steps":[` +
	`{"stmt":{"sql":"BEGIN IMMEDIATE","args":[{"type":"null"}],"want_rows":false}},` +
	`{"condition":{"type":"ok","step":0},"stmt":{"sql_id":0,"args":[{"type":"float","value":1200},{"type":"text","value":"rent"}],"named_args":[],"want_rows":true}},` +
	`{"condition":{"type":"ok","step":1},"stmt":{"sql":"COMMIT","args":[],"named_args":[],"want_rows":false}},` +
	`{"condition":{"type":"not","cond":{"type":"ok","step":2}},"stmt":{"sql":"ROLLBACK","args":[],"named_args":[],"want_rows":false}}]}},{"type":"close"}]}`

func BenchmarkDecode(b *testing.B) {
	var body Body
	data := []byte(posting)
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			_ = body.decode(data, false, nil)
		}
	})
	b.Run("shaped", func(b *testing.B) {
		for known := new(Shapes); b.Loop(); {
			_ = body.Decode(data, false, known)
		}
	})
}
