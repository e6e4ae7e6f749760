package e2e

import (
	"net/http"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const payrollSchema = `CREATE TABLE payroll(salary)`

func TestATokensRightsHoldOnEveryWayToItsTenant(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	full := s.create("acme", "")
	s.sql(full, payrollSchema, "INSERT INTO payroll VALUES (9000)", "CREATE TABLE entries(amount)").gives("")
	s.admin("PUT /v1/tenants/acme/tags/closed", "{}").is(http.StatusCreated)
	narrow := cli.Prints("^ey", "tenant token acme --subject accountant --past --allow entries:read,insert")
	const lacks = "lacks the right read on the table payroll"

	for _, url := range s.URLs() { // of which two forward it
		s.sendTo(url, full, "POST /v2/pipeline", statements(nil, "SELECT * FROM payroll")).gives("9000")
		s.sendTo(url, narrow, "POST /v2/pipeline", statements(nil, "INSERT INTO entries VALUES (1) RETURNING amount")).gives("1")
		for call, body := range map[string]string{
			"POST /v2/pipeline":                statements(nil, "SELECT * FROM payroll"),
			"POST /db/acme@closed/v2/pipeline": statements(nil, "SELECT * FROM payroll"),
			"POST /v3/cursor":                  `{"batch": {"steps": [{"stmt": {"sql": "SELECT * FROM payroll"}}]}}`,
			"POST /v1/execute":                 `{"stmt": {"sql": "SELECT * FROM payroll"}}`,
		} {
			s.sendTo(url, narrow, call, body).has(lacks)
		}
	}
	for _, call := range []string{
		"GET /changes", "POST /pull-updates", "GET /export/1", "GET /sync/1/1/2", "GET /v1/tenants/acme/export", "POST /v1/tenants/acme/fork", "POST /v1/query",
	} {
		s.send(narrow, call, "").refused(api.Forbidden)
	}

	s.run("a receipt", func(s site) {
		body := statements(nil, "UPDATE payroll SET salary = salary + 1 RETURNING salary")
		s.send(full, "POST /v2/pipeline", body, api.HeaderKey, "raise").gives("9001")
		s.send(narrow, "POST /v2/pipeline", body, api.HeaderKey, "raise").refused(api.KeyReused)
		s.send(s.token("acme", `{"subject": "app"}`), "POST /v2/pipeline", body, api.HeaderKey, "raise").gives("9001")
	})
	s.run("a socket that changes its token", func(s site) {
		c := s.openSocket(s.url())
		c.hello(full, "hello_ok")
		c.ask(`"type":"open_stream"`, "response_ok")
		c.execute("SELECT count(*) FROM payroll", "response_ok")
		c.hello(narrow, "hello_ok")
		c.execute("SELECT count(*) FROM payroll", lacks)
	})
	s.run("no schema", func(s site) {
		app := s.token("acme", `{"no_schema": true, "changes": true}`)
		s.sql(app, "DROP TABLE payroll").has("lacks the right to change the schema")
		s.sql(app, "DELETE FROM entries", "SELECT count(*) FROM payroll").gives("1")
		s.send(app, "GET /changes", "").is(http.StatusOK).has("payroll")
	})
	s.run("as many tables as fit", func(s site) {
		var many []string
		for i := range 100 {
			many = append(many, `"`+strings.Repeat(string(rune('a'+i%26)), 18+i/26)+`:read"`)
		}
		s.sql(s.token("acme", `{"allow": ["payroll:read", `+strings.Join(many, ",")+`]}`), "SELECT count(*) FROM payroll").gives("1")
	})
	for _, options := range []string{
		`{"allow": []}`, `{"allow": ["entries"]}`, `{"allow": ["entries:write"]}`, `{"allow": ["entries:read"], "changes": true}`,
		`{"no_schema": true, "rebuild": true}`, `{"subject": "a\nb"}`,
	} {
		s.admin("POST /v1/tenants/acme/tokens", options).refused(api.BadRequest)
	}
}

func TestRevokingASubjectEndsOnlyItsTokens(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	plain := s.create("acme", "")
	s.sql(plain, payrollSchema).gives("")
	s.admin("PUT /v1/tenants/acme/tags/closed", "{}").is(http.StatusCreated)
	const anns = `{"subject": "ann", "changes": true, "past": true}`
	ann, bo := s.token("acme", anns), s.token("acme", `{"subject": "bo"}`)
	open := bodyOf[siteResults](s.sql(ann, "BEGIN", "INSERT INTO payroll VALUES (1)").gives("")).Baton

	cli.Fails("--subject is empty", "tenant revoke acme --subject=")
	s.admin("DELETE /v1/tenants/acme/tokens?subject=", "").refused(api.BadRequest)
	cli.Prints("Revoked", "tenant revoke acme --subject ann")
	s.send(ann, "POST /v2/pipeline", statements(open, "COMMIT")).has("were revoked")
	renewed := s.token("acme", anns)
	check := func() {
		t.Helper()
		s.openSocket(s.url()).hello(ann, "hello_error")
		s.send(ann, "GET /changes", "").refused(api.Unauthorized)
		s.send(ann, "POST /db/acme@closed/v2/pipeline", statements(nil, "SELECT 1")).refused(api.Unauthorized)
		s.sql(ann, "SELECT 1").refused(api.Unauthorized).has("ann")
		for _, token := range []string{plain, bo, renewed} {
			s.sql(token, "SELECT count(*) FROM payroll").gives("0")
		}
	}
	check()
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	check()
	s.admin("POST /v1/tenants/acme/restore", `{"at_txid": 1}`).is(http.StatusOK)
	check()

	s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent) // which empties the list
	for _, token := range []string{ann, bo, renewed} {
		s.sql(token, "SELECT 1").refused(api.Unauthorized)
	}
	s.sql(s.token("acme", anns), "SELECT 1").gives("1")
}

func TestABorrowerKeepsToItsTokensRights(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	const options = `{"subject": "ann", "allow": ["t:insert"]}`
	x := s.lendUnder("acme", options)
	if code := x.at(x.borrower, "DELETE FROM t"); code != "SQLITE_AUTH" {
		t.Errorf("a DELETE got %q", code)
	}
	if !x.ends(x.borrower) {
		t.Error("the refusal ended the transaction")
	}
	x = s.lendUnder("other", options)
	s.admin("DELETE /v1/tenants/other/tokens?subject=ann", "").is(http.StatusNoContent)
	if x.at(x.borrower, "INSERT INTO t VALUES (3)") == "" || x.ends(x.borrower) {
		t.Error("the transaction outlasted its subject's revocation")
	}
}
