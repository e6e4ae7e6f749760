package hrana

import (
	"fmt"
	"testing"
)

func TestOnlyAPipelineThatWritesAndClosesLikelyCommits(t *testing.T) {
	t.Parallel()
	const closes, stays = `{"type":"close"}`, `{"type":"get_autocommit"}`
	for _, test := range []struct {
		baton, first, second, last string
		want                       bool
	}{
		{"null", "insert into t values (1)", "SELECT 1", closes, true},
		{"null", "BEGIN IMMEDIATE", " UPDATE t SET a = 1", closes, true},
		{`"+abc"`, "COMMIT", "", closes, true},
		{`"+.abc"`, "COMMIT", "", closes, false},
		{`"+abc"`, "DELETE FROM t", "", stays, false},
		{"null", "BEGIN IMMEDIATE", "DELETE FROM t", stays, false},
		{"null", "BEGIN", "SELECT 'insert'", closes, false},
		{"null", "\n\tSELECT 1", "WITH x AS (SELECT 1) SELECT * FROM x", closes, false},
	} {
		body := fmt.Appendf(nil, `{"baton":%s,"requests":[{"type":"execute","stmt":{"sql":%q}},{"type":"execute","stmt":{"sql":%q}},%s]}`,
			test.baton, test.first, test.second, test.last)
		if got := LikelyCommits(body); got != test.want {
			t.Errorf("the guess is %t for %s", got, body)
		}
	}
}

func FuzzLikelyCommits(f *testing.F) {
	for _, seed := range []string{"", `"sql":"`, `"sql":"/*`, `"sql":"with ('`, `{"baton":"+`, `{"baton":"\u002b\/a",`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, start string) {
		body := start + `{"type":"close"}]}`
		given := []byte(body)
		if LikelyCommits(given); string(given) != body {
			t.Errorf("the guess changed %q to %q", body, given)
		}
	})
}

func TestLikelyBegins(t *testing.T) {
	for body, want := range map[string]bool{
		`{"requests":[{"type":"store_sql","sql":"select 1"},{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE"}}]}}]}`: true,
		`{"requests": [{"type": "execute", "stmt": {"sql": "begin"}}, {"type": "get_autocommit"}]}`:                                    true,
		`{"batch":{"steps":[{"stmt":{"sql":"BEGIN"}},{"stmt":{"sql":"DELETE FROM t"}},{"stmt":{"sql":"COMMIT"}}]}}`:                    false,
		`{"requests":[{"type":"execute","stmt":{"sql":"BEGIN"}},{"type":"close"}]}`:                                                    false,
		`{"requests":[{"type":"execute","stmt":{"sql":"BEGIN TRANSACTION READONLY"}}]}`:                                                false,
		`{"requests":[{"type":"execute","stmt":{"sql":"BEGIN CONCURRENT"}}]}`:                                                          false,
		`{"requests":[{"type":"execute","stmt":{"sql":"SELECT 'BEGIN'"}}]}`:                                                            false,
		`{"sql":`: false,
	} {
		if LikelyBegins([]byte(body)) != want {
			t.Errorf("%s: want %v", body, want)
		}
	}
}
