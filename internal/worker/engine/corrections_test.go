package engine_test

import (
	"strconv"
	"strings"
	"testing"
)

// Some release of SQLite, or a mend of ours, got each of these wrong.
func TestBugsOfSQLiteAreMended(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	terms := "n + 1"
	for i := 2; i <= 131; i++ {
		terms += ", n + " + strconv.Itoa(i)
	}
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
		"an IN on a column of a FULL JOIN that is text on one side": {
			`CREATE TABLE a(c TEXT); CREATE TABLE b(c REAL); INSERT INTO a VALUES ('2'); INSERT INTO b VALUES (1)`,
			`WITH j AS MATERIALIZED (SELECT c FROM a FULL JOIN b USING (c)) SELECT
			(SELECT count(*) FROM a FULL JOIN b USING (c) WHERE c IN (1, 2, 3)), (SELECT count(*) FROM j WHERE c IN (1, 2, 3)),
			(SELECT count(*) FROM (SELECT c FROM j GROUP BY c HAVING c IN (1, 2, 3) OR count(*) > 5))`, "2,2,2",
		},
		"indexes on functions of JSON": {
			`CREATE TABLE t(doc, rate REAL, kept AS (json(doc)) STORED, same AS (doc), live AS (json(doc)), CHECK (json_quote(doc) != '[1]'));
			CREATE INDEX some ON t(doc) WHERE json_quote(doc) = '"[1]"';
			CREATE INDEX every ON t(json_array(rate, kept, same, live));
			INSERT INTO t VALUES (json('[1]'), json('[2]')), ('[3]', 4); UPDATE t SET doc = json('[1]') WHERE rate = 4`,
			`SELECT *, (SELECT count(*) FROM t INDEXED BY some WHERE json_quote(doc) = '"[1]"') FROM pragma_integrity_check`, "ok,2",
		},
		"a trigger still sees JSON as JSON": {
			`CREATE TABLE t(doc, first AS (json_array(doc))); CREATE TABLE seen(doc);
			CREATE TRIGGER audit AFTER INSERT ON t BEGIN INSERT INTO seen VALUES (json_array(new.doc)); END; INSERT INTO t VALUES (json('[1]'))`,
			`SELECT doc FROM seen`, "[[1]]",
		},
		"a table made from a compound of casts": {
			`CREATE TABLE t AS SELECT CAST(3 AS REAL) x, CAST(1 AS INT) y UNION ALL SELECT CAST(7 AS REAL), 2.0`,
			`SELECT x / 2, typeof(y), (SELECT group_concat(type, ' ') FROM pragma_table_info('t')) FROM t`, "float:1.5,integer,REAL NUM;float:3.5,integer,REAL NUM",
		},
		"a DISTINCT aggregate with a FILTER": {
			`CREATE TABLE t(firm, who, paid, note);
			WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 60) INSERT INTO t SELECT i % 2, 'x', i > 58, zeroblob(60) FROM n;
			CREATE INDEX by_who ON t(who, paid); CREATE INDEX by_firm ON t(firm, who, paid); ANALYZE`,
			`SELECT count(DISTINCT who) FILTER (WHERE paid) FROM t UNION ALL SELECT count(DISTINCT who) FILTER (WHERE paid) FROM t GROUP BY firm`, "1;1;1",
		},
		"a trigger's SELECT with an order and a limit": {
			`CREATE TABLE period(at, state); INSERT INTO period VALUES (1, 'open'), (2, 'closed'); CREATE TABLE t(n);
			CREATE TRIGGER guard BEFORE INSERT ON t BEGIN
				SELECT iif(state = 'closed', RAISE(IGNORE), 0) FROM period WHERE at <= new.n ORDER BY at DESC LIMIT 1;
			END; INSERT INTO t VALUES (1), (2)`,
			`SELECT n FROM t`, "1",
		},
		"the logarithm in a rank": {
			`CREATE VIRTUAL TABLE t USING fts5(word); INSERT INTO t VALUES ('a'), ('b'), ('c'), ('d'), ('e')`,
			`SELECT rank FROM t('a')`, "float:-1.0986122886681098",
		},
		"a column of a FULL JOIN, after an IN": {
			`CREATE TABLE a(c INT); CREATE TABLE b(c TEXT); INSERT INTO b VALUES ('1')`,
			`SELECT count(*) FROM a FULL JOIN b USING (c) WHERE c IN (1, 2, 3)`, "1",
		},
		"a column of a FULL JOIN, behind a LEFT JOIN": {
			`CREATE TABLE a(c TEXT); CREATE TABLE b(c); CREATE TABLE one(n); INSERT INTO b VALUES (1), (1.0); INSERT INTO one VALUES (1)`,
			`WITH j AS MATERIALIZED (SELECT c FROM a FULL JOIN b USING (c))
			SELECT count(*) FROM one LEFT JOIN (SELECT c COLLATE BINARY c FROM j) s ON 1 GROUP BY s.c HAVING s.c = '1'`, "2",
		},
		"a copy of a table with another primary key": {
			`CREATE TABLE old(a INT NOT NULL PRIMARY KEY) WITHOUT ROWID; INSERT INTO old VALUES (1);
			ALTER TABLE old ADD b INT NOT NULL DEFAULT 2; CREATE UNIQUE INDEX i ON old(b);
			CREATE TABLE new(a INT NOT NULL UNIQUE, b INT NOT NULL DEFAULT 2 PRIMARY KEY ON CONFLICT ABORT) WITHOUT ROWID; INSERT INTO new SELECT * FROM old`,
			`SELECT * FROM new, pragma_integrity_check WHERE a = 1`, "1,2,ok",
		},
		"an index on an expression in a table that refers to itself": {
			`CREATE TABLE account(id INTEGER PRIMARY KEY, parent INT REFERENCES account, name TEXT); CREATE INDEX by_name ON account(parent, lower(name));
			INSERT INTO account VALUES (1, 1, 'All'), (2, 1, 'Cash')`,
			`UPDATE account SET id = 1, parent = 1 WHERE id = 1 RETURNING name`, "All",
		},
		"an update by a partial index, of rows that a trigger changes": {
			`CREATE TABLE t(state INT, n INT, same INT); INSERT INTO t VALUES (1, 1, NULL), (1, 1, NULL); CREATE INDEX open ON t(n) WHERE state = 1;
			CREATE TRIGGER close AFTER UPDATE OF same ON t BEGIN UPDATE t SET state = 3, n = 3; END; UPDATE t SET same = (state = n) WHERE state = 1`,
			`SELECT same FROM t`, "1;1",
		},
		"a trigger that deletes a long key and then inserts": {
			`CREATE TABLE t(id PRIMARY KEY, doc, n) WITHOUT ROWID; CREATE TABLE other(doc); CREATE TABLE go(n);
			INSERT INTO t VALUES (1, zeroblob(3000), 5), (2, zeroblob(4000000), 5), (3, 1, 5), (4, zeroblob(900), 5), (5, zeroblob(900), 5);
			CREATE TRIGGER work AFTER INSERT ON go BEGIN
				DELETE FROM t WHERE id IN (0, 1) AND n = 5; INSERT INTO other VALUES (zeroblob(40000)); INSERT INTO t VALUES (8, 1, 1);
			END; INSERT INTO go VALUES (1)`,
			`SELECT sum(id), integrity_check FROM t, pragma_integrity_check`, "22,ok",
		},
		"rows in a DISTINCT or in an EXCEPT": {
			`CREATE TABLE t(who TEXT, role TEXT); CREATE INDEX by_who ON t(who); INSERT INTO t VALUES ('ann', 'x'), ('Ann', 'y');
			CREATE TABLE may(who TEXT COLLATE NOCASE, role TEXT); INSERT INTO may SELECT * FROM t`,
			`SELECT (SELECT count(*) FROM t WHERE (who, role) IN (SELECT DISTINCT who, role FROM may)),
			(SELECT count(*) FROM t WHERE (who, role) IN (SELECT who, role FROM t EXCEPT VALUES ('ann', 'z')))`, "2,2",
		},
		"a sorted UNION in a trigger": {
			`CREATE TABLE t(name); CREATE TABLE go(n);
			CREATE TRIGGER work AFTER INSERT ON go BEGIN INSERT INTO t SELECT 'a' UNION SELECT 'A' ORDER BY 1 COLLATE NOCASE; END; INSERT INTO go VALUES (1)`,
			`SELECT count(*) FROM t`, "2",
		},
		"a condition on an EXCEPT of two affinities": {
			`CREATE TABLE t(n INT); INSERT INTO t VALUES (4)`, `SELECT count(*) FROM (SELECT n FROM t EXCEPT SELECT 4) WHERE n = '4'`, "0",
		},
		"a condition on another column of such a compound still takes an index": {
			`CREATE TABLE t(account INT, cents INT); CREATE INDEX i ON t(account); INSERT INTO t VALUES (1, 5), (2, -9223372036854775808)`,
			`SELECT cents FROM (SELECT account, cents FROM t UNION SELECT account, -abs(cents) FROM t) WHERE account = 1`, "-5;5", // the other row would overflow
		},
		"a view's subquery beside an OR": {
			`CREATE TABLE t(id INT, n INT); CREATE INDEX by_id ON t(id); CREATE INDEX by_n ON t(n, id); CREATE TABLE tag(id INT, word TEXT);
			INSERT INTO t VALUES (7, 2); INSERT INTO tag VALUES (7, 'b'); CREATE VIEW v AS SELECT *, (SELECT word FROM tag WHERE tag.id = t.id) word FROM t`,
			`SELECT id FROM v WHERE (n = 1 OR id = 7) AND (word = 'b' OR word = 'c')`, "7",
		},
		"an aggregate of an indexed expression": {
			`CREATE TABLE t(firm INT, n, word TEXT); INSERT INTO t VALUES (1, '5', 'a'), (1, 5, 'A'); CREATE INDEX i ON t(firm, CAST(n AS INT), trim(word) COLLATE NOCASE)`,
			`SELECT sum(CAST(n AS INT) = '5'), count(DISTINCT trim(word) COLLATE NOCASE) FROM t INDEXED BY i GROUP BY firm`, "2,1",
		},
		"the first of an IN in another collation": {
			`CREATE TABLE t(word TEXT COLLATE NOCASE); CREATE INDEX i ON t(word); INSERT INTO t VALUES ('Ab'), ('ab'), ('AB')`,
			`SELECT word FROM t WHERE word IN ('ab', 'c') ORDER BY word COLLATE BINARY LIMIT 1`, "AB",
		},
		"an OFFSET past the end of a compound": {
			`CREATE TABLE t(n); CREATE TABLE none(n); INSERT INTO t VALUES (1), (1)`,
			`SELECT (SELECT DISTINCT n FROM t UNION ALL SELECT n FROM none LIMIT 1 OFFSET 1)`, "NULL",
		},
		"a window over groups of a constant": {
			`CREATE TABLE t(n); INSERT INTO t VALUES (3), (4)`, `SELECT 1 k, count(n) OVER () FROM t GROUP BY k`, "1,1",
		},
		"JSON from an aggregate, beside windows": {
			`CREATE TABLE t(firm, n); INSERT INTO t VALUES (1, 'a"b'), (2, 5)`,
			`SELECT json_array(JSON_GROUP_ARRAY(n)), json_quote(json_group_object('k', firm)), count(*) OVER (), rank() OVER (ORDER BY firm) FROM t GROUP BY firm`,
			`[["a\"b"]],{"k":1},2,1;[[5]],{"k":2},2,2`,
		},
		"the collation of a virtual column, inside a function of JSON": {
			`CREATE TABLE t(doc, email TEXT COLLATE NOCASE AS (json_extract(doc, '$.email'))); INSERT INTO t VALUES ('{"email":"a"}'), ('{"email":"A"}'), ('{"email":"B"}')`,
			`SELECT json_array(count(DISTINCT email), max(email)) FROM t`, `[2,"B"]`,
		},
		"JSON from a virtual column, through a view": {
			`CREATE TABLE t(n, list AS (json_array(n))); CREATE VIEW v AS SELECT * FROM t; INSERT INTO t VALUES (4)`, `SELECT json_array(list) FROM v`, "[[4]]",
		},
		"long chains of COLLATE": {
			`SELECT 1`, `SELECT 1 IN (0` + strings.Repeat(", 1"+strings.Repeat(" COLLATE RTRIM", 990), 70) + `)`, "1",
		},
		"the affinity of an outer subquery's column": {
			`CREATE TABLE t(n TEXT); INSERT INTO t VALUES (1)`,
			`SELECT count(*) FROM (SELECT n x FROM t) WHERE EXISTS (SELECT 1 FROM (SELECT x y) WHERE y = 1)`, "1",
		},
		"USING in a join of three tables in brackets": {
			`CREATE TABLE stock(id); CREATE TABLE shop(town); CREATE TABLE price(id); INSERT INTO price VALUES (2)`,
			`SELECT * FROM price p JOIN (stock JOIN shop RIGHT JOIN price USING (id)) USING (id)`, "2,NULL",
		},
		"RETURNING from a view": {
			`CREATE TABLE t(rate REAL, ref TEXT); CREATE VIEW v AS SELECT * FROM t; CREATE TRIGGER put INSTEAD OF INSERT ON v BEGIN SELECT 1; END`,
			`INSERT INTO v VALUES (3, 5) RETURNING rate / 2, typeof(ref)`, "float:1.5,text",
		},
		"RETURNING from a virtual table": {
			`CREATE VIRTUAL TABLE t USING fts5(word)`, `INSERT INTO t(rowid, word) VALUES (NULL, 'a'), (7, 'b'), (NULL, 'c') RETURNING rowid, word`, "1,a;7,b;8,c",
		},
		"a window that is based on a later one": {
			`SELECT 1`, `SELECT sum(column1) OVER a FROM (VALUES (1), (2)) WINDOW a AS (b), b AS (ORDER BY column1)`, "1;3",
		},
		"a window that is based on itself": {`SELECT 1`, `SELECT count(*) OVER a WINDOW a AS (a)`, "SQLITE_ERROR"},
		"tied rows in two windows of one order": {
			`CREATE TABLE t(id, due); INSERT INTO t VALUES (1, 5), (2, 5), (3, 5)`,
			`SELECT id = first FROM (SELECT id, row_number() OVER (ORDER BY due) n, rank() OVER (ORDER BY id DESC), first_value(id) OVER (ORDER BY due) first FROM t) WHERE n = 1`, "1",
		},
		"a sliding sum that a real number has left": {
			`CREATE TABLE t(n); INSERT INTO t VALUES (-3), (0.5), (9007199254740992), (1), (-4)`,
			`SELECT sum(n) OVER (ORDER BY rowid ROWS 1 PRECEDING) FROM t LIMIT 3, 2`, "9007199254740993;-3",
		},
		"broken escapes in JSONB": {
			`SELECT 1`, `SELECT json_valid(x'285c00', 8), json_valid(x'495c78415a', 8), json_valid(x'495c784142', 8), json_valid(jsonb('"\ud83d\ude00\\x"'), 8)`, "0,0,1,1",
		},
		"digits that were rounded twice": {`SELECT 1`, `SELECT printf('%.15g', 42.56944444444445)`, "42.5694444444444"},
		"an index on jsonb, after json_set": {
			`CREATE TABLE t(doc); CREATE INDEX i ON t(jsonb(doc)); INSERT INTO t VALUES (json_object('a', 'x', 'b', hex(zeroblob(60))));
			UPDATE t SET doc = json_set(doc, '$.a', 'y')`, `PRAGMA integrity_check`, "ok",
		},
		"modifiers of dates": {
			`SELECT 1`, `SELECT date('01:00+02:00', 'start of day'), date('2027-01-08', 'weekday 10e-1'), date('2027-01-08', 'weekday -1')`, "1999-12-31,2027-01-11,2027-01-04",
		},
		"lazy and stacked quantifiers": {
			`SELECT 1`, `SELECT 'aab' REGEXP '^a*?b$', 'b' REGEXP '^a+?b$', 'aab' REGEXP '^a{2}?b$', 'b' REGEXP '^a{2}?b$', 'b' REGEXP '^a+*b$'`, "1,0,1,0,1",
		},
		"a dash at the end of a class": {`SELECT 1`, `SELECT '-5' REGEXP '^[+-][0-9]$', '55' REGEXP '^[+-][0-9]$'`, "1,0"},
		"regexpi on escapes and ranges": {
			`SELECT 1`, `SELECT regexpi('\x41', 'A'), regexpi('[0-Z]', '_'), regexpi('[0-Z]', 'q'), regexpi('[A-F]', 'c'), regexp('[A-F]', 'c')`, "1,0,1,1,0",
		},
		"groups of very wide rows": {
			`CREATE TABLE t(n, odd); CREATE INDEX i ON t(` + terms + `, odd); INSERT INTO t VALUES (NULL, 0), (NULL, 1), (NULL, 0), (NULL, 1)`,
			`SELECT odd, count(coalesce(` + terms + `)), count(*) FROM t INDEXED BY i WHERE n + 1 IS NULL GROUP BY odd`, "0,0,2;1,0,2",
		},
		"json_each on the right of a RIGHT JOIN": {
			`CREATE TABLE none(n); CREATE TABLE one(n); INSERT INTO one VALUES (1); CREATE TABLE t(v, a, b, c, d, e); INSERT INTO t(d) VALUES (jsonb('["z"]'))`,
			`SELECT j.value FROM none RIGHT JOIN json_each((SELECT jsonb('["y"]'))) j ON 0 LEFT JOIN t ON t.v = j.value AND concat(a, b, c, d, e) RIGHT JOIN one ON 1`, "y",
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

func TestReplaceThatATriggerStopsLeavesKeysUnique(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE t(firm, id, ref UNIQUE, PRIMARY KEY (firm, id)) WITHOUT ROWID;
		CREATE TRIGGER keep BEFORE DELETE ON t BEGIN SELECT RAISE(IGNORE); END; INSERT INTO t VALUES (1, 1, 'a'), (2, 2, 'b')`).stream()
	s.want("PRAGMA recursive_triggers = ON", "")
	s.want("UPDATE OR REPLACE t SET ref = 'a' WHERE firm = 2", "SQLITE_CONSTRAINT")
	s.want("UPDATE OR REPLACE t SET ref = 'a' WHERE firm = 1", "")
	s.want("SELECT ref FROM t ORDER BY firm", "a;b")
}
