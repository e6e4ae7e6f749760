package engine_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"paddock/internal/worker/engine"
)

const lineage = `CREATE TABLE parent(id INTEGER PRIMARY KEY); CREATE TABLE child(parent REFERENCES parent ON DELETE CASCADE);`

func TestANeighboursSwitchDoesNotDamageAFullTextIndex(t *testing.T) {
	for _, c := range []struct{ theirs, mine, sql string }{
		{`PRAGMA foreign_keys = off`, `PRAGMA foreign_keys = on`, `DELETE FROM folders WHERE id = ?`},
		{`PRAGMA recursive_triggers = off`, `PRAGMA recursive_triggers = on`, `UPDATE OR REPLACE notes SET slot = ?1 WHERE id = 24 AND ?1 < 9`},
	} {
		t.Run(c.theirs, func(t *testing.T) {
			e := newEngine(t)
			neighbour, s := newTenant(t, e, library).stream(), newTenant(t, e, library).stream()
			searcher := neighbour.tn.stream().script(c.mine)
			neighbour.script(c.theirs).want(c.sql, "", 99)
			s.script(c.mine).want(c.sql, "", 2)
			searcher.want(`SELECT count(*) FROM words('common')`, "24")
			for id := 3; id < 8; id++ {
				s.want(c.sql, "", id)
				s.want(`SELECT count(*) = (SELECT count(*) FROM notes) FROM words('common')`, "1")
			}
			s.want(`INSERT INTO notes(folder, body) VALUES (1, 'common')`, "")
			s.want(`INSERT INTO words(words, rank) VALUES ('integrity-check', 1)`, "")
		})
	}
}

func TestANeighboursSwitchDoesNotFailAStatement(t *testing.T) {
	const schema = lineage + `CREATE TABLE log(n); INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1);
		CREATE TRIGGER noted AFTER DELETE ON child BEGIN INSERT INTO log SELECT count(*) FROM pragma_table_list; END`
	e := newEngine(t)
	neighbour, s := newTenant(t, e, schema).stream(), newTenant(t, e, schema).stream()
	neighbour.script(`PRAGMA foreign_keys = off`).want(`DELETE FROM parent WHERE id = ?`, "", 9)
	s.want(`DELETE FROM parent WHERE id = ?`, "", 1)
	s.want(`SELECT * FROM log`, "5")
}

func TestAFailedInsertLeavesNothingAfterKeysWereDeferred(t *testing.T) {
	const orphan = `INSERT INTO child VALUES (?)`
	s := newTenant(t, newEngine(t), lineage).stream().script(`CREATE TEMP TABLE keeps_the_connection(a)`)
	s.script(`BEGIN; PRAGMA defer_foreign_keys = on`).want(orphan, "", 1)
	s.script(`INSERT INTO parent VALUES (1); COMMIT; BEGIN`).want(orphan, "SQLITE_CONSTRAINT", 2)
	s.script(`COMMIT`).want(`SELECT * FROM child`, "1")

	s = s.tn.concurrent()
	s.want(orphan, "SQLITE_CONSTRAINT", 3)
	s.script(`PRAGMA defer_foreign_keys = on`).want(orphan, "", 4)
	s.script(`INSERT INTO parent VALUES (4); COMMIT`).want(`SELECT * FROM child`, "1;4")
}

func TestDeferringKeysLastsForARequestOrItsTransaction(t *testing.T) {
	s := newTenant(t, newEngine(t), lineage).stream().script(`CREATE TEMP TABLE scratch(a)`)
	s.script(`PRAGMA defer_foreign_keys = on; SELECT * FROM parent; BEGIN`).script(`INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1); COMMIT`)
	s.want(`PRAGMA defer_foreign_keys`, "0")
	s.script(`PRAGMA defer_foreign_keys = on`).script(`BEGIN`).want(`INSERT INTO child VALUES (2)`, "SQLITE_CONSTRAINT")
	s.send(object{"type": "describe", "sql": `PRAGMA defer_foreign_keys = on`})
	s.want(`INSERT INTO child VALUES (2)`, "SQLITE_CONSTRAINT")
}

func TestRollbackRestoresTemporaryObjects(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter+`CREATE TABLE log(n)`)
	s := tn.stream().script(`CREATE TEMP TABLE scratch(a)`)
	s.script(`BEGIN; CREATE TEMP TRIGGER noted AFTER UPDATE ON main.counter BEGIN INSERT INTO log VALUES (1); END`)
	s.script(increment).script(`ROLLBACK`).script(increment).want(`SELECT count(*) FROM log`, "0")

	s.script(`CREATE TEMP TABLE counter(n)`).script(`BEGIN; DROP TABLE temp.counter`)
	s.script(`DELETE FROM counter`).script(`ROLLBACK`).script(`DELETE FROM counter`)
	tn.stream().want(count, "1")
}

func TestATemporaryFullTextTableKeepsItsTransactionsRows(t *testing.T) {
	s := newTenant(t, newEngine(t), counter).stream()
	s.script(`BEGIN; CREATE VIRTUAL TABLE temp.search USING fts5(body); INSERT INTO search VALUES ('hello')`)
	s.want(`SELECT count(*) FROM search('hello')`, "1")
	s.script(`INSERT INTO search VALUES ('hello again'); COMMIT`).want(`SELECT count(*) FROM search('hello')`, "2")
}

func TestARankThatWasRolledBackServesNoLaterStream(t *testing.T) {
	const ranks = `SELECT rank FROM words('w1')`
	tn := newTenant(t, newEngine(t), library)
	before := tn.stream().run(ranks).String()
	tn.stream().script(`BEGIN; INSERT INTO words(words, rank) VALUES ('rank', 'bm25(9)'); ROLLBACK`)
	tn.stream().want(ranks, before)
}

func TestAFailedWriteToAnRTreeKeepsNoSnapshot(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter+`CREATE VIRTUAL TABLE places USING rtree(id, x0, x1); INSERT INTO places VALUES (1, 1, 2)`)
	s := tn.stream()
	s.send(store(1, count+strings.Repeat(" ", 10_000))) // so that the writer holds it
	s.want(`INSERT INTO places VALUES (5, 1, 2), (1, 3, 4)`, "SQLITE_CONSTRAINT")
	tn.stream().script(increment)
	s.want(count, "1")
	s.want(increment, "")
}

func TestWhatNeighboursLeftInAConnectionCountsAgainstNoLimit(t *testing.T) {
	e := newEngine(t)
	neighbour, tn := newTenant(t, e, notes), newTenant(t, e, notes)
	tn.SetLimits(engine.Limits{MemoryBytes: 4 << 20})
	for i := range 12 { // arguments
		neighbour.stream().want(fmt.Sprintf(`SELECT length(?) + %d > 0`, i), "1", strings.Repeat("x", 900_000))
		tn.stream().want(`INSERT INTO notes(body) VALUES (?)`, "", i)
	}
	for i := range 40 { // statements
		neighbour.stream().want(fmt.Sprintf(`SELECT %d IN (-1%s)`, i, strings.Repeat(",''", 4000)), "0")
		tn.stream().want(`SELECT length(randomblob(2e6))`, "2000000")
	}
}

func TestDescribeSeesItsTransactionsSchema(t *testing.T) {
	s := newTenant(t, newEngine(t), notes).stream()
	s.script(`BEGIN; ALTER TABLE notes ADD extra`).want(`SELECT * FROM notes`, "")
	got := s.script(`ALTER TABLE notes DROP extra`).send(object{"type": "describe", "sql": `SELECT * FROM notes`})
	equal(t, len(got[0].Response.Result.Cols), 2)
}

// slowToCompile takes SQLite minutes, in which it calls no progress handler.
func slowToCompile() string {
	var sql strings.Builder
	sql.WriteString(`UPDATE counter SET n = CASE n`)
	for i := range 200_000 {
		fmt.Fprintf(&sql, " WHEN %d THEN %d", i, 7*i)
	}
	return sql.String() + ` END`
}

func TestCompilingCanBeStopped(t *testing.T) {
	for name, stop := range map[string]func(*testing.T, *tenant){
		"by the limit": func(_ *testing.T, tn *tenant) {
			tn.SetLimits(engine.Limits{SQLTime: time.Second})
			tn.stream().want(slowToCompile(), "SQL_TIMEOUT")
			tn.SetLimits(engine.Limits{})
		},
		"by an operator": func(_ *testing.T, tn *tenant) { tn.stream().wantCancelled(slowToCompile()) },
		"by a hang-up": func(t *testing.T, tn *tenant) {
			ctx, hangUp := context.WithTimeout(t.Context(), time.Second)
			defer hangUp()
			_, _, err := tn.Serve(ctx, tn.request("", tn.stream().body(execute(slowToCompile()))), nil)
			is(t, err, context.DeadlineExceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tn := newTenant(t, newEngine(t), counter)
			stop(t, tn)
			tn.stream().want(increment+` RETURNING n`, "1")
		})
	}
}
