package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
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
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	job, absent := s.named("job"), s.Node("worker-2")
	s.admin("POST /v1/keys", "").is(http.StatusOK)
	if err := absent.Stop(); err != nil {
		t.Fatal(err)
	}
	for _, what := range []string{"DELETE /v1/tokens/named/job", "DELETE /v1/tokens/named/job", "DELETE /v1/keys/0"} {
		began := time.Now()
		s.admin(what, "").refused(api.OutcomeUnknown).has(": worker-2")
		if time.Since(began) < cluster.RecentFor {
			t.Errorf("%s returned while that worker might still issue tokens by the old keys", what)
		}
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
	devtest.Long(t)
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
	s.awaitListening(absent)
	via := viaWorker(t, absent.URL, s.AdminToken)
	via.sqlOnAcme(job, nil, "SELECT 1").refused(api.Unavailable).has("which tokens were revoked")
	via.admin("GET /v1/nodes", "").is(http.StatusOK)
	via.admin("POST /v1/accept-loss", `{"stores": true, "all": true}`).refused(api.BadRequest) // and so it got past its token
}

func TestAWorkerThatMissedARevocationAsksOthersBeforeItGivesUpStores(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	ended, absent := s.AdminToken, s.Node("worker-2")
	if err := absent.Stop(); err != nil {
		t.Fatal(err)
	}
	s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)
	for _, store := range s.Role("store") {
		store.Kill()
	}
	if err := absent.Start(); err != nil {
		t.Fatal(err)
	}
	s.awaitListening(absent)
	viaWorker(t, absent.URL, ended).admin("POST /v1/accept-loss", `{"stores": true}`).refused(api.Unauthorized)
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
	devtest.Long(t)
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
			s.must(s.StartAfresh(t.Context()))
			s.AdminToken = s.restoreTerminal().Prints("^paddock-admin-", "backup restore-cluster"+flag, place)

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
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Stores: 6, Coordinators: 1})
	s.awaitStatus(true, "All is well")
	s.named("job")
	killAll(s.Role(api.RoleStore)[3:])
	s.admin("DELETE /v1/tokens/named/job", "").is(http.StatusNoContent)
}

func TestACallWhoseBodyComesAfterItsTokenEndedIsRefused(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	file := string(s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body)
	calls := map[string]string{
		"PUT /v1/tokens/named/late": `{"scopes": ["sql"]}`, "POST /v1/tenants/acme/tokens": "{}",
		"POST /v1/tenants/acme/fork": `{"name": "late"}`, "PUT /v1/tenants/imported": file, "PUT /v1/templates/late": file,
	}
	held := map[string]net.Conn{}
	for what, body := range calls {
		c, err := net.Dial("tcp", strings.TrimPrefix(s.url(), "http://"))
		s.must(err)
		defer c.Close()
		fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", what, s.AdminToken, len(body), body)
		held[what] = c
	}
	time.Sleep(300 * time.Millisecond) // if they arrive later still, they are refused all the same
	s.AdminToken = bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)).Token
	for what, c := range held {
		fmt.Fprint(c, "0\r\n\r\n")
		if status, err := bufio.NewReader(c).ReadString('\n'); !strings.Contains(status, " 401 ") {
			t.Errorf("%s got %q, %v", what, status, err)
		}
	}
	for _, list := range []string{"tokens/named", "tenants", "templates"} {
		if body := string(s.admin("GET /v1/"+list, "").is(http.StatusOK).body); strings.Contains(body, "late\"") || strings.Contains(body, "imported") {
			t.Errorf("the %s are %s", list, body)
		}
	}
}

func TestAWaitingRestoreEndsWithItsToken(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	own := s.create("acme", "")
	s.sql(own, "CREATE TABLE t(v)").gives("")
	before := s.show("acme").TXID
	s.sql(own, "INSERT INTO t VALUES (1)").gives("")
	job := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/job", `{"scopes": ["data"]}`).is(http.StatusCreated)).Token
	baton := bodyOf[siteResults](s.sqlOnAcme(own, nil, "BEGIN IMMEDIATE").gives("")).Baton
	waiting := make(chan siteReply, 1)
	go func() {
		defer close(waiting)
		waiting <- s.send(job, "POST /v1/tenants/acme/restore", fmt.Sprintf(`{"at_txid": %d}`, before))
	}()
	time.Sleep(300 * time.Millisecond) // if it arrives later still, it is refused all the same
	s.admin("DELETE /v1/tokens/named/job", "").is(http.StatusNoContent)
	s.sqlOnAcme(own, baton, "COMMIT")
	if reply := <-waiting; reply.status != http.StatusUnauthorized && reply.status != http.StatusGatewayTimeout {
		t.Errorf("the restore got %d %s", reply.status, reply.body)
	}
	s.sql(own, "INSERT INTO t VALUES (2)", "SELECT count(*) FROM t").gives("2")
}

func TestAnExportEndsWithItsToken(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	own := s.create("acme", "")
	s.sql(own, "CREATE TABLE t(v)").gives("")
	for range 40 { // more than the sockets hold
		s.sql(own, "INSERT INTO t VALUES (zeroblob(1 << 20))").gives("")
	}
	job := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/job", `{"scopes": ["data"]}`).is(http.StatusCreated)).Token
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url()+"/v1/tenants/acme/export", nil)
	req.Header.Set("Authorization", "Bearer "+job)
	resp, err := s.client.Do(req)
	s.must(err)
	defer resp.Body.Close()
	s.admin("DELETE /v1/tokens/named/job", "").is(http.StatusNoContent)
	if n, err := io.Copy(io.Discard, resp.Body); err == nil {
		t.Errorf("the export ended cleanly, with status %d and %d bytes", resp.StatusCode, n)
	}
}

func TestOnlyOneOfTwoRotationsGetsANewAdminToken(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	for range 10 {
		var replies [2]siteReply
		var racing sync.WaitGroup
		for i := range replies {
			racing.Go(func() { replies[i] = s.admin("POST /v1/tokens/admin", "") })
		}
		racing.Wait()
		won := slices.DeleteFunc(replies[:], func(r siteReply) bool { return r.status != http.StatusOK })
		if len(won) != 1 {
			t.Fatalf("%d of them succeeded", len(won))
		}
		s.AdminToken = bodyOf[api.Token](won[0]).Token
	}
}

func TestANewClusterWithTheSameSecretRevivesNoToken(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	first := s.AdminToken
	monitor := s.restoreTerminal().Prints("", "key monitoring-token")
	leaked := bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)).Token
	s.send(leaked, "POST /v1/tokens/admin", "").is(http.StatusOK)
	s.must(s.StartAfresh(t.Context()))
	for range 2 { // before a rotation of its own, and after
		for _, token := range []string{first, leaked, monitor} {
			s.send(token, "GET /metrics", "").refused(api.Unauthorized)
		}
		s.AdminToken = bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)).Token
	}
}
