package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"paddock/internal/worker/engine/enginetest"
)

const firm = `/*first*/
	CREATE TABLE kinds(code TEXT PRIMARY KEY);
	CREATE TABLE people(id INTEGER PRIMARY KEY, name TEXT, kind DEFAULT 'a');
	CREATE TABLE bills(n INTEGER PRIMARY KEY, who, total INT);
	CREATE TABLE log(what);
	CREATE VIEW folk AS SELECT * FROM people;
	CREATE VIEW crowd AS SELECT * FROM folk;
	CREATE TRIGGER joined INSTEAD OF INSERT ON crowd BEGIN INSERT INTO log VALUES (new.name); END;
	INSERT INTO kinds VALUES ('a'), ('b'), ('c');
	INSERT INTO people(id, name) SELECT value, char(97 + value % 3) || value FROM generate_series(1, 20);
	INSERT INTO bills(n, who, total) SELECT value, 1 + value % 20, value FROM generate_series(1, 40);
	/*last*/`

// Each is added to firm, or with an arrow replaces a part of it.
var firmChanges = []string{
	`/*first*/ → CREATE TABLE first(a UNIQUE);`, `ANALYZE`, `CREATE INDEX i ON bills(who); ANALYZE`,
	`name TEXT → name TEXT COLLATE NOCASE`, `name TEXT → Name VARCHAR(9)`, `name TEXT → name TEXT UNIQUE ON CONFLICT REPLACE`,
	`DEFAULT 'a' → DEFAULT 'b'`, `total INT → total TEXT`, `total INT → total INT CHECK (total < 50)`, `total INT → total INT, twice AS (2 * total)`,
	`total INT → total INT, twice AS (2 * total) STORED`, `who, total INT) → who ANY, total INT) STRICT`, `TEXT PRIMARY KEY) → TEXT PRIMARY KEY) WITHOUT ROWID`,
	`n INTEGER PRIMARY KEY → n INTEGER PRIMARY KEY AUTOINCREMENT`, `TABLE people → TABLE "PEOPLE"`,
	`CREATE TABLE bills(n INTEGER PRIMARY KEY → CREATE VIRTUAL TABLE sqlite USING fts5vocab(words, row); CREATE TABLE bills(n INTEGER PRIMARY KEY AUTOINCREMENT`,
	`KEY, who → KEY, who REFERENCES people`, `KEY, who → KEY, who REFERENCES [People] ON DELETE CASCADE ON UPDATE CASCADE`,
	`KEY, who → KEY, who REFERENCES 'people' DEFERRABLE INITIALLY DEFERRED`, `DEFAULT 'a' → DEFAULT 'a' REFERENCES kinds ON DELETE SET NULL`,
	`CREATE TABLE pets(name REFERENCES people(name))`, `TABLE log(what → TABLE log(what REFERENCES nowhere`,
	`CREATE TABLE pets(id INTEGER PRIMARY KEY REFERENCES people ON DELETE CASCADE); CREATE TABLE toys(pet REFERENCES pets); INSERT INTO pets VALUES (3); INSERT INTO toys VALUES (3)`,
	`CREATE TABLE pets(id INTEGER PRIMARY KEY REFERENCES people ON DELETE CASCADE); INSERT INTO pets VALUES (3)`,
	`SELECT * FROM people → SELECT id, name FROM people`, `SELECT * FROM people → SELECT id, kind, name FROM people`,
	`SELECT * FROM people; → SELECT * FROM json_tree; CREATE VIRTUAL TABLE json_tree USING fts5(id, name, kind);`,
	`CREATE TRIGGER t AFTER INSERT ON log BEGIN UPDATE bills SET total = total + 1; END`,
	`CREATE TRIGGER t BEFORE DELETE ON BILLS BEGIN SELECT RAISE(ABORT, 'closed'); END`,
	`CREATE TRIGGER people AFTER UPDATE OF total ON main.bills BEGIN INSERT INTO log VALUES (old.total); END`,
	`CREATE VIRTUAL TABLE words USING fts5(a); CREATE TRIGGER t AFTER INSERT ON log BEGIN INSERT INTO words VALUES (new.what); END`,
	`CREATE VIRTUAL TABLE other USING fts5(a); CREATE TABLE 'words_data'(id INTEGER PRIMARY KEY, block BLOB)`,
	`CREATE UNIQUE INDEX i ON bills(total)`, `CREATE UNIQUE INDEX i ON bills(total) WHERE who = 2`, `CREATE INDEX i ON bills(total / 2)`,
	`CREATE INDEX i ON people(name COLLATE NOCASE DESC)`, `CREATE TABLE generate_series(value)`, `CREATE VIEW json_each AS SELECT 7 AS value`,
	`CREATE TABLE pragma_user_version(a)`, `DROP TABLE log`,
}

// In these # is a number that rises from round to round. Semicolons separate the statements of one request.
var firmRequests = []string{
	`INSERT INTO bills(who, total) VALUES (#, '#0') RETURNING *; SELECT last_insert_rowid(), changes()`, `INSERT INTO bills(who, total) VALUES (9#, 'x')`,
	`INSERT INTO bills(who, total) VALUES (2, 21) ON CONFLICT (total) WHERE who = 2 DO UPDATE SET total = 7#`,
	`INSERT INTO people(name) VALUES ('a9') RETURNING *`, `REPLACE INTO people VALUES (1#, 'new', 'z')`, `UPDATE people SET id = 3# WHERE id = # + 4`,
	`DELETE FROM people WHERE id = #; SELECT changes()`, `DELETE FROM kinds WHERE code = char(95 + #)`, `UPDATE bills SET total = total + # WHERE who IN (2, 3, #)`,
	`INSERT INTO crowd VALUES (#, 'x', 'y')`, `INSERT INTO log VALUES (#)`, `INSERT INTO log SELECT * FROM kinds`,
	`BEGIN; CREATE INDEX late ON bills(who); INSERT INTO bills(who) VALUES (1#); ROLLBACK; INSERT INTO bills(who) VALUES (1#)`,
	`CREATE TEMP TABLE log(what); INSERT INTO log VALUES (#); DROP TABLE temp.log; INSERT INTO log VALUES (#)`,
	`SELECT * FROM crowd ORDER BY 1`, `SELECT id FROM people WHERE name = 'A1#' OR name LIKE 'B#%' ORDER BY 1`, `SELECT n FROM bills WHERE total / 2 = # ORDER BY 1`,
	`SELECT n FROM bills INDEXED BY i WHERE who = 2 AND total > # ORDER BY 1`, `SELECT value FROM generate_series(2, #)`, `SELECT value FROM json_each`,
	`SELECT * FROM bills ORDER BY 1`, `SELECT * FROM log`, `SELECT count(*) FROM words`,
}

// Tenants whose schemas differ in one thing send the same texts in turn, on the same connection.
func TestOneDifferenceInASchemaIsEnough(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	var all []*lookAlike
	for _, change := range firmChanges {
		old, changed, replaces := strings.Cut(change, " → ")
		if !replaces {
			old, changed = "/*last*/", change
		}
		schema := strings.Replace(firm, old, changed, 1)
		l := &lookAlike{twin: twin{tenant: newTenant(t, e, schema), plain: enginetest.NewPlain(t)}}
		l.said = []string{schema}
		l.plain.Exec(schema)
		l.plain.Reconnect()
		l.client = l.stream()
		all = append(all, l)
	}
	for _, request := range append(firmRequests, `DELETE FROM bills`, `SELECT * FROM pragma_user_version`, `PRAGMA foreign_key_check; PRAGMA integrity_check`) {
		for round := range 1 + 2*min(strings.Count(request, "#"), 1) {
			for _, l := range all {
				if sql := strings.ReplaceAll(request, "#", fmt.Sprint(2+round)); strings.HasPrefix(sql, "SELECT") {
					must(t, agreesWholly(&twin{tenant: l.tenant, plain: l.plain}, sql, nil))
				} else {
					l.compare(sql)
				}
			}
		}
	}
	for i, l := range slices.Backward(all) { // plain SQLite doesn't protect an index's own tables
		if got := l.client.run(`DELETE FROM words_data`); (got.Error == nil) != strings.Contains(firmChanges[i], "words_data") {
			t.Errorf("with %s: %+v", firmChanges[i], got.Error)
		}
	}
}

func TestLiteralsMeanWhatTheyDoInPlainSQLite(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE t(id INTEGER PRIMARY KEY, s TEXT, r REAL, b, "window", conflict, j); CREATE INDEX s ON t(s COLLATE NOCASE); CREATE INDEX r ON t(r);
		INSERT INTO t VALUES (2, 5, 5, 5, 2, 3, '{"2":7,"a":[1,2,3]}'), (3, '05', 9007199254740993, '5', 3, 2, '[4,5,6]'), (5, 'a_b', -5, NULL, 5, 5, '2'), (7, 'Ab ', 0, x'35', 0, 0, NULL)`
	tw := &twin{tenant: newTenant(t, newEngine(t), schema), plain: enginetest.NewPlain(t)}
	tw.plain.Exec(schema)
	check := func(sql string) {
		for range 2 {
			if err := agreesWholly(tw, sql, nil); err != nil {
				t.Error(err)
			}
		}
	}
	for value := range strings.FieldsSeq(`5 05 '5' -5 -'5' +'5' -00 0x5 5_0 5e0 9007199254740993 -9223372036854775808 9223372036854775808 'ab' 'A%' '0%' x'35' '' NULL 5/2 5||5`) {
		for column := range strings.FieldsSeq(`id s r b`) {
			for _, test := range []string{`= #`, `> #`, `IS NOT #`, `IN (#)`, `IN (#, 2, 3)`, `NOT IN (#, 3, NULL)`, `LIKE #`, `COLLATE RTRIM BETWEEN # AND 'b'`} {
				check(fmt.Sprintf(`SELECT id FROM t WHERE %s %s ORDER BY 1`, column, strings.ReplaceAll(test, "#", value)))
			}
		}
	}
	for _, rest := range []string{
		`WHERE j ->> 2 > 5`, `WHERE j ->> '2' > 5`, `WHERE j -> 'a' ->> -2 = 2`, `WHERE s LIKE 'ax_%' ESCAPE 'x'`, `WHERE s LIKE 'a' ESCAPE 'xy'`, `WHERE s = 'AB ' COLLATE 'nocase'`,
		`WHERE 5`, `WHERE 'a'`, `WHERE 00 AND nowhere`, `WHERE 5 OR nowhere`, `WHERE 5 IS NULL AND nowhere`, `WHERE 5 IS TRUE`, `WHERE id IN 't'`, `WHERE 't'.'id' = 5`, `WHERE t.'s' = '5'`,
		`WHERE 5 OR json('x')`, `WHERE json(s) AND 00`, `WHERE iif(5, 2, json('x'))`, `WHERE coalesce(5, json('x'))`, `WHERE likelihood(id = 5, 2)`, `WHERE RAISE(ABORT, 'no')`,
		`WHERE CAST(s AS 'int') = 5`, `WHERE CAST(s AS DECIMAL(10, 2)) = 5`, `WHERE s = '5'AND id = 2`, `WHERE id = 5AND 2`, `WHERE (id, s) IN (VALUES (2, 5), (3, '05'))`, `WHERE (id, s) IN (2, 5, 7)`,
		`window WHERE window = 2`, `JOIN (SELECT 2 AS two) ON conflict = 2 WHERE id = 3`, `JOIN t u USING ('id') WHERE u.id = 5`, `INDEXED BY 'r' WHERE r = 5`,
		`ORDER BY 2`, `ORDER BY (2) DESC`, `ORDER BY +2 COLLATE NOCASE`, `ORDER BY 's'`, `ORDER BY 3`, `GROUP BY 2 LIMIT 2`, `ORDER BY s IS DISTINCT FROM 5, 2 DESC`,
		`GROUP BY 2 ORDER BY count(*) FILTER (WHERE id > 3), 2 DESC`, `ORDER BY sum(id) OVER (ROWS 2 PRECEDING), 2`, `ORDER BY (SELECT 5 FROM t WHERE id = 2), 2 DESC`,
		`WHERE id = (SELECT id FROM (SELECT id, s FROM t ORDER BY 2 DESC LIMIT 2) LIMIT 00)`, `WHERE EXISTS (SELECT 2 LIMIT 5 OFFSET 2)`, `WHERE id IN (SELECT id FROM t ORDER BY 01 DESC LIMIT 2)`,
		`LIMIT 00`, `LIMIT -2 OFFSET 2`, `LIMIT '2'`, `LIMIT 'a'`, `LIMIT 4294967298`, `UNION SELECT 9, 'x' ORDER BY 2 LIMIT 01`, `UNION ALL VALUES (9, 'x')`,
	} {
		check(`SELECT t.id, t.s FROM t ` + rest)
	}
}
