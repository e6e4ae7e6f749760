package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

func TestATenantThatIsNotCopiedYetIsAbsentToNobody(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, next := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir(), t.TempDir()
	names := []string{"created", "deleted", "fixed", "forked", "idle", "imported", "source", "written"}
	for _, name := range names {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 AS v").gives("")
	}
	file := s.admin("GET /v1/tenants/idle/export", "").is(http.StatusOK).body
	s.admin("POST /v1/migrations", `{"has": "none", "name": "more", "sql": "ALTER TABLE t ADD w", "paused": true}`).is(http.StatusCreated)
	s.afterDisaster(place)
	s.admin("GET /v1/tenants/idle", "").refused(api.TenantNotFound) // which must not stick, nor bar the restore
	s.restoreNoFiles(place)                                         // so the workers leave every tenant alone for now

	all := "(?s)" + strings.Join(names, ".*")
	s.restoreTerminal().Prints(all, "tenant list")
	s.restoreTerminal().Prints(all, "changes --all")
	s.restoreTerminal().Prints("(?s)"+strings.Join(names, ",7.*"), "query --all --any-schema", "SELECT v FROM t")
	if status := bodyOf[api.MigrationStatus](s.admin("GET /v1/migrations", "")); status.Tenants != len(names) {
		t.Errorf("the migrations have the status %+v", status)
	}
	s.admin("PUT /v1/tenants/created", "").refused(api.AlreadyExists)
	s.importFile("imported", file).refused(api.AlreadyExists)
	s.admin("POST /v1/tenants/source/fork", `{"name": "forked"}`).refused(api.AlreadyExists)
	s.admin("POST /v1/tenants/source/fork", `{"name": "twin"}`).is(http.StatusCreated)
	s.restoreTerminal().Prints("", "query --prefix fixed --any-schema --write --key k", "UPDATE t SET v = 9")
	s.sql(s.token("written", ""), "UPDATE t SET v = 8").refused(api.Conflict)
	s.restoreTerminal().Prints("", "migrate confirm")
	s.sql(s.token("written", ""), "UPDATE t SET v = 8").gives("")
	s.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
	s.restoreTerminal().Prints("", "backup run", next)
	s.restoreTerminal().Prints("sound: 8 tenants", "backup check --pages", next)

	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	s.must(os.RemoveAll(place))
	s.must(s.Stop())
	s.emptyWorkers() // and so their caches
	s.admin("GET /v1/tenants/deleted", "").refused(api.TenantNotFound)
	s.restoreTerminal().Prints("", "tenant undelete deleted")
	s.restoreTerminal().Prints("created,7\ndeleted,7\nfixed,9\nforked,7\nidle,7\nimported,7\nsource,7\ntwin,7\nwritten,8", "query --all --any-schema", "SELECT v FROM t")
}

func TestWorkersRestoreWithLentKeysAndCallNothingAbsentWhileThePlaceIsAway(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var away atomic.Bool
	place := s3test.Location(s3test.Proxy(t, s3test.Start(t), func(r *http.Request) s3test.Fault {
		if away.Load() && strings.Contains(r.URL.Path, "/index/") {
			return s3test.Deny
		}
		return s3test.None
	}), "backups")
	s := startSite(t, devcluster.Config{Coordinators: 1, Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, "AWS_SECRET_ACCESS_KEY=another") }})
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7").gives("")
	s.afterDisaster(place)
	s.restoreTerminal().Fails("can't read the backup.*--lend-keys", "backup restore-cluster", place)

	away.Store(true)
	command, admin := devtest.StartRestore(t, s.restoreTerminal().Env, place, "--lend-keys")
	s.AdminToken = admin
	s.must(command.Process.Kill())
	s.admin("GET /v1/tenants/acme", "").refused(api.Unavailable)
	s.admin("PUT /v1/tenants/acme", "").refused(api.Unavailable)
	s.admin("GET /v1/tenants", "").refused(api.Unavailable)
	s.awaitStatus(true, "has not finished")
	progress := func() api.RestoreProgress { return bodyOf[api.RestoreProgress](s.admin("GET /v1/backup/restores", "")) }
	s.soon("the progress says why", func() bool { return strings.Contains(progress().Trouble, "AccessDenied") })

	away.Store(false)
	s.soon("the workers finish by themselves", func() bool { return progress().Done })
	s.sql(s.token("acme", ""), "SELECT * FROM t").gives("7")
	if said, ok := s.restoreClusterSays(place, "--lend-keys"); !ok || !strings.Contains(said, "Restored 1 tenants") {
		t.Errorf("the next run said %q", said)
	}
}

func TestTheOldRegionChangesNothingAndGivesUpWhatOnlyItHas(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	old, fresh, place := startSite(t, devcluster.Config{Coordinators: 1}), startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	tokens := map[string]string{}
	for _, name := range []string{"acme", "gone", "idle", "reborn"} {
		tokens[name] = old.create(name, "")
		old.sql(tokens[name], "CREATE TABLE t AS SELECT 'both' AS v").gives("")
	}
	term := old.restoreTerminal()
	term.Prints("", "backup run", place)
	term.Fails("has tenants", "backup restore-cluster", place) // which fences nothing, and nor does a rehearsal
	fresh.restoreTerminal().Prints("", "backup restore-cluster --no-fence", place)
	term.Prints("", "backup run", place)
	term.Fails("no cluster has been restored", "backup missing", place)

	fresh.Kill()
	fresh = startSite(t, devcluster.Config{Coordinators: 1, Storage: s3test.Location(s3test.Start(t), "fresh")})
	fresh.AdminToken = fresh.restoreTerminal().Prints("", "backup restore-cluster", place)
	term.Prints("^$", "backup missing", place)
	old.sql(tokens["acme"], "INSERT INTO t VALUES ('only here')").gives("")
	old.admin("DELETE /v1/tenants/gone", "").is(http.StatusNoContent)
	old.admin("DELETE /v1/tenants/reborn", "").is(http.StatusNoContent)
	old.create("reborn", "")
	old.create("young", "")
	old.Kill()
	old.must(old.Restart(t.Context()))
	term.Fails("nothing may change it", "backup run", place)
	term.Fails("nothing may change it", "backup prune --keep-days 0", place)
	fresh.sql(fresh.token("acme", ""), "SELECT group_concat(v) FROM t").gives("both")

	fresh.restoreTerminal().Fails("against the old cluster", "backup missing", place)
	cursor := strings.Fields(term.Prints(`^acme changed \S+\ngone deleted\nreborn replaced\nyoung created\n?$`, "backup missing", place))[2]
	if rows := term.Prints("only here", "changes acme --after", cursor); strings.Contains(rows, "both") {
		t.Errorf("the feed also has what was restored: %s", rows)
	}

	old.must(os.Remove(filepath.Join(place, "fence"))) // as if that had been a rehearsal
	old.followInto(place, old.AdminToken, "1/1")
	old.awaitCopied()
	term.Prints("sound: 4 tenants", "backup check --pages", place)
}
