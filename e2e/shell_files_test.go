package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
)

const awkwardTables = `
CREATE TABLE child(parent REFERENCES "my parent"(id), twice AS (parent * 2));
CREATE TABLE "my parent"(id INTEGER PRIMARY KEY AUTOINCREMENT, "va""lue");
INSERT INTO "my parent"("va""lue") VALUES (NULL), (''), ('it''s'||char(10)||'.quit'), ('a'||char(13, 10, 0)||'b'), (x''), (x'00ff'),
	(0.1 + 0.2), (2.0), (1e300), (-1e999), (5e-324), (-9223372036854775808), ('last');
DELETE FROM "my parent" WHERE id = 13;
INSERT INTO child(rowid, parent) VALUES (7, 1);
CREATE TABLE keyed(a, b, PRIMARY KEY(b, a)) WITHOUT ROWID;
INSERT INTO keyed VALUES (1, 2);
CREATE TABLE notes(rowid TEXT PRIMARY KEY, body);
INSERT INTO notes(oid, rowid, body) VALUES (5, 'x', 'paid in cash');
CREATE VIRTUAL TABLE search USING fts5(body, content=notes, content_rowid=oid);
INSERT INTO search(search) VALUES ('rebuild');
CREATE TABLE large AS SELECT value, printf('%.1000c', 'x') AS filler FROM generate_series(1, 3000);
CREATE INDEX by_value ON large(value) -- a comment
;
CREATE VIEW parents AS SELECT * FROM "my parent";
CREATE TRIGGER counts AFTER INSERT ON keyed BEGIN INSERT INTO child VALUES (1); END;`

const awkwardContent = `SELECT id, typeof("va""lue"), quote("va""lue"), hex("va""lue") FROM parents; SELECT rowid, * FROM child; SELECT * FROM keyed;
SELECT oid, * FROM notes; SELECT rowid, body FROM search('cash'); SELECT count(*), sum(rowid = value) FROM large; SELECT * FROM sqlite_sequence;
SELECT type, name FROM sqlite_schema ORDER BY name; PRAGMA integrity_check`

func TestTheShellsDumpLoadsAsItWas(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	term, file := s.operator(), filepath.Join(t.TempDir(), "acme.sql")
	term.Prints("", "tenant create acme")
	term.Prints("", "tenant create loaded")
	term.With(awkwardTables).Prints("", "shell acme")
	want := term.Prints(`5\|paid in cash`, "shell acme", awkwardContent)
	term.Prints("", "tenant limits acme --result 1MiB")
	dump := term.Prints(`(?s)^PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n.*\nCOMMIT;\n$`, "shell acme .dump")
	s.must(os.WriteFile(file, []byte(dump), 0o600))
	term.With(dump).Prints("", "shell loaded")
	term.Prints("", "tenant import imported", file)
	for _, tenant := range []string{"loaded", "imported"} {
		if got := term.Prints("", "shell "+tenant, awkwardContent); got != want {
			t.Errorf("%s has\n%s\nwant\n%s", tenant, got, want)
		}
	}

	if one := term.Prints(`CREATE VIRTUAL(?s).*search_data`, "shell acme", ".dump SEARCH"); strings.Contains(one, "large") {
		t.Errorf("the dump of one table is\n%.500s", one)
	}
	term.Fails("no table", "shell acme", ".dump absent")
	term.With("BEGIN;\nINSERT INTO keyed VALUES (3, 4);\n.dump keyed\nROLLBACK;\n").Prints(`VALUES\(3,4\)`, "shell acme")
	term.Prints("", "shell acme", "INSERT INTO keyed VALUES (CAST(x'ff' AS TEXT), 0)")
	term.Fails("keyed.*UTF-8", "shell acme .dump")
}

func TestTheShellImportsAllOfACSVFileOrNothing(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	term, file := s.operator(), filepath.Join(t.TempDir(), "my file.csv")
	command := func(table, content string) string {
		s.must(os.WriteFile(file, []byte(content), 0o600))
		return `.import "` + file + `" ` + table + "\n"
	}
	term.Prints("", "tenant create acme")
	term.Prints("", "shell acme", "CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT UNIQUE, cents INTEGER) STRICT")
	term.Prints("", "shell acme", command("t", "\ufeffcents,name\r\n5,\"Müller, \"\"A\"\"\r\nB\"\r\n\r\n,\"\"\r\n-7,007"))
	const rows = "id,name,cents\n1,\"Müller, \"\"A\"\"\r\nB\",5\n2,\"\",\n3,007,-7\n"
	term.Prints("^"+rows+"$", "shell acme --mode raw-csv", "SELECT * FROM t")
	term.Prints("", "shell acme", command("made", rows))
	term.Prints("^"+rows+"$", "shell acme --mode raw-csv", "SELECT * FROM made")
	term.Prints("^é\n$", "shell acme", "BEGIN;\n"+command("wide", "\xff\xfea\x00\n\x00\xe9\x00")+"SELECT a FROM wide;\nROLLBACK;")

	const cutUTF16 = "\xff\xfen\x00a\x00m\x00e\x00\n\x001\x002"
	many := "name,cents\n" + strings.Repeat(",1\n", 1200)
	for content, complaint := range map[string]string{
		many + "007,1\n":           "line 1202 .*UNIQUE",
		many + "a\n":               "line 1202 .*1 fields",
		many + "\"a,1\n":           "line 1202 .*quote",
		many + "caf\xe9,1":         "line 1202 .*not UTF-8",
		cutUTF16:                   "line 2 .*damaged",
		"name;cents\na;1\n":        "line 1 .*semicolons",
		"name;cents, net\na;1,5\n": "line 1 .*semicolons",
		"name,NAME\na,b\n":         "same name",
		"city\na\n":                "no column named city",
		"":                         "empty",
	} {
		term.Fails("nothing was imported.*"+complaint, "shell acme", command("t", content))
	}
	term.Fails("line 3 ", "shell acme", command("unmade", "a\n1\n2,3\n"))
	term.With("BEGIN;\n"+command("t", many)+"SELECT count(*) FROM t;\nROLLBACK;\n").Prints("^1203\n$", "shell acme")
	term.Prints("^3\nmade\nt\n$", "shell acme", "SELECT count(*) FROM t;\n.tables")
}

func TestTheShellImportsJustTheFileAndTheTableThatWereNamed(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	term, dir := s.operator(), t.TempDir()
	for name, row := range map[string]string{"a b.csv": "1", "a  b.csv": "2", "a --b.csv": "3"} {
		s.must(os.WriteFile(filepath.Join(dir, name), []byte("n\n"+row+"\n"), 0o600))
	}
	term.Prints("", "tenant create acme")
	term.With(`.import "`+dir+`/a  b.csv" t -- a "comment"`+"\n.import '"+dir+"/a --b.csv' /* another */ t;\nSELECT n FROM t;").Prints("^2\n3\n$", "shell acme")
	term.Fails("without a database", "shell acme", `.import "`+dir+`/a b.csv" main.t`)

	term.Prints("", "tenant create d1")
	dump := "PRAGMA defer_foreign_keys=TRUE;\nCREATE TABLE p(id INTEGER PRIMARY KEY);\nCREATE TABLE c(n REFERENCES p);\n" + strings.Repeat(`INSERT INTO "c" VALUES(NULL);`+"\n", 600)
	term.With(dump+"-- end of dump\n"+`.import "`+dir+`/a b.csv" c`+"\n").Fails("FOREIGN KEY", "shell d1")
	term.Prints("^600,0\n$", "shell d1", "SELECT count(*) || ',' || count(n) FROM c")
}
