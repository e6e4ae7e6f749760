package client

import (
	"database/sql"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/receipt"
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

func TestAnEarlierSpellingOfATimeIsSentOnlyToFindItsAnswer(t *testing.T) {
	for arg, sends := range map[any]int{"no time": 1, time.Unix(1, 0): 2} {
		w := startWorker(t, refuse(api.KeyReused))
		_, err := connect(t, time.Minute, w.URL).Tenant("a").Exec(WithKey(t.Context(), "k"), "INSERT INTO t VALUES (?)", arg)
		if stamps := w.sent(api.HeaderStamp); Code(err) != api.KeyReused || !slices.Equal(stamps, []string{"", recallStamp}[:sends]) {
			t.Errorf("%v was sent with the stamps %q, and got %v", arg, stamps, err)
		}
	}
	now := time.Now().UnixMilli()
	stamp, _ := strconv.ParseInt(recallStamp, 10, 64)
	_, _, err := receipt.NewBook(nil).Find(t.Context(), receipt.ClientKey(receipt.Stamped, "k", stamp), receipt.Time{Wall: now, Passed: now})
	if _, refused := errors.AsType[*receipt.ExpiredError](err); !refused {
		t.Errorf("a writer that has forgotten the key would run it: %v", err)
	}
}
