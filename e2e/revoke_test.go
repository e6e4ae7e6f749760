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

func (s site) named(name string) string {
	s.t.Helper()
	return bodyOf[api.Token](s.admin("PUT /v1/tokens/named/"+name, `{"scopes": ["sql"]}`).is(http.StatusCreated)).Token
}

func (s site) sqlOnAcme(token string, baton any, sql ...string) siteReply {
	s.t.Helper()
	return s.send(token, "POST /db/acme/v2/pipeline", statements(baton, sql...))
}

func TestARevocationNamesAWorkerThatItCouldNotTell(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	job, absent := s.named("job"), s.Node("worker-2")
	s.admin("POST /v1/keys", "").is(http.StatusOK)
	if err := absent.Stop(); err != nil {
		t.Fatal(err)
	}
	for _, what := range []string{"DELETE /v1/tokens/named/job", "DELETE /v1/tokens/named/job", "DELETE /v1/keys/0"} {
		s.admin(what, "").refused(api.OutcomeUnknown).has(": worker-2")
	}
	s.AdminToken = bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK).has(`"untold":["worker-2"]`)).Token
	s.sqlOnAcme(job, nil, "SELECT 1").refused(api.Unauthorized)

	if err := absent.Start(); err != nil {
		t.Fatal(err)
	}
	if err := s.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.admin("DELETE /v1/tokens/named/job", "").refused(api.NotFound)
	s.admin("DELETE /v1/keys/0", "").is(http.StatusOK)
}

func TestAWorkerThatStartsWithoutStorageTakesNoOldToken(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	job, absent := s.named("job"), s.Node("worker-2")
	if err := absent.Stop(); err != nil {
		t.Fatal(err)
	}
	s.sqlOnAcme(job, nil, "CREATE TABLE t(v)").gives("") // the tenant is open, and needs no storage
	s.admin("DELETE /v1/tokens/named/job", "")
	for _, store := range s.Role("store") {
		store.Kill()
	}
	if err := absent.Start(); err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, absent.URL+"/healthz", nil)
		if resp, err := s.client.Do(req); err == nil {
			resp.Body.Close()
			break
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
	via := viaWorker(t, absent.URL, s.AdminToken)
	via.sqlOnAcme(job, nil, "SELECT 1").refused(api.Unavailable).has("which tokens were revoked")
	via.admin("GET /v1/nodes", "").is(http.StatusOK)
	via.admin("POST /v1/accept-loss", `{"stores": true, "all": true}`).refused(api.BadRequest) // and so it got past its token
}

func TestAWaitingWriteEndsWithItsToken(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	own, holder := s.create("acme", ""), s.named("holder")
	s.sql(own, "CREATE TABLE t(v)").gives("")
	s.admin("POST /v1/keys", "").is(http.StatusOK)
	for _, c := range []struct{ token, end string }{
		{s.named("job"), "DELETE /v1/tokens/named/job"}, {own, "DELETE /v1/keys/0"}, {s.AdminToken, "POST /v1/tokens/admin"},
	} {
		baton := bodyOf[siteResults](s.sqlOnAcme(holder, nil, "BEGIN IMMEDIATE").gives("")).Baton
		waiting := make(chan siteReply, 1)
		go func() {
			defer close(waiting)
			waiting <- s.sqlOnAcme(c.token, nil, "INSERT INTO t VALUES (1)")
		}()
		time.Sleep(300 * time.Millisecond) // if it arrives later still, it is refused all the same
		if ended := s.admin(c.end, ""); ended.status/100 != 2 {
			t.Fatalf("%s: %s", c.end, ended.body)
		}
		s.sqlOnAcme(holder, baton, "COMMIT")
		if reply := <-waiting; reply.status != http.StatusUnauthorized {
			t.Errorf("after %s, the write got %d %s", c.end, reply.status, reply.body)
		}
	}
	s.sqlOnAcme(holder, nil, "SELECT count(*) FROM t").gives("0")
}

func TestARestoredClusterTakesOnlyTheTokensThatItWasToldToKeep(t *testing.T) {
	t.Parallel()
	for name, flag := range map[string]string{"by default": "", "kept": " --keep-tokens"} {
		t.Run(name, func(t *testing.T) {
			s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
			cli := devtest.Terminal{T: t, Env: []string{"PADDOCK_URL=" + strings.Join(s.URLs(), ","), "PADDOCK_TOKEN=" + s.AdminToken}}
			early, job := s.create("acme", ""), s.named("job")
			s.create("globex", "")
			cli.Prints("", "backup run", place)
			s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
			laterEpoch := s.token("acme", "")
			s.admin("POST /v1/keys", "").is(http.StatusOK)
			laterKey := s.token("globex", "")
			for _, node := range s.Nodes {
				if err := node.Wipe(); err != nil {
					t.Fatal(err)
				}
			}
			if err := s.Restart(t.Context()); err != nil {
				t.Fatal(err)
			}
			s.AdminToken = cli.Prints("^paddock-admin-", "backup restore-cluster"+flag, place)

			if reply := s.sql(early, "SELECT 1"); flag == "" {
				reply.refused(api.Unauthorized)
			} else {
				reply.gives("1")
			}
			s.sqlOnAcme(job, nil, "SELECT 1").refused(api.Unauthorized)
			s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
			s.admin("POST /v1/keys", "").is(http.StatusOK)
			for _, token := range []string{early, laterEpoch, laterKey} {
				s.sql(token, "SELECT 1").refused(api.Unauthorized)
			}
			s.sql(s.token("acme", ""), "SELECT 1").gives("1")
		})
	}
}

func TestARevocationNeedsNoLaterGroupOfStores(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Stores: 6, Coordinators: 1})
	s.awaitStatus(true, "All is well")
	s.named("job")
	killAll(s.Role(api.RoleStore)[3:])
	s.admin("DELETE /v1/tokens/named/job", "").is(http.StatusNoContent)
}
