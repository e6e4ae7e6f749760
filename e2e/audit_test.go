package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/mux"
	"paddock/internal/deploy/devcluster"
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

// auditOf returns all the pages of the audit log that match a query.
func auditOf(s site, query string) (all string) {
	for since := ""; ; {
		reply := s.admin("GET /v1/audit?"+query+since, "").is(http.StatusOK)
		all += string(reply.body)
		next := bodyOf[api.AuditPage](reply).Next
		if next.IsZero() {
			return all
		}
		since = "&since=" + next.UTC().Format(time.RFC3339Nano)
	}
}
