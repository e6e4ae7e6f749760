package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// libSQLFile returns the database that libSQL itself makes of a script.
func (s site) libSQLFile(script string) []byte {
	s.t.Helper()
	path := filepath.Join(s.t.TempDir(), "libsql.db")
	node := exec.Command("node", "-e", `const db = new (require("libsql"))(process.argv[1]); db.exec(process.argv[2]); db.close()`, "--", path, script)
	node.Dir = "../clients/js"
	if out, err := node.CombinedOutput(); err != nil {
		s.t.Fatalf("libSQL: %v: %s", err, out)
	}
	file, err := os.ReadFile(path)
	s.must(err)
	return file
}

func gzipped(content string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write([]byte(content)) // to memory
	_ = w.Close()
	return packed.String()
}

func TestFilesFromLibSQL(t *testing.T) {
	t.Parallel()
	needNode(t, "../clients/js")
	s := startSite(t, devcluster.Config{Coordinators: 1})
	export := func(s site, name string) []byte {
		return s.admin("GET /v1/tenants/"+name+"/export", "").is(http.StatusOK).body
	}

	s.run("floats are spelled as they were, wherever the content goes", func(s site) {
		const books = `CREATE TABLE payment(ref TEXT UNIQUE, doc TEXT); INSERT INTO payment VALUES (1700000000005000.0, json_array(1 / 7.0))`
		const found = "SELECT count(*) || ' ' || (1 / 7.0) FROM payment WHERE ref = 1700000000005000.0 AND doc = json_array(1 / 7.0)"
		const short, long = "1 0.142857142857143", "1 0.14285714285714285"
		s.sql(s.create("native", ""), strings.Split(books, ";")...).is(http.StatusOK)
		file := s.libSQLFile(books)
		s.importFile("old", file).is(http.StatusCreated)
		s.admin("PUT /v1/templates/old", string(file)).is(http.StatusCreated)
		s.create("instance", `{"template": "old"}`)
		s.sql(s.token("old", ""), "INSERT OR IGNORE INTO payment(ref) VALUES (1700000000005000.0)", "VACUUM", "SELECT count(*) FROM payment").gives("1")
		s.admin("POST /v1/tenants/old/fork", `{"name": "fork"}`).is(http.StatusCreated)
		s.admin("POST /v1/tenants/old/restore", `{"at_txid": 0}`).is(http.StatusOK)
		s.admin("POST /v1/tenants/old/sleep", "").is(http.StatusOK)

		// Each passes through an SQLite that spells floats the other way.
		path := filepath.Join(s.t.TempDir(), "export.db")
		s.must(os.WriteFile(path, export(s, "fork"), 0o600))
		s.plainSQLite(path, "VACUUM", "SELECT 1")
		again, err := os.ReadFile(path)
		s.must(err)
		s.importFile("again", again).is(http.StatusCreated)
		native := export(s, "native")
		copy(native[96:100], file[96:]) // the version of its last writer
		s.importFile("native-again", native).is(http.StatusCreated)
		s.importFile("told?float_digits=15", []byte(books+";")).is(http.StatusCreated)
		s.importFile("dump", []byte(books+";")).is(http.StatusCreated)

		for range 2 { // all have one schema, and so would share connections and statements
			for name, want := range map[string]string{
				"old": short, "instance": short, "fork": short, "again": short, "told": short, "native": long, "native-again": long, "dump": long,
			} {
				s.sql(s.token(name, ""), found).gives(want)
			}
		}
		s.importFile("sixteen?float_digits=16", file).refused(api.BadRequest)
	})
	s.run("indexes on what libSQL computes otherwise are rebuilt", func(s site) {
		const loans = `CREATE TABLE loan(x REAL); CREATE INDEX spelled ON loan(quote(x)); CREATE INDEX due ON loan(round(x * 7, 2));
			WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300) INSERT INTO loan SELECT i / 7000.0 FROM n`
		file := s.libSQLFile(loans)
		s.importFile("loans", file).is(http.StatusCreated)
		s.admin("PUT /v1/templates/loans", string(file)).is(http.StatusCreated)
		s.create("more-loans", `{"template": "loans"}`)
		for _, name := range []string{"loans", "more-loans"} {
			s.sql(s.token(name, ""), "PRAGMA integrity_check").gives("ok")
		}
		file[4096+4]-- // the table's page loses a row, which only its indexes still have
		s.importFile("lossy", file).refused(api.BadDatabase)

		twins := s.libSQLFile(`CREATE TABLE t(x); CREATE UNIQUE INDEX once ON t(replace(quote(x), '0.14285714285714285', 'a'));
			INSERT INTO t VALUES (1 / 7.0), (X''); CREATE UNIQUE INDEX twice ON t(iif(length(quote(x)) < 20, 1, x))`)
		s.importFile("twins", twins).refused(api.BadDatabase).has("the index twice")
	})
	s.run("rows that ALTER COLUMN has left as they were are no damage", func(s site) {
		file := s.libSQLFile(`CREATE TABLE c(zip INTEGER, name TEXT, note); CREATE INDEX notes ON c(note); INSERT INTO c VALUES (1234, NULL, 'first'), (5, NULL, 'last');
			ALTER TABLE c ALTER COLUMN zip TO zip TEXT; ALTER TABLE c ALTER COLUMN name TO name TEXT NOT NULL`)
		s.importFile("altered", file).is(http.StatusCreated)
		s.sql(s.token("altered", ""), "SELECT count(*) FROM c WHERE zip = '1234'").gives("1")
		s.importFile("altered-and-damaged", bytes.Replace(file, []byte("last"), []byte("lost"), 1)).refused(api.BadDatabase).has("missing from index")
	})
	s.run("what Paddock lacks is named", func(s site) {
		const theirTokenizer = "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'ascii', 'theirs')"
		for i, c := range []struct {
			schema, says string
			allowed      bool
		}{
			{"CREATE TABLE t(a DEFAULT (theirs()))", "function theirs, used by the table", true},
			{"CREATE TABLE t(a, b); CREATE TRIGGER g AFTER UPDATE OF b ON t BEGIN SELECT theirs(); END", "function theirs, used by the trigger", true},
			{"CREATE VIEW v AS SELECT 1 AS a; CREATE TRIGGER g INSTEAD OF DELETE ON v BEGIN SELECT theirs(); END", "function theirs, used by the trigger", true},
			{"CREATE VIEW v AS SELECT vector('[1]')", "function vector, used by the view", true},
			{"CREATE VIEW v AS SELECT * FROM vector_top_k('i', '[1]', 1)", "function vector_top_k, used by the view", true},
			{"CREATE VIRTUAL TABLE t USING fts4(a)", "module fts4", true},
			{"CREATE TABLE t(a); PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a COLLATE theirs)'", "collation theirs", true},
			{"CREATE VIRTUAL TABLE t USING fts5(a, tokenize = ascii);" + theirTokenizer, "tokenizer theirs", true},
			{"CREATE VIRTUAL TABLE t USING fts5(a, tokenize = ascii); INSERT INTO t VALUES ('x');" + theirTokenizer, "tokenizer theirs", false},
			{"CREATE TABLE t(a CHECK (vector(a) NOT NULL))", "function vector, used by the table", false},
			{"CREATE TABLE t(e F32_BLOB(3)); CREATE INDEX i ON t(libsql_vector_idx(e))", "function libsql_vector_idx, used by the index", false},
			{"CREATE TABLE t(a) RANDOM ROWID", "RANDOM ROWID", false},
		} {
			file, name := s.libSQLFile(c.schema), fmt.Sprint("lacking-", i)
			s.importFile(name, file).refused(api.BadDatabase).has(c.says)
			if reply := s.importFile(name+"?allow_missing=true", file); c.allowed {
				reply.is(http.StatusCreated)
			} else {
				reply.refused(api.BadDatabase).has(c.says)
			}
		}
		s.importFile("broken-there-too", s.libSQLFile(`CREATE VIEW v AS SELECT * FROM gone; CREATE TABLE t(a);
			CREATE TRIGGER g AFTER DELETE ON t BEGIN INSERT INTO gone(a) VALUES (1); END`)).is(http.StatusCreated)
	})
}

func TestDumps(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}

	// All hold the same books, with the child before its parent. testdata/dumps/README.md says what wrote each.
	paths, err := filepath.Glob("testdata/dumps/*.sql")
	if err != nil || len(paths) == 0 {
		t.Fatal(paths, err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".sql")
		dump, err := os.ReadFile(path)
		s.must(err)
		if name == "d1" {
			cli.With(string(dump)).Fails("end of dump", "tenant import d1 -")
			dump = append(dump, "-- end of dump\n"...)
		}
		cli.With(gzipped(string(dump))).Prints("Created", "tenant import "+name+" -")
		s.create(name+"-shell", "")
		cli.With(string(dump)).Prints("^$", "shell "+name+"-shell")
		for _, token := range []string{s.token(name, ""), s.token(name+"-shell", "")} {
			s.sql(token, "SELECT group_concat(note) FROM entry JOIN person ON owner = person.id").gives("rent,tea")
			s.sql(token, "PRAGMA integrity_check").gives("ok")
			if name != "d1" { // which exports no virtual tables
				s.sql(token, "INSERT INTO words(rowid, note) VALUES (9, 'tea')", "SELECT group_concat(rowid) FROM words('tea')").gives("7,9")
				s.sql(token, "SELECT id FROM boxes WHERE low < 3").gives("4")
			}
		}
	}

	s.run("DB Browser's replaces the tables that it drops", func(s site) {
		const dump = `BEGIN TRANSACTION;
DROP TABLE IF EXISTS "a";
CREATE TABLE "a" ("z" REFERENCES "z"("id"));
DROP TABLE IF EXISTS "z";
CREATE TABLE "z" ("id" INTEGER PRIMARY KEY);
INSERT INTO "a" VALUES (1);
INSERT INTO "z" VALUES (1);
COMMIT;
`
		token := s.create("twice", "")
		cli.With(dump).Prints("^$", "shell twice")
		cli.With(dump).Prints("^$", "shell twice")
		s.sql(token, "SELECT count(*) FROM a").gives("1")
	})
	s.run("one with only some of an index's tables loads nothing", func(s site) {
		const dump = `BEGIN TRANSACTION; CREATE VIRTUAL TABLE w USING fts5(a); CREATE TABLE "w_content"(id INTEGER PRIMARY KEY, c0);
			INSERT INTO "w" VALUES ('tea'); INSERT INTO "w_content" VALUES (1, 'tea'); COMMIT;`
		token := s.create("some", "")
		cli.With(dump).Fails("no such table: w_config", "shell some")
		cli.With(dump).Fails("no such table: w_config", "tenant import some-more -")
		s.sql(token, "SELECT count(*) FROM sqlite_schema").gives("0")
	})
	s.run("an older Python's has its counters before their tables", func(s site) {
		cli.With(`BEGIN TRANSACTION; DELETE FROM "sqlite_sequence"; INSERT INTO "sqlite_sequence" VALUES('task',8);
			CREATE TABLE task(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO "task" VALUES(2); COMMIT;`).Prints("Created", "tenant import tasks -")
		s.sql(s.token("tasks", ""), "INSERT INTO task DEFAULT VALUES RETURNING id").gives("9")
	})
	s.run("one that isn't whole creates nothing", func(s site) {
		const start = "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCREATE TABLE t(n UNIQUE);\nINSERT INTO t VALUES(1);\n"
		const d1 = "PRAGMA defer_foreign_keys=TRUE;\nCREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT);\nCREATE TABLE b(n);\nINSERT INTO \"b\" VALUES(1);\n"
		packed := gzipped("CREATE TABLE t(n);\nINSERT INTO t VALUES(1);\n" + strings.Repeat("-- more\n", 100))
		for dump, says := range map[string]string{
			start:                                                "cut short",
			start[:25]:                                           "cut short",
			start + "INSERT INTO t VALUES(1);":                   "line 5: UNIQUE",
			start + "ROLLBACK; -- due to errors\n":               "couldn't read all",
			start + "ROLLBACK;\n":                                "ends with a ROLLBACK",
			start + "COMMIT;\n.read more.sql\n":                  "command of sqlite3",
			start + "COMMIT;\nDELETE FROM t":                     "semicolon",
			start + "COMMIT;\nATTACH 'x' AS x;":                  "not allowed",
			start + "CREATE VIEW v AS SELECT theirs();\nCOMMIT;": "function theirs",
			"CREATE TABLE t(a) RANDOM ROWID;":                    "RANDOM ROWID",
			d1:                                                   "cut short",
			packed[:len(packed)-4]:                               "unexpected EOF",
			packed[:len(packed)-8] + "checksum":                  "checksum",
		} {
			s.importFile("partial", []byte(dump)).refused(api.BadDatabase).has(says)
			s.admin("GET /v1/tenants/partial", "").refused(api.TenantNotFound)
		}
		token := s.create("cut-d1", "")
		cli.With(d1).Fails("cut short", "shell cut-d1")
		s.sql(token, "SELECT count(*) FROM sqlite_schema").gives("0")
		cli.With(d1+"DELETE FROM sqlite_sequence WHERE 0;\n").Prints("Created", "tenant import whole-d1 -")
	})
	s.run("a database may be gzipped too, and a template may be a dump", func(s site) {
		file := s.admin("GET /v1/tenants/d1/export", "").is(http.StatusOK).body
		s.admin("PUT /v1/tenants/packed", gzipped(string(file))).is(http.StatusCreated)
		s.sql(s.token("packed", ""), "SELECT count(*) FROM entry").gives("2")
		s.admin("PUT /v1/templates/typed", `CREATE TABLE t(a CHECK (a <> "none")); INSERT INTO t VALUES ("some");`).is(http.StatusCreated)
		s.sql(s.create("typed", `{"template": "typed"}`), "SELECT a FROM t").gives("some")
	})
	s.run("a template takes the options of an import", func(s site) {
		cli := cli.With("CREATE TABLE t(a DEFAULT (theirs()));")
		cli.Fails("--allow-missing", "template create lacking -")
		cli.Prints("Stored", "template create lacking - --allow-missing --float-digits 15")
		s.sql(s.create("lacking", `{"template": "lacking"}`), "SELECT (1 / 7.0) || ''").gives("0.142857142857143")
	})
	s.run("gzip doesn't hide that a piped file is in WAL mode", func(s site) {
		file := s.admin("GET /v1/tenants/d1/export", "").is(http.StatusOK).body
		file[18], file[19] = 2, 2
		cli.With(gzipped(string(file))).Fails("WAL mode.*--float-digits 17", "tenant import logged -")
	})
}
