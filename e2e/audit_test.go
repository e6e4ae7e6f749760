package e2e

import (
	"iter"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/fault"
	"paddock/internal/base/mux"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestTheAuditLogHasEachStatementAndRefusalUnderItsTenant(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	const path, remove = "POST /db/acme/v2/pipeline", "DELETE FROM entries"
	s.sql(s.create("acme", ""), "CREATE TABLE entries(n)").is(http.StatusOK)
	s.send(s.AdminToken, path, statements(nil, "EXPLAIN QUERY PLAN "+remove, remove, remove)).is(http.StatusOK)
	s.send(s.create("other", ""), path, statements(nil, remove)).refused(api.Forbidden)
	s.send("no token", path, statements(nil, remove)).refused(api.Unauthorized)
	s.send("no token", "GET "+mux.Path, "", "Connection", "Upgrade", "Upgrade", mux.Protocol).refused(api.Unauthorized)
	s.admin("POST /v1/tenants/acme/fork", `{"name": "copy"}`).is(http.StatusCreated)

	for query, want := range map[string][]string{
		"tenant=acme": {`"EXPLAIN QUERY PLAN ` + remove + "; " + remove + `"`, `"status":403`, `"status":401`},
		"tenant=copy": {"/v1/tenants/acme/fork"},
		"token=none":  {"GET " + mux.Path},
	} {
		for _, text := range want {
			for deadline := time.Now().Add(time.Minute); !strings.Contains(auditOf(s, query), text); time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the log for %s lacks %s: %s", query, text, auditOf(s, query))
				}
			}
		}
	}
}

func TestTheAuditLogsLastDayGoesByTheClustersTime(t *testing.T) {
	t.Parallel()
	plan := filepath.Join(t.TempDir(), "faults.json")
	if err := writeJSON(plan, fault.Plan{ClockSkew: -30 * 24 * time.Hour}); err != nil {
		t.Fatal(err)
	}
	s := startSite(t, devcluster.Config{Coordinators: 1, Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan) }})
	s.create("acme", "")
	waitUntil(t, "the last day has the call", func() bool { return strings.Contains(auditOf(s, "tenant=acme"), "PUT /v1/tenants/acme") })
}

// auditPages yields the pages of the audit log that match a query. Each hour that has events ends a page.
func (s site) auditPages(query string) iter.Seq[siteReply] {
	return func(yield func(siteReply) bool) {
		for since := ""; ; {
			reply := s.admin("GET /v1/audit?"+query+since, "")
			if !yield(reply) {
				return
			}
			next := bodyOf[api.AuditPage](reply).Next
			if next.IsZero() {
				return
			}
			since = "&since=" + next.UTC().Format(time.RFC3339Nano)
		}
	}
}

func auditOf(s site, query string) (all string) {
	for reply := range s.auditPages(query) {
		all += string(reply.is(http.StatusOK).body)
	}
	return all
}

func TestACrashLosesNoAuditEvent(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	own, support, worker := s.create("acme", ""), s.named("support"), s.Node("worker-0")
	s.sql(own, "CREATE TABLE salaries AS SELECT 1 AS v").gives("")
	s.awaitStatus(true, "All is well")
	via := s.through(worker.Name)
	shared, err := client.New(client.Config{URLs: []string{worker.URL}, Token: support})
	s.must(err)
	defer shared.Close()
	s.admin("POST /v1/tenants/acme/move", `{"to": "worker-0"}`).is(http.StatusOK)
	s.awaitStatus(true, "All is well")

	killAll(s.Role(api.RoleStore))
	via.sqlOnAcme(support, nil, "UPDATE salaries SET v = 2").gives("")
	_, err = shared.Tenant("acme").Exec(t.Context(), "DELETE FROM salaries")
	s.must(err)
	via.admin("PUT /v1/settings", `{"retention_s": -77}`).refused(api.BadRequest)
	worker.Kill()
	for _, node := range append(s.Role(api.RoleStore), worker) {
		s.must(node.Start())
	}
	s.must(s.WaitReady(t.Context()))
	for _, text := range []string{"UPDATE salaries", "DELETE FROM salaries", "-77"} {
		s.awaitAudited(text)
	}
}

func TestOneStatementInTheShellIsOneAuditEvent(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, Workers: 1})
	s.create("acme", "")
	devtest.Terminal{T: t}.Prints("^7\n$", "shell acme --url "+s.url()+" --token "+s.AdminToken, "SELECT abs(7)")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK) // the one worker's last event
	for deadline := time.Now().Add(time.Minute); !strings.Contains(auditOf(s, "tenant=acme"), "/sleep"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the last event isn't stored")
		}
	}
	if log := auditOf(s, "tenant=acme"); strings.Count(log, `"SQL"`) != 1 || !strings.Contains(log, "SELECT abs(?)") {
		t.Errorf("the log is %s", log)
	}
	if billed := s.show("acme").Usage.Requests; billed != 2 {
		t.Errorf("connecting and one statement were billed as %d requests", billed)
	}
}
