package test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// People paste the manual's helpers into their applications, so those are tested as the product is.

func newHelpersRig(t *testing.T) *rig {
	r := newRig(t)
	must(t, os.CopyFS(r.dir, os.DirFS("testdata/helpers")))
	return r
}

func TestWithTenantBearsNestingThreadsForksAndAnyName(t *testing.T) {
	r := newHelpersRig(t)
	r.token = r.cluster.AdminToken
	_, err := r.admin.CreateTenant(t.Context(), "default")
	must(t, err)
	for _, tenant := range []string{"acme", "default"} {
		_, err = r.admin.Tenant(tenant).Exec(t.Context(), "CREATE TABLE notes(id INTEGER PRIMARY KEY, memo TEXT)")
		must(t, err)
	}
	output(t, r.command(r.setUpActiveRecord(), "helpers.rb"))
	r.want("SELECT group_concat(memo) FROM notes", "first,second,third,fourth")
}

func TestUseTenantGuardsTransactionsMigrationsAndLocalFiles(t *testing.T) {
	r := newHelpersRig(t)
	matches(t, output(t, r.command(r.setUpEloquent(), "helpers.php")), `^a transaction can't change its tenant\nkeys 1\n.*no such table: absent.*$`)
	r.want("SELECT group_concat(name) FROM sqlite_schema WHERE name != 'sqlite_sequence'", "migrations,kinds,things")
	r.want("SELECT (SELECT count(*) FROM kinds) || ' ' || count(*) FROM things", "0 1") // by a migration with keys off
	if _, err := os.Stat(filepath.Join(r.dir, "acme")); err == nil {
		t.Error("the tenant's name has become a file")
	}
}

func TestUseTenantReplacesAConnectionThatHasEnded(t *testing.T) {
	r := newHelpersRig(t)
	r.shell(nameAt(r.proxy), "CREATE TABLE notes(a);")
	saboteur := r.gateway(on("(1)", func(w http.ResponseWriter, _, _ []byte) { giveUp(w) }))
	saboteur.Start()
	behind := *r
	behind.proxy = saboteur.URL
	matches(t, output(t, r.command(behind.setUpEloquent(), "ended.php")), `^.*OUTCOME_UNKNOWN.*\n.*has ended.*\nok$`)
	r.want("SELECT group_concat(a) FROM notes", "1,3")
}

func TestRubysProcessesDoNotWaitForEachOthersTenants(t *testing.T) {
	r := newHelpersRig(t)
	r.token = r.cluster.AdminToken
	_, err := r.admin.CreateTenant(t.Context(), "beta")
	must(t, err)
	for _, tenant := range []string{"acme", "beta"} {
		_, err = r.admin.Tenant(tenant).Exec(t.Context(), "CREATE TABLE notes(id INTEGER PRIMARY KEY, memo TEXT)")
		must(t, err)
	}
	output(t, r.command(r.setUpActiveRecord(), "crossed.rb"))
	r.want("SELECT group_concat(memo) FROM notes", "held")
}

func TestEngineForLeavesNothingBehindInItsPool(t *testing.T) {
	r := newHelpersRig(t)
	output(t, r.command(r.setUpSQLAlchemy(), "helpers.py"))
	r.want("SELECT group_concat(account) FROM notes", "1") // which was in AUTOCOMMIT
}

func TestAFileOfDjangosIsNotImportedWithAPatternThatHasNoMark(t *testing.T) {
	r, python := djangoRig(t)
	r.write("insert.py", `import sys, django
django.setup()
from django.db import connection
connection.cursor().execute("CREATE TABLE django_migrations(id)")
connection.cursor().execute(r"CREATE TABLE IF NOT EXISTS names(a CHECK (a REGEXP '^\w+$'))")
connection.cursor().execute("INSERT INTO names VALUES (%s)", [sys.argv[1]])`)
	output(t, r.command("env", "FILE=local.db", python, "insert.py", "Müller"))
	devtest.Terminal{T: t}.Fails(`"names" has a REGEXP`, "tenant import copy "+filepath.Join(r.dir, "local.db")+r.asAdmin())
}

// This is an expected failure, of the open bug framework-repeats-migration-after-outage.
func TestEloquentStillRepeatsAMigrationWhoseRecordWasLost(t *testing.T) {
	r := newHelpersRig(t)
	r.shell(nameAt(r.proxy), "CREATE TABLE entries AS SELECT 5 amount; CREATE TABLE migrations(id INTEGER PRIMARY KEY, migration, batch);")
	target, err := url.Parse(r.proxy)
	must(t, err)
	outage := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		if req.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("insert into")) {
			giveUp(w)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, req)
		}
	}))
	defer outage.Close()
	behind := *r
	behind.proxy = outage.URL
	matches(t, output(t, r.command(behind.setUpEloquent(), "outage.php")), `insert into "migrations"`)
	r.write("tenants.php", r.examples("php.md", "php")[0]) // which has the address
	output(t, r.command("php", "outage.php"))
	r.want("SELECT amount FROM entries", "50000")
}
