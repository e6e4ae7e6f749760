package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
)

const (
	amendedDir   = releasedDir + "/amended"
	amendedWrite = "UPDATE t SET x = x + 1 RETURNING x"
)

// These archives have what came with the third level: a baseline, a migration that was rolled back and amended,
// copies of both its versions, and a takeover of commits that no checkpoint had.
func TestEveryReleaseTellsTheVersionsOfAMigrationApart(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	if *newRelease != "" {
		saveArchive(t, amendedDir, savingConfig(t, ""), site.fillAmended)
		saveArchive(t, amendedDir, savingConfig(t, newBucket(t)), site.fillAmended)
	}
	onEachArchive(t, amendedDir, func(s site, facts releasedFacts) {
		cli := s.terminal()
		cli.Prints("rolled back", fmt.Sprint("tenant fork acme past --at-txid ", facts.History[0].TXID))
		cli.Prints("rolled back", "tenant undelete deleted")
		s.holdsBothVersions(facts, "past", "deleted")
		cli.Prints("is sound", "backup check --pages", backupDir)
		if len(s.Role("store")) > 0 {
			s.ok(s.StartAfresh(s.t.Context()))
			s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster", filepath.Join(s.Dir, backupDir))
			s.confirmMigrations()
			s.holdsBothVersions(facts)
		}
	})
}

func (s site) holdsBothVersions(facts releasedFacts, outdated ...string) {
	cli := s.terminal()
	for _, r := range facts.Receipts {
		s.sendKeyed(s.token(r.Tenant, ""), r).has(r.Answer)
	}
	for _, template := range []string{"good", "bad"} {
		cli.Prints("", "tenant create --template", template, template+"-born")
	}
	for name, want := range map[string]string{"acme": "702", "good-open": "701", "good-cold": "701", "good-born": "701", "imported": "701"} {
		s.sql(s.token(name, ""), amendedWrite).gives(want)
	}
	for _, name := range append(outdated, "bad-open", "bad-cold", "bad-born") {
		s.sql(s.token(name, ""), amendedWrite).refused(api.Conflict)
		if held := s.show(name).Held; held != api.HeldOutdated {
			s.t.Errorf("%s is held as %q", name, held)
		}
		cli.Prints("", "migrate release --has 2_cents", name)
		s.sql(s.token(name, ""), amendedWrite).gives("7001")
	}
	s.admin("POST /v1/tenants/purged/undelete", "").refused(api.TenantNotFound)
}

func (s site) fillAmended() releasedFacts {
	const first = "CREATE TABLE t AS SELECT 7 x"
	cli, path := s.terminal(), filepath.Join(s.t.TempDir(), "books.db")
	copyAcme := func(as string) {
		for _, line := range []string{
			"tenant fork acme %[1]s-open", "tenant fork acme %[1]s-cold", "tenant sleep %[1]s-cold", "tenant export acme %[2]s-%[1]s", "template create %[1]s %[2]s-%[1]s",
		} {
			cli.Prints("", fmt.Sprintf(line, as, path))
		}
	}
	s.plainSQLite(path, first, "SELECT 1")
	cli.Prints("", "tenant import imported", path) // which sleeps through all that follows, so that only the baseline says what it has
	cli.Prints("", "tenant sleep imported")
	cli.With(first).Prints("", "migrate add - --name 1_table --has 1_table")
	token := s.create("acme", "")
	s.sql(token, "SELECT x FROM t").gives("7")
	follower := s.followInto(filepath.Join(s.Dir, backupDir), s.AdminToken, "1/1")
	s.awaitCopied()

	cli.With("UPDATE t SET x = x * 1000").Prints("", "migrate add - --name 2_cents")
	facts := releasedFacts{AdminToken: s.AdminToken, History: []releasedPoint{{Tenant: "acme", TXID: s.show("acme").TXID}}}
	copyAcme("bad")
	for _, name := range []string{"deleted", "purged"} {
		cli.Prints("", "tenant fork acme", name)
		cli.Prints("", "tenant delete --yes", name)
	}
	s.admin("POST /v1/tenants/purged/purge", "").is(http.StatusNoContent)
	cli.Fails("may still have", "migrate roll-back 2_cents --yes")
	cli.With("UPDATE t SET x = x * 100").Prints("outdated", "migrate amend 2_cents -")
	cli.Prints("", "migrate resume 2_cents")
	cli.Prints("", "migrate release-all 2_cents")
	copyAcme("good")

	facts.Receipts = []releasedReceipt{s.keyed("acme", token, "key", "", amendedWrite)}
	writer := s.Node(s.showComplete("acme").Writer)
	writer.Kill()
	s.start(writer)
	s.sql(token, "SELECT x FROM t").gives("701")
	s.awaitCopied()
	follower.Kill()
	return facts
}
