package e2e

import (
	"testing"

	"paddock/internal/deploy/devcluster"
)

func TestTheSettingForStringsInDoubleQuotesLastsAndIsATenantsOwn(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 1)
	s.addOpen("other", 1)
	const query = `SELECT "amount" || "x" FROM t`
	term, acme, other := s.operator(), s.token("acme", ""), s.token("other", "")
	term.Prints(`quoted-strings +true\n`, "tenant limits acme --quoted-strings")
	s.sql(acme, query).gives("1x")
	s.sql(acme, `UPDATE t SET amount = "x"`).has("no such column")
	s.sql(other, query).has("no such column")
	term.Prints("", "tenant sleep acme")
	s.sql(acme, query).gives("1x")
	term.Prints("", "tenant limits acme --quoted-strings=false")
	s.sql(acme, query).has("no such column")
}
