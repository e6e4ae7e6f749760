package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
)

const sanitized = "CFLAGS=-g -O1 " + sanitizers

// runC compiles a program of testdata under the sanitizers, and runs it on the tenant.
func (r *rig) runC(program string, args ...string) {
	built := filepath.Join(r.TempDir(), program)
	flags := append(strings.Fields(sanitizers), "-g", "-o", built, "testdata/"+program+".c", r.library, "-Wl,-rpath,"+filepath.Dir(r.library))
	output(r.T, exec.CommandContext(r.Context(), "cc", flags...))
	cmd := r.command(built, append(args, nameAt(r.proxy))...)
	cmd.Env = append(cmd.Env, "LD_PRELOAD=") // the sanitizer's library must come first
	output(r.T, cmd)
}

func TestATenantAnswersEachCallAsALocalFileDoes(t *testing.T) {
	r := newRig(t, sanitized)
	need(t, "localedef", "-i", "de_DE", "-f", "UTF-8", filepath.Join(r.dir, "comma"))
	r.runC("compare", "local.db")
	r.want("SELECT count(*) FROM v", "1209")
}

func TestNamesRefusalsThreadsAndInterrupts(t *testing.T) {
	r := newRig(t, sanitized)
	r.runC("calls")
	if files, _ := os.ReadDir(r.dir); len(files) > 0 {
		t.Errorf("a name has become a local file: %v", files)
	}
}

func TestTheParsersBearFuzzing(t *testing.T) {
	devtest.Long(t)
	need(t, "clang", "--version")
	fuzz := build(t, "fuzz", "CC=clang", "CFLAGS=-g -O1 -fsanitize=fuzzer-no-link "+sanitizers)
	found := t.TempDir()
	out := output(t, exec.CommandContext(t.Context(), fuzz, "-seed=1", "-runs=100000", "-verbosity=0", "-print_final_stats=1",
		"-artifact_prefix="+found+"/", found, "testdata/seeds"))
	matches(t, out, `number_of_executed_units: 100000`)
}

// shell runs lines in the sqlite3 program, which goes on after an error, and returns all that it prints.
func (r *rig) shell(name string, lines ...string) string {
	need(r.T, "/usr/bin/sqlite3", "-version")
	cmd := r.command("/usr/bin/sqlite3", name)
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	out, _ := cmd.CombinedOutput()
	return strings.TrimSpace(string(out))
}

func TestTheShellImportsAndDumpsAsItDoesLocally(t *testing.T) {
	r := newRig(t)
	r.write("in.csv", "name,cents\r\n\"Müller, A\",100\r\nB,-5\r\n")
	lines := []string{
		".import --csv in.csv customers",
		"CREATE TABLE odd(a, price DECIMAL(10, 2)); INSERT INTO odd(a) VALUES (0.5), (x'00ff'), ('it''s'), (NULL), (9223372036854775807);",
		"CREATE VIEW names AS SELECT name FROM customers;",
		".tables", ".indexes", ".mode box", "SELECT * FROM customers;", "SELECT * FROM absent;", ".dump",
	}
	local := r.shell("local.db", lines...)
	matches(t, local, `INSERT INTO customers VALUES\('Müller, A','100'\)`)
	if got := r.shell(nameAt(r.proxy), lines...); got != local {
		t.Errorf("got\n%s\nwant\n%s", got, local)
	}
	r.want("SELECT sum(cents) FROM customers", "95")
	matches(t, r.shell(nameAt(r.proxy), ".schema", ".backup copy.db"), `(?s)shell_add_schema.*sqlite3_backup_init`)
}

func TestANameWithAMomentReadsThePastOrFails(t *testing.T) {
	r := newRig(t)
	r.token = r.cluster.AdminToken // which the server lets name a lease
	name := nameAt(r.proxy)
	r.shell(name, "CREATE TABLE t AS SELECT 'then' AS a;")
	tag, err := r.admin.TenantTags("acme").Create(t.Context(), "closed", api.CreateTag{})
	must(t, err)
	r.shell(name, "UPDATE t SET a = 'now';")
	for _, moment := range []string{"closed", "txid-1", tag.Time.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)} {
		matches(t, r.shell(name+"@"+moment, "SELECT a FROM t;"), `^then$`)
	}
	refusal, _ := r.command("/usr/bin/sqlite3", name+"@1", "UPDATE t SET a = 'lost'").CombinedOutput()
	matches(t, string(refusal), `acme@txid-1`)
	r.want("SELECT a FROM t", "now")
}

func TestTheManualsFirstCommandsWork(t *testing.T) {
	r := newRig(t)
	script := strings.NewReplacer("/usr/lib/paddock/libsqlite3.so.0", r.library, "$(paddock tenant token acme)", r.token).
		Replace(r.examples("sqlite-library.md", "sh")[0])
	cmd := r.command("sh", "-ec", script)
	cmd.Env = []string{"PATH=/usr/bin:/bin"}
	matches(t, output(t, cmd), `^42$`)
}

func TestPythonsOwnModule(t *testing.T) {
	r := newRig(t)
	need(t, "/usr/bin/python3", "-c", "import sqlite3")
	r.write("example.py", r.examples("python.md", "python")[0])
	matches(t, output(t, r.command("/usr/bin/python3", "example.py")), `^\[\(1, 'Cash'\)\]$`)
	cmd := r.command("/usr/bin/python3", absolute(t, "testdata/dbapi.py"))
	cmd.Env = append(cmd.Env, "TENANT="+nameAt(r.proxy))
	matches(t, output(t, cmd), `\nOK$`)
}
