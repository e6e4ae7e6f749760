package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestNamedTokensAndTheAuditLog(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	cli.Fails("scopes", "token create nothing --scope everything")
	signUps := cli.Prints("^paddock-admin-", "token create sign-ups --scope create,tokens")
	support := cli.Prints("^paddock-admin-", "token create support --scope sql")
	cli.Fails("ALREADY_EXISTS", "token create support --scope sql")
	cli.Prints(`sign-ups +create,tokens`, "token list")

	s.send(signUps, "PUT /v1/tenants/acme", "").is(http.StatusCreated)
	tenant := bodyOf[api.Token](s.send(signUps, "POST /v1/tenants/acme/tokens", "").is(http.StatusOK)).Token
	s.sql(tenant, "CREATE TABLE t(card)", "DELETE FROM t").gives("")
	const sqlOnAcme = "POST /db/acme/v2/pipeline"
	s.send(support, sqlOnAcme, statements(nil, "INSERT INTO t VALUES ('4111 1111')")).gives("")
	s.send(signUps, sqlOnAcme, statements(nil, "DROP TABLE t")).refused(api.Forbidden)
	s.send(signUps, "POST /v2/pipeline", statements(nil, "DROP TABLE t")).refused(api.Forbidden)
	s.send(signUps, "DELETE /v1/tenants/acme", "").refused(api.Forbidden).has("delete")

	var all []string
	for _, scope := range api.Scopes() {
		all = append(all, string(scope))
	}
	mighty := cli.Prints("", "token create mighty --scope "+strings.Join(all, ","))
	for _, token := range []string{signUps, support, mighty} {
		for _, call := range []string{
			"POST /v1/tokens/admin", "PUT /v1/tokens/named/more", "DELETE /v1/tokens/named/support", "POST /v1/keys", "PUT /v1/settings",
			"POST /v1/tenants/acme/purge", "POST /v1/accept-loss", "POST /v1/nodes/worker-0/remove", "PUT /v1/backup/restores/x", "GET /debug/pprof/",
		} {
			s.send(token, call, "").refused(api.Forbidden)
		}
	}
	backups := cli.Prints("", "token create backups --scope backup")
	cli.Prints("has 1 tenants", "backup run --token "+backups, t.TempDir())

	cli.Prints("Revoked", "token revoke support")
	again := cli.Prints("", "token create support --scope sql")
	for range s.Role("worker") {
		s.send(support, sqlOnAcme, statements(nil, "SELECT 1")).refused(api.Unauthorized).has("revoked")
		s.send(again, sqlOnAcme, statements(nil, "SELECT count(*) FROM t")).gives("1")
	}

	// A worker's events outlast its disk.
	for start := time.Now(); strings.Count(cli.Prints("", "audit --by named:support"), "count(*)") < len(s.Role("worker")); time.Sleep(200 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the last events aren't stored")
		}
	}
	if err := s.Node("worker-1").Wipe(); err != nil {
		t.Fatal(err)
	}
	log := cli.Prints(`(?s)named:sign-ups .* 201  "PUT /v1/tenants/acme".*named:support .* 200  "SQL" on "acme"  "INSERT INTO t VALUES \(\?\)"`+
		`.*named:sign-ups .* 403  "DELETE /v1/tenants/acme".*admin .* 204  "DELETE /v1/tokens/named/support".*none .* 401  "SQL"`, "audit")
	for _, secret := range []string{"4111", "DELETE FROM", signUps, support, tenant} {
		if strings.Contains(log, secret) {
			t.Errorf("the audit log has %q:\n%s", secret, log)
		}
	}
	cli.Prints(`worker-0 .*\S+\n`, "node list")
	if nodes := bodyOf[api.NodeList](s.admin("GET /v1/nodes", "")).Nodes; nodes[0].Version == "" {
		t.Errorf("%+v has no version", nodes[0])
	}
}
