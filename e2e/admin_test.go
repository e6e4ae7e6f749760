package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

func TestAdminAPI(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	s.run("a tenant's life", tenantLife)
	s.run("listing", tenantListing)
	s.run("paths and headers", sqlPaths)
	s.run("bad input", badInput)
	s.run("who may call what", callRights)
	s.run("tokens stay with their tenant", tokenIsolation)
	s.run("batons and keys stay with their tenant", batonAndKeyIsolation)
	s.run("copies are independent", copyIsolation)
	s.run("revocation and expiry", tokenRevocation)
	s.run("limits", tenantLimits)
	s.run("key rotation", keyRotation)
	s.run("audit log", auditLog)
	s.run("admin token rotation", adminRotation) // last, since the cluster's own token stops working
}

// showComplete waits for an open tenant's second standby. One that is slow to attach joins under the next lease.
func (s site) showComplete(name string) (tenant api.Tenant) {
	waitUntil(s.t, name+" has two standbys", func() bool {
		tenant = s.show(name)
		return len(tenant.Standbys) == 2
	})
	return tenant
}

func tenantLife(s site) {
	token := s.create("life", "")
	s.admin("PUT /v1/tenants/life", "").refused(api.AlreadyExists)
	if got := s.show("life"); got.State != api.TenantCold || s.show("life").Lease != got.Lease {
		s.t.Fatalf("a new tenant that was only looked at is %+v", got)
	}
	s.sql(token, "CREATE TABLE t(v)", "INSERT INTO t VALUES ('first')").gives("")
	before := s.showComplete("life")
	if before.State != api.TenantOpen || len(before.Standbys) != 2 || before.TXID == 0 || before.SizeBytes == 0 {
		s.t.Fatalf("after a commit it is %+v", before)
	}

	moved := bodyOf[api.Tenant](s.admin("POST /v1/tenants/life/move", fmt.Sprintf(`{"to": %q}`, before.Standbys[0])).is(http.StatusOK))
	if moved.Writer != before.Standbys[0] || moved.Lease <= before.Lease {
		s.t.Fatalf("moving %+v gave %+v", before, moved)
	}
	if list := bodyOf[api.HandoverList](s.admin("GET /v1/tenants/life/handovers", "")).Handovers; len(list) != 2 || list[0].Writer != moved.Writer {
		s.t.Fatalf("its handovers are %+v", list)
	}
	s.sql(token, "UPDATE t SET v = 'second'").gives("")
	s.admin("POST /v1/tenants/life/restore", fmt.Sprintf(`{"at_txid": %d}`, before.TXID)).is(http.StatusOK)
	s.admin("POST /v1/tenants/life/restore", `{"at_txid": 999}`).refused(api.OutOfRange)
	for range 2 {
		s.admin("POST /v1/tenants/life/sleep", "").is(http.StatusOK).has(`"cold"`)
	}
	s.sql(token, "SELECT v FROM t").gives("first")

	s.admin("DELETE /v1/tenants/life", "").is(http.StatusNoContent)
	s.admin("DELETE /v1/tenants/life", "").refused(api.TenantNotFound)
	s.admin("GET /v1/tenants/life", "").refused(api.TenantNotFound)
	s.admin("POST /v1/tenants/life/restore", `{"at_txid": 1}`).refused(api.TenantNotFound)
	s.sql(token, "SELECT 1").refused(api.TenantNotFound)
}

func tenantListing(s site) {
	var want, got []string
	for i := range 7 {
		want = append(want, fmt.Sprint("zz-", i))
		s.create(want[i], "")
	}
	for after := "zz"; after != ""; {
		page := bodyOf[api.TenantList](s.admin("GET /v1/tenants?limit=3&after="+after, "").is(http.StatusOK))
		for _, tenant := range page.Tenants {
			got = append(got, tenant.Name)
		}
		after = page.Next
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("got %v, want %v", got, want)
	}
}

func sqlPaths(s site) {
	token := s.create("v2", "") // the name that is hardest to tell from a path
	query := statements(nil, "SELECT 7")
	least := s.show("v2").Lease + 1 // the first request wakes it, and all later ones have its complete lease
	for _, path := range []string{"/v2/pipeline", "/db/v2/v2/pipeline", "/db/v2/v3/pipeline", "/db/v2//v3/pipeline"} {
		h, tenant := s.send(token, "POST "+path, query).gives("7").header, s.showComplete("v2")
		lease, _ := strconv.ParseUint(h.Get(api.HeaderLease), 10, 64)
		if h.Get(api.HeaderWriter) != tenant.Writer || h.Get(api.HeaderWriterURL) != s.Node(tenant.Writer).URL ||
			lease < least || lease > tenant.Lease || h.Get(api.HeaderTXID) != fmt.Sprint(tenant.TXID) {
			s.t.Fatalf("%s: the headers are %v, and the tenant is %+v", path, h, tenant)
		}
		least = tenant.Lease
	}
	s.admin("POST /db/v2/v2/pipeline", query).gives("7")
	s.admin("POST /v2/pipeline", query).refused(api.BadRequest).has("slash")
	for _, path := range []string{"/db/v2/pipeline", "/db/v3/pipeline", "/db/v3/cursor"} {
		s.admin("POST "+path, query).refused(api.BadRequest).has("slash")
		s.send(token, "POST "+path, query).refused(api.BadRequest).has("slash")
	}
	s.send("", "GET /db/v2/v3", "").is(http.StatusOK)
	s.send("", "GET /v3-protobuf", "").refused(api.NotFound)

	const rows = 100_000 // many chunks
	many := fmt.Sprintf(`{"batch": {"steps": [{"stmt": {"sql":
		"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n WHERE i < %d) SELECT i FROM n"}}]}}`, rows)
	for range s.Role("worker") {
		body := s.send(token, "POST /v3/cursor", many).is(http.StatusOK).has(`"step_end"`).body
		if got := strings.Count(string(body), `"type":"row"`); got != rows {
			s.t.Fatalf("the cursor gave %d rows", got)
		}
	}
}

func badInput(s site) {
	token := s.create("input", "\ufeff{}\r\n")
	for _, c := range []struct {
		what, body string
		code       api.Code
	}{
		{"PUT /v1/tenants/Acme", "", api.BadRequest},
		{"PUT /v1/tenants/.cluster", "", api.BadRequest},
		{"PUT /v1/tenants/" + strings.Repeat("a", 65), "", api.BadRequest},
		{"PUT /v1/tenants/never", `{"template": "missing"}`, api.TemplateNotFound},
		{"PUT /v1/tenants/never", `{"template": "../x"}`, api.BadRequest},
		{"PUT /v1/tenants/never", "SQLite format 3\x00 and then nonsense", api.BadDatabase},
		{"PUT /v1/templates/never", "not a database", api.BadDatabase},
		{"GET /v1/tenants/never", "", api.TenantNotFound},
		{"GET /v1/tenants/never/export", "", api.TenantNotFound},
		{"GET /v1/tenants?limit=many", "", api.BadRequest},
		{"GET /v1/tenants?suffix=-test", "", api.BadRequest},
		{"GET /v1/audit?tenant=a&tenant=b", "", api.BadRequest},
		{"PUT /v1/tenants/never?template=missing", "", api.BadRequest},
		{"PUT /v1/tenants/never?hold=true", "", api.BadRequest},
		{"POST /v1/tenants/input/tokens?read_only=true", "", api.BadRequest},
		{"DELETE /v1/tenants/input?dry_run=true", "", api.BadRequest},
		{"POST /v1/tenants/input/tokens", `{"readonly": true}`, api.BadRequest},
		{"POST /v1/tenants/input/tokens", `{} {"read_only": true}`, api.BadRequest},
		{"POST /v1/tenants/input/tokens", `{"expires_in_s": -1}`, api.BadRequest},
		{"POST /v1/tenants/input/move", `{"to": "nobody"}`, api.NodeNotFound},
		{"POST /v1/tenants/input/move", `{"to": "store-0"}`, api.BadRequest},
		{"POST /v1/tenants/input/fork", `{"name": ".cluster"}`, api.BadRequest},
		{"POST /v1/tenants/input/fork", `{"name": "input"}`, api.AlreadyExists},
		{"POST /v1/tenants/input/restore", `{}`, api.BadRequest},
		{"PUT /v1/tenants/input/limits", `{"result_bytes": -1}`, api.BadRequest},
		{"PUT /v1/settings", `{"retention_s": 0}`, api.BadRequest},
		{"POST /v1/store-groups", `{"stores": ["a", "b", "c"]}`, api.NodeNotFound},
		{"POST /v1/nodes/nobody/drain", "", api.NodeNotFound},
		{"POST /v1/tenants/input", "", api.MethodNotAllowed},
		{"GET /db/input/v2/pipeline", "", api.MethodNotAllowed},
		{"DELETE /v1/tenants/x%2F..%2Finput", "", api.BadRequest},
		{"DELETE /v1/tenants//input", "", api.BadRequest},
		{"DELETE /v1/tenants/./input", "", api.BadRequest},
		{"POST /db/x%2F..%2Finput/v2/pipeline", statements(nil, "SELECT 1"), api.BadRequest},
		{"GET /v1/nothing", "", api.NotFound},
		{"POST /db/.cluster/v2/pipeline", "{}", api.BadRequest},
		{"POST /db/never/v2/pipeline", statements(nil, "SELECT 1"), api.TenantNotFound},
		{"POST /db/input/v2/pipeline", `{"requests": [`, api.BadRequest},
	} {
		s.admin(c.what, c.body).refused(c.code)
	}
	query := statements(nil, "SELECT 1")
	s.send(token, "POST /v2/pipeline", query, api.HeaderKey, strings.Repeat("k", api.MaxKey+1)).refused(api.BadRequest)
	s.send(token, "POST /v2/pipeline", query, api.HeaderKey, "k", api.HeaderStamp, "noon").refused(api.BadRequest)
}

func callRights(s site) {
	tenant := s.create("rights", "")
	monitor := bodyOf[api.Token](s.admin("POST /v1/tokens/monitoring", "")).Token
	for _, what := range []string{"GET /metrics", "GET /v1/status", "GET /v1/nodes"} {
		s.send("", what, "").refused(api.Unauthorized)
		s.send(tenant, what, "").refused(api.Forbidden)
		s.send(monitor, what, "").is(http.StatusOK)
	}
	for _, what := range []string{
		"GET /v1/tenants", "GET /v1/tenants/rights/export", "POST /v1/tenants/rights/tokens", "DELETE /v1/tenants/rights",
		"POST /v1/tokens/admin", "POST /v1/nodes/worker-0/drain", "GET /debug/pprof/heap",
	} {
		s.send("", what, "").refused(api.Unauthorized)
		s.send(tenant, what, "").refused(api.Forbidden)
		s.send(monitor, what, "").refused(api.Forbidden)
	}
	s.send(monitor, "POST /db/rights/v2/pipeline", statements(nil, "SELECT 1")).refused(api.Forbidden)
	s.admin("GET /debug/pprof/heap", "").is(http.StatusOK)
	if metrics := s.admin("GET /metrics", "").has("paddock_sql_request_seconds").body; strings.Contains(string(metrics), "rights") {
		s.t.Fatal("a metric names a tenant")
	}
	s.send("", "GET /healthz", "").is(http.StatusOK)
	s.send("", "GET /readyz", "").is(http.StatusOK)
}

func tokenIsolation(s site) {
	mine := s.create("mine", "")
	s.create("yours", "")
	s.sql(mine, "CREATE TABLE secrets(v)").gives("")
	s.send(mine, "POST /db/yours/v2/pipeline", statements(nil, "SELECT 1")).refused(api.Forbidden)
	reader := s.token("mine", `{"read_only": true}`)
	s.sql(reader, "INSERT INTO secrets VALUES (1)").has(`"error"`)
	s.sql(reader, "SELECT count(*) FROM secrets").gives("0")

	s.admin("DELETE /v1/tenants/mine", "").is(http.StatusNoContent)
	again := s.create("mine", "")
	for range s.Role("worker") { // each has the old token and the old route in its cache
		s.sql(mine, "SELECT 1").refused(api.Unauthorized)
	}
	s.sql(again, "SELECT count(*) FROM sqlite_schema").gives("0")
}

func batonAndKeyIsolation(s site) {
	tokens := map[string]string{"left": s.create("left", ""), "right": s.create("right", "")}
	insert := statements(nil, "INSERT INTO t SELECT name FROM owner RETURNING v")
	for name, token := range tokens {
		s.sql(token, "CREATE TABLE t(v)", fmt.Sprintf("CREATE TABLE owner AS SELECT '%s' AS name", name)).gives("")
		for range 3 {
			s.send(token, "POST /v2/pipeline", insert, api.HeaderKey, "shared").gives(name)
		}
		s.send(token, "POST /v2/pipeline", statements(nil, "DELETE FROM t"), api.HeaderKey, "shared").refused(api.KeyReused)
		s.sql(token, "SELECT v FROM t").gives(name)
	}

	baton := bodyOf[siteResults](s.sql(tokens["left"], "BEGIN", "DELETE FROM t").gives("")).Baton
	commit := statements(baton, "COMMIT")
	s.send(tokens["right"], "POST /v2/pipeline", commit).is(http.StatusOK).has("STREAM_EXPIRED").has("from another tenant")
	s.send(tokens["left"], "POST /v2/pipeline", statements(baton, "ROLLBACK", "SELECT v FROM t")).gives("left")

	// A later tenant of the same name inherits neither receipts nor streams.
	s.admin("DELETE /v1/tenants/left", "").is(http.StatusNoContent)
	heir := s.create("left", "")
	s.send(heir, "POST /v2/pipeline", insert, api.HeaderKey, "shared").has("no such table")
	s.send(heir, "POST /v2/pipeline", commit).has(`"error"`)
}

func copyIsolation(s site) {
	source := s.create("source", "")
	s.sql(source, "CREATE TABLE t(v)", "INSERT INTO t VALUES ('original')").gives("")
	file := string(s.admin("GET /v1/tenants/source/export", "").is(http.StatusOK).body)
	s.admin("PUT /v1/templates/starter", file).is(http.StatusCreated)
	s.admin("PUT /v1/templates/starter", file).refused(api.AlreadyExists)
	s.admin("GET /v1/templates", "").has(fmt.Sprintf(`{"name":"starter","size_bytes":%d}`, len(file)))
	s.admin("POST /v1/tenants/source/fork", `{"name": "forked"}`).is(http.StatusCreated)
	s.send(source, "POST /db/forked/v2/pipeline", statements(nil, "SELECT 1")).refused(api.Forbidden)

	copies := map[string]string{
		"forked":   s.token("forked", ""),
		"imported": s.create("imported", file),
		"first":    s.create("first", `{"template": "starter"}`),
		"second":   s.create("second", `{"template": "starter"}`),
	}
	for name, token := range copies {
		s.sql(token, fmt.Sprintf("INSERT INTO t VALUES ('%s')", name)).gives("")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	s.sql(source, "SELECT v FROM t").gives("original")
	s.admin("DELETE /v1/tenants/source", "").is(http.StatusNoContent)
	for name, token := range copies {
		s.sql(token, "SELECT v FROM t").gives("original " + name)
	}
	s.sql(s.create("third", `{"template": "starter"}`), "SELECT v FROM t").gives("original")
}

func tokenRevocation(s site) {
	old, neighbour := s.create("revoked", ""), s.create("neighbour", "")
	s.sql(old, "SELECT 1").gives("1")
	s.admin("DELETE /v1/tenants/revoked/tokens", "").is(http.StatusNoContent)
	fresh := s.token("revoked", "")
	for range 2 {
		s.sql(old, "SELECT 1").refused(api.Unauthorized).has("revoked")
		s.sql(fresh, "SELECT 1").gives("1")
		s.admin("POST /v1/tenants/revoked/sleep", "").is(http.StatusOK)
	}
	s.sql(neighbour, "SELECT 1").gives("1")

	s.sql(s.token("revoked", `{"expires_in_s": 3600}`), "SELECT 1").gives("1")
	brief := s.token("revoked", `{"expires_in_s": 1}`)
	time.Sleep(2 * time.Second)
	s.sql(brief, "SELECT 1").refused(api.Unauthorized).has("expired")
}

func tenantLimits(s site) {
	token := s.create("limited", "")
	s.sql(token, "CREATE TABLE t(v)").gives("")
	long := "SELECT length('" + strings.Repeat("x", 1<<20) + "')"
	for range s.Role("worker") {
		s.sql(token, long).gives("1048576")
	}
	s.admin("PUT /v1/tenants/limited/limits",
		`{"request_bytes": 5000, "result_bytes": 6000, "database_bytes": 700000, "sql_time_ms": 200}`).is(http.StatusOK)
	s.admin("POST /v1/tenants/limited/sleep", "").is(http.StatusOK).has(`"request_bytes":5000`)

	s.sql(token, long).refused(api.TooLarge).has("request_bytes").has("5000")
	baton := bodyOf[siteResults](s.sql(token, "BEGIN", "INSERT INTO t VALUES (1)").gives("")).Baton
	lost := s.send(token, "POST /v2/pipeline", statements(baton, long)).is(http.StatusOK).has("STREAM_EXPIRED").has("request_bytes")
	s.send(token, "POST /v2/pipeline", statements(bodyOf[siteResults](lost).Baton, "INSERT INTO t VALUES (2)", "COMMIT")).has("STREAM_EXPIRED")
	s.sql(token, "SELECT zeroblob(10000)").has("result_bytes").has("6000")
	s.sql(token, "INSERT INTO t VALUES (zeroblob(800000))").has("database_bytes").has("700000")
	s.sql(token, "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n").has("sql_time_ms").has("200")
	s.sql(token, "SELECT count(*) FROM t").gives("0")
}

func keyRotation(s site) {
	old := s.create("rotated", "")
	s.admin("DELETE /v1/keys/0", "").refused(api.Conflict)
	s.admin("POST /v1/keys", "").is(http.StatusOK).has(`{"id":"0","signing":false}`).has(`"signing":true`)
	fresh := s.token("rotated", "")
	for range s.Role("worker") {
		s.sql(old, "SELECT 1").gives("1")
	}
	s.admin("DELETE /v1/keys/0", "").is(http.StatusOK)
	for range s.Role("worker") {
		s.sql(old, "SELECT 1").refused(api.Unauthorized).has("retired")
	}
	s.sql(fresh, "SELECT 1").gives("1")
}

func auditLog(s site) {
	token := s.create("audited", "")
	s.admin("GET /v1/tenants/audited/export", "").is(http.StatusOK)
	s.admin("GET /v1/status", "") // by now the calls above are logged
	var logs string
	for _, worker := range s.Role("worker") {
		log, err := os.ReadFile(worker.Log)
		if err != nil {
			s.t.Fatal(err)
		}
		logs += string(log)
	}
	for _, want := range []string{"method=PUT path=/v1/tenants/audited ", "path=/v1/tenants/audited/tokens", "path=/v1/tenants/audited/export"} {
		if !strings.Contains(logs, want) {
			s.t.Errorf("no worker logged %q", want)
		}
	}
	if strings.Contains(logs, token) || strings.Contains(logs, s.AdminToken) {
		s.t.Error("a log holds a token")
	}
}

func adminRotation(s site) {
	tenant := s.create("unaffected", "")
	fresh := bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)).Token
	generation := strings.Split(fresh, "-")[2]
	for range s.Role("worker") {
		s.admin("GET /v1/status", "").refused(api.Unauthorized).has("--generation " + generation + "`")
	}
	s.send(fresh, "GET /v1/status", "").is(http.StatusOK)
	s.sql(tenant, "SELECT 1").gives("1")

	argv := s.Node("worker-0").Argv
	secretFile := argv[slices.Index(argv, "--secret-file")+1]
	out, err := exec.Command(argv[0], "admin-token", "--secret-file", secretFile, "--generation", generation).Output()
	if err != nil || strings.TrimSpace(string(out)) != fresh {
		s.t.Fatalf("paddock admin-token gave %q, %v", out, err)
	}
}
