package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/settings"
)

const groupRows = "SELECT group_concat(n) FROM t"

// startGroups gives two groups migrations of the same name, and a tenant each: "acme" and "people".
func startGroups(s site) (cli devtest.Terminal, acme, people string) {
	cli = s.terminal()
	cli.Prints("is ready", "group create directory")
	cli.With("CREATE TABLE t(n); INSERT INTO t VALUES (1)").Prints("", "migrate add - --name 1_init")
	cli.With("CREATE TABLE t(n); INSERT INTO t VALUES (7)").Prints("", "migrate add - --name 1_init --group directory")
	acme, people = s.create("acme", ""), s.create("people", `{"group": "directory"}`)
	s.sql(acme, groupRows).gives("1")
	s.sql(people, groupRows).gives("7")
	return cli, acme, people
}

func TestEachGroupTakesOnlyItsOwnMigrations(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, acme, people := startGroups(s)
	cli.Prints("", "group create directory") // again
	s.create("cold", `{"group": "directory"}`)
	cli.With("UPDATE t SET n = n * 100").Prints(`2_cents +1 +0 +0`, "migrate add - --name 2_cents")
	cli.With("UPDATE t SET n = n + 1").Prints(`(?s)2_cents +1 +0 +1.*migrate --group directory sweep`, "migrate add - --name 2_cents --group directory")
	s.sql(acme, groupRows).gives("100")
	s.sql(people, groupRows).gives("8")
	cli.Prints("", "migrate --group directory sweep")
	waitUntil(t, "the sweep has come", func() bool { return s.show("cold").Migration == 2 })
	cli.Prints(`^NAME.*\ncold .*directory\npeople .*directory\s*$`, "tenant list --group directory")
	cli.Prints(`^NAME.*\nacme .*default\s*$`, "tenant list --group default")
	cli.Prints(`^NAME.*\npeople .*\s*$`, "tenant list --prefix pe --after b")

	// A failure is its own group's alone, though the other has a migration of that name.
	cli.With("INSERT INTO missing VALUES (1)").Fails("migrate --group directory amend", "migrate add - --name 3_more --group directory")
	cli.With("CREATE TABLE more(n)").Prints("", "migrate add - --name 3_more")
	cli.Prints(`default +3 +-\ndirectory +3 +3_more`, "group list")
	s.admin("GET /v1/status", "").has("paddock migrate --group directory status")

	cli.Prints("request +(1.0 kB|1000 B)", "group limits directory --request 1000 --result 2000")
	long := "SELECT '" + strings.Repeat("x", 1000) + "' = ''"
	s.sql(people, long).refused(api.TooLarge)
	s.sql(people, "SELECT zeroblob(5000)").has("result_bytes")
	s.sql(acme, long).gives("0")
	cli.Prints(`result .*its group's`, "tenant limits people --request 1MB")
	s.sql(people, long).gives("0")
	cli.Prints("", "group limits directory --result 0 --concurrent")
	s.sql(people, "SELECT zeroblob(5000)", "SELECT 1").gives("1")
}

func TestATenantTurnsOffItsGroupsConcurrentTransactions(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, _, people := startGroups(s)
	cli.Prints("", "group limits directory --concurrent")
	cli.Prints(`concurrent +true \(its group's`, "tenant limits people")
	cli.Prints("concurrent +false", "tenant limits people --concurrent=false")
	cli.Prints("", "tenant fork people copy")
	cli.Prints("concurrent +false", "tenant limits copy --sql-time 1m")
	cli.Prints(`concurrent +true\s*$`, "tenant limits copy --concurrent")
	s.admin("PUT /v1/tenants/people/limits", `{}`).is(http.StatusOK)
	cli.Prints(`concurrent +true \(its group's`, "tenant limits people")
	s.admin("PUT /v1/tenants/people/limits", `{"concurrent": false}`).is(http.StatusOK)
	cli.Prints("concurrent +false", "tenant limits people")
	s.sql(people, groupRows).gives("7")
}

func TestAGroupIsMadeOnFirstUseAndDeletedWhenEmpty(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	cli.Prints("", "tenant create people --group directory")
	cli.Fails("did you mean directory", "tenant create x --group dircetory")
	cli.With("SELECT 1").Fails("did you mean default", "migrate add - --name 1_init --group defalt")
	cli.With("SELECT 1").Fails("not a valid name", "migrate add - --name 1_init --group Upper")
	cli.Fails("such as people", "group delete directory")
	cli.Fails("can't be deleted", "group delete default")
	cli.Prints("", "group limits directory --request 10")
	cli.Prints("", "group limits directory --result 10")
	s.admin("DELETE /v1/tenants/people", "").is(http.StatusNoContent)
	cli.Prints("", "group delete directory")
	cli.Prints(`^NAME.*\ndefault +0 +-\s*$`, "group list")

	// The workers still have the deleted group's plan, and must give it up for its namesake's.
	cli.With("CREATE TABLE t(n); INSERT INTO t VALUES (7)").Prints("", "migrate add - --name 1_init --group directory")
	cli.Fails("has migrations", "group delete directory")
	s.sql(s.create("users", `{"group": "directory"}`), groupRows).gives("7")
}

func TestAWrongGroupIsRefusedBeforeAnythingRuns(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, _, _ := startGroups(s)
	file := string(s.admin("GET /v1/tenants/people/export", "").is(http.StatusOK).body)
	for _, c := range []struct {
		what, body string
		code       api.Code
		text       string
	}{
		{"PUT /v1/tenants/x", `{"group": "directories"}`, api.NotFound, "no group"},
		{"PUT /v1/tenants/x?group=directories", file, api.NotFound, "no group"},
		{"PUT /v1/tenants/x?group=directory", "", api.BadRequest, "no parameter"},
		{"PUT /v1/tenants/x", file, api.Conflict, "lists the migrations of the group"},
		{"PUT /v1/templates/x?group=directory", file, api.BadRequest, "no parameter"},
		{"GET /v1/tenants?group=directories", "", api.NotFound, "no group"},
		{"GET /v1/tenants?prefix=.", "", api.BadRequest, "can start with"},
		{"PUT /v1/groups/Upper", "", api.BadRequest, "not a valid name"},
		{"PUT /v1/groups/directories/limits", "{}", api.NotFound, "no group"},
		{"PUT /v1/groups/directory/limits", `{"sql_time_ms": -1}`, api.BadRequest, "negative"},
		{"POST /v1/migrations?group=directories", `{"name": "2", "sql": "SELECT 1"}`, api.NotFound, "no group"},
		{"POST /v1/migrations?group=", `{"name": "2", "sql": "SELECT 1"}`, api.BadRequest, "is empty"},
		{"POST /v1/migrations", `{"name": "2", "sql": "SELECT 1", "only": {"tenants": ["people"]}}`, api.Conflict, "say --group directory"},
		{"POST /v1/migrations/1_init/skip", `{"tenant": "people"}`, api.Conflict, "say --group directory"},
		{"POST /v1/migrations/dry-run?group=directory", `{"sql": "SELECT 1", "tenants": ["acme"]}`, api.Conflict, "say --group default"},
		{"POST /v1/tenants/acme/fork", `{"name": "x", "expires_in_s": 5}`, api.BadRequest, "only a branch"},
		{"POST /v1/tenants/acme/fork", `{"name": "x", "branch": true, "expires_in_s": -5}`, api.BadRequest, "from 1"},
	} {
		s.admin(c.what, c.body).refused(c.code).has(c.text)
	}
	cli.With("DELETE FROM t").Prints("", "migrate add - --name 2_empty --group directory")
	cli.With("DELETE FROM t").Fails("say --group directory", "migrate add - --name 2_empty")
	cli.Prints(`default +1 +-\ndirectory +2`, "group list")
	s.admin("GET /v1/tenants/x", "").refused(api.TenantNotFound)

	// A tenant changes its group by way of a file, here under its old name.
	s.admin("DELETE /v1/tenants/people", "").is(http.StatusNoContent)
	s.admin("PUT /v1/tenants/people?has=1_init", file).is(http.StatusCreated)
	cli.With("UPDATE t SET n = n * 100").Prints("", "migrate add - --name 2_empty")
	s.sql(s.token("people", ""), groupRows).gives("700")
	s.admin("POST /v1/tenants/people/undelete", `{"as": "old"}`).is(http.StatusCreated).has(`"group":"directory"`)
	s.admin("PUT /v1/tenants/again?group=directory", file).is(http.StatusCreated)
	s.sql(s.token("again", ""), "SELECT count(*) FROM t").gives("0")
}

func TestABranchTakesNoMigrationAndFailsNoDeploy(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli, _, people := startGroups(s)
	const change = "ALTER TABLE t ADD COLUMN due"
	cli.Prints("It is a branch.* deleted at", "tenant fork people pr-1 --branch --expires-in 7d")
	branch := s.token("pr-1", "")
	s.sql(branch, change, "UPDATE t SET n = n * 100").gives("")
	cli.With(change+"; UPDATE t SET n = n * 100").Prints(`2_due +1 +0 +0`, "migrate add - --name 2_due --group directory")
	s.sql(people, groupRows).gives("700")
	s.sql(branch, "INSERT INTO t(n) VALUES (2)", groupRows).gives("700,2")

	cli.Fails("is a branch", "migrate release pr-1")
	cli.Fails("is a branch", "tenant fork pr-1 real")
	cli.Prints("", "tenant export pr-1 pr.db")
	cli.Prints("doesn't say which migrations", "tenant import real pr.db --group directory")
	cli.Prints("has taken", "migrate release real --has 2_due")
	s.sql(s.token("real", ""), groupRows).gives("700,2")

	// Content from before a migration holds no branch.
	cli.Prints("", "tenant restore pr-1 --at-txid 0")
	s.sql(branch, "INSERT INTO t VALUES (3)", groupRows).gives("7,3")
	cli.Prints("", "tenant fork people pr-2 --branch --at-txid 0")
	s.sql(s.token("pr-2", ""), "CREATE TABLE t(n)").gives("")
}

func TestABranchsFileIsInDoubtBeforeItsGroupsFirstMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	const cents = "UPDATE t SET n = n * 100"
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7 n").gives("")
	cli.Prints("", "tenant fork acme pr-1 --branch")
	s.sql(s.token("pr-1", ""), cents).gives("")
	cli.Prints("", "tenant export pr-1 pr.db")
	cli.Prints("", "tenant import early pr.db")
	s.admin("POST /v1/migrations", `{"name": "1_cents", "sql": "`+cents+`"}`).is(http.StatusConflict).has("early")
	s.admin("POST /v1/migrations", `{"hold": true, "name": "1_cents", "sql": "`+cents+`"}`).is(http.StatusCreated)
	cli.Prints("", "migrate release acme --has none")
	for _, name := range []string{"acme", "early"} {
		s.sql(s.token(name, ""), groupRows+" WHERE n < 1000").gives("700")
	}
}

func TestGroupsAndExpiriesOutlastKillsAndBackups(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, storage := range map[string]func(*testing.T) string{"own stores": func(*testing.T) string { return "" }, "S3": newBucket} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			place := t.TempDir()
			expireAndBackUp(startSite(t, devcluster.Config{Coordinators: 1, Storage: storage(t)}), place)
			restoreGroups(startSite(t, devcluster.Config{Coordinators: 1, Storage: storage(t)}), place)
		})
	}
}

func (s site) awaitExpiry(names ...string) {
	for _, name := range names {
		s.soon(name+" has expired", func() bool { return s.admin("GET /v1/tenants/"+name, "").status == http.StatusNotFound })
	}
}

func expireAndBackUp(s site, place string) {
	cli, _, _ := startGroups(s)
	cli.Prints("", "group limits directory --sql-time 4321ms")
	cli.Prints("", "tenant fork people lasting --branch --expires-in 1h")
	cli.Fails("exists", "tenant fork people lasting --branch --expires-in 1s")
	for _, name := range []string{"reborn", "open", "cold"} {
		cli.Prints("", "tenant fork people --branch --expires-in 15s", name)
	}
	s.sql(s.token("open", ""), "INSERT INTO t VALUES (2)").gives("")
	s.admin("DELETE /v1/tenants/reborn", "").is(http.StatusNoContent)
	reborn := s.create("reborn", "")
	cli.Prints("", "backup run", place)
	s.sql(s.token("open", ""), "INSERT INTO t VALUES (3)").gives("") // only in the log

	s.Kill()
	for _, n := range s.Nodes {
		s.must(n.Start())
	}
	s.must(s.WaitReady(s.t.Context()))
	s.awaitExpiry("open", "cold")
	s.sql(reborn, groupRows).gives("1")
	s.show("lasting")
	cli.Prints("It is a branch.* until you delete it", "tenant undelete open")
	s.sql(s.token("open", ""), groupRows).gives("7,2,3")
	s.soon("the audit log has it", func() bool { return strings.Contains(string(s.admin("GET /v1/audit?tenant=cold", "").body), "EXPIRE") })
	s.Kill()
}

func restoreGroups(s site, place string) {
	s.terminal().Fails("no group", "backup restore", place, "people")
	s.AdminToken = strings.TrimSpace(s.terminal().Prints("", "backup restore-cluster", place))
	s.confirmMigrations()
	cli := s.terminal()
	cli.Prints("sql-time +4.321s", "group limits directory")
	cli.Prints("It is a branch", "backup restore --as copy", place, "lasting")
	cli.Fails("--has NAME", "backup restore --as moved --group default", place, "people")
	cli.Prints("", "backup restore --as single", place, "people")
	cli.With("UPDATE t SET n = n + 1").Prints("", "migrate add - --name 2_more --group directory")
	for name, want := range map[string]string{"acme": "1", "people": "8", "single": "8", "lasting": "7", "copy": "7"} {
		s.sql(s.token(name, ""), groupRows).gives(want)
	}
	s.awaitExpiry("open", "cold")
}

func TestNoTenantIsLeftInADeletedGroup(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	c, err := client.New(client.Config{URLs: s.URLs()[:1], Token: s.AdminToken})
	s.must(err)
	defer c.Close()
	s.admin("PUT /v1/groups/directory", "")
	s.admin("PATCH /v1/groups/directory/limits", `{"result_bytes": 123456}`).is(http.StatusOK)

	// The import has found its group by the time that more of it has been taken than the network holds.
	dump, upload := io.Pipe()
	go func() {
		_, _ = io.WriteString(upload, "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCREATE TABLE t(n);\n"+strings.Repeat(strings.Repeat(" ", 1<<20)+"INSERT INTO t VALUES(1);\n", 16))
		err := c.DeleteGroup(t.Context(), "directory")
		_, _ = io.WriteString(upload, "COMMIT;\n")
		upload.CloseWithError(err)
	}()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPut, s.URLs()[0]+"/v1/tenants/people?group=directory", dump)
	s.must(err)
	req.Header = http.Header{"Authorization": {"Bearer " + s.AdminToken}, "Content-Type": {api.ContentSQLite}}
	resp, err := s.client.Do(req)
	s.must(err)
	s.must(resp.Body.Close())
	if got := s.show("people").Group; got != "directory" {
		t.Fatalf("the import got %s, and the group %q", resp.Status, got)
	}
	s.admin("GET /v1/groups/directory", "").is(http.StatusOK).has("123456")

	s.admin("DELETE /v1/tenants/people", "").is(http.StatusNoContent)
	deleted := make(chan error, 1)
	go func() { deleted <- c.DeleteGroup(t.Context(), "directory") }()
	s.admin("POST /v1/tenants/people/undelete", "")
	if err := <-deleted; err != nil && api.CodeOf(err) != api.Conflict {
		t.Fatal(err)
	}
	s.admin("GET /v1/groups/directory", "").is(http.StatusOK)
}

func TestAGroupComesBackForATenantWhoseCreationWasCutShort(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	location := newBucket(t)
	s := startSite(t, devcluster.Config{Coordinators: 1, Storage: location, Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }})
	shared, err := s3.Open(t.Context(), location)
	s.must(err)
	cache, err := pages.NewCache(pages.Config{Storage: shared, Dir: t.TempDir(), MemoryBytes: 4 << 20, DiskBytes: 8 << 20})
	s.must(err)
	defer cache.Close()
	// orphan leaves what a worker does that dies just after storing a head, which the deletion of its group has missed.
	orphan := func(name string) {
		s.admin("PUT /v1/groups/"+name, "")
		s.admin("PATCH /v1/groups/"+name+"/limits", `{"result_bytes": 1234}`).is(http.StatusOK)
		s.admin("DELETE /v1/groups/"+name, "").is(http.StatusNoContent)
		_, err := provision.New(shared, cache, "", nil).Empty(t.Context(), name, settings.First(migrate.Membership{Group: name}, migrate.Progress{}, api.Limits{}))
		s.must(err)
	}
	orphan("opened")
	orphan("listed")
	s.Kill() // so that no worker remembers the limits
	s.must(s.Restart(t.Context()))

	s.sql(s.token("opened", "{}"), "SELECT zeroblob(2000)").has("RESPONSE_TOO_LARGE")
	s.admin("GET /v1/groups/opened", "").is(http.StatusOK).has("1234")
	s.admin("GET /v1/tenants", "").is(http.StatusOK).has("listed")
	s.admin("GET /v1/groups/listed", "").is(http.StatusOK).has("1234")
}
