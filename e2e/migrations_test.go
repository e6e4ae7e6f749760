package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// migrate runs `paddock migrate`, and checks whether it succeeds and that it prints the text.
func (s site) migrate(succeeds bool, text string, args ...string) {
	s.t.Helper()
	cmd := exec.Command(devtest.Binary(s.t), append([]string{"migrate", "--cluster", s.Dir}, args...)...)
	out, err := cmd.CombinedOutput()
	if (err == nil) != succeeds || !strings.Contains(strings.Join(strings.Fields(string(out)), " "), text) {
		s.t.Fatalf("paddock migrate %v: %v\n%s\nwant success = %v, and %q", args, err, out, succeeds, text)
	}
}

func TestMigrations(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, dir := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	file := func(name, sql string) string {
		path := filepath.Join(dir, name+".sql")
		if err := os.WriteFile(path, []byte(sql), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	tokens := map[string]string{}
	for _, name := range []string{"open", "cold", "swept", "twins", "manual"} {
		tokens[name] = s.create(name, "")
	}
	schema := file("1-schema", "\ufeffCREATE TABLE t(n);\r\nINSERT INTO t VALUES (1);\r\n")
	s.migrate(true, "1-schema 0 0 5", "add", schema)
	for _, name := range []string{"open", "twins", "manual"} {
		s.sql(tokens[name], "SELECT n FROM t").gives("1")
	}
	s.sql(tokens["twins"], "INSERT INTO t VALUES (1)").gives("")
	s.sql(tokens["manual"], "CREATE UNIQUE INDEX u ON t(n)").gives("")

	unique := file("2-unique", "UPDATE t SET n = n + 10; CREATE UNIQUE INDEX u ON t(n);")
	s.migrate(false, "would fail on 1 of 2", "dry-run", unique, "--tenant", "open,twins")
	s.terminal().With("CREATE TABLE tried(n); INSERT INTO tried VALUES (1), (2); DELETE FROM tried WHERE n = 1").Prints(`open .* ms +3 +ok`, "migrate dry-run - --tenant open")
	s.sql(tokens["open"], "SELECT n FROM t").gives("1")

	// The failed tenants stay as they were, and take nothing later.
	later := file("3-later", "UPDATE t SET n = n * 2;")
	s.migrate(false, "twins 2-unique UNIQUE constraint failed", "add", schema, unique, later)
	s.migrate(true, "2-unique 1 2 2", "status")
	s.sql(tokens["twins"], "SELECT n FROM t").gives("1 1")
	if cold := s.show("cold"); cold.State != api.TenantCold || cold.Migration != 0 {
		t.Fatalf("the cold tenant is %+v", cold)
	}
	s.Node(s.show("open").Writer).Kill()
	s.sql(tokens["open"], "SELECT n FROM t").gives("22")
	s.sql(tokens["cold"], "SELECT n FROM t").gives("22")

	s.migrate(true, "manual 3-later skipped", "skip", "2-unique", "manual")
	s.sql(tokens["manual"], "SELECT n FROM t").gives("1")
	s.migrate(true, "", "release", "manual")
	s.sql(tokens["manual"], "SELECT n FROM t").gives("2")
	s.repair("twins", "DELETE FROM t WHERE rowid = 2")
	s.migrate(true, "3-later 4 0 1", "retry", "2-unique")
	s.migrate(false, "exists with other SQL", "add", file("3-later", "SELECT 1"))

	s.migrate(true, "4-typo (paused) 0 0 5", "add", "--paused", file("4-typo", "ALTER TABEL t ADD x"))
	s.migrate(true, "4-typo (paused)", "add", unique)
	s.migrate(false, "4-typo is paused", "add", unique, file("4-typo", "ALTER TABEL t ADD x"))
	s.migrate(false, "syntax error", "resume", "4-typo")
	s.migrate(true, "4-typo 4 0 1", "amend", "4-typo", file("4-typo", "ALTER TABLE t ADD x"))

	s.migrate(true, "", "sweep")
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		status := bodyOf[api.MigrationStatus](s.admin("GET /v1/migrations", "").is(http.StatusOK))
		swept := s.show("swept")
		if status.SweepPerS == 0 && swept.State == api.TenantCold && swept.Migration == 4 {
			break
		}
		if time.Since(start) > time.Minute {
			t.Fatalf("the sweep left %+v and %+v", swept, status)
		}
	}
	s.sql(tokens["swept"], "SELECT n, x FROM t").gives("22 <nil>")
}

// A worker may miss one poll, and answer the next with tenants that are still to go.
func TestMigrateAddEndsOnlyOnAFinishedRollout(t *testing.T) {
	t.Parallel()
	answers := []string{`{"silent_workers":["slow"]}`, `{"open_waiting":7}`, `{"open_waiting":0}`}
	var asked atomic.Int64
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := "{}"
		if r.Method == http.MethodGet {
			answer = answers[min(int(asked.Add(1)), len(answers))-1]
		}
		_, _ = io.WriteString(w, answer)
	}))
	defer worker.Close()
	devtest.Terminal{T: t}.With("SELECT 1").Prints(`"open_waiting": ?0`, "migrate add - --name one --json --token x --url", worker.URL)
}
