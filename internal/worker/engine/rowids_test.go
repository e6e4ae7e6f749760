package engine_test

import (
	"fmt"
	"sync"
	"testing"
)

func TestAutoincrementNeverGivesAnIDTwice(t *testing.T) {
	const add, clean = `INSERT INTO entries DEFAULT VALUES RETURNING id`, `DELETE FROM entries`
	mine := func(tn *tenant) *stream {
		s := tn.concurrent()
		s.want(add, "1")
		return s
	}
	for name, meet := range map[string]func(*tenant) *stream{
		"after a VACUUM": func(tn *tenant) *stream {
			s := mine(tn)
			tn.stream().script(`VACUUM`).want(add, "1")
			return s
		},
		"after a DROP that committed nothing": func(tn *tenant) *stream {
			s := mine(tn)
			tn.stream().script(`BEGIN; DROP TABLE lines; ROLLBACK`).want(add, "1")
			return s
		},
		"that a statement named": func(tn *tenant) *stream {
			s := mine(tn)
			tn.stream().script(`INSERT INTO entries(id) VALUES (1)`)
			return s
		},
		"to two concurrent transactions": func(tn *tenant) *stream {
			other := mine(tn)
			tn.stream().script(`DROP TABLE lines`)
			s := mine(tn)
			other.script(`COMMIT`)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			atBank(t, func(_ *testing.T, tn *tenant) {
				s := meet(tn)
				tn.stream().script(clean)
				s.wantConflict(`COMMIT`)
			})
		})
	}
}

func TestBlindInsertsGetDistinctIDs(t *testing.T) {
	const add = `INSERT INTO entries DEFAULT VALUES RETURNING id`
	t.Run("beside a writer that began before the first concurrent transaction", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			other, s := tn.stream().script(`BEGIN IMMEDIATE;`+add), tn.concurrent()
			s.want(add, "2")
			other.want(`COMMIT`, "")
			s.want(`COMMIT`, "")
		})
	})
	t.Run("beside a writer whose RELEASE has taken a txid", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			other := tn.stream().script(`BEGIN IMMEDIATE; SAVEPOINT nested;` + add)
			other.want(`RELEASE nested`, "")
			s := tn.concurrent()
			s.want(add, "2")
			other.want(`COMMIT`, "")
			s.want(`COMMIT`, "")
		})
	})
	for _, sql := range []string{`PRAGMA optimize`, `CREATE TABLE extra(a)`, `CREATE TEMP TABLE extra(a); DROP TABLE extra`, `DROP TABLE IF EXISTS extra`} {
		t.Run(sql, func(t *testing.T) {
			atBank(t, func(_ *testing.T, tn *tenant) {
				s, reader := tn.concurrent(), tn.stream()
				s.want(add, "1")
				reader.readOnly = true
				reader.want(`VACUUM`, "SQLITE_READONLY")
				tn.stream().script(sql).want(add, "2")
				s.want(`COMMIT`, "")
			})
		})
	}
}

func TestAnEmptiedTableIsNumberedFromOne(t *testing.T) {
	atBank(t, func(_ *testing.T, tn *tenant) {
		for range 2 {
			s := tn.concurrent()
			s.want(`INSERT INTO lines DEFAULT VALUES RETURNING id`, "1")
			s.script(`COMMIT`).script(`DELETE FROM lines`)
		}
	})
}

func TestBlindWritesDontConflictWhateverTheirTriggers(t *testing.T) {
	const insert = `INSERT INTO lines(entry) VALUES ('a b')`
	for name, c := range map[string]struct{ schema, writes string }{
		"full text": {`CREATE VIRTUAL TABLE f USING fts5(entry, content = lines, content_rowid = id);
			CREATE TRIGGER t AFTER INSERT ON lines BEGIN INSERT INTO f(rowid, entry) VALUES (new.id, new.entry); END`, insert + `;` + insert},
		"several rows": {`CREATE TRIGGER t AFTER INSERT ON lines BEGIN ` + increment + `; END`,
			insert + `, ('c'); INSERT INTO lines(entry) SELECT value FROM json_each('[1, 2]')`},
		"a guard": {`CREATE TRIGGER t AFTER UPDATE ON counter BEGIN SELECT RAISE(ABORT, 'no') WHERE new.n < 0; END`, insert + `;` + increment},
		"an indexed balance": {`CREATE TABLE totals(account, n); CREATE INDEX by_n ON totals(account, n); INSERT INTO totals VALUES (1, 0), (2, 0), (2, 0)`,
			insert + `; UPDATE totals SET n = n + 1 WHERE account = 1; UPDATE totals SET n = n + 1 WHERE account = 2`},
		"a counter without rowids": {`CREATE TABLE totals(name PRIMARY KEY, n) WITHOUT ROWID; INSERT INTO totals VALUES ('a', 0);
			CREATE TRIGGER t AFTER INSERT ON lines BEGIN UPDATE totals SET n = n + 1; END`, insert + `;` + insert},
		"a deferred foreign key": {`CREATE TABLE notes(id INTEGER PRIMARY KEY, entry REFERENCES entries DEFERRABLE INITIALLY DEFERRED);
			CREATE TRIGGER t AFTER INSERT ON notes BEGIN INSERT INTO entries(id) VALUES (new.entry); END`,
			`INSERT INTO notes(entry) VALUES (random()); INSERT INTO notes(entry) VALUES (random())`},
		"a view": {`CREATE VIEW postings AS SELECT entry FROM lines; CREATE TRIGGER t AFTER INSERT ON lines BEGIN ` + increment + `; END;
			CREATE TRIGGER v INSTEAD OF INSERT ON postings BEGIN INSERT INTO lines(entry) VALUES (new.entry); END`, `INSERT INTO postings VALUES ('a')`},
		"an R*Tree": {`CREATE VIRTUAL TABLE places USING rtree(id, x0, x1)`, insert + `; INSERT INTO places(x0, x1) VALUES (1, 2)`},
	} {
		t.Run(name, func(t *testing.T) {
			atBank(t, func(_ *testing.T, tn *tenant) {
				tn.stream().script(c.schema)
				first, second := tn.concurrent().script(c.writes), tn.concurrent().script(c.writes)
				second.want(`COMMIT`, "")
				first.want(`COMMIT`, "")
				first.want(`PRAGMA integrity_check`, "ok")
			})
		})
	}
}

func TestATransactionAfterAPragmaCanCatchUp(t *testing.T) {
	atBank(t, func(_ *testing.T, tn *tenant) {
		s := tn.stream().script(lineage)
		s.concurrent = true
		s.script(`PRAGMA defer_foreign_keys = on; BEGIN IMMEDIATE; SELECT * FROM parent`)
		tn.stream().script(increment)
		s.script(`INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1)`).want(`COMMIT`, "")
	})
}

// ORMs work out the ids of a statement's rows from the last one and their count.
func TestAStatementsRowIDsAreConsecutive(t *testing.T) {
	t.Parallel()
	t.Run("beside other transactions", func(t *testing.T) {
		tn := newTenant(t, newEngine(t), bank)
		var clients sync.WaitGroup
		for client, begin := range []string{`BEGIN CONCURRENT`, `BEGIN CONCURRENT`, `BEGIN CONCURRENT`, `BEGIN IMMEDIATE`} {
			clients.Go(func() {
				for round := range 10 {
					tn.stream().script(fmt.Sprintf(`%s; INSERT INTO lines(entry) SELECT '%d %d' FROM generate_series(1, 3000)`, begin, client, round)).script(`COMMIT`)
				}
			})
		}
		clients.Wait()
		tn.stream().want(`SELECT count(*) FROM (SELECT 1 FROM lines GROUP BY entry HAVING max(id) - min(id) + 1 = 3000)`, "40")
	})
	t.Run("where it skips rows", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			tn.stream().script(`CREATE UNIQUE INDEX once ON lines(entry); INSERT INTO lines VALUES (1, 'old')`)
			other, s := tn.concurrent().script(`INSERT INTO lines(entry) VALUES ('other')`), tn.concurrent()
			s.script(`INSERT OR IGNORE INTO lines(entry) VALUES ('old'), ('a'), ('old'), ('b')`).script(`COMMIT`)
			other.script(`COMMIT`).want(`SELECT group_concat(id || entry ORDER BY id) FROM lines`, "1old,2other,3a,4b")
		})
	})
	t.Run("or it conflicts, if another has named one of them", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			s := tn.concurrent().script(`INSERT INTO lines(entry) VALUES ('a'), ('b'), ('c'), ('d')`)
			tn.stream().script(`INSERT INTO lines VALUES (2, 'named'), (100, 'named')`)
			s.wantConflict(`COMMIT`)
		})
	})
}

func TestAStreamThatEndsInATransactionAfterAVacuumGivesNoIDTwice(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE users(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE old(x);
		CREATE TABLE invoices(id INTEGER PRIMARY KEY, what); CREATE TABLE outbox(id INTEGER PRIMARY KEY AUTOINCREMENT, what);
		CREATE TABLE chores(what); DROP TABLE old;
		CREATE TRIGGER send AFTER INSERT ON invoices BEGIN INSERT INTO outbox(what) VALUES (new.what); END;
		INSERT INTO outbox(what) VALUES ('a'), ('b'), ('c')`)
	s := tn.stream().script(`DELETE FROM outbox`).script(`BEGIN CONCURRENT; INSERT INTO invoices(what) VALUES ('d')`)
	tn.stream().send(object{"type": "sequence", "sql": `VACUUM; BEGIN; INSERT INTO chores VALUES (1); SELECT wrong; COMMIT`}, closeStream)
	s.run(`COMMIT`) // which may have a conflict
	tn.stream().want(`SELECT id FROM outbox WHERE id <= 3`, "")
}
