package e2e

import (
	"net/http"
	"os"
	"regexp"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// setAside returns the id under which `paddock backup list` shows the one copy of a tenant that was set aside.
func (s site) setAside(place, name string) string {
	s.t.Helper()
	list := s.restoreTerminal().Prints("", "backup list", place)
	rows := regexp.MustCompile(`(?m)^(\S+Z-\w+) .*\b`+name+`\b`).FindAllStringSubmatch(list, -1)
	if len(rows) != 1 {
		s.t.Fatalf("the list has %d copies of %s:\n%s", len(rows), name, list)
	}
	return rows[0][1]
}

func TestTheRunbookLosesNothingThatAContinuousBackupHad(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli, follower := s.restoreTerminal(), s.followInto(place, s.AdminToken, "1/1")
	const rows = "SELECT group_concat(v) FROM t"
	withRecentRow := func(name string) (token string) {
		token = s.withRow(name)
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		s.sql(token, "INSERT INTO t VALUES ('recent')").gives("")
		s.awaitCopied()
		return token
	}

	s.run("a tenant was deleted", func(s site) {
		withRecentRow("deleted")
		cli.Prints("", "tenant delete --yes deleted")
		s.awaitCopied()
		cli.Prints("", "tenant undelete deleted")
		s.awaitCopied()
		cli.Prints("", "backup restore --as undeleted", place, "deleted")
		s.sql(s.token("undeleted", ""), rows).gives("kept,recent")
	})
	s.run("a tenant was purged", func(s site) {
		withRecentRow("purged")
		cli.Prints("", "tenant delete --yes --purge purged")
		s.awaitCopied()
		id := s.setAside(place, "purged")
		cli.Fails("--snapshot "+id, "backup restore", place, "purged")
		cli.Fails("set aside", "backup restore-cluster --snapshot", id, place)
		cli.Prints("", "backup restore --snapshot", id, place, "purged")
		s.sql(s.token("purged", ""), rows).gives("kept,recent")
	})
	s.run("two stores lost their disks", func(s site) {
		token := withRecentRow("stored")
		s.awaitStatus(true, "All is well")
		stores := s.Role(api.RoleStore)
		s.must(stores[2].Stop())
		s.must(stores[2].Start()) // so that it surely has every head
		s.awaitStatus(true, "All is well")
		killAll(stores[:2])
		s.must(stores[0].Wipe())
		s.must(stores[1].Wipe())
		s.startAll(stores[:2])
		s.awaitStatus(false, "accept-loss --stores")
		s.admin("POST /v1/accept-loss", `{"stores": true}`).is(http.StatusOK)
		s.awaitStatus(true, "")
		s.awaitCopied()
		s.sql(token, rows).gives("kept,recent")
		cli.Prints("is sound", "backup check --pages", place)
	})
	s.run("a tenant's workers lost their disks", func(s site) {
		token := withRecentRow("acme")
		killAll(s.Role(api.RoleWorker))
		s.emptyWorkers()
		s.awaitStatus(false, "accept-loss")
		cli.Prints("acme", "accept-loss --all --yes")
		s.awaitCopied()
		s.sql(token, rows).gives("kept")
		cli.Prints("", "backup restore --as acme-saved --snapshot", s.setAside(place, "acme"), place, "acme")
		s.sql(s.token("acme-saved", ""), rows).gives("kept,recent")
	})
	s.run("a run without --follow ends the lag, and a prune erases", func(s site) {
		follower.Kill()
		s.must(os.RemoveAll(place + "/tips")) // as a prune does, after a run that has missed a tenant
		cli.Prints("", "backup run", place)
		if lag := bodyOf[api.Status](s.admin("GET /v1/status", "")).BackupLag; lag != nil {
			s.t.Errorf("the status still has the lag %+v", lag)
		}
		s.confirmMigrations()
		cli.Prints("set aside are gone", "backup prune --keep-days 0", place)
		cli.Prints("^SNAPSHOT", "backup list", place)
	})
}

func TestTheOldClusterListsWhatWasLeftOutOrHasDiverged(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	old, fresh, place := startSite(t, devcluster.Config{Coordinators: 1}), startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	tokens := map[string]string{}
	for _, name := range []string{"ahead", "behind", "damaged", "forked"} {
		tokens[name] = old.withRow(name)
		old.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	insert := func(name string, times int) {
		for range times {
			old.sql(tokens[name], "INSERT INTO t VALUES (random())").gives("")
		}
	}
	for _, name := range []string{"ahead", "behind", "forked"} {
		insert(name, 5)
	}
	follower := old.followInto(place, old.AdminToken, "1/1")
	old.awaitCopied()
	follower.Kill()
	insert("ahead", 1)
	old.admin("POST /v1/tenants/ahead/sleep", "").is(http.StatusOK)
	for _, path := range old.filesInPlace(place, old.show("damaged").ID) {
		old.must(os.Remove(path))
	}
	if _, ok := fresh.restoreClusterSays(place, "--no-fence"); ok {
		t.Fatal("the restore found no damage")
	}
	if complaint := fresh.restoreCluster(place, "--without", "damaged"); complaint != "" {
		t.Fatal(complaint)
	}
	cli := old.restoreTerminal()
	cli.Fails("nothing may change it", "backup run", place)

	killAll(old.Role(api.RoleWorker))
	old.emptyWorkers()
	old.awaitStatus(false, "accept-loss")
	cli.Prints("forked", "accept-loss --all --yes")
	insert("forked", 1)
	cli.Prints(`^ahead changed \S+\ndamaged left-out\nforked diverged\n?$`, "backup missing", place)
}
