package e2e

import (
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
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
