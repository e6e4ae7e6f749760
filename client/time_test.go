package client

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/hrana"
)

// stored returns the text that a time is sent as.
func stored(at time.Time) (string, error) {
	text, err := appendArg([]byte(`{"row":[`), at)
	if err != nil {
		return "", err
	}
	line, err := hrana.DecodeReply(append(text, "]}"...))
	return line.Row[0].(string), err
}

func TestTimesComeBackAndSortAsTheyAre(t *testing.T) {
	first, last := time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	times := rapid.Custom(func(t *rapid.T) time.Time {
		second := rapid.OneOf(rapid.Int64Range(first.Unix(), last.Unix()), rapid.Int64Range(0, 1)).Draw(t, "second")
		nano := rapid.OneOf(rapid.Int64Range(0, 1e9-1), rapid.SampledFrom([]int64{0, 5e8, 51e7})).Draw(t, "nano")
		return time.Unix(second, nano).In(time.FixedZone("", rapid.IntRange(-14*3600, 14*3600).Draw(t, "offset")))
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b := times.Draw(t, "a"), times.Draw(t, "b")
		aText, aErr := stored(a)
		bText, bErr := stored(b)
		if aErr != nil || bErr != nil || strings.Compare(aText, bText) != a.Compare(b) {
			t.Fatal(aText, aErr, bText, bErr)
		}
		for _, value := range []any{asTime(aText), timeOrValue(aText, "DATETIME"), timeOrValue(aText, "")} {
			if back, ok := value.(time.Time); !ok || !back.Equal(a) {
				t.Fatalf("%s came back as %v", aText, value)
			}
		}
	})
	for _, at := range []time.Time{first.Add(-1), last.Add(time.Second)} {
		if text, err := stored(at); err == nil {
			t.Errorf("%v was sent as %s", at, text)
		}
	}
}

func TestTimesThatEarlierReleasesWroteComeBack(t *testing.T) {
	for _, text := range []string{"2026-03-01T12:00:00Z", "2026-03-01T12:00:00.5Z", "2026-03-01T14:00:00.000000001+02:00"} {
		for _, value := range []any{asTime(text), timeOrValue(text, "DATETIME"), timeOrValue(text, "")} {
			if back, ok := value.(time.Time); !ok || back.Format(time.RFC3339Nano) != text {
				t.Errorf("%s came back as %v", text, value)
			}
		}
	}
}

func TestOtherProgramsTimesStayTheSameText(t *testing.T) {
	for _, text := range []string{"2026-03-01T12:00:00.500000000Z", "2026-03-01T12:00:00.500000000+00:00", "2026-03-01T12:00:00.000Z", "2026-03-01T12:00:00-00:00"} {
		var back sql.NullString
		if err := back.Scan(timeOrValue(text, "TEXT")); err != nil || back.String != text {
			t.Errorf("%s came back as %s: %v", text, back.String, err)
		}
	}
}

// With Go 1.27 a string gets the stored text: see driver_scan_test.go.
func TestATimeIsNeverScannedAsOtherText(t *testing.T) {
	noon := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	written, _ := stored(noon)
	for _, column := range []struct{ declared, text string }{
		{"TEXT", written}, {"", written}, {"DATETIME", written}, {"TEXT", "2026-03-01T12:00:00Z"}, {"TIMESTAMP", "2026-03-01 12:00:00"},
	} {
		w := startWorker(t, answer(fmt.Sprintf(`{"results":[{"type":"ok","response":{"type":"execute","result":{"cols":[{"name":"at","decltype":%q}],`+
			`"rows":[[{"type":"text","value":%q}]]}}}]}`, column.declared, column.text)))
		db := sql.OpenDB(connect(t, time.Second, w.URL).Tenant("acme").Connector())
		defer db.Close()
		rows, err := db.Query("SELECT at FROM t")
		if err != nil || !rows.Next() {
			t.Fatal(err)
		}
		defer rows.Close()

		var plain string
		var bytes []byte
		var null sql.NullString
		errs := []error{rows.Scan(&plain), rows.Scan(&bytes), rows.Scan(&null)}
		for i, got := range []string{plain, string(bytes), null.String} {
			if errs[i] == nil && got != column.text || errs[i] != nil && column.text == noon.Format(time.RFC3339) {
				t.Errorf("%v came as %q in destination %d: %v", column, got, i, errs[i])
			}
		}

		var at time.Time
		var pointer *time.Time
		var nullTime sql.NullTime
		var generic sql.Null[time.Time]
		var value any
		if err := errors.Join(rows.Scan(&at), rows.Scan(&pointer), rows.Scan(&nullTime), rows.Scan(&generic), rows.Scan(&value)); err != nil {
			t.Fatal(err)
		}
		if !at.Equal(noon) || !pointer.Equal(noon) || !nullTime.Time.Equal(noon) || !generic.V.Equal(noon) {
			t.Errorf("%v came as %v, %v, %v and %v", column, at, pointer, nullTime, generic)
		}
		arg, argErr := appendArg(nil, value)
		encoded, jsonErr := json.Marshal(value)
		if !strings.Contains(string(arg), written) || string(encoded) != `"2026-03-01T12:00:00Z"` || !strings.HasPrefix(fmt.Sprint(value), "2026-03-01 12:00:00") {
			t.Errorf("%v came as %v, which is sent as %s (%v), and is %s in JSON (%v)", column, value, arg, argErr, encoded, jsonErr)
		}
	}
}
