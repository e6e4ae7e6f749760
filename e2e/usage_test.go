package e2e

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestUsageSurvivesMovesAndSleep(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	work := func() {
		s.sql(token, "INSERT INTO t VALUES (1), (2), (3)").gives("")
		s.sql(token, "SELECT n FROM t LIMIT 2").is(http.StatusOK)
	}
	check := func(when string, got api.Usage, rounds int64) {
		t.Helper()
		if got.Requests != 1+2*rounds || got.RowsWritten != 3*rounds || got.RowsRead != 2*rounds ||
			got.CPUMicros == 0 || got.TimeMicros < got.CPUMicros || got.Bytes < 200*rounds {
			t.Fatalf("%s, and %d rounds, the usage is %+v", when, rounds, got)
		}
	}
	listed := func() api.TenantEntry {
		return decoded[api.TenantList](t, s.admin("GET /v1/tenants", "").is(http.StatusOK).body).Tenants[0]
	}
	shown := func() api.Tenant { return decoded[api.Tenant](t, s.admin("GET /v1/tenants/acme", "").body) }

	work()
	check("at its first writer", shown().Usage, 1)
	s.admin("POST /v1/tenants/acme/move", `{"to": "`+shown().Standbys[0]+`"}`).is(http.StatusOK)
	work()
	check("after a move", shown().Usage, 2)
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	check("asleep", listed().Usage, 2)
	if state := shown().State; state != api.TenantCold {
		t.Fatalf("the listing left it %s", state)
	}
	work()
	if copied := decoded[api.Tenant](t, s.admin("POST /v1/tenants/acme/fork", `{"name": "copy"}`).body); copied.Usage.Requests != 0 {
		t.Fatalf("a fork starts with %+v", copied.Usage)
	}
	s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
	var deleted api.DeletedList
	waitUntil(t, "it is listed as deleted", func() bool {
		deleted = decoded[api.DeletedList](t, s.admin("GET /v1/deleted", "").body)
		return len(deleted.Tenants) > 0
	})
	check("deleted", deleted.Tenants[0].Usage, 3)
}

func decoded[T any](t *testing.T, body []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(body, &value); err != nil {
		t.Fatalf("%v: %s", err, body)
	}
	return value
}

func TestAnOperatorFindsAndCancelsALongStatement(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	token := s.create("hog", "")
	s.sql(s.create("quiet", ""), "SELECT 1").gives("1")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	s.admin("PUT /v1/tenants/hog/limits", `{"sql_time_ms": 600000}`).is(http.StatusOK)
	var running []api.Running
	awaitRunning := func() {
		waitUntil(t, "it is listed", func() bool {
			running = decoded[api.Activity](t, s.admin("GET /v1/tenants/hog/activity", "").body).Running
			return len(running) > 0
		})
	}

	answer := make(chan string, 1)
	go func() {
		const endless = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c) INSERT INTO t SELECT i FROM c WHERE i < 5 OR i = 'secret'"
		answer <- string(s.sql(token, endless).body)
	}()
	awaitRunning()
	cli.Prints(`BYTES/S\nhog +worker-\d +(0\.\d*[1-9]|1\.)`, "tenant top")
	cli.Fails("nothing running", "tenant cancel hog other")
	cli.Prints(`true +WITH RECURSIVE`, "tenant cancel hog "+running[0].ID)
	if got := <-answer; !strings.Contains(got, "SQLITE_INTERRUPT") {
		t.Fatalf("the cancelled request got %s", got)
	}
	if out := cli.Prints(`SLOWEST.*\n\d+ ms +1 .* OR i = \?`, "tenant activity hog"); strings.Contains(out, "secret") {
		t.Fatalf("a value is shown: %s", out)
	}

	const open = `{"requests": [{"type": "execute", "stmt": {"sql": "BEGIN"}}, {"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES (1)"}}]}`
	baton := decoded[struct{ Baton string }](t, s.send(token, "POST /v2/pipeline", open).is(http.StatusOK).body).Baton
	cli.Prints("true +.a transaction", "tenant cancel hog --all")
	commit := s.send(token, "POST /v2/pipeline", `{"baton": "`+baton+`", "requests": [{"type": "execute", "stmt": {"sql": "COMMIT"}}]}`)
	if !strings.Contains(string(commit.body), "STREAM_EXPIRED") {
		t.Fatalf("the commit of a cancelled transaction got %s", commit.body)
	}
	s.sql(token, "SELECT count(*) FROM t").gives("0")
}

func TestOurClientDoesNotRepeatACancelledTransaction(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token, ctx, runs := s.create("acme", ""), t.Context(), 0
	s.sql(token, "CREATE TABLE t(n)").gives("")
	err := s.clientOf(s.URLs()...).Tenant("acme").Transact(ctx, func(tx *client.Tx) error {
		_, err := tx.Exec(ctx, "INSERT INTO t VALUES (1)")
		if runs++; runs == 1 {
			s.admin("POST /v1/tenants/acme/cancel", `{"all": true}`).is(http.StatusOK)
		}
		return err
	})
	if client.Code(err) != client.TransactionLost || runs != 1 {
		t.Errorf("it ran %d times, and ended with %v", runs, err)
	}
	s.sql(token, "SELECT count(*) FROM t").gives("0")
}

func TestACancelOutlastsItsWriter(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("hog", "")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	writer, standbys := s.Role("worker")[0], s.Role("worker")[1:]
	s.admin("POST /v1/tenants/hog/move", `{"to": "`+writer.Name+`"}`).is(http.StatusOK)
	s.showComplete("hog")
	const endless = `{"requests": [{"type": "execute", "stmt": {"sql":
		"WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c) INSERT INTO t SELECT i FROM c WHERE i < 5"}}]}`
	first, err := http.NewRequestWithContext(t.Context(), http.MethodPost, writer.URL+"/v2/pipeline", strings.NewReader(endless))
	s.ok(err)
	first.Header = http.Header{"Authorization": {"Bearer " + token}, api.HeaderKey: {"k"}}
	go func() {
		if answer, err := s.client.Do(first); err == nil { // the writer may die first
			answer.Body.Close()
		}
	}()
	waitUntil(t, "it is listed", func() bool {
		return len(decoded[api.Activity](t, s.admin("GET /v1/tenants/hog/activity", "").body).Running) > 0
	})
	for _, n := range standbys {
		n.Pause()
	}
	s.sendTo(writer.URL, s.AdminToken, "POST /v1/tenants/hog/cancel", `{"all": true}`).is(http.StatusOK)
	writer.Kill()
	for _, n := range standbys {
		n.Kill()
		s.ok(n.Start())
		s.awaitListening(n)
	}
	var again siteReply
	waitUntil(t, "another writer answers", func() bool {
		again = s.sendTo(standbys[0].URL, token, "POST /v2/pipeline", endless, api.HeaderKey, "k")
		return again.status == http.StatusOK
	})
	if !strings.Contains(string(again.body), "an operator cancelled") {
		t.Fatalf("sent again, it got %s", again.body)
	}
}

func TestTheUsageOfATenantThatOnlyReadsIsStoredWhileItStaysOpen(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, WorkerArgs: []string{"--checkpoint-after", "1s", "--idle-after", "1h"}})
	token := s.create("acme", "")
	for requests := int64(1); requests <= 3; requests++ {
		s.sql(token, "SELECT 1").gives("1")
		waitUntil(t, "the listing has the request", func() bool {
			return bodyOf[api.TenantList](s.admin("GET /v1/tenants", "").is(http.StatusOK)).Tenants[0].Usage.Requests >= requests
		})
	}
}
