package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestADeletedTenantsCopyKnowsOfAllThatHappenedSinceTheLastSnapshot(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli, token := s.restoreTerminal(), s.create("acme", "")
	s.sql(token, "CREATE TABLE t(x)").gives("")
	cli.Prints("", "backup run", place)
	s.sql(token, "INSERT INTO t VALUES (7)").gives("")
	time.Sleep(time.Second) // for the clocks' uncertainty
	good := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(time.Second)
	cli.Prints("", "migrate add --has none", s.folderOf("1_cents.sql", "UPDATE t SET x = x * 1000"))
	s.sql(token, "SELECT x FROM t").gives("7000")
	took := s.show("acme").TXID
	cli.Prints("", "tenant delete --yes acme")
	mended := s.folderOf("1_cents.sql", "UPDATE t SET x = x * 100")
	for _, line := range []string{"roll-back 1_cents --yes", "amend 1_cents " + mended + "/1_cents.sql", "resume 1_cents"} {
		cli.Prints("", "migrate "+line)
	}
	cli.Prints("", "backup run", place)

	restore := "backup restore --snapshot " + s.setAside(place, "acme")
	cli.Fails(fmt.Sprint("--at-txid ", took-1), restore, place, "acme")
	cli.Prints("", restore, place, "acme", "--at-time", good)
	cli.Prints("", "migrate release acme")
	s.sql(s.token("acme", ""), "SELECT x FROM t").gives("700")
}

func TestADeletedTenantsCopyIsRefusedAfterARollbackByHand(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli := s.restoreTerminal()
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7 x").gives("")
	cli.Prints("", "migrate add --has none", s.folderOf("1_cents.sql", "UPDATE t SET x = x * 1000"))
	s.sql(s.token("acme", ""), "SELECT x FROM t").gives("7000")
	mended := s.folderOf("1_cents.sql", "UPDATE t SET x = x * 100") + "/1_cents.sql"
	for _, line := range []string{"backup run " + place, "tenant delete --yes acme", "migrate amend 1_cents " + mended, "backup run " + place} {
		cli.Prints("", line)
	}
	cli.Fails("has been amended", "backup restore --snapshot", s.setAside(place, "acme"), place, "acme")
}

func TestADeletedTenantsCopyThatTookAnAmendmentIsRestored(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli := s.restoreTerminal()
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7 x").gives("")
	cli.Prints("", "migrate add --has none", s.folderOf("1_cents.sql", "UPDATE t SET x = x * 1000"))
	cli.Prints("", "backup run", place)
	mended := s.folderOf("1_cents.sql", "UPDATE t SET x = x * 100") + "/1_cents.sql"
	for _, line := range []string{"roll-back 1_cents --yes", "amend 1_cents " + mended, "resume 1_cents", "release-all 1_cents"} {
		cli.Prints("", "migrate "+line)
	}
	s.sql(s.token("acme", ""), "UPDATE t SET x = x + 1 RETURNING x").gives("701")
	cli.Prints("", "tenant delete --yes acme")
	cli.Prints("", "backup run", place)
	cli.Prints("", "backup restore --snapshot", s.setAside(place, "acme"), place, "acme")
	s.sql(s.token("acme", ""), "UPDATE t SET x = x + 1 RETURNING x").gives("702")
}

func TestADeletedTenantsCopyThatRightlyKeptAFirstVersionIsRestored(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, followed := range []bool{false, true} {
		s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
		cli := s.restoreTerminal()
		if followed {
			s.followInto(place, s.AdminToken, "1/1")
		}
		cli.With("CREATE TABLE t(x)").Prints("", "migrate add - --name first")
		s.sql(s.create("acme", ""), "INSERT INTO t VALUES (7)").gives("")
		s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
		cli.With("CREATE TABLE IF NOT EXISTS t(x)").Prints("", "migrate amend first - --keep")
		if followed {
			s.awaitCopied()
		}
		for _, line := range []string{"backup run " + place, "tenant delete --yes acme", "backup run " + place} {
			cli.Prints("", line)
		}
		copies := regexp.MustCompile(`(?m)^\S+Z-\w+`).FindAllString(cli.Prints("acme", "backup list", place), -1) // a follower may set aside two
		cli.Prints("", "backup restore --snapshot", copies[len(copies)-1], place, "acme")
		s.sql(s.token("acme", ""), "UPDATE t SET x = x + 1 RETURNING x").gives("8")
	}
}

func TestTheRefusalOfADeletedTenantsCopyNamesAMigrationThatItsBackupLacked(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli := s.restoreTerminal()
	cli.With("CREATE TABLE t(x)").Prints("", "migrate add - --name first")
	acme := s.create("acme", "")
	s.sql(acme, "INSERT INTO t VALUES (7)").gives("")
	cli.Prints("", "backup run", place)
	cli.With("CREATE TABLE IF NOT EXISTS t(x)").Prints("", "migrate amend first - --keep")
	cli.With("UPDATE t SET x = x * 100").Prints("", "migrate add - --name cents")
	s.sql(acme, "UPDATE t SET x = x + 1").gives("")
	cli.Prints("", "tenant delete --yes acme")
	cli.Prints("", "backup run", place)
	aside := s.setAside(place, "acme")
	cli.Fails("add --has cents", "backup restore --snapshot", aside, place, "acme")
	cli.Prints("", "backup restore --has cents --snapshot", aside, place, "acme")
	s.sql(s.token("acme", ""), "UPDATE t SET x = x + 1 RETURNING x").gives("702")
}
