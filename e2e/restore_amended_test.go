package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"paddock/api"
	"paddock/internal/backup"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestARestoreHoldsTheCopiesThatAreOlderThanAnAmendment(t *testing.T) {
	restoreWithoutSomeRollbacks(t, 4, false)
}

func TestAnAmendmentHoldsTheCopiesThatARestoredClusterDidNotRollBack(t *testing.T) {
	restoreWithoutSomeRollbacks(t, 1, false)
}

func TestARestoreHoldsTheCopiesThatMayLackARollbackByHand(t *testing.T) {
	restoreWithoutSomeRollbacks(t, 4, true)
}

func TestAnAmendmentHoldsTheRestoredCopiesThatMayLackARollbackByHand(t *testing.T) {
	restoreWithoutSomeRollbacks(t, 1, true)
}

// restoreWithoutSomeRollbacks loses the cluster after so many of the commands that mend a migration.
func restoreWithoutSomeRollbacks(t *testing.T, commands int, byHand bool) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	inPart := func(prefix string, part int) (name string) {
		for i := 0; name == "" || !(backup.Share{Part: part, Parts: 2}).Has(name); i++ {
			name = fmt.Sprint(prefix, i)
		}
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 x").gives("")
		return name
	}
	current, cold, open := inPart("current", 0), inPart("cold", 1), inPart("open", 1)
	first, second := s.followInto(place, s.AdminToken, "1/2"), s.followInto(place, s.AdminToken, "2/2")
	const fee = "UPDATE t SET x = x + 1"
	bad, good := s.folderOf("1_cents.sql", "UPDATE t SET x = x * 1000", "2_fee.sql", fee), s.folderOf("1_cents.sql", "UPDATE t SET x = x * 100", "2_fee.sql", fee)
	cli := s.restoreTerminal()
	cli.Prints("", "migrate add --has none", bad)
	beforeCents := map[string]uint64{}
	for _, name := range []string{current, cold, open} {
		s.sql(s.token(name, ""), "SELECT x FROM t").gives("7001")
		beforeCents[name] = s.show(name).TXID - 2
	}
	s.admin("POST /v1/tenants/"+cold+"/sleep", "").is(http.StatusOK)
	s.awaitCopied()
	second.Kill()
	mending := []string{"roll-back 1_cents --yes", "amend 1_cents " + good + "/1_cents.sql", "resume 1_cents", "release-all 1_cents"}
	if byHand {
		mending[0], mending[1] = "pause 1_cents", mending[1]+" --keep"
		cli.Prints("", "migrate "+mending[0]) // first, so that a part which has the rollback has the pause too
		for name, txid := range beforeCents {
			cli.Prints("", fmt.Sprint("tenant restore --yes --at-txid ", txid), name)
		}
	}
	for _, line := range mending[:commands] {
		cli.Prints("", "migrate "+line)
	}
	if commands == len(mending) {
		s.sql(s.token(current, ""), "SELECT x FROM t").gives("701")
	}
	last := s.show(current).TXID
	s.soon("the first part has the rollback", func() bool {
		opened, err := backup.OpenPlace(t.Context(), place)
		s.must(err)
		newest, err := backup.Load(t.Context(), opened, "")
		s.must(err)
		view, err := backup.OpenView(t.Context(), opened, newest.Cut())
		s.must(err)
		found, _, err := view.Find(t.Context(), current)
		return err == nil && uint64(found.Last()) >= last
	})
	first.Kill()

	s.must(s.StartAfresh(t.Context()))
	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	cli = s.restoreTerminal()
	s.confirmMigrations()
	for _, line := range mending[commands:] {
		cli.Prints("", "migrate "+line)
	}
	s.sql(s.token(current, ""), "UPDATE t SET x = -x RETURNING x").gives("-701")
	for _, name := range []string{cold, open} {
		s.sql(s.token(name, ""), fee).refused(api.Conflict)
	}
	s.sql(s.token(open, ""), "SELECT x FROM t").gives("7001")
	cli.Prints("", "migrate release --has 1_cents", open)
	s.sql(s.token(open, ""), "UPDATE t SET x = -x RETURNING x").gives("-7001")
	advice := regexp.MustCompile(`--at-txid \d+`).Find(s.admin("GET /v1/migrations", "").has("has been amended").body)
	cli.Prints("", "tenant restore "+cold+" --yes "+string(advice))
	cli.Prints("", "migrate release", cold)
	s.sql(s.token(cold, ""), "SELECT x FROM t").gives("701")
}

func TestARestoreOfOneTenantRefusesACopyThatIsOlderThanAnAmendment(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli, good := s.restoreTerminal(), s.folderOf("1_cents.sql", "UPDATE t SET x = x * 100")
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7 x").gives("")
	cli.Prints("", "migrate add --has none", s.folderOf("1_cents.sql", "UPDATE t SET x = x * 1000"))
	s.sql(s.token("acme", ""), "SELECT x FROM t").gives("7000")
	took := s.show("acme").TXID
	before := fmt.Sprint("--at-txid ", took-1)
	cli.Prints("", "backup run", place)
	for _, line := range []string{"roll-back 1_cents --yes", "amend 1_cents " + good + "/1_cents.sql", "resume 1_cents", "release-all 1_cents"} {
		cli.Prints("", "migrate "+line)
	}
	cli.Fails(before+".*--has 1_cents", "backup restore --as copy", place, "acme")
	cli.Prints("", "backup restore --as kept --has 1_cents", place, "acme")
	s.sql(s.token("kept", ""), "SELECT x FROM t").gives("7000")
	cli.Prints("", "backup restore --as mended "+before, place, "acme")
	cli.Prints("", "migrate release mended")
	s.sql(s.token("mended", ""), "SELECT x FROM t").gives("700")
	cli.Prints("", "backup run", place)
	cli.Fails(before, fmt.Sprint("backup restore --as copy --at-txid ", took), place, "acme")
	cli.Prints("", "backup restore --as copy", place, "acme")
}
