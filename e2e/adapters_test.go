package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

func TestTheCallsWithNoStreamAreServedByWorkersAndTheProxy(t *testing.T) {
	t.Parallel()
	all := startQuerySite(t, devcluster.Config{})
	all.addOpen("acme", 1)
	all.addOpen("other", 1)
	token := all.token("acme", "")
	for way, front := range map[string]string{"a worker": all.Node(all.show("acme").Standbys[0]).URL, "the proxy": all.startProxy().URL} {
		all.run(way, func(s site) {
			post := func(path, body string, headers ...string) siteReply {
				s.t.Helper()
				return s.sendTo(front, token, "POST "+path, body, headers...)
			}
			statements := func(list string, headers ...string) siteReply {
				s.t.Helper()
				return post("/db/acme/", `{"client": "test", "statements": [`+list+`]}`, headers...)
			}
			s.sql(token, "DROP TABLE IF EXISTS u", "CREATE TABLE u(a UNIQUE)").is(http.StatusOK)
			const one = `{"stmt": {"sql": "SELECT amount FROM t"}}`
			for _, path := range []string{"/db/acme/v1/execute", "/v1/execute", "/gateway/db/acme/v1/execute"} {
				post(path, one).is(http.StatusOK).has(`{"result":{"cols":[{"name":"amount"`).has(`"rows":[[{"type":"integer","value":"1"}]]`)
			}
			post("/v1/batch", `{"batch": {"steps": [{"stmt": {"sql": "SELECT nonsense"}}, {"stmt": {"sql": "SELECT 7"}}]}}`).
				is(http.StatusOK).has(`{"result":{"step_results":[null,{`).has("no such column")
			post("/db/other/v1/execute", one).refused(api.Forbidden)
			post("/db/v1/execute", one).refused(api.BadRequest) // from a URL with no last slash
			post("/db/x/../acme/v1/execute", one).refused(api.BadRequest)
			post("/db/acme/v1/execute?at_txid=1", one).refused(api.BadRequest)
			post("/v1/execute", `{"baton": "x", "stmt": {"sql": "SELECT 1"}}`).refused(api.BadRequest)
			post("/v1/execute", `{"stmt": {"sql": "BEGIN"}}`).is(http.StatusBadRequest).has("SQLITE_MISUSE")
			post("/v1/execute", `{"stmt": {"sql": "SELECT 1 `+strings.Repeat(" ", 4<<20)+`"}}`).refused(api.TooLarge)
			s.sendTo(front, "", "POST /v1/execute", one).refused(api.Unauthorized)
			post("/db/v2", one).refused(api.MethodNotAllowed)
			post("/v2/pipeline", `{"baton": null, "keyed_transaction": true, "requests": []}`).refused(api.BadRequest).has("first field")
			manyValues := `{"statements": [{"q": "SELECT 1", "params": [` + strings.Repeat("1,", 150_000) + `1]}]}`
			post("/", manyValues).refused(api.TooLarge)
			if way == "a worker" { // which looks at no body before its token
				s.sendTo(front, "none", "POST /", "{").refused(api.Unauthorized)
			}
			for _, path := range []string{"/db/acme/v1/execute", "/v1/batch", "/db/acme", "/"} {
				for method, status := range map[string]int{"OPTIONS ": http.StatusNoContent, "POST ": http.StatusBadRequest} {
					if got := s.sendTo(front, token, method+path, "", "Origin", "https://books.example").is(status); got.header.Get("Access-Control-Allow-Origin") != "*" {
						s.t.Errorf("%s%s has the headers %v", method, path, got.header)
					}
				}
			}

			const insert = `{"stmt": {"sql": "INSERT INTO u VALUES (1)"}}`
			for range 2 {
				post("/v1/execute", insert, api.HeaderKey, way).is(http.StatusOK).has(`"affected_row_count":1`)
				statements(`{"q": "INSERT INTO u VALUES (:a + :b)", "params": {"a": 1, "b": 1}}`, api.HeaderKey, way+"/").is(http.StatusOK).has(`"rows_written":1`)
			}
			post("/v1/execute", insert).is(http.StatusBadRequest).has(`"extended_code":"SQLITE_CONSTRAINT_UNIQUE"`)
			statements(`"INSERT INTO u VALUES (3)", "INSERT INTO u VALUES (1)"`).is(http.StatusBadRequest).has(`"error":"SQLITE_CONSTRAINT: UNIQUE`)
			statements(`"INSERT OR FAIL INTO u VALUES (3), (1)"`).is(http.StatusBadRequest)
			statements(`"INSERT INTO u VALUES (3)", "COMMIT"`).refused(api.BadRequest)
			statements(`{"q": "INSERT INTO u VALUES (?)", "params": [9223372036854775808]}`).refused(api.BadRequest)
			statements(`"VACUUM"`).is(http.StatusOK)
			s.sql(token, "SELECT group_concat(a) FROM u").gives("1,2")

			const values = `null,9223372036854775807,2.0,1.5,"<é\"",{"base64":"AP8"}`
			statements(`{"q": "VALUES (?, ?, ?, ?, ?, ?, ?)", "params": [` + values + `,true]}, "SELECT 1 AS a WHERE 0"`).is(http.StatusOK).
				has(`"rows":[[` + values + `,1]]`).has(`{"results":{"columns":["a"],"rows":[],`)
			for range 8 { // more than the room for large calls and answers, unless that is given back
				long := fmt.Sprintf(`{"q": "SELECT ? || ?1 || ?1", "params": [%q]}`, strings.Repeat("x", 3<<20))
				if got := statements(long).is(http.StatusOK); strings.Count(string(got.body), "x") != 9<<20 {
					s.t.Fatalf("a large answer has %d bytes", len(got.body))
				}
			}
		})
	}
}
