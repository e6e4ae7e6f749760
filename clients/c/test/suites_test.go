package test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Other projects' tests run twice: on a local database, and on a tenant. Each that fails only on the tenant needs a reason.

// An excuse is why the tests of some names can't pass, if they fail with some error. With none, they may also pass.
type excuse struct{ tests, failure, reason string }

var moduleExcuses = []excuse{
	{`^backup\.`, `sqlite3_backup_init`, "backups are refused, in favour of export and import"},
	{`^userfunctions\.(Function|Aggregate)|^hooks\.Collation`, `program's own|CheckFuncDeterministic|user-defined`, "the program's own functions and collations can't run on the server"},
	{`^userfunctions\.Authorizer|CheckBpo37347`, `sqlite3_set_authorizer`, "nor can its authorizer"},
	{`CheckOnConflictRollback`, `STREAM_EXPIRED`, "a transaction that SQLite rolls back counts as lost, so it needs a ROLLBACK"},
	{`CheckPragma`, `count_changes`, "the server would ignore that PRAGMA, so it is refused"},
}

var dialectExcuses = []excuse{
	{`^UnicodeSchemaTest`, `foreign key mismatch`, "foreign keys start out on, and this schema has one whose parent column isn't unique"},
	{`^IsolationLevelTest`, `READ UNCOMMITTED`, "PRAGMA read_uncommitted does nothing: every transaction is serializable"},
}

var (
	outcomeLine   = regexp.MustCompile(`(?m)^outcome\t(\w+)\t([^\t]*)\t(.*)$`)
	sqliteVersion = regexp.MustCompile(`_sqlite\+pysqlite[_\d]*`)
)

// outcomes runs a suite, which may fail. It returns how many tests passed, and the error of each that failed.
func outcomes(t *testing.T, suite *exec.Cmd) (passed int, failed map[string]string) {
	out, _ := suite.CombinedOutput()
	failed = map[string]string{}
	for _, line := range outcomeLine.FindAllStringSubmatch(string(out), -1) {
		switch line[1] {
		case "passed":
			passed++
		case "failed":
			failed[sqliteVersion.ReplaceAllString(line[2], "")] = line[3]
		}
	}
	if !strings.Contains(string(out), "\nfinished\n") {
		t.Fatalf("the suite has stopped early:\n%s", out[max(0, len(out)-4000):])
	}
	return passed, failed
}

func compareSuite(t *testing.T, local, tenant *exec.Cmd, atLeast int, excuses []excuse) {
	_, everywhere := outcomes(t, local)
	passed, failed := outcomes(t, tenant)
	used := map[string]int{}
	for name, failure := range failed {
		reason := ""
		for _, e := range excuses {
			if regexp.MustCompile(e.tests).MatchString(name) && regexp.MustCompile(e.failure).MatchString(name+" "+failure) {
				reason = e.reason
			}
		}
		if locally, also := everywhere[name]; also {
			reason = "it fails on a local database too: " + locally
		}
		if used[reason]++; reason == "" {
			t.Errorf("%s: %s", name, failure)
		} else {
			t.Logf("%s can't pass: %s", name, reason)
		}
	}
	for _, e := range excuses {
		if used[e.reason] == 0 && e.failure != "" {
			t.Errorf("no test needs the excuse that %s", e.reason)
		}
	}
	if t.Logf("%d pass, %d fail, and %d fail locally", passed, len(failed), len(everywhere)); passed < atLeast {
		t.Errorf("fewer than %d pass", atLeast)
	}
}

// Debian leaves these tests out of CPython's packages, but PyPy's have those of 3.9. The few that 3.11 has outgrown fail locally too.
func TestPythonsTestsOfItsModule(t *testing.T) {
	const tests = "/usr/lib/pypy3.9/sqlite3/test"
	r := newRig(t)
	need(t, "/usr/bin/python3", "-c", "import sqlite3, test.support.os_helper; open('"+tests+"/dbapi.py')")
	suite := []string{"/usr/bin/python3", absolute(t, "testdata/suites/module.py"), tests}
	onTenants := []string{"WORKER=" + r.cluster.URLs()[0], "HOST=" + hostOf(r.proxy), "PADDOCK_TOKEN=" + r.cluster.AdminToken}
	compareSuite(t, r.command("env", suite...), r.command("env", append(onTenants, suite...)...), 220, moduleExcuses)
}

func TestSQLAlchemysSuiteForDialects(t *testing.T) {
	r := newRig(t)
	need(t, "alembic", "--version")
	python := pythonOf(t, "alembic")
	need(t, python, "-c", "import pytest")
	must(t, os.CopyFS(r.dir, os.DirFS("testdata/suites")))
	on := func(database string) *exec.Cmd {
		return r.command("env", "DATABASE="+database, python, "-m", "pytest", "-q", "--tb=line", "-p", "no:cacheprovider", "test_dialect.py")
	}
	compareSuite(t, on("local.db"), on(nameAt(r.proxy)+"?server_functions=floor"), 750, dialectExcuses)
}
