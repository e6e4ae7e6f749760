package engine_test

import "testing"

// Some release of SQLite got each of these wrong.
func TestBugsOfSQLiteAreMended(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for name, c := range map[string]struct{ setUp, query, want string }{
		"an upsert whose trigger deletes the row": {
			`CREATE TABLE job(state, ref UNIQUE);
			CREATE TRIGGER finish BEFORE UPDATE ON job WHEN new.state = 'done' BEGIN DELETE FROM job WHERE rowid = old.rowid; END;
			INSERT INTO job VALUES ('new', 'a'), ('new', 'b'), ('new', 'c');
			INSERT INTO job VALUES ('done', 'b'), ('new', 'd'), ('new', 'e') ON CONFLICT(ref) DO UPDATE SET state = excluded.state`,
			`PRAGMA integrity_check`, "ok",
		},
		"the affinity of an upsert's values": {
			`CREATE TABLE t(id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 50);
			INSERT INTO t VALUES (1, '7') ON CONFLICT DO UPDATE SET n = max(n, excluded.n)`,
			`SELECT n FROM t`, "50",
		},
		"a trigger that reads a generated column": {
			`CREATE TABLE t(a, b, total AS (a + b)); CREATE TABLE seen(total); INSERT INTO t VALUES (1, 2);
			CREATE TRIGGER guard BEFORE UPDATE ON t BEGIN INSERT INTO seen VALUES (new.total); END; UPDATE t SET a = 5`,
			`SELECT total FROM seen`, "7",
		},
		"a range of a regular expression with no end": {`SELECT 1`, `SELECT 'aaa' REGEXP '^a{2,}$', 'a' REGEXP '^a{2,}$'`, "1,0"},
		"the maximum of a sorted CTE that is used twice": {
			`CREATE TABLE spend(who TEXT, cents INT); INSERT INTO spend VALUES ('x', 2), ('y', 30), ('z', 11)`,
			`WITH s AS (SELECT DISTINCT who, cents FROM spend ORDER BY cents) SELECT who FROM s WHERE cents = (SELECT max(cents) FROM s) ORDER BY who`, "y",
		},
		"math functions": {
			`SELECT 1`, `SELECT ceil(pow(100, 1.5)), floor(log10(1e15)), pow(1.05, 12), exp(709.7) < 9e999, round(ln(5e-324)), sin(1e22), tan(1), acos(2)`,
			"float:1000,float:15,float:1.79585632602213,1,float:-744,float:-0.8522008497671888,float:1.5574077246549023,NULL",
		},
		"an OR on the left of a RIGHT JOIN": {
			`CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (7, 4), (8, 6)`,
			`SELECT b.n FROM t a JOIN t b ON b.id = a.id RIGHT JOIN t c ON c.n = b.n WHERE unlikely(b.n = 9) OR unlikely(b.n IS NULL) ORDER BY b.n`, "",
		},
		"minus zero": {
			`CREATE TABLE t(cents INTEGER, rate REAL) STRICT; INSERT INTO t VALUES (-0.0, -0.0), ('-0.00', '-0.00')`,
			`SELECT DISTINCT quote(cents), quote(rate) FROM t`, "0,0.0",
		},
		"the minimum over an IN": {
			`CREATE TABLE bill(firm INT, state TEXT, due INT); CREATE INDEX by_state ON bill(firm, state, due);
			INSERT INTO bill VALUES (7, 'late', 30), (7, 'sent', NULL), (7, 'sent', 10), (8, 'late', NULL), (8, 'paid', 5), (9, 'late', 20); ANALYZE`,
			`SELECT min(due) FROM bill WHERE firm = 7 AND state IN ('late', 'sent')`, "10",
		},
		"windows that begin after their row": {
			`CREATE TABLE t(n); INSERT INTO t VALUES (1), (2), (4), (8)`,
			`SELECT sum(n) FILTER (WHERE n > 1) OVER w, sum(n) FILTER (WHERE n > 2) OVER w FROM t
			WINDOW w AS (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)`, "14,12;12,12;8,8;NULL,NULL",
		},
	} {
		t.Run(name, func(t *testing.T) { newTenant(t, e, c.setUp).stream().want(c.query, c.want) })
	}
}

func TestFailedStatementKeepsNoRow(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE price(cents INTEGER) STRICT; INSERT INTO price VALUES (100), (200), (301);
		CREATE TABLE inbox(doc); CREATE TABLE line(n); INSERT INTO inbox VALUES ('[4,5]'), ('broken')`).stream()
	s.want("BEGIN", "")
	s.want("UPDATE price SET cents = cents * 1.5", "SQLITE_CONSTRAINT")
	s.want("INSERT INTO line SELECT value FROM inbox, json_each(doc)", "SQLITE_ERROR")
	s.want("COMMIT", "")
	s.want("SELECT sum(cents), (SELECT count(*) FROM line) FROM price", "601,0")
}
