package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestOnlyATokenThatMayDeleteATagGivesItAnEnd(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, _ := startBooks(t)
	s.book("acme", "1")
	keeper := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/keeper", `{"scopes": ["data"]}`)).Token
	deleter := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/deleter", `{"scopes": ["data", "delete"]}`)).Token
	for _, tag := range []string{"/v1/tenants/acme/tags/audit", "/v1/groups/books/tags/all"} {
		s.admin("PUT "+tag, "").is(http.StatusCreated)
		s.send(keeper, "PATCH "+tag, `{"keep_s": 1}`).refused(api.Forbidden).has("delete")
		s.send(deleter, "PATCH "+tag, `{"keep_s": 3600}`).is(http.StatusOK)
		s.send(keeper, "PATCH "+tag, `{"keep_s": 7200}`).is(http.StatusOK)
	}
}

func TestAHeldTenantKeepsAGroupsTagThatEndsBeforeItIsSealed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	s.book("acme", "999")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	cli.Prints("under a legal hold", "tenant legal-hold acme --reason case")
	at := s.clusterNow().Format(time.RFC3339Nano)
	cli.Prints("Tagged", "tag create deleted --group books --at-time "+at)
	s.soon("the tag is deleted", func() bool {
		reply := s.send(s.AdminToken, "DELETE /v1/groups/books/tags/deleted", "", api.HeaderDeadline, fmt.Sprint(time.Now().Add(time.Hour).UnixMilli()))
		if reply.status != http.StatusNoContent {
			reply.refused(api.Kept)
		}
		return reply.status == http.StatusNoContent
	})
	s.sqlAt(s.AdminToken, "acme@deleted", sumOfLines).gives("999")

	cli.Prints("Tagged", "tag create brief --group books --keep 1s")
	s.soon("the tag has ended", func() bool { return len(bodyOf[api.TagList](s.admin("GET /v1/groups/books/tags", "")).Tags) == 0 })
	s.sqlAt(s.AdminToken, "acme@brief", sumOfLines).gives("999")
}

func TestARestoredClustersQuerySaysThatATagLacksItsDeletedTenants(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, following := range map[string]bool{"a snapshot": false, "a follower since the last snapshot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, cli := startBooks(t)
			place := t.TempDir()
			s.book("acme", "999")
			s.book("gone", "3")
			cli.Prints("Tagged", "tag create 2026-12 --group books --keep 10y")
			backUp, stop := func() { cli.Prints("", "backup run", place) }, func() {}
			if following {
				stop = s.followInto(place, s.AdminToken, "1/1").Kill
				s.awaitCopied()
				backUp()
				backUp = s.awaitCopied
			}
			cli.Prints("Deleted", "tenant delete gone")
			backUp()
			cli.Prints("Tagged", "tag create 2027-01 --group books --keep 10y")
			backUp()
			stop()
			s.Kill()
			s.must(s.StartAfresh(t.Context()))
			s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster", place)
			cli = s.terminal()
			cli.Fails("lacks 1 deleted tenants", "query --group books --at 2026-12", sumOfLines)
			cli.Prints(`acme,999`, "query --group books --at 2027-01", sumOfLines)
			s.admin("POST /v1/query", `{"tenants": ["acme"], "at_tag": "2026-12", "sql": "`+sumOfLines+`"}`).has(`999`).has(`"done":true`)
		})
	}
}
