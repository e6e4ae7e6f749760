package tenant

import (
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
)

// A change of settings takes no turn, so it can pass the requests that wait for one.
func TestSettingsHoldForRequestsThatWereAlreadyWaiting(t *testing.T) {
	const large = "INSERT INTO t VALUES (zeroblob(100000))"
	for _, c := range []struct {
		name, sql string
		change    call.Op
		body      string
		refusal   api.Code
		sqlError  string
	}{
		{"revoked write", large, call.Revoke, "", api.Unauthorized, ""},
		{"revoked read", "SELECT count(*) FROM t", call.Revoke, "", api.Unauthorized, ""},
		{"limited write", large, call.SetLimits, `{"transaction_bytes":50000}`, "", "transaction_bytes"},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFleet(t, 3, Config{})
			f.create("a")
			w := f.workers[0]
			cursors := takeReadTurns(w) // first, since it may take longer than a transaction may be idle
			holder := parse(must(w.Serve(t.Context(), request("a", call.PipelineV2, pipeline("", false, "BEGIN IMMEDIATE"))))).Baton

			var answer call.Answer
			refused := make(chan error)
			go func() {
				req := request("a", call.PipelineV2, pipeline("", true, c.sql))
				req.Grant = call.Grant{ID: f.head("a").Tenant}
				var err error
				answer, err = f.send(req)
				refused <- err
			}()
			time.Sleep(200 * time.Millisecond) // until it waits; if it comes later, the result is the same
			must(f.send(keyed(request("a", c.change, c.body), "change")))
			must(w.Serve(t.Context(), request("a", call.PipelineV2, pipeline(holder, true, "ROLLBACK"))))
			for _, cursor := range cursors {
				cursor.Abandon()
			}

			err := <-refused
			if api.CodeOf(err) != c.refusal || !strings.Contains(string(answer.Body), c.sqlError) {
				t.Errorf("got %s, %v", answer.Body, err)
			}
			f.expect("a", "SELECT count(*) FROM t", "0")
		})
	}
}

func TestAChangeOfLimitsJudgesACommitThatWaits(t *testing.T) {
	for _, c := range []struct{ limits, sqlError, rows string }{
		{`{"database_bytes":20000000000}`, "", "1"},
		{`{"database_bytes":1000000}`, "", "1"},
		{`{"database_bytes":50000}`, "database_bytes", "0"},
	} {
		t.Run(c.limits, func(t *testing.T) {
			f := newFleet(t, 1, Config{})
			f.create("a")
			w := f.workers[0]
			open := func(sql ...string) string {
				return parse(must(w.Serve(t.Context(), request("a", call.PipelineV2, pipeline("", false, sql...))))).Baton
			}
			mine := open("BEGIN CONCURRENT", "INSERT INTO t VALUES (zeroblob(100000))")
			holder := open("BEGIN IMMEDIATE")

			answered := make(chan string)
			go func() {
				answer, err := f.send(request("a", call.PipelineV2, pipeline(mine, true, "COMMIT")))
				if err != nil {
					t.Error(err)
				}
				answered <- string(answer.Body)
			}()
			f.eventually("the COMMIT waits", must(w.lookup("a").open(t.Context())).sql.Contended)
			must(f.send(keyed(request("a", call.SetLimits, c.limits), "change")))
			must(w.Serve(t.Context(), request("a", call.PipelineV2, pipeline(holder, true, "ROLLBACK"))))

			if got := <-answered; strings.Contains(got, `"error"`) != (c.sqlError != "") || !strings.Contains(got, c.sqlError) {
				t.Errorf("the COMMIT got %s", got)
			}
			f.expect("a", "SELECT count(*) FROM t", c.rows)
		})
	}
}
