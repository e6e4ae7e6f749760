package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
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

func TestARestoredClusterHasItsDeletedTenantsTags(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, following := range map[string]bool{"a snapshot": false, "a follower since the last snapshot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, cli := startBooks(t)
			place, next := t.TempDir(), t.TempDir()
			for name, cents := range map[string]string{"acme": "999", "gone": "3", "gone-too": "4", "again": "5"} {
				s.book(name, cents)
			}
			backUp, stop := func() { cli.Prints("", "backup run", place) }, func() {}
			if following {
				stop = s.followInto(place, s.AdminToken, "1/1").Kill
				s.awaitCopied()
			}
			then := s.clusterNow().Format(time.RFC3339Nano)
			cli.Prints("Deleted", "tenant delete gone")
			backUp() // which doesn't keep that one yet
			cli.Prints("Tagged", "tag create 2026-12 --group books --keep 10y --at-time", then)
			cli.Prints("Deleted", "tenant delete gone-too")
			cli.Prints("Deleted", "tenant delete again")
			s.book("again", "60")
			cli.Prints("Tagged", "tag create 2027-01 --group books --keep 10y")
			proof := s.awaitSealed("gone", "2026-12").Proof
			if following {
				for _, name := range []string{"gone", "gone-too", "again"} {
					s.awaitSealed(name, "2026-12")
					s.soon("the place has the sealed tag of "+name, func() bool {
						out, err := s.tryBackup("tags", place, name)
						return err == nil && regexp.MustCompile("2026-12 .*deleted tenant +sealed").MatchString(out)
					})
				}
				s.awaitCopied()
			} else {
				backUp()
			}
			stop()
			s.Kill()
			s.must(s.StartAfresh(t.Context()))
			s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster", place)
			cli = s.terminal()
			s.must(os.RemoveAll(place))
			s.confirmMigrations()
			s.book("gone", "700")
			for tag, want := range map[string][]string{"2026-12": {"acme,999", "again,5", "gone,3", "gone-too,4"}, "2027-01": {"acme,999", "again,60"}} {
				rows := strings.Fields(cli.Prints("", "query --group books --at", tag, "SELECT sum(cents) n FROM lines"))
				if rows = slices.Sorted(slices.Values(rows[1:])); !slices.Equal(rows, want) {
					t.Errorf("%s has %v", tag, rows)
				}
			}
			if now := s.awaitSealed("gone", "2026-12").Proof; now.SHA256 != proof.SHA256 {
				t.Errorf("the proof was %+v, and is %+v", proof, now)
			}
			cli.Fails("--tags 2026-12", "tenant delete gone-too --purge")

			cli.Prints("", "retention 1s --yes")
			s.awaitOnlyTags("gone", "2026-12")
			s.sqlAt(s.AdminToken, "gone@2026-12", sumOfLines).gives("3")
			s.sqlAt(s.AdminToken, "gone", sumOfLines).gives("700")
			cli.Prints("", "backup run", next)
			cli.Prints("sound", "backup check --pages", next)
			s.Kill()
			s.must(s.StartAfresh(t.Context()))
			s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster", next)
			for name, sum := range map[string]string{"gone@2026-12": "3", "gone-too@2026-12": "4", "again@2026-12": "5", "again": "60"} {
				s.sqlAt(s.AdminToken, name, sumOfLines).gives(sum)
			}
		})
	}
}
