package e2e

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

var snapshotID = regexp.MustCompile(`\d{8}T[\d.]+Z`)

func TestARunThatWasRefusedLeavesThePlaceAloneAndChoosesNothingForTheNext(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	old, fresh, place := startSite(t, devcluster.Config{Coordinators: 1}), startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	token := old.create("acme", "")
	old.sql(token, "CREATE TABLE t AS SELECT 'early' AS v").gives("")
	old.restoreTerminal().Prints("", "backup run", place)
	early := snapshotID.FindString(old.restoreTerminal().Prints("", "backup list", place))
	old.sql(token, "UPDATE t SET v = 'late'").gives("")
	old.restoreTerminal().Prints("", "backup run", place)

	fresh.restoreTerminal().Fails("can't leave out typo", "backup restore-cluster --without typo --snapshot", early, place)
	if complaint := fresh.restoreCluster(place, "--no-fence"); complaint != "" {
		t.Fatal(complaint)
	}
	fresh.sql(fresh.token("acme", ""), "SELECT v FROM t").gives("late")
	old.restoreTerminal().Prints("", "backup run", place)
}

func TestRequestsForTenantsThatAreYetToBeRestoredBarNoRestore(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t AS SELECT 7").gives("")
	s.afterDisaster(place)
	s.sql(token, "SELECT 1").refused(api.Unauthorized)
	s.sqlOnAcme(s.AdminToken, nil, "SELECT 1").refused(api.TenantNotFound)
	for _, what := range []string{"GET /v1/tenants/acme/export", "POST /v1/tenants/acme/sleep", "POST /v1/tenants/acme/tokens", "POST /v1/tenants/acme/undelete", "DELETE /v1/tenants/acme", "POST /v1/tenants/acme/purge"} {
		s.admin(what, "").is(http.StatusNotFound)
	}
	if complaint := s.restoreCluster(place, "--keep-tokens"); complaint != "" {
		t.Fatal(complaint)
	}
	s.sql(token, "SELECT * FROM t").gives("7")
}

func TestLentKeysAreWrittenNowhereAndCanBeRenewed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var expired atomic.Bool
	place := s3test.Location(s3test.Proxy(t, s3test.Start(t), func(r *http.Request) s3test.Fault {
		if expired.Load() && strings.Contains(r.URL.Path, "/index/") {
			return s3test.Deny
		}
		return s3test.None
	}), "backups")
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	s.afterDisaster(place)
	expired.Store(true)
	lend := func() {
		command, admin := devtest.StartRestore(t, s.restoreTerminal().Env, place, "--lend-keys")
		s.AdminToken = admin
		s.must(command.Process.Kill())
	}
	lend()
	s.soon("the audit log has the order", func() bool {
		return bytes.Contains(s.admin("GET /v1/audit", "").body, []byte("PUT /v1/backup/restores"))
	})
	secret := []byte(os.Getenv("AWS_SECRET_ACCESS_KEY"))
	if audit := s.admin("GET /v1/audit", "").body; bytes.Contains(audit, secret) {
		t.Errorf("the audit log has the key: %s", audit)
	}
	lend() // which is taken though the workers can't list the backup
	s.must(s.Stop())
	s.must(filepath.WalkDir(s.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, secret) {
			t.Errorf("%s has the key", path)
		}
		return err
	}))
}

func TestARegionThatIsLostDuringARestoreComesBackFromItsOwnBackup(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, next := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir(), t.TempDir()
	tokens := map[string]string{}
	for _, name := range []string{"idle", "purged", "written"} {
		tokens[name] = s.create(name, "")
		s.sql(tokens[name], "CREATE TABLE t AS SELECT 7 AS v").gives("")
	}
	add := func(key string) {
		const body = `{"requests": [{"type": "execute", "stmt": {"sql": "UPDATE t SET v = v + 1"}}, {"type": "close"}]}`
		s.send(tokens["written"], "POST /v2/pipeline", body, api.HeaderKey, key).is(http.StatusOK)
	}
	add("first")
	s.afterDisaster(place)
	s.restoreNoFiles(place) // so the workers leave every tenant alone
	s.confirmMigrations()
	s.admin("POST /v1/tenants/purged/purge", "").is(http.StatusNoContent)
	tokens["written"] = s.token("written", "")
	follower := s.followInto(next, s.AdminToken, "1/1")
	s.awaitCopied()
	s.Kill()
	s.must(s.Restart(t.Context()))
	add("first")
	add("second")
	s.awaitCopied()
	follower.Kill()
	s.must(s.StartAfresh(t.Context()))

	other := startSite(t, devcluster.Config{Coordinators: 1})
	if said, _ := other.restoreClusterSays(place); !strings.Contains(said, "was restored from this place before") {
		t.Errorf("a restore from the outdated place said %q", said)
	}
	s.must(os.RemoveAll(place))
	if complaint := s.restoreCluster(next, "--keep-tokens"); complaint != "" {
		t.Fatal(complaint)
	}
	add("first")
	add("second")
	s.restoreTerminal().Prints("idle,7\nwritten,9", "query --all", "SELECT v FROM t")
}

func TestAClusterWithAsManyMigrationsAsItMayHaveIsRestored(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	for _, group := range []string{"a", "b", "c", "d", "e"} {
		s.restoreTerminal().Prints("", "group create", group)
		s.restoreTerminal().With("CREATE TABLE t AS SELECT '"+strings.Repeat("x", 500_000)+"' AS v").Prints("", "migrate add - --name long --group", group)
	}
	s.afterDisaster(place)
	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	s.confirmMigrations()
	s.sql(s.create("acme", `{"group": "e"}`), "SELECT length(v) FROM t").gives("500000")
}
