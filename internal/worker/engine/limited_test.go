package engine_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestUpdateAndDeleteTakeALimit(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const rows = ` VALUES ('a', 3), ('b', 1), ('B', 2), ('d', 4)`
	for _, create := range []string{
		`CREATE TABLE "j""ob"(name, n); INSERT INTO "j""ob"` + rows,
		`CREATE TEMP TABLE "j""ob"(name, n); INSERT INTO "j""ob"` + rows,
		`CREATE TABLE "j""ob"(name, n, _ROWID_ DEFAULT 1, rowid DEFAULT 1); INSERT INTO "j""ob"(name, n)` + rows,
		`CREATE TABLE "j""ob"(name COLLATE nocase, n, PRIMARY KEY (name COLLATE binary)) WITHOUT ROWID; INSERT INTO "j""ob"` + rows,
		`CREATE TABLE "j""ob"(name, n, part DEFAULT 0, PRIMARY KEY (part, name)) WITHOUT ROWID; INSERT INTO "j""ob"(name, n)` + rows,
		`CREATE VIRTUAL TABLE "j""ob" USING fts5(name, n); INSERT INTO "j""ob"` + rows,
	} {
		for sql, want := range map[string]string{
			`DELETE FROM T ORDER BY n LIMIT 1`:                                                        "2,3,4",
			`delete from T where n > 1 or n = 0 order by n desc limit 1 offset 1; -- the end`:         "1,2,4",
			"DELETE FROM T AS j NOT INDEXED -- of\nWHERE j.n IN (SELECT 3 LIMIT 1) -- it\nLIMIT 5 /*": "1,2,4",
			`DELETE FROM T LIMIT 0`: "1,2,3,4",
			`UPDATE OR ABORT T SET n = 10 * (n IS DISTINCT FROM 0) WHERE T.name <> 'limit ?' ORDER BY n LIMIT 1, 2`:       "1,4,10,10",
			`WITH a(b) AS (SELECT 2), c AS (SELECT 1) UPDATE T SET n = -n WHERE n > (SELECT b FROM a) ORDER BY n LIMIT 1`: "-3,1,2,4",
			`EXPLAIN DELETE FROM T LIMIT 1`: "1,2,3,4",
		} {
			s := newTenant(t, e, "SELECT 1").stream().script(create)
			if failure := s.run(strings.NewReplacer(" T ", ` "j""ob" `, " T.", ` "j""ob".`).Replace(sql)).Error; failure != nil {
				t.Fatalf("%s; %s: %+v", create, sql, failure)
			}
			s.want(`SELECT group_concat(n ORDER BY n) FROM "j""ob"`, want)
		}
	}
}

func TestALimitKeepsItsParametersAndFollowsTheSchema(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job SELECT value FROM generate_series(1, 9)`).stream()
	equal(t, s.want(`DELETE FROM main.job WHERE id > ? RETURNING id+ 0, ? ORDER BY id LIMIT ?`, "4,x", 3, "x", 1).Response.Result.Cols[0].Name, "id+ 0")
	equal(t, s.want(`DELETE FROM job RETURNING $b, ?1 ORDER BY id LIMIT $a`, "y,y;y,y", "y", 2).Response.Result.Affected, 2)
	named := object{"sql": `DELETE FROM job RETURNING :tag ORDER BY id LIMIT @count`, "named_args": []object{{"name": "count", "value": value(1)}, {"name": ":tag", "value": value("z")}}}
	equal(t, s.send(object{"type": "execute", "stmt": named})[0].String(), "z")

	const first = `DELETE FROM job RETURNING id ORDER BY id LIMIT 1`
	s.want("BEGIN", "")
	s.want(first, "5")
	s.script(`DROP TABLE job; CREATE TABLE job(id, _rowid_); INSERT INTO job VALUES (1, 0), (2, 0)`).want(first, "1")

	s.script(`CREATE VIEW seen AS SELECT id FROM job; CREATE TRIGGER unseen INSTEAD OF DELETE ON seen BEGIN DELETE FROM job; END`)
	for _, sql := range []string{
		`DELETE FROM job ORDER BY id`, `DELETE FROM job LIMIT`, `DELETE FROM job WHERE LIMIT 1`, `DELETE FROM job LIMIT 0) OR (1`, `DELETE FROM job LIMIT ?0`,
		`DELETE FROM missing LIMIT 1`, `DELETE FROM seen LIMIT 1`, `DELETE FROM job LIMIT 1 RETURNING id`, `DELETE FROM LIMIT 1`,
		`WITH "JOB" AS (SELECT 1) DELETE FROM job LIMIT 1`, `UPDATE job SET id = 0 FROM seen LIMIT 1`,
		`DELETE FROM job WHERE id = 0 UNION SELECT 2 LIMIT 1`, `DELETE FROM job WHERE id > 0 GROUP BY id LIMIT 1`, `DELETE FROM job NOT INDEXED, (SELECT 1) LIMIT 1`,
	} {
		s.want(sql, "SQLITE_ERROR")
	}
	s.want(`SELECT id FROM job`, "2")
}

func TestARefusedLimitChangesNothingForANeighbour(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE invoice(id INTEGER PRIMARY KEY); CREATE TABLE line(invoice REFERENCES invoice, cents CHECK (cents > 0))`
	for _, verb := range []string{"DELETE FROM %s.line LIMIT 1", "UPDATE %s.line SET cents = 1 LIMIT 1"} {
		e := newEngine(t)
		sender, neighbour := newTenant(t, e, schema), newTenant(t, e, schema)
		for _, pragma := range []string{"foreign_keys(0)", "ignore_check_constraints(1)", "case_sensitive_like(1)"} {
			s := sender.stream()
			s.readOnly = true
			equal(t, s.send(object{"type": "describe", "sql": fmt.Sprintf(verb, pragma)})[0].String(), "SQLITE_ERROR")
		}
		neighbour.stream().want(`INSERT INTO line VALUES (7, 1)`, "SQLITE_CONSTRAINT")
		neighbour.stream().want(`INSERT INTO line(cents) VALUES (-1)`, "SQLITE_CONSTRAINT")
		neighbour.stream().want(`SELECT 'a' LIKE 'A'`, "1")
	}
}

func TestALimitIgnoresAnIndexOfItsTablesName(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, schema := range []string{
		`CREATE TABLE line(account, cents); CREATE TEMP TABLE work(account); CREATE INDEX temp.line ON work(account)`,
		`CREATE TABLE work(account); CREATE INDEX line ON work(account); CREATE TEMP TABLE LINE(account, cents)`,
		`CREATE TABLE line(account PRIMARY KEY, cents) WITHOUT ROWID; CREATE TEMP TABLE line(account, cents PRIMARY KEY) WITHOUT ROWID`,
	} {
		s := newTenant(t, e, "").stream().script(schema + `; INSERT INTO line VALUES (1, 10), (1, 20), (1, 30)`)
		s.want(`DELETE FROM line RETURNING cents ORDER BY cents LIMIT 1`, "10")
		equal(t, s.want(`UPDATE line SET cents = ? RETURNING cents+? ORDER BY cents LIMIT ?`, "7", 5, 2, 1).Response.Result.Cols[0].Name, "cents+?")
	}
}
