package websocket

import (
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/mux"
)

func TestAStreamGoesOnAfterARefusalOnlyWhereNothingCanCountOnIt(t *testing.T) {
	// A later statement that begins with ! must not run.
	for name, c := range map[string]struct {
		baton          string
		code           api.Code
		refused, later []string // the first of refused is sent, and the others wait behind it
	}{
		"a write":                  {"plain", api.Conflict, []string{"INSERT 1"}, []string{"SELECT 2", "UPDATE 3"}},
		"a query in doubt":         {"plain", api.OutcomeUnknown, []string{"SELECT 1", "DELETE 2"}, []string{"UPDATE 3"}},
		"a write after a rollback": {"~tx", api.Unavailable, []string{"INSERT 1"}, []string{"UPDATE 2"}},
		"a write in doubt":         {"plain", api.OutcomeUnknown, []string{"INSERT 1"}, []string{"!SELECT 2", "!ROLLBACK", "!BEGIN;"}},
		"a session at the writer":  {".held", api.Overloaded, []string{"SELECT 1"}, []string{"!SELECT 2", "!ROLLBACK"}},
		"a PRAGMA":                 {"plain", api.Overloaded, []string{"PRAGMA foreign_keys = 0"}, []string{"!DELETE 2", "!ROLLBACK", "!BEGIN;"}},
		"a temporary table":        {"plain", api.Overloaded, []string{"SELECT 1", "CREATE TEMP TABLE t(v)"}, []string{"!INSERT 2", "!ROLLBACK"}},
		"a BEGIN":                  {"plain", api.Overloaded, []string{"BEGIN"}, []string{"!INSERT 2", "!COMMIT", "!BEGIN", "!INSERT 3", "ROLLBACK", "INSERT 4"}},
		"a BEGIN that waited":      {"plain", api.Overloaded, []string{"INSERT 1", "BEGIN IMMEDIATE"}, []string{"!INSERT 2", "!SELECT 3"}},
		"a savepoint":              {"plain", api.Overloaded, []string{"SAVEPOINT a"}, []string{"!SAVEPOINT b", "!ROLLBACK TO b", "!RELEASE b", "!INSERT 2"}},
		"Knex's BEGIN":             {"plain", api.Conflict, []string{"BEGIN;"}, []string{"!INSERT 2", "BEGIN;", "INSERT 3"}},
		"a PRAGMA behind a BEGIN":  {"plain", api.Overloaded, []string{"BEGIN;"}, []string{"!PRAGMA foreign_keys = 1", "!ROLLBACK", "!BEGIN;"}},
	} {
		t.Run(name, func(t *testing.T) {
			onSocket(t, func(r *rig) {
				r.open(1)
				r.say(execute(0, 1, "SELECT 0"))
				r.call("SELECT 0").answer(c.baton, "0")
				r.hear("result")
				for i, sql := range c.refused {
					r.say(execute(i, 1, sql))
				}
				r.call(c.refused[0]).to.Answer(mux.Refuse(api.Errorf(c.code, "no"), 0))
				for range c.refused {
					r.hear(string(c.code))
				}
				for _, sql := range c.later {
					sql, barred := strings.CutPrefix(sql, "!")
					if r.say(execute(0, 1, sql)); barred {
						r.noCall()
						r.hear("STREAM_EXPIRED")
					} else {
						r.call(`{"baton":"`+c.baton+`","requests":[{"type":"execute","stmt":{"sql":"`+sql).answer(c.baton, "0")
						r.hear("result")
					}
				}
				if r.say(ask(0, "close_stream", 1, "")); c.baton != "plain" {
					r.call(`{"type":"close"}`).answer("", "0")
				}
			})
		})
	}
}

func TestARefusedBatchOrScriptEndsItsStream(t *testing.T) {
	for kind, fields := range map[string]string{
		"batch": `,"batch":{"steps":[{"stmt":{"sql":"SELECT 1"}},{"stmt":{"sql":"BEGIN"}}]}`, "sequence": `,"sql":"SELECT 1; BEGIN"`,
	} {
		t.Run(kind, func(t *testing.T) {
			onSocket(t, func(r *rig) {
				r.open(1)
				r.say(ask(1, kind, 1, fields))
				r.call("BEGIN").to.Answer(mux.Refuse(api.Errorf(api.Overloaded, "no"), 0))
				r.say(execute(2, 1, "INSERT 2"))
				r.noCall()
				r.hear("OVERLOADED", "STREAM_EXPIRED")
			})
		})
	}
}
