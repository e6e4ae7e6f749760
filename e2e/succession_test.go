package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestATenantThatIsBroughtBackRunsNoRequestAgain(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, place := s.terminal(), t.TempDir()
	s.sql(s.create("acme", ""), "CREATE TABLE t(n)").gives("")
	book := func(tenant string, n int) siteReply {
		return s.send(s.AdminToken, "POST /db/"+tenant+"/v2/pipeline", statements(nil, fmt.Sprintf("INSERT INTO t VALUES (%d) RETURNING n", n)), api.HeaderKey, fmt.Sprint("invoice-", n))
	}
	book("acme", 1).gives("1")
	first := fmt.Sprint(s.show("acme").TXID)
	book("acme", 2).gives("2")
	cli.Prints("", "backup run", place)

	for _, back := range []string{
		"tenant undelete acme", "backup restore " + place + " acme", // which have both commits
		"backup restore " + place + " acme --at-txid " + first, "tenant undelete acme --at-txid 0", // and only the first
	} {
		cli.Prints("", "tenant delete acme --yes")
		cli.Prints("", back)
		book("acme", 1).gives("1")
		book("acme", 2).gives("2")
		s.sql(s.token("acme", ""), "SELECT group_concat(n) FROM t").gives("1,2")
	}

	cli.Prints("", "backup restore "+place+" acme --as other")
	book("other", 1).gives("1")
}

func TestADeletedTenantsTagRunsNoRequestAgain(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	whole, reduced := t.TempDir(), t.TempDir()
	book := func(tenant string) {
		s.send(s.AdminToken, "POST /db/"+tenant+"/v2/pipeline", statements(nil, "INSERT INTO lines(cents) VALUES (10)"), api.HeaderKey, "invoice").gives("")
	}
	for _, name := range []string{"acme", "bolt"} {
		s.book(name, "1")
		book(name)
		cli.Prints("", "tag create audit --keep 1y --tenant "+name)
		cli.Prints("Deleted", "tenant delete --yes "+name)
	}
	cli.Prints("", "backup run", whole)
	cli.Prints("Created acme", "backup restore", whole, "acme@audit")
	book("acme")
	s.sqlAt(s.AdminToken, "acme", sumOfLines).gives("11")

	cli.Prints("", "retention 1s --group books --yes")
	s.awaitOnlyTags("bolt", "audit")
	cli.Prints("", "backup run", reduced)
	cli.Fails("would apply twice", "backup restore", reduced, "bolt@audit")
	cli.Fails("would apply twice", "tenant undelete bolt@audit")
	cli.Prints("Created", "tenant undelete bolt@audit --as copy")
}

func TestAResentCommitGetsItsAnswerAfterAnUndelete(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	baton := bodyOf[siteResults](s.sqlAt(s.AdminToken, "acme", "BEGIN IMMEDIATE", "CREATE TABLE t(n)").is(http.StatusOK)).Baton
	commit := func(key string) siteReply {
		return s.send(s.AdminToken, "POST /db/acme/v2/pipeline", statements(baton, "COMMIT"), api.HeaderKey, key)
	}
	first := commit("invoice").gives("")
	s.terminal().Prints("", "tenant delete acme --yes")
	s.terminal().Prints("", "tenant undelete acme")
	if again := commit("invoice"); !bytes.Equal(again.body, first.body) {
		t.Errorf("the resend got %s, and the first send %s", again.body, first.body)
	}
	commit("other").refused(api.BadRequest)
}
