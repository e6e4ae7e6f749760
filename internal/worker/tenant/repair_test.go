package tenant

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/provision"
)

// createStale makes a tenant as another build left it: one whose sign() was abs(), and whose collation decimal was rtrim.
func (f *fleet) createStale(name, script string) {
	path := filepath.Join(f.TempDir(), "stale.db")
	db := must(sqlite3.Open("file:" + path + "?_pragma=synchronous(off)"))
	must(0, fts5.Register(db))
	must(0, db.Exec(script+`; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(replace(sql, 'abs(', 'sign('), 'rtrim', 'decimal')`))
	must(0, db.Close())
	cfg := f.workers[0].cfg
	unchecked := provision.New(cfg.Storage, cfg.Pages, f.TempDir(), func(context.Context, io.ReaderAt, int64) error { return nil })
	must(unchecked.FromFile(f.Context(), name, bytes.NewReader(must(os.ReadFile(path))), api.Import{MaxBytes: 1 << 30}, nil))
}

const staleIndexes = `
	CREATE TABLE t(n, twin AS (abs(n))); CREATE TABLE u(n); CREATE TABLE v(n, twin AS (abs(n)) UNIQUE);
	CREATE INDEX on_a_column ON t(twin); CREATE INDEX on_an_expression ON u(abs(n)); CREATE INDEX partial ON u(n) WHERE abs(n) > 0;
	INSERT INTO t VALUES (5), (-6); INSERT INTO u VALUES (5), (-6); INSERT INTO v VALUES (5), (-6)`

func TestStaleIndexesAreRebuiltOnceForEachCopy(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.createStale("a", staleIndexes)
	stale := uint64(f.head("a").TXID)
	f.admin("a", call.Fork, `{"name":"fork"}`)
	rebuilt := func(name string) {
		t.Helper()
		f.expect(name, "SELECT n FROM u WHERE sign(n) = -1", "-6")
		f.expect(name, "PRAGMA integrity_check", "ok")
	}
	rebuilt("a")
	version := f.sql("a", "PRAGMA schema_version") // which each rebuilding raises
	f.kill(0)
	rebuilt("a")
	f.expect("a", "PRAGMA schema_version", version)
	f.admin("a", call.Restore, fmt.Sprintf(`{"at_txid":%d}`, stale))
	rebuilt("a")
	f.expect("fork", "INSERT INTO t VALUES (7)", "") // a write comes first
	rebuilt("fork")
}

func TestStaleIndexesAreRebuiltBeforeAMigration(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.createStale("a", staleIndexes)
	f.plan(step("one", "DELETE FROM u WHERE sign(n) = -1"))
	f.expect("a", "SELECT count(*) FROM u NOT INDEXED", "1")
	f.expect("a", "PRAGMA integrity_check", "ok")
}

func TestSteadyIndexesCostNoCommit(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.createStale("a", "CREATE TABLE t(mail, gone); CREATE UNIQUE INDEX mails ON t(mail COLLATE nocase) WHERE gone IS NULL")
	before := uint64(f.head("a").TXID)
	f.expect("a", "SELECT count(*) FROM t", "0")
	if txid := f.admin("a", call.Show, "").TXID; txid != before {
		t.Errorf("txid %d became %d", before, txid)
	}
}

func TestAUniqueIndexThatNoLongerFitsLosesNoRowAndLetsNoneIn(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.createStale("a", "CREATE TABLE t(n); CREATE UNIQUE INDEX once ON t(abs(n)); INSERT INTO t VALUES (5), (6)")
	f.expect("a", "SELECT count(*) FROM t WHERE sign(n) = 1", "2")
	f.expect("a", "INSERT INTO t VALUES (7)", "CREATE UNIQUE INDEX once ON t(sign(n))")
	f.expect("a", "UPDATE t SET n = 7", `DROP TRIGGER "libsql_no_update_without_once"`)
	f.expect("a", "DELETE FROM t WHERE n = 5 RETURNING n", "5")
}

func TestAConstraintThatNoLongerFitsLeavesItsTenantToBeRepaired(t *testing.T) {
	f := newFleet(t, 3, Config{})
	for i, create := range []string{
		"CREATE TABLE t(n, twin AS (abs(n)) UNIQUE)",
		"CREATE TABLE t(twin AS (abs(n)) CONSTRAINT once UNIQUE ON CONFLICT REPLACE, n PRIMARY KEY, UNIQUE (twin, n))",
		`CREATE TABLE t(n, twin AS (abs(n)), UNIQUE ("TWIN" DESC), UNIQUE (twin COLLATE nocase), PRIMARY KEY (n), UNIQUE (n, twin)) WITHOUT ROWID`,
		"CREATE TABLE t(other INT AS (n + 1) STORED, n TEXT COLLATE rtrim PRIMARY KEY) STRICT, WITHOUT ROWID; CREATE INDEX i ON t(other)",
		"CREATE TABLE t(n TEXT COLLATE rtrim PRIMARY KEY)",
	} {
		name := fmt.Sprint("t", i)
		twins := "('4'), ('6')"
		if strings.Contains(create, "rtrim") {
			twins = "('5'), ('05')"
		}
		f.createStale(name, create+"; INSERT INTO t(n) VALUES ('10'), "+twins)
		f.expect(name, "SELECT 'sum ' || sum(n) FROM t", "sum 20")
		f.expect(name, "PRAGMA integrity_check", "ok")
		f.expect(name, "INSERT INTO t(n) VALUES (7)", "CREATE UNIQUE INDEX")
		f.expect(name, "DELETE FROM t WHERE n = '10' RETURNING n", "10")
		f.expect(name, "PRAGMA integrity_check", "ok")
	}
}

func TestEveryKindOfIndexThatIsWrongIsMended(t *testing.T) {
	f := newFleet(t, 3, Config{})
	for i, c := range []struct{ script, query, want string }{
		{"CREATE TABLE t(n TEXT COLLATE rtrim UNIQUE); INSERT INTO t VALUES (9), (10), (100)", "SELECT group_concat(n) FROM t WHERE n > '1'", "9,10,100"},
		{"CREATE TABLE t(n TEXT COLLATE rtrim PRIMARY KEY) WITHOUT ROWID; INSERT INTO t VALUES (9), (10), (100)", "SELECT group_concat(n) FROM t", "9,10,100"},
		{"CREATE TABLE libsql_reindexed(n); CREATE INDEX i ON libsql_reindexed(n) WHERE abs(n) > 0; INSERT INTO libsql_reindexed VALUES (5), (-6)",
			"SELECT sum(n) FROM libsql_reindexed INDEXED BY i WHERE sign(n) > 0", "5"},
	} {
		name := fmt.Sprint("t", i)
		f.createStale(name, c.script)
		f.expect(name, c.query, c.want)
		f.expect(name, "PRAGMA integrity_check", "ok")
	}
}

func TestADroppedParentKeySaysHowToRepairIt(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.createStale("a", "CREATE TABLE t(n, twin AS (abs(n)) UNIQUE); CREATE TABLE child(twin REFERENCES T(twin)); INSERT INTO t VALUES (5), (6)")
	repair := []string{"PRAGMA foreign_keys = OFF", `DROP TRIGGER "libsql_no_insert_without_t_twin_key"; DROP TRIGGER "libsql_no_update_without_t_twin_key"`,
		`CREATE UNIQUE INDEX "t_twin_key" ON "t"("twin" COLLATE "BINARY")`}
	for _, advice := range repair {
		f.expect("a", "DELETE FROM t WHERE n = 5", advice)
		f.expect("a", "INSERT INTO child VALUES (1)", advice)
	}
	f.plan(step("repair", repair[0]+"; BEGIN;"+repair[1]+"; DELETE FROM t WHERE n = 5;"+repair[2]+"; COMMIT"))
	f.expect("a", "INSERT INTO child VALUES (1) RETURNING 'stored'", "stored")
	f.expect("a", "DELETE FROM t", "FOREIGN KEY constraint failed")
}
