package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// fill returns a statement that inserts n rows into a table, with i counting from 1 in the values.
func fill(table string, n int, values string) string {
	return fmt.Sprintf("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO %s SELECT %s FROM n", n, table, values)
}

func TestBooksOpenWholeFromStorageAlone(t *testing.T) {
	devtest.Long(t)
	s := startSite(t, devcluster.Config{Coordinators: 1})

	// The blobs are mostly zeros, which take SQLite past the page that it skips at 1 GiB and cost the stores little.
	huge := s.create("huge", "")
	s.sql(huge, "CREATE TABLE scans(n, image)").gives("")
	for range 11 {
		s.sql(huge, fill("scans", 100, "i, zeroblob(1000000)")).gives("")
	}
	s.sql(huge, "INSERT INTO scans VALUES (0, 'the last')").gives("")

	shrunk := s.create("shrunk", "")
	s.sql(shrunk, "CREATE TABLE t(n, b)", "CREATE INDEX by_n ON t(n)", fill("t", 30_000, "i, randomblob(1000)")).gives("")
	s.admin("POST /v1/tenants/shrunk/sleep", "").is(http.StatusOK)
	s.sql(shrunk, "DELETE FROM t WHERE n % 10 > 0", "VACUUM").gives("")
	s.sql(shrunk, fill("t", 1000, "0, randomblob(1000)")).gives("") // into pages that the first checkpoint also has

	busy := s.create("busy", "")
	s.sql(busy, "CREATE TABLE t(n)", "CREATE INDEX by_n ON t(n)").gives("")
	s.commitEach("busy", 100_000, "INSERT INTO t VALUES (?)")

	for _, name := range []string{"huge", "shrunk", "busy"} {
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	if a, b, c := s.show("huge"), s.show("shrunk"), s.show("busy"); a.SizeBytes <= 1<<30 || b.SizeBytes > 5<<20 || c.TXID < 100_000 {
		t.Fatalf("the tenants aren't as meant: %+v, %+v, %+v", a, b, c)
	}
	s.emptyWorkers()

	for token, want := range map[string][2]string{
		huge:   {"SELECT count(*), sum(n), sum(length(image)) FROM scans", "1101 55550 1100000008"},
		shrunk: {"SELECT count(*), sum(n) FROM t", "4000 45015000"},
		busy:   {"SELECT count(DISTINCT n), sum(n) FROM t", "100000 4999950000"},
	} {
		s.sql(token, "PRAGMA integrity_check").gives("ok")
		s.sql(token, want[0]).gives(want[1])
	}
}

// commitEach runs a statement once for each number below n, as a commit of its own.
func (s site) commitEach(tenant string, n int, sql string) {
	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	s.ok(err)
	defer c.Close()
	const clients = 32
	db := c.Tenant(tenant)
	var all sync.WaitGroup
	for first := range clients {
		all.Go(func() {
			for i := first; i < n && !s.t.Failed(); i += clients {
				if _, err := db.Exec(s.t.Context(), sql, i); err != nil {
					s.t.Error(err)
				}
			}
		})
	}
	all.Wait()
}

func (s site) ok(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s site) emptyWorkers() {
	for _, worker := range s.Role("worker") {
		s.ok(worker.Wipe())
	}
	s.ok(s.Restart(s.t.Context()))
}

func TestDataInOutAndBack(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, WorkerArgs: []string{"--checkpoint-after=1s"}})
	s.run("import and export", importAndExport)
	s.run("damaged files", damagedFiles)
	s.run("fork and restore", forkAndRestore)
}

// awkward holds values that a careless copy would change.
const awkward = `CREATE TABLE t(id INTEGER PRIMARY KEY, v); CREATE INDEX by_v ON t(v);
	INSERT INTO t(v) VALUES (NULL), (-9223372036854775808), (0.1), (1e308), (''), (x''), ('Zoë 💷'), (CAST(x'61006280' AS TEXT)), (randomblob(200000));`

// plainSQLite runs a script on a file, and returns the first column of the query's rows.
func (s site) plainSQLite(path, script, query string) string {
	s.t.Helper()
	db, err := sqlite3.Open(path)
	s.ok(err)
	defer func() { s.ok(db.Close()) }()
	s.ok(db.Exec(script))
	stmt, _, err := db.Prepare(query)
	s.ok(err)
	var rows []string
	for stmt.Step() {
		rows = append(rows, stmt.ColumnText(0))
	}
	s.ok(stmt.Close())
	return strings.Join(rows, " ")
}

func (s site) importFile(name string, file []byte) siteReply {
	s.t.Helper()
	return s.send(s.AdminToken, "PUT /v1/tenants/"+name, string(file), "Content-Type", "application/vnd.sqlite3")
}

func importAndExport(s site) {
	const values = "SELECT typeof(v) || iif(typeof(v) = 'real', quote(v), hex(v)) FROM t WHERE id < 10 ORDER BY id"
	for name, pragmas := range map[string]string{
		"plain": "", "wal": "PRAGMA journal_mode=WAL;", "small-pages": "PRAGMA page_size=512;", "large-pages": "PRAGMA page_size=65536;",
		"auto-vacuum": "PRAGMA page_size=1024; PRAGMA auto_vacuum=FULL;", "incremental": "PRAGMA auto_vacuum=INCREMENTAL;",
	} {
		path := filepath.Join(s.t.TempDir(), name)
		want := s.plainSQLite(path, pragmas+awkward, values)
		file, err := os.ReadFile(path)
		s.ok(err)
		s.importFile(name, file).is(http.StatusCreated)

		token := s.token(name, "")
		s.sql(token, fill("t(v)", 3000, "randomblob(500)")).gives("")
		s.sql(token, "DELETE FROM t WHERE id > 20", "PRAGMA incremental_vacuum").is(http.StatusOK)
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		s.sql(token, "INSERT INTO t(v) VALUES ('not yet in any checkpoint')").gives("")

		s.ok(os.WriteFile(path, s.admin("GET /v1/tenants/"+name+"/export", "").is(http.StatusOK).body, 0o600))
		if got := s.plainSQLite(path, "", "SELECT * FROM pragma_integrity_check UNION ALL SELECT count(*) FROM t"); got != "ok 21" {
			s.t.Errorf("the export of %s: %s", name, got)
		}
		if s.plainSQLite(path, "", values) != want {
			s.t.Errorf("the values of %s changed", name)
		}
	}
}

func damagedFiles(s site) {
	path := filepath.Join(s.t.TempDir(), "sound")
	s.plainSQLite(path, awkward, "SELECT 1")
	sound, err := os.ReadFile(path)
	s.ok(err)
	for says, file := range map[string]string{
		"copy it again":   string(sound[:len(sound)/2]),
		"integrity_check": strings.Replace(string(sound), "Zoë", "Zoé", 1), // in the table, but not in its index
		"not a usable":    string(sound[:4096]) + strings.Repeat("x", len(sound)-4096),
		"line 1":          "CREATE TABEL t(n);",
	} {
		s.importFile("damaged", []byte(file)).is(http.StatusBadRequest).has(says)
		s.admin("GET /v1/tenants/damaged", "").refused(api.TenantNotFound)
	}
}

func forkAndRestore(s site) {
	const rows = "SELECT group_concat(n) FROM t"
	token := s.create("books", "")
	s.sql(token, "CREATE TABLE t(n)", "INSERT INTO t VALUES (1)").gives("")
	s.admin("POST /v1/tenants/books/sleep", "").is(http.StatusOK)
	second := s.sql(token, "INSERT INTO t VALUES (2)").gives("").header.Get("Paddock-Txid")
	s.sql(token, "CREATE TABLE bulk(b)", fill("bulk", 3000, "randomblob(1000)"), "INSERT INTO t VALUES (3)").gives("")
	third := time.Now().Format(time.RFC3339Nano)
	last := s.sql(token, "DROP TABLE t", "DROP TABLE bulk", "VACUUM").gives("").header.Get("Paddock-Txid")

	s.admin("POST /v1/tenants/books/fork", `{"name": "at-txid", "at_txid": `+second+`}`).is(http.StatusCreated)
	s.admin("POST /v1/tenants/books/fork", `{"name": "at-time", "at_time": "`+third+`"}`).is(http.StatusCreated)
	lastWrite, err := strconv.Atoi(last)
	s.must(err)
	kept := fmt.Sprintf("txid 0 to %d,", lastWrite+2) // each fork has left a receipt
	s.admin("POST /v1/tenants/books/fork", `{"name": "never", "at_txid": 99}`).refused(api.OutOfRange).has(kept)
	s.admin("POST /v1/tenants/books/restore", `{"at_time": "2001-01-01T00:00:00Z"}`).refused(api.OutOfRange)

	s.admin("POST /v1/tenants/books/restore", `{"at_time": "`+third+`"}`).is(http.StatusOK)
	s.sql(token, rows).gives("1,2,3")
	s.sql(token, "PRAGMA integrity_check").gives("ok")
	s.admin("POST /v1/tenants/books/restore", `{"at_txid": `+second+`}`).is(http.StatusOK)
	s.sql(token, "INSERT INTO t VALUES (4)", rows).gives("1,2,4")
	s.admin("POST /v1/tenants/books/fork", `{"name": "now"}`).is(http.StatusCreated)
	s.admin("POST /v1/tenants/books/restore", `{"at_txid": `+last+`}`).is(http.StatusOK)
	s.sql(token, "SELECT count(*) FROM sqlite_schema").gives("0")

	s.admin("DELETE /v1/tenants/books", "").is(http.StatusNoContent)
	for name, want := range map[string]string{"at-txid": "1,2", "at-time": "1,2,3", "now": "1,2,4"} {
		s.sql(s.token(name, ""), rows).gives(want)
	}
}

func TestExpiryAndDeletionFreeStorage(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.admin("PUT /v1/settings", `{"retention_s": 1}`).is(http.StatusOK)
	token := s.create("churn", "")
	s.sql(token, "CREATE TABLE t(b)", fill("t", 20, "randomblob(1000000)")).gives("")
	for range 4 {
		s.sql(token, "UPDATE t SET b = randomblob(1000000)").gives("")
	}
	s.sql(token, "CREATE TABLE tails AS SELECT rowid AS id, substr(b, -16) AS tail FROM t").gives("")
	const intact = "SELECT count(*) FROM t JOIN tails ON id = t.rowid AND tail = substr(b, -16)"
	s.admin("POST /v1/tenants/churn/fork", `{"name": "copy"}`).is(http.StatusCreated)
	s.admin("POST /v1/tenants/churn/sleep", "").is(http.StatusOK)

	s.awaitStoredFiles("one version of the tenant and its fork", 45e6)
	if state := s.show("churn").State; state != "cold" {
		t.Errorf("expiry left the tenant %s", state)
	}
	s.emptyWorkers()
	s.admin("POST /v1/tenants/churn/restore", `{"at_txid": 1}`).refused(api.OutOfRange)
	s.sql(token, intact).gives("20") // from what expiry has left, since the caches are empty
	s.confirmMigrations()            // since no worker can tell any more that storage is no old copy
	s.admin("DELETE /v1/tenants/churn", "").is(http.StatusNoContent)
	s.awaitStoredFiles("the fork", 25e6)
	s.emptyWorkers()
	s.sql(s.token("copy", ""), "SELECT count(DISTINCT b) FROM t").gives("20")
	s.sql(s.token("copy", ""), intact).gives("20")
}

// awaitStoredFiles waits until a store's files add up to less than limit.
func (s site) awaitStoredFiles(what string, limit int64) {
	s.t.Helper()
	for start := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		var total int64
		_ = filepath.WalkDir(filepath.Join(s.Role("store")[0].Dir, "packs"), func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if info, err := entry.Info(); err == nil && !entry.IsDir() {
				total += info.Sys().(*syscall.Stat_t).Blocks * 512 // deleted files leave holes
			}
			return nil
		})
		if 0 < total && total < limit {
			return
		}
		if time.Since(start) > time.Minute {
			s.t.Fatalf("a store holds %d bytes of files; want only %s", total, what)
		}
	}
}
