package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

func TestAKeyAppliesOnceThroughFailoverSleepAndRestart(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	send := func(key, body string) siteReply { return s.send(token, "POST /v2/pipeline", body, api.HeaderKey, key) }

	type exchange struct{ key, body string }
	first := map[exchange][]byte{}
	for round, event := range []func(){
		func() { s.Node(s.show("acme").Writer).Kill() },
		func() { s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK) },
		func() {
			s.Kill()
			if err := s.Restart(t.Context()); err != nil {
				t.Fatal(err)
			}
		},
	} {
		baton := bodyOf[siteResults](s.sql(token, "BEGIN", "INSERT INTO t VALUES (0)").gives("")).Baton
		for _, e := range []exchange{
			{fmt.Sprint("commit-", round), statements(baton, "COMMIT")},
			{fmt.Sprint("insert-", round), statements(nil, "INSERT INTO t VALUES (random()) RETURNING n")},
			{fmt.Sprint("error-", round), statements(nil, fmt.Sprintf("INSERT INTO later%d VALUES (1)", round))},
		} {
			first[e] = send(e.key, e.body).is(http.StatusOK).body
		}
		s.sql(token, fmt.Sprintf("CREATE TABLE later%d(n)", round)).gives("")

		event()
		for e, want := range first {
			if got := send(e.key, e.body).is(http.StatusOK).body; !bytes.Equal(got, want) {
				t.Errorf("round %d: %s got %s, and at first %s", round, e.key, got, want)
			}
			send(e.key, statements(nil, "DELETE FROM t")).refused(api.KeyReused)
		}
		s.sql(token, "SELECT count(*), (SELECT count(*) FROM later0) FROM t").gives(fmt.Sprint(2*(round+1), " 0"))
	}
}
