package engine_test

import (
	"strings"
	"testing"
)

func TestAlterColumnKeepsAFullTextIndexRightOrRefuses(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, c := range []struct {
		content, memo, typ string
		refused            bool
	}{
		{"t", "memo", "REAL", false},
		{"v", "memo", "REAL", false},
		{"t", "memo", "INTEGER NOT NULL", false},
		{"t", "memo || ' tag'", "REAL", true},
		{"''", "memo", "REAL", true},
		{"''", "memo", "TEXT", false},
	} {
		s := newTenant(t, e, `CREATE TABLE t(id INTEGER PRIMARY KEY, memo, n INTEGER); CREATE VIEW v AS SELECT * FROM t;
			CREATE VIRTUAL TABLE s USING fts5(memo, n, content = `+c.content+`, content_rowid = id);
			CREATE TRIGGER i AFTER INSERT ON t BEGIN INSERT INTO s(rowid, memo, n) VALUES (new.id, new.`+c.memo+`, new.n); END;
			CREATE TRIGGER d AFTER DELETE ON t BEGIN INSERT INTO s(s, rowid, memo, n) VALUES ('delete', old.id, old.`+c.memo+`, old.n); END;
			INSERT INTO t VALUES (1, 'rent', 100), (2, 'fuel', 250)`).stream()
		alter := "ALTER TABLE t ALTER COLUMN n TO n " + c.typ
		s.run("BEGIN")
		if got := s.send(execute(alter))[0].String(); strings.Contains(got, "SQLITE_ERROR") != c.refused {
			t.Errorf("%+v: got %s", c, got)
		}
		s.want("SELECT rowid FROM s('100')", "1")
		s.script("DELETE FROM t; COMMIT;" + alter)
		s.want("SELECT count(*) FROM s('100 OR 0 OR tag')", "0")
	}
}

func TestJudgingATriggersQuotesChangesNeitherItsNamesNorTheCountOfChanges(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE entry(debit, credit); CREATE TABLE touched(account);
		CREATE TRIGGER g AFTER INSERT ON entry BEGIN
			INSERT INTO touched SELECT "debit" FROM (SELECT max(1, new."credit"), new."debit", 'debit' UNION SELECT 1, new."credit", 'credit') WHERE "debit" NOT NULL;
		END`).stream()
	s.script(`INSERT INTO entry VALUES (1, 2); CREATE TRIGGER h AFTER DELETE ON entry BEGIN DELETE FROM "touched"; END`)
	s.want("SELECT changes(), sum(account) FROM touched", "1,3")
}

func TestAQuotedRowIDInANewGeneratedColumnIsNoText(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), "CREATE TABLE t AS SELECT 7 AS oid").stream()
	if got := s.send(execute(`ALTER TABLE t ADD g AS ("rowid")`))[0].String(); !strings.Contains(got, "SQLITE_ERROR") {
		t.Errorf("got %q", got)
	}
	s.script(`ALTER TABLE t ADD h AS ("oid")`)
	s.want("SELECT h FROM t", "7")
}

func TestAlterColumnFindsAFullTextIndexBehindViews(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for content, word := range map[string]string{"v": "42", "''": "0042"} {
		s := newTenant(t, e, `CREATE TABLE n(id INTEGER PRIMARY KEY, ref TEXT); CREATE VIEW live AS SELECT * FROM n; CREATE VIEW v AS SELECT id, ref AS body FROM live;
			CREATE VIRTUAL TABLE s USING fts5(body, content_rowid = id, content = `+content+`);
			CREATE TRIGGER i AFTER INSERT ON n BEGIN INSERT INTO s(rowid, body) SELECT * FROM v WHERE id = new.id; END; INSERT INTO n VALUES (1, '0042')`).stream()
		s.send(execute("ALTER TABLE n ALTER COLUMN ref TO ref INTEGER"))
		s.want("SELECT ref FROM s('"+word+"') JOIN n ON id = s.rowid", word)
	}
}

func TestATriggersResultLendsItsNameToNoOtherWordOfItsSelect(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), "CREATE TABLE entry(debit); CREATE TABLE large(amount)").stream()
	const create = `CREATE TRIGGER g AFTER INSERT ON entry BEGIN INSERT INTO large SELECT new."debit" WHERE "debit" > 100; END`
	if got := s.send(execute(create))[0].String(); !strings.Contains(got, "SQLITE_ERROR") {
		t.Errorf("got %q", got)
	}
}

func TestAlterColumnFindsAFullTextIndexBehindAStar(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE n(id INTEGER PRIMARY KEY, ref TEXT); CREATE VIEW v(id, body) AS SELECT * FROM n; INSERT INTO n VALUES (1, '0042');
		CREATE VIRTUAL TABLE s USING fts5(body, content_rowid = id, content = v); INSERT INTO s(s) VALUES ('rebuild')`).stream()
	s.script("ALTER TABLE n ALTER COLUMN ref TO ref INTEGER")
	s.want("SELECT rowid FROM s('42')", "1")
}

func TestAlterColumnFindsAFullTextIndexBehindAChainOfTriggers(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE n(id INTEGER PRIMARY KEY, ref TEXT, qty INTEGER); CREATE VIRTUAL TABLE s USING fts5(body, content = '');
		CREATE VIEW feed(k, body) AS SELECT 0, 0; CREATE TABLE queue(k, body); CREATE TABLE counts(k);
		CREATE TRIGGER q AFTER INSERT ON queue BEGIN INSERT INTO s(rowid, body) VALUES (new.k, new.body); DELETE FROM queue; END;
		CREATE TRIGGER f INSTEAD OF INSERT ON feed BEGIN INSERT INTO queue VALUES (new.k, new.body); END;
		CREATE TRIGGER i AFTER INSERT ON n BEGIN INSERT INTO feed VALUES (new.id, new.ref); END;
		CREATE TRIGGER c AFTER INSERT ON n BEGIN INSERT INTO counts VALUES (new.qty); END;
		INSERT INTO n VALUES (1, '0042', 2)`).stream()
	if got := s.send(execute("ALTER TABLE n ALTER COLUMN ref TO ref INTEGER"))[0].String(); !strings.Contains(got, "SQLITE_ERROR") {
		t.Errorf("got %s", got)
	}
	s.script("ALTER TABLE n ALTER COLUMN qty TO qty REAL")
	s.want("SELECT ref FROM s('0042') JOIN n ON id = s.rowid", "0042")
}

func TestAlterColumnFollowsOnlyTheTriggersThatCanGiveAnIndexItsValues(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		write, indexed string
		refused        bool
	}{
		{"UPDATE c SET balance = balance + new.amount WHERE id = 1", "new.name", false},
		{"UPDATE c SET balance = (SELECT max(amount, id) FROM n WHERE c.id = 1), note = 1", "new.name", false},
		{"SELECT RAISE(ABORT, 'too much') FROM c WHERE name = new.amount", "new.name", false},
		{"UPDATE c SET balance = 1 IS DISTINCT FROM 2, name = new.amount", "new.name", true},
		{`UPDATE OR IGNORE "C" SET (note, [Name]) = (1, new.amount)`, "new.name", true},
		{"UPDATE c SET balance = new.amount", "(SELECT owed FROM v)", true},
		{"UPDATE c SET note = new.amount", "new.name", false},
		{"UPDATE g SET a = new.amount", "new.name", true},
		{"INSERT INTO audit VALUES (new.amount)", "new.name); INSERT INTO audit VALUES (new.name", false},
		{"INSERT INTO audit VALUES (new.amount)", "new.name); INSERT INTO audit VALUES (1); INSERT INTO s(body) VALUES ((SELECT max(it) FROM audit)", true},
		{"REPLACE INTO c(id, name) VALUES (1, new.amount)", "new.name", true},
	} {
		s := newTenant(t, newEngine(t), `CREATE TABLE c(id INTEGER PRIMARY KEY, name, balance, note); CREATE TABLE n(amount INTEGER); CREATE TABLE g(a, b AS (a)); CREATE TABLE audit(it);
			CREATE VIEW v AS SELECT balance AS owed FROM c; CREATE VIRTUAL TABLE s USING fts5(body, content = '');
			CREATE TRIGGER ci AFTER INSERT ON c BEGIN INSERT INTO s(rowid, body) VALUES (new.id, new.name); END;
			CREATE TRIGGER cu AFTER UPDATE ON c BEGIN INSERT INTO s(body) VALUES (`+c.indexed+`); END;
			CREATE TRIGGER gu AFTER UPDATE ON g BEGIN INSERT INTO s(body) VALUES (new.b); END;
			CREATE TRIGGER ni AFTER INSERT ON n BEGIN `+c.write+`; END; INSERT INTO c(name) VALUES ('Ann'); INSERT INTO n VALUES (20)`).stream()
		if got := s.send(execute("ALTER TABLE n ALTER COLUMN amount TO amount REAL"))[0].String(); strings.Contains(got, "SQLITE_ERROR") != c.refused {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAStarInExistsPutsNoColumnInAFullTextIndex(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE n(id INTEGER PRIMARY KEY, memo TEXT, qty INTEGER); CREATE TABLE hidden(id);
		CREATE VIRTUAL TABLE s USING fts5(memo, content = '');
		CREATE TRIGGER i AFTER INSERT ON n WHEN NOT EXISTS (SELECT * FROM hidden WHERE id = new.id) BEGIN INSERT INTO s(rowid, memo) VALUES (new.id, new.memo); END;
		INSERT INTO n VALUES (1, 'desk', 2)`).stream()
	s.script("ALTER TABLE n ALTER COLUMN qty TO qty REAL")
	s.want("SELECT typeof(qty) FROM s('desk') JOIN n ON id = s.rowid", "real")
}

func TestAlterColumnFindsAFullTextIndexBehindAQueue(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE VIRTUAL TABLE s USING fts5(body, content = ''); CREATE TABLE n(id INTEGER PRIMARY KEY, ref TEXT);
		CREATE TABLE queue(id, body); CREATE TABLE flushes(done); INSERT INTO flushes VALUES (0);
		CREATE TRIGGER flush AFTER UPDATE ON flushes BEGIN INSERT INTO s(rowid, body) SELECT id, body FROM queue; DELETE FROM queue; END;
		CREATE TRIGGER ni AFTER INSERT ON n BEGIN INSERT INTO queue VALUES (new.id, new.ref); UPDATE flushes SET done = done + 1; END;
		INSERT INTO n VALUES (1, '0042')`).stream()
	if got := s.send(execute("ALTER TABLE n ALTER COLUMN ref TO ref INTEGER"))[0].String(); !strings.Contains(got, "SQLITE_ERROR") {
		t.Errorf("got %s", got)
	}
	s.want("SELECT ref FROM s('0042') JOIN n ON id = s.rowid", "0042")
}
