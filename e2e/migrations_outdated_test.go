package e2e

import (
	"fmt"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestEveryCopyOfAVersionThatWasRolledBackIsHeld(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, dir := s.terminal(), t.TempDir()
	const write = "UPDATE t SET x = x + 1 RETURNING x"
	copies := func(of string) (names []string) {
		for _, line := range []string{
			"tenant fork acme %[1]s-fork", "tenant export acme %[2]s", "tenant import %[1]s-file %[2]s", "template create %[1]s %[2]s",
			"tenant create %[1]s-born --template %[1]s", "tenant fork acme %[1]s-cold", "tenant sleep %[1]s-cold",
		} {
			cli.Prints("", fmt.Sprintf(line, of, dir+"/"+of+".db"))
		}
		return []string{of + "-fork", of + "-file", of + "-born", of + "-cold"}
	}
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7 x").gives("")
	cli.With("UPDATE t SET x = x * 1000").Prints("", "migrate add - --name cents --has none")
	took, bad := s.show("acme").TXID, copies("bad")
	cli.Prints("", "tenant fork acme deleted")
	cli.Prints("", "tenant delete deleted --yes")
	cli.Fails("4 tenants may still have", "migrate roll-back cents --yes")
	cli.With("UPDATE t SET x = x * 100").Prints("(?s)bad-born +cents +outdated.*bad-cold.*bad-file.*bad-fork", "migrate amend cents -")
	cli.Prints("", "migrate resume cents")
	if said := cli.Prints("outdated", "migrate release-all cents"); strings.Contains(said, "--stay") {
		t.Errorf("that advice helps no outdated tenant: %s", said)
	}
	good := append(copies("good"), "acme")
	cli.With("UPDATE t SET x = 100 * x").Prints("", "migrate amend cents - --keep")

	cli.Prints("rolled back", fmt.Sprint("tenant fork acme past --at-txid ", took))
	cli.Prints("rolled back", "tenant undelete deleted")
	cli.Prints("rolled back", "tenant import late", dir+"/bad.db")
	cli.Prints("", "tenant create newborn --template bad")
	for _, name := range append(bad, "past", "deleted", "late", "newborn") {
		s.admin("POST /v1/query", fmt.Sprintf(`{"tenants": [%q], "sql": "SELECT x FROM t"}`, name)).has(string(api.WrongSchema))
		s.sql(s.token(name, ""), write).refused(api.Conflict)
		if held := s.show(name).Held; held != api.HeldOutdated {
			t.Errorf("%s is held as %q", name, held)
		}
		cli.Fails("--has cents", "migrate release", name)
		cli.Prints("", "migrate release --has cents", name)
		s.sql(s.token(name, ""), write).gives("7001")
	}
	for _, name := range good {
		s.sql(s.token(name, ""), write).gives("701")
	}
}

func TestContentThatATenantItselfHasUndoneIsHeldAfterAnAmendment(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, acme, keeper := s.terminal(), s.create("acme", ""), s.create("keeper", "")
	const write = "UPDATE t SET x = x + 1 RETURNING x"
	restore := func(prints, name string, txid uint64) {
		cli.Prints(prints, fmt.Sprint("tenant restore --yes --at-txid ", txid), name)
	}
	for _, token := range []string{acme, keeper} {
		s.sql(token, "CREATE TABLE t AS SELECT 7 x").gives("")
	}
	cli.With("UPDATE t SET x = x * 1000").Prints("", "migrate add - --name cents --has none")
	took, kept := s.show("acme").TXID, s.show("keeper").TXID
	restore("", "acme", took-1)
	cli.With("UPDATE t SET x = x * 100").Fails("such as keeper", "migrate amend cents -")
	cli.With("UPDATE t SET x = x * 100").Prints("", "migrate amend cents - --keep")
	for range 2 {
		cli.Prints("", "migrate release acme")
		s.sql(acme, write).gives("701")
		restore("rolled back", "acme", took)
		s.sql(acme, write).refused(api.Conflict).has(fmt.Sprint("--at-txid ", took-1))
		restore("", "acme", took-1)

		s.sql(keeper, write).gives("7001")
		restore("", "keeper", kept)
	}
}
