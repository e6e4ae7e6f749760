package engine_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"paddock/internal/worker/engine"
)

func TestTextThatIsNotUTF8TravelsOnlyInARequestThatAsks(t *testing.T) {
	tn := newTenant(t, newEngine(t), "CREATE TABLE t AS SELECT CAST(x'ff' AS TEXT) AS a")
	const read, send = `"SELECT a, 'b' FROM t"`, `"SELECT count(*) FROM t WHERE a = ?","args":[{"type":"text","base64":"/w"}]`
	check := func(asks bool, statement, want string) {
		t.Helper()
		req := tn.request("", fmt.Appendf(nil, `{"text_as_base64":%t,"batch":{"steps":[{"stmt":{"sql":%s}}]}}`, asks, statement))
		req.Cursor = true
		answer, _, err := tn.Serve(t.Context(), req, nil)
		if got := fmt.Sprint(string(answer), err); !strings.Contains(got, want) {
			t.Errorf("%s gives %s, want %s", statement, got, want)
		}
	}
	check(true, read, `[{"type":"text","base64":"/w"},{"type":"text","value":"b"}]`)
	check(true, send, `[{"type":"integer","value":"1"}]`)
	check(false, read, "SQLITE_MISMATCH")
	check(false, send, "value")
}

func TestOnlyTheQueriesOfATenantWithTheSettingHaveStringsInDoubleQuotes(t *testing.T) {
	tn := newTenant(t, newEngine(t), "CREATE TABLE t AS SELECT 'b' AS a")
	check := func(asks bool, sql string, works bool) {
		t.Helper()
		tn.SetLimits(engine.Limits{QuotedStrings: asks})
		answer, _, err := tn.Serve(t.Context(), tn.request("", fmt.Appendf(nil,
			`{"requests":[{"type":"execute","stmt":{"sql":%q}},{"type":"close"}]}`, sql)), nil)
		must(t, err)
		if got := string(answer); works != strings.Contains(got, `"value":"b"`) || works == strings.Contains(got, "no such column") {
			t.Errorf("%s gives %s", sql, got)
		}
	}
	const query = `SELECT "a" FROM t WHERE a = "b" AND 1 = 1`
	for range 3 { // nothing that was prepared under one setting serves the other
		check(true, query, true)
		check(false, query, false)
	}
	check(true, `UPDATE t SET a = "c"`, false)
	check(true, `CREATE TABLE u AS SELECT "c"`, false)
}

func TestTheSettingForStringsInDoubleQuotesLeavesNoneInACachedQuery(t *testing.T) {
	tn, baton := newTenant(t, newEngine(t), "CREATE TABLE t AS SELECT 1 AS a, 2 AS b"), json.RawMessage("null")
	check := func(asks bool, sql, want string) {
		t.Helper()
		tn.SetLimits(engine.Limits{QuotedStrings: asks})
		answer, _, err := tn.Serve(t.Context(), tn.request("", fmt.Appendf(nil,
			`{"baton":%s,"requests":[{"type":"execute","stmt":{"sql":%q}}]}`, baton, sql)), nil)
		must(t, err)
		must(t, json.Unmarshal(answer, &struct{ Baton *json.RawMessage }{&baton}))
		if !strings.Contains(string(answer), want) {
			t.Errorf("%s gives %s", sql, answer)
		}
	}
	const query = `SELECT "a" FROM t`
	// After a change of the schema the connection is the stream's own, and SQLite prepares a cached query again as it runs.
	for _, sql := range []string{"BEGIN IMMEDIATE", "CREATE TABLE u(c)", query, "ALTER TABLE t DROP COLUMN a"} {
		check(false, sql, `"type":"ok"`)
	}
	check(true, query, "no such column") // which SQLite finds only as that runs
	check(true, query+" ", `"value":"a"`)
	check(false, query+" ", "no such column")
	check(false, query, "no such column")
}
