package engine_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
)

const family = `
	CREATE TABLE parents(id INTEGER PRIMARY KEY AUTOINCREMENT, code TEXT UNIQUE ON CONFLICT IGNORE, name TEXT, twice AS (id * 2), CHECK ("parents"."id" > 0));
	CREATE INDEX by_name ON parents(name);
	CREATE TABLE children(parent REFERENCES parents ON DELETE CASCADE, other);
	CREATE TABLE log(what);
	CREATE VIEW names AS SELECT name FROM parents;
	INSERT INTO parents(id, code, name) VALUES (1, '7', 'a'), (2, '07', NULL), (9, '9', 'gone'); DELETE FROM parents WHERE id = 9;
	ALTER TABLE parents ADD rate DEFAULT 21;
	INSERT INTO children(rowid, parent, other) VALUES (10, 1, 1), (20, 2, 99);
	CREATE TRIGGER added AFTER INSERT ON parents BEGIN INSERT INTO log VALUES ('added'); END;
	CREATE TRIGGER removed AFTER DELETE ON PARENTS BEGIN INSERT INTO log VALUES ('removed'); END;
	ANALYZE;`

func TestAlterColumnChangesNothingElse(t *testing.T) {
	for _, begin := range []string{"SELECT 1", "BEGIN"} {
		s := newTenant(t, newEngine(t), family).stream().script(begin)
		s.want(`INSERT INTO log(rowid) VALUES (77)`, "")
		s.want(`ALTER TABLE Parents ALTER COLUMN "rate" TO "rate" text NOT NULL DEFAULT '9'`, "")
		s.want(`ALTER TABLE parents ALTER COLUMN id TO id integer NOT NULL`, "")
		s.want(`ALTER TABLE children ALTER COLUMN other TO more integer`, "")
		s.want(`SELECT changes(), total_changes(), last_insert_rowid()`, "1,1,77")

		s.want(`INSERT INTO parents(name) VALUES ('b')`, "")
		s.want(`SELECT id, twice, quote(rate) FROM parents INDEXED BY by_name ORDER BY id`, "1,2,'21';2,4,'21';10,20,'9'")
		s.want(`SELECT rowid, parent, more FROM children`, "10,1,1;20,2,99")
		s.want(`SELECT count(*), (SELECT stat FROM sqlite_stat1 WHERE idx = 'by_name') FROM names`, "3,2 1")
		s.want(`DELETE FROM parents WHERE id = 1`, "")
		s.want(`SELECT group_concat(what), (SELECT count(*) FROM children) FROM log`, "added,removed,1")
		s.want(`SELECT *, (SELECT count(*) FROM temp.sqlite_schema) FROM pragma_integrity_check`, "ok,0")
	}
}

func TestAlterColumnRefusesWhatTheRowsContradict(t *testing.T) {
	const state = `SELECT group_concat(sql) || (SELECT group_concat(quote(code)) FROM parents) || (SELECT count(*) FROM children) FROM sqlite_schema`
	s := newTenant(t, newEngine(t), family+`
		CREATE TABLE keys(k TEXT PRIMARY KEY); INSERT INTO keys VALUES (NULL);
		CREATE TABLE sums(n, digits); INSERT INTO sums VALUES (9007199254740993, '123456789012345678901');
		CREATE VIRTUAL TABLE search USING fts5(body)`).stream()
	before := s.run(state).String()
	for _, begin := range []string{"SELECT 1", "PRAGMA foreign_keys = off; BEGIN"} {
		s.script(begin)
		for change, want := range map[string]string{
			"parents ALTER COLUMN name TO name text NOT NULL ON CONFLICT REPLACE DEFAULT 'x'": "NOT NULL constraint failed: parents.name",
			"parents ALTER COLUMN name TO name CHECK (name != 'a')":                           "CHECK constraint failed",
			"parents ALTER COLUMN code TO code integer UNIQUE ON CONFLICT IGNORE":             "UNIQUE constraint failed",
			"parents ALTER COLUMN name TO name AS (id)":                                       "generated",
			"parents ALTER COLUMN twice TO twice integer":                                     "generated",
			"parents ALTER COLUMN name TO name text NOT":                                      "syntax error",
			"parents ALTER COLUMN absent TO absent":                                           "no such column",
			"children ALTER COLUMN other TO other REFERENCES parents(id)":                     "FOREIGN KEY constraint failed",
			"keys ALTER COLUMN k TO k integer":                                                "NOT NULL constraint failed",
			"sums ALTER COLUMN n TO n real":                                                   "9007199254740993 in sums.n would be rounded",
			"sums ALTER COLUMN digits TO digits integer":                                      "would be rounded",
			"absent ALTER COLUMN a TO a":                                                      "no such table",
			"names ALTER COLUMN name TO name":                                                 "no ordinary table",
			"search_content ALTER COLUMN c0 TO c0":                                            "no ordinary table",
			"sqlite_sequence ALTER COLUMN seq TO seq":                                         "no ordinary table",
		} {
			if failure := s.run("ALTER TABLE " + change).Error; failure == nil || !strings.Contains(failure.Message, want) {
				t.Errorf("%s gave %+v, want %q", change, failure, want)
			}
			s.want(state, before)
		}
	}
	s.want(`COMMIT`, "")
	s.want(`PRAGMA foreign_keys`, "0")
}

func TestAlterColumnIsPartOfItsTransaction(t *testing.T) {
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(k TEXT PRIMARY KEY, n TEXT) WITHOUT ROWID; INSERT INTO t VALUES ('a', '1')`)
	const change = `ALTER TABLE t ALTER COLUMN n TO n integer`
	s := tn.stream().script(`BEGIN;` + change)
	s.want(`SELECT quote(n) FROM t`, "1")
	tn.stream().want(`SELECT quote(n) FROM t`, "'1'")
	s.script(`ROLLBACK`).want(`SELECT quote(n) FROM t`, "'1'")

	reader := tn.stream()
	reader.readOnly = true
	reader.want(change, "SQLITE_READONLY")
	if described := s.send(object{"type": "describe", "sql": change})[0]; described.Error != nil || described.Response.Result.ReadOnly {
		t.Errorf("its description is %+v", described)
	}
}

func TestAlterColumnKeepsToTheTenantsLimits(t *testing.T) {
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(n); INSERT INTO t WITH RECURSIVE r(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM r LIMIT 200000) SELECT i FROM r`)
	tn.SetLimits(engine.Limits{SQLTime: 100 * time.Millisecond})
	tn.stream().want(`ALTER TABLE t ALTER COLUMN n TO n CHECK (length(hex(zeroblob(100000 + n))))`, "SQL_TIMEOUT")
	tn.stream().want(`SELECT max(rowid), (SELECT sql FROM sqlite_schema) FROM t`, "200000,CREATE TABLE t(n)")
}

func TestAlterColumnGivesAnUnusedTableNoCounter(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, n)`).stream()
	s.script(`ALTER TABLE t ALTER COLUMN n TO n TEXT`).want(`SELECT count(*) FROM sqlite_sequence`, "0")
}

func TestAColumnThatBecomesAutoincrementReusesNoID(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE other(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE t(id INTEGER PRIMARY KEY)`).stream()
	for _, ids := range [][2]string{{"7", "8"}, {"20", "21"}} { // the second finds the counter that the first left
		s.script(`INSERT INTO t VALUES (` + ids[0] + `); ALTER TABLE t ALTER COLUMN id TO id INTEGER PRIMARY KEY AUTOINCREMENT; DELETE FROM t`)
		s.want(`INSERT INTO t VALUES (NULL) RETURNING id`, ids[1])
		s.script(`ALTER TABLE t ALTER COLUMN id TO id INTEGER PRIMARY KEY`)
	}
}

func TestAlterColumnMovesNoRowToAnotherParent(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const child, parent = `entry ALTER COLUMN code TO code %s REFERENCES account`, `account ALTER COLUMN code TO code %s`
	for _, kind := range []string{"", "WITHOUT ROWID"} {
		for _, c := range []struct{ accounts, entry, change, to, want string }{
			{`('007'), ('7')`, `'007'`, child, "INT", "SQLITE_CONSTRAINT"},
			{`('1.10'), ('1.1')`, `'1.10'`, child, "REAL", "SQLITE_CONSTRAINT"},
			{`('7')`, `'007'`, child, "INT", "SQLITE_CONSTRAINT"}, // an orphan
			{`('a '), ('A')`, `'A '`, parent, "TEXT COLLATE rtrim", "SQLITE_CONSTRAINT"},
			{`('007'), ('7')`, `'7'`, child, "INT", ""},
			{`('007'), ('x')`, `'007'`, parent, "INT", ""},
		} {
			s := newTenant(t, e, `PRAGMA foreign_keys = off; CREATE TABLE account(code TEXT COLLATE nocase PRIMARY KEY)`+kind+`;
				CREATE TABLE entry(code TEXT PRIMARY KEY REFERENCES account)`+kind+`;
				INSERT INTO account VALUES `+c.accounts+`; INSERT INTO entry VALUES (`+c.entry+`); PRAGMA foreign_keys = on`).stream()
			s.want("ALTER TABLE "+fmt.Sprintf(c.change, c.to), c.want)
		}
	}
}

// libSQL's ALTER COLUMN changes a definition, and no row.
func TestAlterColumnChangesNoValueThatDoesNotFitItsDefinition(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, c := range []struct{ was, is, mend string }{
		{"amount varchar", "amount numeric", "ALTER TABLE t ALTER COLUMN amount TO amount text"},
		{"code varchar", "code integer", "UPDATE t SET code = code"},
		{"(rate * 2)", "(rate * 3)", "UPDATE t SET rate = rate"},
	} {
		content := newTenant(t, e, `CREATE TABLE t(amount varchar, code varchar, memo, rate, tax AS (rate * 2) STORED, kind AS (typeof(memo)), copy AS (kind) STORED);
			INSERT INTO t VALUES ('12345678901234567.89', '007', 1, 5)`).file(t)
		tn := newTenant(t, e, "SELECT 1")
		must(t, tn.Exclusive(t.Context(), func(w *pages.Writer) error {
			must(t, w.WriteAt(t.Context(), bytes.ReplaceAll(content, []byte(c.was), []byte(c.is)), 0))
			w.Commit()
			_, err := tn.commit(w)
			return err
		}))
		const change = `ALTER TABLE t ALTER COLUMN memo TO memo text NOT NULL`
		s := tn.stream()
		s.want(change, "SQLITE_CONSTRAINT")
		s.want(`ALTER TABLE t ALTER COLUMN amount TO amount numeric NOT NULL`, "SQLITE_CONSTRAINT")
		s.want(`SELECT amount, code, tax FROM t`, "12345678901234567.89,007,10")
		s.script(c.mend+";"+change).want(`SELECT amount, copy FROM t`, "12345678901234567.89,text")
	}
}
