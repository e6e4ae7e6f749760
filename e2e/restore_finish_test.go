package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// restoreSlowly leaves a restore unfinished for so long, with no tenant that has files, and then finishes it.
func (s site) restoreSlowly(place string, pause time.Duration) {
	s.t.Helper()
	s.restoreNoFiles(place)
	time.Sleep(pause)
	if complaint := s.restoreCluster(place); complaint != "" {
		s.t.Fatal(complaint)
	}
}

// restoreNoFiles runs a restore that fails for each name that has files.
func (s site) restoreNoFiles(place string) {
	s.t.Helper()
	files, away := filepath.Join(place, "files"), filepath.Join(place, "away")
	s.must(os.Rename(files, away))
	if complaint := s.restoreCluster(place); !strings.Contains(complaint, "all but") {
		s.t.Fatalf("with no files, the restore said %q", complaint)
	}
	s.must(os.Rename(away, files))
}

func TestASweepOfMigrationsGoesOnAfterARestore(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	names := []string{"a", "b", "c"}
	for _, name := range names {
		s.sql(s.create(name, ""), "CREATE TABLE t(v)").gives("")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	s.admin("POST /v1/migrations", `{"has": "none", "name": "more", "sql": "ALTER TABLE t ADD w"}`).is(http.StatusCreated)
	s.admin("POST /v1/migrations/sweep", `{"per_s": 0.1}`).is(http.StatusOK)
	s.afterDisaster(place)
	s.restoreNoFiles(place)
	s.confirmMigrations()
	time.Sleep(3 * time.Second)
	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	s.soon("the sweep has reached the last tenant", func() bool { return s.show(names[len(names)-1]).Migration == 1 })
}

func TestASweepThatWaitsSaysWhy(t *testing.T) {
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.admin("POST /v1/migrations", `{"has": "none", "name": "more", "sql": "ALTER TABLE t ADD w", "paused": true}`).is(http.StatusCreated)
	s.restoreTerminal().Prints("A sweep is waiting, since more is paused", "migrate sweep")
	s.afterDisaster(place)
	s.restoreNoFiles(place)
	s.admin("GET /v1/migrations", "").has(`"sweep_waits":"the migrations are unconfirmed"`)
	s.confirmMigrations()
	s.restoreTerminal().Prints("A sweep is waiting, since more is paused", "migrate status")
	s.restoreTerminal().Prints("", "migrate resume more")
	if complaint := s.restoreCluster(place); complaint != "" {
		t.Fatal(complaint)
	}
	if status := bodyOf[api.MigrationStatus](s.admin("GET /v1/migrations", "")); status.SweepWaits != "" {
		t.Errorf("after the restore, the sweep waits since %s", status.SweepWaits)
	}
}

func TestARestoredTenantsHistoryEndsWithALowerRetention(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(v)", "INSERT INTO t VALUES (randomblob(3000000))").gives("")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.sql(token, "UPDATE t SET v = randomblob(3000000)").gives("")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.afterDisaster(place)
	s.restoreNoFiles(place)
	s.admin("PUT /v1/settings", `{"retention_s": 1}`).is(http.StatusOK)
	s.restoreSlowly(place, 12*time.Second) // two rounds of the janitor
	s.confirmMigrations()
	s.awaitStoredFiles("the latest content", 4.5e6)
}

func TestARestoreLeavesOutOnlyNamesThatItHasAndHasNotRestored(t *testing.T) {
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.create("empty", "")
	for _, name := range []string{"acme", "globex"} {
		s.sql(s.create(name, ""), "CREATE TABLE t(v)").gives("")
	}
	s.afterDisaster(place)
	s.restoreTerminal().Fails("acne: it is not in that snapshot", "backup restore-cluster --without acne", place)
	s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)

	s.restoreNoFiles(place)
	s.admin("PUT /v1/tenants/empty", "").refused(api.AlreadyExists)
	said, ok := s.restoreClusterSays(place, "--without", "empty", "--without", "acme", "--without", "globex")
	if !ok || !strings.Contains(said, "Restored 1 tenants") || !strings.Contains(said, "Left out: acme, globex.") {
		t.Fatalf("the restore said %q", said)
	}
	s.admin("GET /v1/tenants/empty", "").is(http.StatusOK)
	s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)
	s.restoreTerminal().Fails("has finished", "backup restore-cluster", place) // as after a run that was killed at its end
}
