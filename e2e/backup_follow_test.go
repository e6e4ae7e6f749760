package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/store/quorum"
)

func (s site) followInto(place, token, part string) *process.Process {
	p := &process.Process{
		Name: "follower " + part, Log: filepath.Join(s.t.TempDir(), "log"),
		Argv: []string{devtest.Binary(s.t), "backup", "run", place, "--follow", "--part", part},
		Env:  []string{"PADDOCK_URL=" + strings.Join(s.URLs(), ","), "PADDOCK_TOKEN=" + token},
	}
	s.must(p.Start())
	s.t.Cleanup(func() {
		if p.Kill(); s.t.Failed() {
			s.t.Log(p.LogTail(20))
		}
	})
	return p
}

// awaitCopied returns once the status says that the continuous backup has all that was acknowledged before the call.
func (s site) awaitCopied() {
	s.t.Helper()
	for now := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		lag := bodyOf[api.Status](s.admin("GET /v1/status", "")).BackupLag
		if lag != nil && lag.Until.After(now) {
			return
		}
		if time.Since(now) > 2*time.Minute {
			s.t.Fatalf("the backup's lag is %+v", lag)
		}
	}
}

func TestAContinuousBackupHasAllThatTheStatusSays(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var fault atomic.Int64
	place := s3test.Location(s3test.Proxy(t, s3test.Start(t), func(*http.Request) s3test.Fault { return s3test.Fault(fault.Load()) }), "backups")
	s, folder := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	cli := func() devtest.Terminal {
		return devtest.Terminal{T: t, Dir: folder, Env: []string{"PADDOCK_URL=" + strings.Join(s.URLs(), ","), "PADDOCK_TOKEN=" + s.AdminToken}}
	}
	cli().Fails("goes with --follow", "backup run --part 1/2", place)
	cli().Fails("like 2/8", "backup run --follow --part 3/2", place)
	copier := cli().Prints("", "token create copier --scope backup")
	first, second := s.followInto(place, copier, "1/2"), s.followInto(place, copier, "2/2")
	s.awaitCopied()

	s.sql(s.create("seed", ""), "CREATE TABLE t(n, scan)", "INSERT INTO t VALUES (1, randomblob(100000))").is(http.StatusOK)
	cli().Prints("", "tenant export seed seed.db")
	cli().Prints("", "template create ledger seed.db")
	tokens := map[string]string{}
	for _, name := range []string{"cold", "open", "large", "undone", "deleted", "purged", "back"} {
		tokens[name] = s.create(name, `{"template": "ledger"}`)
		s.sql(tokens[name], "INSERT INTO t VALUES (2, '')").is(http.StatusOK)
	}
	s.awaitCopied()

	// The place is away while a worker dies with news that nobody has had.
	fault.Store(int64(s3test.SlowDown))
	s.sql(tokens["cold"], "INSERT INTO t VALUES (3, '')").is(http.StatusOK)
	s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
	s.sql(tokens["open"], "INSERT INTO t VALUES (3, '')").is(http.StatusOK)
	cli().Prints("", "tenant delete --yes deleted")
	s.Node(s.show("open").Writer).Kill()
	s.sql(tokens["open"], "INSERT INTO t VALUES (4, '')").is(http.StatusOK)
	fault.Store(int64(s3test.None))
	second.Kill()
	s.must(second.Start())
	s.awaitCopied()

	s.sql(tokens["large"], "INSERT INTO t VALUES (3, randomblob(3000000))").is(http.StatusOK)
	s.admin("POST /v1/tenants/undone/restore", `{"at_txid": 0}`).is(http.StatusOK)
	cli().Prints("", "tenant delete --yes --purge purged")
	cli().Prints("", "tenant delete --yes back")
	cli().Prints("", "tenant undelete back")
	tokens["back"] = s.token("back", "")
	cli().Prints("", "group create other")
	s.admin("PUT /v1/settings", `{"retention_s": 99999}`).refused(api.OutcomeUnknown).has("is stored") // since a worker is dead
	s.admin("POST /v1/migrations", `{"has": "none", "name": "times-ten", "sql": "UPDATE t SET n = n * 10"}`).is(http.StatusCreated)
	revoked := tokens["open"]
	s.admin("DELETE /v1/tenants/open/tokens", "").is(http.StatusNoContent)
	tokens["open"] = s.token("open", "")
	s.admin("PUT /v1/tenants/open/limits", `{"sql_time_ms": 4321}`).is(http.StatusOK)
	keyed := func() siteReply {
		return s.send(tokens["open"], "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES (5, '')"), api.HeaderKey, "once")
	}
	keyed().is(http.StatusOK)
	s.awaitCopied()
	cli().Prints("continuous backup has every commit from before", "status")
	s.admin("GET /metrics", "").has("\npaddock_backup_lag_seconds ")
	for began := time.Now(); !strings.Contains(cli().Prints("", "backup audit --tenant open", place), "limits"); time.Sleep(time.Second) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("the place lacks part of the audit log")
		}
	}

	s.Kill()
	first.Kill()
	second.Kill()
	cli().Prints("sound: 6 tenants", "backup check --pages", place)
	cli().Prints("newest +6 ", "backup list", place)
	s.must(s.StartAfresh(t.Context()))
	s.AdminToken = cli().Prints("^paddock-admin-", "backup restore-cluster --keep-tokens", place)
	s.confirmMigrations()
	cli().Prints("Created copy", "backup restore --as copy", place, "open")
	tokens["copy"] = s.token("copy", "")
	keyed().is(http.StatusOK)
	const rows = "SELECT group_concat(n) FROM t"
	for name, want := range map[string]string{"cold": "10,20,30", "open": "10,20,30,40,5", "copy": "10,20,30,40,5", "large": "10,20,30", "undone": "10", "back": "10,20"} {
		s.sql(tokens[name], rows).gives(want)
		s.sql(tokens[name], "PRAGMA integrity_check").gives("ok")
	}
	s.sql(revoked, rows).refused(api.Unauthorized)
	s.sql(tokens["deleted"], rows).refused(api.TenantNotFound)
	s.sql(tokens["purged"], rows).refused(api.TenantNotFound)
	s.admin("GET /v1/settings", "").has("99999")
	s.admin("GET /v1/tenants/open", "").has("4321")
	cli().Prints("other", "group list")
}

func TestAFollowerWhoseMachineWasSuspendedIsToldOfAllThatChangedMeanwhile(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	time.Sleep(quorum.LongestCall + 2*time.Second) // stores add that to any span, and must remember it all
	now := func() time.Time { return bodyOf[api.Roster](s.admin("GET /v1/backup/follow/workers", "")).Time }
	listed := func(since time.Time) bool {
		path := "GET /v1/backup/follow/names?of=tenants&within=1ms&since=" + since.Format(time.RFC3339)
		return len(bodyOf[api.StoredList](s.admin(path, "").is(http.StatusOK)).Names) > 0
	}
	suspended := now()
	s.admin("PUT /v1/tenants/meanwhile", "").is(http.StatusCreated)
	time.Sleep(quorum.LongestCall)
	waitUntil(t, "the span alone no longer covers the creation", func() bool { return !listed(now()) })
	if !listed(suspended) {
		t.Error("the listing lacks the tenant")
	}
}

func TestTheStatusNamesAPartThatCopiesToAnotherPlace(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.followInto(place, s.AdminToken, "1/2")
	astray := s.followInto(t.TempDir(), s.AdminToken, "2/2")
	waitUntil(t, "the status names the part", func() bool {
		return strings.Contains(string(s.admin("GET /v1/status", "").body), "Part 2 of the continuous backup copies to another place")
	})
	astray.Kill()
	s.followInto(place, s.AdminToken, "2/2")
	s.awaitCopied()
}
