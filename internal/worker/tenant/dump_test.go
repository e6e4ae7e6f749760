package tenant

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"paddock/internal/base/call"
)

func TestNoClientLoadsADumpIntoATenantThatHasTakenMigrations(t *testing.T) {
	const (
		off, begin = "-- by sqlite3\nPRAGMA foreign_keys=OFF;", "BEGIN TRANSACTION;"
		table, row = `CREATE TABLE IF NOT EXISTS "t"(n);`, `INSERT INTO "t" VALUES(5);`
	)
	f := newFleet(t, 3, Config{})
	f.create("a")
	script := func(sql string) bool {
		body := fmt.Sprintf(`{"requests":[{"type":"sequence","sql":%q},{"type":"close"}]}`, sql+"PRAGMA foreign_keys=ON")
		return !bytes.Contains(must(f.send(request("a", call.PipelineV2, body))).Body, []byte(`"error"`))
	}
	if !script(off + begin + table + row + "COMMIT;") {
		t.Error("a tenant with no migration refused a dump")
	}
	f.plan(cents)
	const d1, virtual = "PRAGMA defer_foreign_keys=TRUE;", `PRAGMA writable_schema=ON;
		INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','r','r',0,'CREATE VIRTUAL TABLE r USING rtree(id,a,b)');`
	for _, dump := range []string{
		off + begin + table + row + "COMMIT;", d1 + table + `INSERT INTO "t" ("n") VALUES(5);`, off + begin + virtual + table + row + "COMMIT;",
		d1 + `CREATE TABLE s(id INTEGER PRIMARY KEY AUTOINCREMENT); DELETE FROM sqlite_sequence; ANALYZE sqlite_schema;` + table + row,
		d1 + `CREATE TABLE u("net (EUR)"); INSERT INTO "u" ("net (EUR)") VALUES(5);`,
	} {
		if script(dump) {
			t.Errorf("%s was loaded", dump)
		}
	}
	for _, dump := range [][]string{{off, begin, table, row, row, "COMMIT"}, {"PRAGMA defer_foreign_keys=TRUE;", table, row, row}} {
		baton := ""
		for _, sql := range dump { // by a client that ignores errors
			pinned := strings.TrimSuffix(pipeline(baton, false, sql), "}") + `,"pinned":true}`
			baton = parse(must(f.send(request("a", call.PipelineV2, pinned)))).Baton
		}
	}
	if script(d1) || script(begin) { // the openings of dumps whose statements come apart
		t.Error("a dump was let begin")
	}
	f.expect("a", "SELECT group_concat(n) FROM t", "500")

	for _, ordinary := range []string{
		table + row, begin + table + row + "COMMIT;", off + begin + row + "COMMIT;", off + begin + table + "COMMIT;" + row,
		off + begin + "CREATE TABLE new(n); INSERT INTO new SELECT n FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t;" + row + "COMMIT;",
	} {
		if !script(ordinary) {
			t.Errorf("%s was refused", ordinary)
		}
	}
}
