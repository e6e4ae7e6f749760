package engine_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"paddock/internal/base/hrana"
)

// The libsql package sends a close with each COMMIT, and keeps its baton only if that fails.
func TestNothingCommitsAloneAfterAFailedCommitThatCameWithAClose(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p DEFERRABLE INITIALLY DEFERRED)")
	for end, code := range map[string]string{"COMMIT": "SQLITE_CONSTRAINT", "SELECT nonsense; COMMIT": "SQLITE_ERROR"} {
		s := tn.stream().script("BEGIN; INSERT INTO c VALUES (7)")
		equal(t, fmt.Sprint(s.send(sequence(end), getAutocommit, closeStream)), "["+code+"  "+code+"]")
		equal(t, fmt.Sprint(s.send(sequence(end), getAutocommit, closeStream)), "[STREAM_EXPIRED  STREAM_EXPIRED]")
		refusal, _ := hrana.Abort(s.body(sequence(end), getAutocommit, closeStream), nil, false, hrana.Refusal{Code: "UNAVAILABLE"})
		results, err := s.take(refusal)
		must(t, err)
		equal(t, fmt.Sprint(results), "[STREAM_EXPIRED  STREAM_EXPIRED]")
		s.want("INSERT INTO p VALUES (7)", "STREAM_EXPIRED")
		equal(t, fmt.Sprint(s.send(sequence("ROLLBACK"), getAutocommit, closeStream)), "[  ]")
		equal(t, s.baton, nil)

		equal(t, s.send(sequence("BEGIN; INSERT INTO c VALUES (7);"+end), getAutocommit, closeStream)[1].Response.Autocommit, true)

		s.script("BEGIN").want("INSERT OR ROLLBACK INTO p VALUES (1), (1)", "SQLITE_CONSTRAINT")
		s.send(sequence(end), getAutocommit, closeStream)
		wantLost(t, s)

		s.script("BEGIN; INSERT INTO c VALUES (7)").send(sequence(end), closeStream) // as clients do whose transaction is then over
		equal(t, s.baton, nil)
	}
	tn.stream().want("SELECT (SELECT count(*) FROM p), count(*) FROM c", "0,0")
}

func TestNoWriteOfServerlessJoinsTheTransactionOfItsFailedScript(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	for _, c := range []struct{ begin, end, next, want string }{
		{"BEGIN", "COMMIT", increment, "STREAM_EXPIRED"},
		{"BEGIN", "SELECT 1", increment, ""},
		{"SAVEPOINT a", "RELEASE a", increment, "STREAM_EXPIRED"},
		{"SAVEPOINT a", "RELEASE a", "ROLLBACK TO a; RELEASE a; BEGIN;" + increment, ""},
	} {
		s, script := tn.stream(), c.begin+";"+increment+"; SELECT nonsense;"+c.end
		answer, _, err := tn.Serve(t.Context(), tn.request("", []byte(`{"baton":null,"requests":[{"type":"sequence","sql":"`+script+`"},{"type":"get_autocommit"}]}`)), nil)
		must(t, err)
		results, err := s.take(answer)
		must(t, err)
		equal(t, results[0].String(), "SQLITE_ERROR")
		equal(t, s.send(sequence(c.next))[0].String(), c.want)
		s.script("ROLLBACK").want(count, "0")
	}
}

func TestAFailedStatementEndsAScriptThatTheStockGoClientSendsInParts(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream().script("BEGIN")
	baton, err := json.Marshal(s.baton)
	must(t, err)
	const step = `{"stmt":{"sql":%q,"want_rows":false}}`
	body := fmt.Appendf(nil, `{"baton":%s,"requests":[{"type":"batch","batch":{"steps":[`+step+","+step+`]}}]}`, baton, increment, "SELECT nonsense")
	answer, _, err := tn.Serve(t.Context(), tn.request("", body), nil)
	must(t, err)
	results, err := s.take(answer)
	must(t, err)
	equal(t, fmt.Sprint(results), "[SQLITE_ERROR]")
	s.want("COMMIT", "STREAM_EXPIRED")
	tn.stream().want(count, "0")
}
