package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/storagetest"
)

func TestWhatIsDeletedIsGone(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.run("a tenant", deletedTenantLeavesTheStores)
	s.run("rows", deletedRowsReachNoCopy)
}

func deletedTenantLeavesTheStores(s site) {
	secret := rand.Text()
	stored := func() (files []string) {
		for _, store := range s.Role("store") {
			files = append(files, storagetest.FilesWith(s.t, store.Dir, secret)...)
		}
		return files
	}
	token := s.create("leaving", "")
	s.sql(token, "CREATE TABLE t(v)", "INSERT INTO t VALUES ('"+secret+"')").gives("")
	s.admin("POST /v1/tenants/leaving/sleep", "").is(http.StatusOK)
	s.sql(token, fill("t", 100, "randomblob(500) || '"+secret+"'")).gives("")
	s.admin("POST /v1/tenants/leaving/sleep", "").is(http.StatusOK)
	if len(stored()) == 0 {
		s.t.Fatal("the search doesn't find the text while it is stored")
	}
	s.admin("POST /v1/tenants/leaving/purge", "").is(http.StatusNoContent)
	for start := time.Now(); len(stored()) > 0; time.Sleep(250 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			s.t.Fatalf("the text is still in %v", stored())
		}
	}
}

func deletedRowsReachNoCopy(s site) {
	const secret = "quixoticwombat"
	export := func(name string) []byte { return s.admin("GET /v1/tenants/"+name+"/export", "").is(http.StatusOK).body }
	token := s.create("first", "")
	s.sql(token, "CREATE TABLE t(v)", "CREATE INDEX by_v ON t(v)", "INSERT INTO t VALUES ('kept')",
		fill("t", 300, "'"+secret+"' || hex(randomblob(abs(random()) % 3000))"), "DELETE FROM t WHERE v != 'kept'").gives("")
	s.admin("POST /v1/tenants/first/fork", `{"name": "fork"}`).is(http.StatusCreated)
	for _, name := range []string{"first", "fork"} {
		if bytes.Contains(export(name), []byte(secret)) {
			s.t.Errorf("the export of %s has deleted rows", name)
		}
	}

	s.sql(token, "CREATE VIRTUAL TABLE search USING fts5(v)", "INSERT INTO search VALUES ('kept'), ('"+secret+"')",
		fill("t", 300, "'"+secret+"'"), "ANALYZE", "DELETE FROM t WHERE v != 'kept'", "DELETE FROM search WHERE rowid = 2").gives("")
	s.send(s.AdminToken, "PUT /v1/templates/emptied", string(export("first")), "Content-Type", "application/vnd.sqlite3").is(http.StatusCreated)
	second := s.create("second", `{"template": "emptied"}`)
	s.sql(second, "PRAGMA integrity_check").gives("ok")
	s.sql(second, "SELECT v FROM t UNION ALL SELECT v FROM search('kept')").gives("kept kept")
	if bytes.Contains(export("second"), []byte(secret)) {
		s.t.Error("a tenant has its template's deleted rows")
	}
}

func TestOneWrongClockDestroysNoHistory(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const month = 30 * 24 * time.Hour
	plan := filepath.Join(t.TempDir(), "faults.json")
	s := startSite(t, devcluster.Config{Workers: 1, Coordinators: 1, Prepare: func(n *devcluster.Node) {
		if n.Role == "worker" { // which is the janitor too
			n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan)
		}
	}})
	token := s.create("books", "")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	var times []string
	for i, skew := range []time.Duration{0, -month, month} {
		s.ok(writeJSON(plan, fault.Plan{ClockSkew: skew}))
		if skew < 0 { // it starts with the wrong clock
			s.Role("worker")[0].Kill()
			s.ok(s.Restart(t.Context()))
		}
		for _, sql := range []string{"DELETE FROM t", fmt.Sprintf("INSERT INTO t VALUES (%d)", i)} {
			time.Sleep(100 * time.Millisecond)
			s.sql(token, sql).gives("")
			s.admin("POST /v1/tenants/books/sleep", "").is(http.StatusOK)
		}
		times = append(times, time.Now().Format(time.RFC3339Nano))
	}
	time.Sleep(6 * time.Second) // for a round of the janitor's
	for i, at := range times {
		name := fmt.Sprint("past-", i)
		s.admin("POST /v1/tenants/books/fork", fmt.Sprintf(`{"name": %q, "at_time": %q}`, name, at)).is(http.StatusCreated)
		s.sql(s.token(name, ""), "SELECT n FROM t").gives(fmt.Sprint(i))
	}
}
