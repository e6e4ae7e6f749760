package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/backup"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

func TestABackupSurvivesTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	t.Run("in a directory", func(t *testing.T) { testBackup(t, t.TempDir()) })
	t.Run("in a bucket", func(t *testing.T) {
		devtest.Long(t)
		testBackup(t, s3test.Location(s3test.Start(t), "backups"))
	})
}

func testBackup(t *testing.T, place string) {
	s := startSite(t, devcluster.Config{Coordinators: 1})
	folder := t.TempDir()
	cli := func() devtest.Terminal {
		return devtest.Terminal{T: t, Dir: folder, Env: []string{"PADDOCK_URL=" + strings.Join(s.URLs(), ","), "PADDOCK_TOKEN=" + s.AdminToken}}
	}
	run := func() (r backup.Result) {
		t.Helper()
		if err := json.Unmarshal([]byte(cli().Prints("", "backup run --json", place)), &r); err != nil {
			t.Fatal(err)
		}
		return r
	}
	cli().Fails("no finished backup", "backup check", place)

	seed := s.create("seed", "")
	s.sql(seed, "CREATE TABLE t(n, scan)", "INSERT INTO t VALUES (1, randomblob(100000))").is(http.StatusOK)
	cli().Prints("", "tenant export seed seed.db")
	cli().Prints("", "template create ledger seed.db")
	s.admin("POST /v1/migrations", `{"has": "none", "name": "times-ten", "sql": "UPDATE t SET n = n * 10"}`).is(http.StatusCreated)
	s.admin("POST /v1/keys", "").is(http.StatusOK)
	s.admin("PUT /v1/settings", `{"retention_s": 99999}`).is(http.StatusOK)
	s.admin("DELETE /v1/tenants/seed", "").is(http.StatusNoContent)
	tokens := map[string]string{}
	for _, name := range []string{"cold", "open", "untouched", "gone"} {
		tokens[name] = s.create(name, `{"template": "ledger"}`)
	}
	revoked := tokens["cold"]
	s.admin("DELETE /v1/tenants/cold/tokens", "").is(http.StatusNoContent)
	tokens["cold"] = s.token("cold", "")
	s.admin("PUT /v1/tenants/cold/limits", `{"sql_time_ms": 4321}`).is(http.StatusOK)
	s.sql(tokens["cold"], "INSERT INTO t VALUES (2, randomblob(3000000))").is(http.StatusOK)
	s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
	early := s.sql(tokens["open"], "INSERT INTO t VALUES (3, '')").is(http.StatusOK).header.Get(api.HeaderTXID)
	asleep := s.show("cold")

	first := run()
	if now := s.show("cold"); first.Tenants != 4 || first.CopiedBytes < 3e6 || now.Lease != asleep.Lease || now.State != api.TenantCold {
		t.Fatalf("%+v, and the cold tenant went from %+v to %+v", first, asleep, now)
	}
	keyed := func() siteReply {
		return s.send(tokens["open"], "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES (4, '')"), api.HeaderKey, "once")
	}
	keyed().is(http.StatusOK) // only in the log when the backup begins
	commit := statements(bodyOf[siteResults](s.sql(tokens["open"], "BEGIN", "UPDATE t SET scan = 'x' WHERE n = 4").gives("")).Baton, "COMMIT", "SELECT 'committed'")
	committed := func() {
		s.send(tokens["open"], "POST /v2/pipeline", commit, api.HeaderKey, "commit").gives("committed")
	}
	committed()
	s.admin("DELETE /v1/tenants/gone", "").is(http.StatusNoContent)
	if second := run(); second.Tenants != 3 || second.Changed != 1 || second.CopiedBytes > 100_000 {
		t.Fatalf("the second snapshot: %+v", second)
	}
	cli().Prints("last backup is", "status")
	cli().Prints("sound: 3 tenants", "backup check --pages", place)
	cli().Fails("has tenants", "backup restore-cluster", place)

	cli().Fails("not in that snapshot", "backup restore", place, "gone")
	cli().Prints("Created gone", "backup restore --has none --snapshot "+first.Snapshot, place, "gone")
	cli().Prints("Created earlier", "backup restore --as earlier --at-txid "+early, place, "open")
	cli().Prints("Created copy", "backup restore --as copy", place, "cold")
	const rows = "SELECT group_concat(n) FROM t"
	for name, want := range map[string]string{"gone": "10", "earlier": "10,3", "copy": "10,2"} {
		s.sql(s.token(name, ""), rows).gives(want)
	}
	if limits := s.show("copy").Limits; limits.SQLTimeMS != 4321 {
		t.Fatalf("the copy has the limits %+v", limits)
	}
	cli().Prints("Deleted [1-9]", "backup prune --keep-days 0", place)
	cli().Fails("no snapshot", "backup check --snapshot "+first.Snapshot, place)

	// An admin token that the backup never heard of must not come back either.
	firstAdmin, laterAdmin := s.AdminToken, cli().Prints("", "key rotate-admin")
	s.Kill()
	cli().Prints("Wrote", "backup export", place, "cold", "cold.db")
	s.must(s.StartAfresh(t.Context()))
	cli().Fails("another cluster", "backup run", place)
	s.AdminToken = cli().Prints("^paddock-admin-", "backup restore-cluster --keep-tokens", place)
	s.confirmMigrations()

	keyed().is(http.StatusOK)
	committed() // though its baton is the old cluster's
	s.send(tokens["open"], "POST /v2/pipeline", commit, api.HeaderKey, "another").refused(api.BadRequest)
	for name, want := range map[string]string{"cold": "10,2", "open": "10,3,4", "untouched": "10"} {
		s.sql(tokens[name], rows).gives(want)
		s.sql(tokens[name], "PRAGMA integrity_check").gives("ok")
	}
	s.sql(revoked, rows).refused(api.Unauthorized)
	s.sql(tokens["gone"], rows).refused(api.TenantNotFound)
	for _, token := range []string{firstAdmin, laterAdmin} {
		s.send(token, "GET /v1/settings", "").refused(api.Unauthorized)
	}
	s.admin("GET /v1/settings", "").has("99999")
	s.admin("GET /v1/tenants/cold", "").has("4321")
	s.admin("POST /v1/tenants/open/restore", fmt.Sprintf(`{"at_txid": %s}`, early)).is(http.StatusOK)
	s.sql(tokens["open"], rows).gives("10,3")
	s.sql(s.create("new", `{"template": "ledger"}`), rows).gives("10")

	files, _ := filepath.Glob(filepath.Join(place, "files", "*", asleep.ID+"-*"))
	if len(files) > 0 {
		if err := os.Truncate(files[0], 10); err != nil {
			t.Fatal(err)
		}
		cli().Fails("can't bring back 1 of", "backup check", place)
		for _, year := range []string{"2001", "2002"} {
			s.must(os.WriteFile(filepath.Join(place, "snapshots", year+"0101T000000.000Z"), []byte("damaged"), 0o600))
		}
		cli().Fails("(?s)can't read snapshot 2001.*can't read snapshot 2002", "backup list", place) // so it went on
	}
}
