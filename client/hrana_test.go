package client

import (
	"database/sql"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/hrana"
)

func TestValuesSurviveJSON(t *testing.T) {
	values := rapid.OneOf(
		rapid.Just[any](nil), rapid.Int64().AsAny(), rapid.String().AsAny(),
		rapid.Float64Range(math.Inf(-1), math.Inf(1)).AsAny(), rapid.Map(rapid.String(), func(s string) any { return []byte(s) }),
	)
	rapid.Check(t, func(t *rapid.T) {
		want := values.Draw(t, "value")
		text, err := appendArg([]byte(`{"row":[`), want)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := hrana.DecodeReply(append(text, "]}"...)); err != nil || !reflect.DeepEqual(got.Row, []any{want}) {
			t.Fatalf("%s became %#v, %v", text, got.Row, err)
		}
	})
}

func TestArgumentsThatWouldChangeAreRefused(t *testing.T) {
	for _, arg := range []any{"caf\xe9", uint64(math.MaxUint64), struct{}{}} {
		if _, err := SQL("SELECT ?", arg).append(nil, true); err == nil {
			t.Errorf("%#v was accepted", arg)
		}
	}
}

func TestScan(t *testing.T) {
	var (
		n     int
		text  string
		empty sql.Null[string]
	)
	if err := (Row{Values: []any{int64(7), 1.5, nil}}).Scan(&n, &text, &empty); err != nil || n != 7 || text != "1.5" || empty.Valid {
		t.Error(n, text, empty, err)
	}
	for _, values := range [][]any{{nil}, {1.5}, {"x"}, {int64(1), int64(2)}} {
		if (Row{Values: values}).Scan(&n) == nil {
			t.Errorf("%v was scanned into an int", values)
		}
	}
}
