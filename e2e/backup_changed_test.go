package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/backup"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/worker/keys/kms/kmstest"
)

// largePlace returns one with too many objects for each run to be a full pass.
func largePlace(s site) string {
	place := s.t.TempDir()
	folder := filepath.Join(place, "index")
	s.must(os.Mkdir(folder, 0o700))
	s.must(os.WriteFile(filepath.Join(folder, "filler"), []byte("x"), 0o600))
	for i := range 10_000 {
		s.must(os.Link(filepath.Join(folder, "filler"), filepath.Join(folder, fmt.Sprint("filler-", i))))
	}
	return place
}

// runBackup has no key service, since a backup needs none.
func (s site) runBackup(place string, more ...string) (r backup.Result) {
	s.t.Helper()
	s.must(json.Unmarshal([]byte(s.operator("VAULT_ADDR=", "VAULT_AGENT_ADDR=").Prints("", "backup run --json", append(more, place)...)), &r))
	return r
}

func TestAClusterIsRestoredFromASnapshotOfOnlyWhatHadChanged(t *testing.T) {
	t.Parallel()
	t.Run("on stores", func(t *testing.T) { testRestoreFromChanges(startVaultSite(t, devcluster.Config{})) })
	t.Run("on S3", func(t *testing.T) {
		devtest.Long(t)
		t.Parallel()
		vault := kmstest.StartVault(t, "paddock", "next")
		vault.Env = append(vault.Env, s3test.Env...)
		testRestoreFromChanges(siteWithVault(t, vault, devcluster.Config{Storage: s3test.Location(s3test.Start(t), "books")}))
	})
}

func testRestoreFromChanges(s vaultSite) {
	t := s.t
	place, other, keyPlace := largePlace(s.site), largePlace(s.site), t.TempDir()
	sleep := func(names ...string) {
		for _, name := range names {
			s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		}
	}
	s.admin("PUT /v1/groups/books", "").is(http.StatusOK)
	s.migrateBooks("lines", "CREATE TABLE lines(cents, scan)")
	s.cli.Prints("", "group encrypt secrets --kms hashivault://paddock")
	books := []string{"idle", "slept", "open", "gone", "again", "tagged", "held", "audited"}
	for _, name := range books {
		s.book(name, "1")
	}
	s.cli.Prints("", "tenant export idle seed.db")
	secret := func(name, text string) {
		s.sql(s.create(name, `{"group": "secrets"}`), "CREATE TABLE t AS SELECT '"+text+"' AS v").gives("")
		sleep(name)
	}
	secret("early", "first")
	secret("shredded", "never")
	sleep(books...)
	s.cli.Prints("Snapshot", "backup run", place, "--keys", keyPlace)
	s.cli.Prints("Snapshot", "backup run", other, "--keys", t.TempDir())
	s.eventually("runs read only what has changed", func() bool { return !s.runBackup(place).LastFull.IsZero() && !s.runBackup(other).LastFull.IsZero() })
	if len(s.Role("store")) > 0 { // they remember only just enough as yet, and allow a sixteenth more for clocks
		time.Sleep(10 * time.Second)
		s.runBackup(place)
		s.runBackup(other)
	}
	s.cli.Prints("", "backup prune --keep-days 0", place)

	s.book("open", "20")
	s.book("slept", "20")
	sleep("slept")
	s.cli.Prints("Deleted", "tenant delete gone")
	s.cli.Prints("Deleted", "tenant delete again")
	s.book("again", "300")
	s.cli.Prints("Tagged", "tag create audit --tenant tagged")
	s.book("tagged", "20")
	s.cli.Prints("Tagged", "tag create audit --tenant audited")
	s.cli.Prints("Deleted", "tenant delete audited")
	s.cli.Prints("", "tenant legal-hold held --reason case")
	s.cli.Prints("", "template create ledger seed.db")
	s.create("new", `{"template": "ledger", "group": "books"}`)
	secret("late", "second")
	s.cli.Prints("", "tenant shred shredded")
	wrapped, err := filepath.Glob(filepath.Join(keyPlace, "keys", "*", "early", "*"))
	s.must(errors.Join(err, os.Truncate(wrapped[0], 20))) // which the next run must store again
	s.runBackup(other)                                    // which must use up nothing of the first place's changes
	first := s.runBackup(place)
	s.book("open", "300") // with no change of its head
	if last := s.runBackup(place); first.LastFull.IsZero() || last.LastFull.IsZero() || last.Tenants != 9 {
		t.Fatalf("the runs gave %+v and %+v", first, last)
	}
	s.keyed().Prints("is sound: 9 tenants", "backup check --pages", place)

	s.Kill()
	fresh := siteWithVault(t, s.vault, devcluster.Config{})
	fresh.AdminToken = strings.TrimSpace(fresh.keyed().Prints("^paddock-admin-", "backup restore-cluster", place))
	for name, sum := range map[string]string{
		"idle": "1", "slept": "21", "open": "321", "again": "300", "tagged": "21", "tagged@audit": "1", "held": "1", "new": "1",
	} {
		fresh.sqlAt(fresh.AdminToken, name, sumOfLines).gives(sum)
	}
	fresh.sqlAt(fresh.AdminToken, "early", "SELECT v FROM t").gives("first")
	fresh.sqlAt(fresh.AdminToken, "late", "SELECT v FROM t").gives("second")
	for _, name := range []string{"gone", "audited", "shredded"} {
		fresh.sqlAt(fresh.AdminToken, name, "SELECT 1").refused(api.TenantNotFound)
	}
	fresh.terminal().Fails("legal hold", "tenant delete held")
	fresh.terminal().Prints("ledger", "template list")
	fresh.terminal().Prints(`audit .*deleted tenant`, "backup tags", place, "audited")
}
