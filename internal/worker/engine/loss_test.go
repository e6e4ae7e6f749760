package engine_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine"
)

func store(id int, sql string) object { return object{"type": "store_sql", "sql_id": id, "sql": sql} }

func (s *stream) runStored(id int) string {
	return s.send(object{"type": "execute", "stmt": object{"sql_id": id}})[0].String()
}

// batch runs each statement if the one before succeeded, and rolls back if the last didn't, as libsql-client-go does.
func batch(statements ...string) object {
	var steps []object
	var condition object
	for i, sql := range statements {
		steps = append(steps, object{"stmt": stmt(sql), "condition": condition})
		condition = object{"type": "ok", "step": i}
	}
	steps = append(steps, object{"stmt": stmt(`ROLLBACK`), "condition": object{"type": "not", "cond": condition}})
	return object{"type": "batch", "batch": object{"steps": steps}}
}

// losses has each way to lose a transaction that has written, and whether its connection is lost too.
var losses = map[string]struct {
	lose       func(*stream)
	connection bool
}{
	"OR ROLLBACK":     {lose: func(s *stream) { s.want(`INSERT OR ROLLBACK INTO accounts VALUES (1, 0)`, "SQLITE_CONSTRAINT") }},
	"a failed script": {lose: func(s *stream) { s.send(batch(`SELECT nonsense`)) }},
	"a failed script with a transaction of its own": {lose: func(s *stream) { s.send(batch(`BEGIN`, increment, `COMMIT`)) }},
	"silence":                      {lose: func(*stream) { time.Sleep(61 * time.Second) }},
	"silence while a writer waits": {lose: func(s *stream) { s.tn.stream().script(`DELETE FROM lines`) }},
	"a cancel": {lose: func(s *stream) {
		s.tn.Activity(api.Cancel{All: true})
		synctest.Wait()
	}},
	"a refusal":              {lose: func(s *stream) { s.refused(count) }},
	"a value over the limit": {lose: func(s *stream) { s.want(`INSERT INTO lines(entry) VALUES (randomblob(2e9))`, "SQLITE_TOOBIG") }},
	"a query over the limit": {lose: func(s *stream) { s.want(`SELECT zeroblob(6e5), zeroblob(6e5)`, "RESPONSE_TOO_LARGE") }},
	"a full answer": {lose: func(s *stream) {
		wide := execute(`SELECT 1 AS ` + strings.Repeat("a", 600_000) + ` WHERE 0`)
		equal(s.tn.t, s.send(wide, wide, execute(increment))[2].String(), "RESPONSE_TOO_LARGE")
	}},
	"a write whose rows are over the limit": {connection: true, lose: func(s *stream) {
		s.want(`INSERT INTO lines(entry) VALUES (1), (2) RETURNING zeroblob(6e5)`, "RESPONSE_TOO_LARGE")
	}},
	"a move": {connection: true, lose: func(s *stream) { s.tn.moveTo(newEngine(s.tn.t.(*testing.T))) }},
}

// afterEachLoss runs check on a stream that has lost the transaction which prepare began, and has sent ROLLBACK.
func afterEachLoss(t *testing.T, prepare func(*stream), check func(t *testing.T, s *stream, connectionLost bool)) {
	for name, loss := range losses {
		t.Run(name, func(t *testing.T) {
			onFakeTime(t, func(t *testing.T, tn *tenant) {
				tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
				s := tn.stream().script(bank)
				prepare(s)
				loss.lose(s)
				wantLost(t, s)
				check(t, s, loss.connection)
				tn.stream().want(count, "0")
			})
		})
	}
}

func TestEveryStatementOfALostTransactionNamesItsOneCause(t *testing.T) {
	const limit, script = "met a limit", "a step of a batch failed"
	wants := map[string]string{
		"OR ROLLBACK": "OR ROLLBACK", "a failed script": script, "a failed script with a transaction of its own": script,
		"silence": "for 60 s", "silence while a writer waits": "while other writers waited", "a cancel": "an operator", "a refusal": "request was refused",
		"a value over the limit": limit, "a query over the limit": limit, "a full answer": limit, "a write whose rows are over the limit": limit, "a move": "moved",
	}
	for name, loss := range losses {
		for _, first := range []string{`SELECT 1`, `CREATE TEMP TABLE held(n)`} {
			t.Run(name, func(t *testing.T) {
				onFakeTime(t, func(t *testing.T, tn *tenant) {
					tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
					s := tn.stream().script(bank).script(first).script(`BEGIN;` + increment)
					loss.lose(s)
					for _, sql := range []string{`COMMIT`, count, count} {
						got := s.send(execute(sql))[0].Error.Message
						for _, words := range wants {
							if strings.Contains(got, words) != (words == wants[name]) {
								t.Fatalf("after %s, %s got %q", first, sql, got)
							}
						}
					}
				})
			})
		}
	}
}

func TestALostTransactionLeavesItsStreamAllThatABatonCarries(t *testing.T) {
	afterEachLoss(t, func(s *stream) {
		s.send(store(1, `SELECT last_insert_rowid(), * FROM pragma_recursive_triggers, pragma_defer_foreign_keys`))
		s.script(`PRAGMA recursive_triggers = on; BEGIN; PRAGMA defer_foreign_keys = on;` + increment)
	}, func(t *testing.T, s *stream, _ bool) {
		equal(t, s.runStored(1), "3,1,0")
		equal(t, s.tn.Busy(), false)
	})
}

func TestALostTransactionLeavesTemporaryTablesOrClosesItsStream(t *testing.T) {
	afterEachLoss(t, func(s *stream) {
		s.script(`CREATE TEMP TABLE counter AS SELECT 7 AS n`).script(`BEGIN; DROP TABLE temp.counter;` + increment)
	}, func(t *testing.T, s *stream, connectionLost bool) {
		if !connectionLost {
			s.want(increment+` RETURNING n`, "8")
			return
		}
		s.want(increment, "STREAM_EXPIRED")
		equal(t, s.baton, nil)
	})
}

func TestKnexsLaterWritesJoinNoTransactionWhoseCommitFailed(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p DEFERRABLE INITIALLY DEFERRED)").stream()
	s.script("BEGIN; INSERT INTO c VALUES (1)").want("COMMIT;", "SQLITE_CONSTRAINT")
	s.want("INSERT INTO p VALUES (7)", "STREAM_EXPIRED")
	s.want("BEGIN;", "")
	joined := s.send(execute("SELECT * FROM absent"), execute("INSERT INTO c VALUES (1)"), execute("COMMIT;"), execute("INSERT INTO p VALUES (8)"))
	equal(t, joined[2].String()+" "+joined[3].String(), "SQLITE_CONSTRAINT STREAM_EXPIRED")
	s.want("INSERT INTO p VALUES (9)", "STREAM_EXPIRED")
	s.want("BEGIN;", "")
	s.script("INSERT INTO c VALUES (2)").want("COMMIT", "SQLITE_CONSTRAINT") // any other client may mend it
	s.script("INSERT INTO p VALUES (2); COMMIT").want("SELECT * FROM p, c", "2,2")
}

func TestALoneBeginEndsALostTransactionOnlyAfterItsCommit(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), "CREATE TABLE t(v NOT NULL)")
	s := tn.stream()
	for _, lose := range []func(){
		func() { tn.moveTo(newEngine(t)) },
		func() { s.want("INSERT OR ROLLBACK INTO t VALUES (NULL)", "SQLITE_CONSTRAINT") },
	} {
		s.script("BEGIN; INSERT INTO t VALUES ('lost')")
		lose()
		for _, sql := range []string{"BEGIN;", "COMMIT;", "INSERT INTO t VALUES ('rest')", "SAVEPOINT a", "BEGIN"} {
			s.want(sql, "STREAM_EXPIRED")
		}
		equal(t, s.send(sequence("BEGIN; INSERT INTO t VALUES ('rest'); COMMIT"))[0].String(), "STREAM_EXPIRED")
		equal(t, s.send(execute("BEGIN;"), getAutocommit)[0].String(), "STREAM_EXPIRED")
		s.want("BEGIN;", "")
		s.script("INSERT INTO t VALUES ('next'); COMMIT")
	}
	s.want("SELECT * FROM t", "next;next")

	s.script("BEGIN CONCURRENT").want("SELECT count(*) FROM t", "2")
	s.script("INSERT INTO t VALUES ('lost')")
	tn.stream().script("DELETE FROM t")
	s.want("COMMIT", "SQLITE_BUSY")
	s.want("BEGIN;", "")
	s.script("COMMIT").want("SELECT count(*) FROM t", "0")
}

func TestMuchStoredSQLOutlastsALostTransactionButNotItsWriter(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream()
		s.send(store(1, count+strings.Repeat(" ", 10_000)))
		s.script(`BEGIN;` + increment)
		time.Sleep(61 * time.Second)
		wantLost(t, s)
		equal(t, s.runStored(1), "0")
		s.script(`BEGIN`)
		tn.moveTo(newEngine(t))
		wantLost(t, s)
		equal(t, s.runStored(1), "STREAM_EXPIRED")
	})
}

// A client that took a missing baton for a new stream would send its next statement to the main table.
func TestAStreamThatLosesItsTemporaryTablesSaysSoBeforeItCloses(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
	s := tn.stream().script(`CREATE TEMP TABLE counter(n)`)
	s.want(`INSERT INTO counter VALUES (1), (2) RETURNING zeroblob(6e5)`, "RESPONSE_TOO_LARGE")
	s.want(increment, "STREAM_EXPIRED")
	s.want(count, "0")
}

func TestALimitOnAQueryLeavesATransactionThatHasNotWritten(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream().script(`BEGIN IMMEDIATE`)
	s.want(`SELECT randomblob(2e9)`, "SQLITE_TOOBIG")
	s.script(increment+`; COMMIT`).want(count, "1")
}

func TestAConflictLeavesItsStreamAsItsClientLastSawIt(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter+bank)
	s := tn.stream().script(`CREATE TEMP TABLE mine AS SELECT 7`).script(`BEGIN CONCURRENT; PRAGMA ignore_check_constraints = on`)
	s.want(count, "0")
	s.script(`INSERT INTO lines VALUES (5, 1); PRAGMA ignore_check_constraints = off`)
	tn.stream().script(increment)
	s.wantConflict(`COMMIT`)
	s.want(`SELECT last_insert_rowid(), * FROM pragma_ignore_check_constraints`, "5,0")
	s.want(`SELECT * FROM mine`, "7")
}

func TestACancelEndsATransactionThatIsRunningAQuery(t *testing.T) {
	s := newTenant(t, newEngine(t), counter).stream().script(`BEGIN IMMEDIATE;` + increment)
	s.wantCancelled(endless + `SELECT max(i) FROM n`)
	wantLost(t, s)
	s.want(count, "0")
}

func TestACancelEndsATransactionThatIsWaitingToCommit(t *testing.T) {
	onFakeTime(t, func(_ *testing.T, tn *tenant) {
		s := tn.concurrent().script(increment)
		id := tn.Activity(api.Cancel{}).Running[0].ID
		holder := tn.stream().script(`BEGIN IMMEDIATE`)
		go func() {
			synctest.Wait()
			tn.Activity(api.Cancel{ID: id})
			holder.run(`COMMIT`)
		}()
		s.want(`COMMIT`, "STREAM_EXPIRED")
		s.script(`ROLLBACK`).want(count, "0")
	})
}

func TestAScriptThatLeavesItsTransactionOpenLosesItWhenItFails(t *testing.T) {
	s := newTenant(t, newEngine(t), counter).stream()
	for _, open := range [][]string{
		{`BEGIN`, increment, `SELECT nonsense`},
		{`SAVEPOINT a`, `SAVEPOINT b`, increment, `SELECT nonsense`, `RELEASE b`},
		{`SAVEPOINT a`, `SAVEPOINT a`, increment, `SELECT nonsense`, `RELEASE a`},
		{`SAVEPOINT a`, `RELEASE a`, `SAVEPOINT b`, increment, `SELECT nonsense`},
		{`BEGIN`, `COMMIT`, `SAVEPOINT a`, increment, `SELECT nonsense`},
	} {
		s.send(batch(open...))
		wantLost(t, s)
	}
	for _, whole := range [][]string{
		{`BEGIN`, `SELECT nonsense`, `COMMIT`},
		{`SAVEPOINT a`, `SELECT nonsense`, `RELEASE a`},
		{`SAVEPOINT a`, `SAVEPOINT b`, `SELECT nonsense`, `RELEASE SAVEPOINT "A";`},
		{`SAVEPOINT a`, `SAVEPOINT b`, `SAVEPOINT a`, `SELECT nonsense`, `ROLLBACK TO b`, `RELEASE a`},
		{`BEGIN`, `COMMIT`, `SAVEPOINT a`, `SELECT nonsense`, `RELEASE a`},
	} {
		s.send(batch(whole...))
		s.want(count, "0")
	}
}

func TestAScriptsOwnRollbackEndsItsTransaction(t *testing.T) {
	s := newTenant(t, newEngine(t), counter).stream().script(`BEGIN`)
	s.send(object{"type": "batch", "batch": object{"steps": []object{
		{"stmt": stmt(increment)}, {"stmt": stmt(`ROLLBACK`), "condition": object{"type": "ok", "step": 0}},
	}}})
	s.want(count, "0")
}

func TestARefusedChangeOfStoredSQLNeverRunsTheOldText(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream().script(bank)
		s.send(store(1, increment))
		s.script(`BEGIN; DELETE FROM lines`).want(`INSERT OR ROLLBACK INTO accounts VALUES (1, 0)`, "SQLITE_CONSTRAINT")
		refuse := func(requests ...object) {
			answer, _ := hrana.Abort(s.body(requests...), nil, false, hrana.Refusal{Code: "UNAVAILABLE"})
			_, err := s.take(answer)
			must(t, err)
		}
		refuse(execute(`ROLLBACK`), object{"type": "close_sql", "sql_id": 1}, store(1, count))
		equal(t, s.runStored(1), "STREAM_EXPIRED")

		s.script(`BEGIN IMMEDIATE`)
		refuse(store(2, count))
		wantLost(t, s)
		equal(t, tn.Busy(), false)
		equal(t, s.runStored(2), "STREAM_EXPIRED")
		s.want(count, "0")
	})
}

func TestARequestThatWasNotReadMayHaveChangedTheStoredSQL(t *testing.T) {
	for _, stores := range []bool{true, false} {
		s := newTenant(t, newEngine(t), counter).stream()
		if stores {
			s.send(store(1, increment))
		}
		s.script(`BEGIN`)
		answer, _ := hrana.Abort(s.body(store(1, count)), strings.NewReader(""), false, hrana.Refusal{Code: "TOO_LARGE"})
		_, err := s.take(answer)
		must(t, err)
		s.script(`ROLLBACK`)
		if stores {
			equal(t, s.runStored(1), "STREAM_EXPIRED")
		}
		s.want(count, "0")
	}
}

func TestATransactionOnTemporaryTablesLeavesNoOldSchemaBehind(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter+`; CREATE INDEX by_n ON counter(n)`)
	s := tn.stream().script(`CREATE TEMP TABLE scratch(n); SELECT * FROM counter`).script(`BEGIN; INSERT INTO scratch VALUES (1)`)
	tn.stream().script(`DROP INDEX by_n`)
	s.script(`COMMIT`).want(`CREATE INDEX by_n ON counter(n)`, "")
}

func TestABatonSaysWhetherItsTransactionHasTheTurn(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	for sql, want := range map[string]bool{
		`BEGIN IMMEDIATE`: true, `BEGIN; ` + increment: true,
		count: false, `BEGIN; ` + count: false, `BEGIN TRANSACTION READONLY`: false, `BEGIN CONCURRENT; ` + increment: false,
	} {
		s := tn.stream().script(sql)
		if got := hrana.ReadHeader(s.body()).HasTurn(); got != want {
			t.Errorf("after %s: %v", sql, got)
		}
		s.run(`ROLLBACK`)
	}
}
