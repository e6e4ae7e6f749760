package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
)

const (
	legacyOn, legacyOff = "PRAGMA legacy_alter_table=ON;", "PRAGMA legacy_alter_table=OFF;"

	parent    = "CREATE TABLE accounts(id INTEGER PRIMARY KEY, up REFERENCES accounts); INSERT INTO accounts(id) VALUES (1);"
	child     = "CREATE TABLE entries(account REFERENCES Accounts); INSERT INTO entries VALUES (1);"
	childsKey = `SELECT lower("table") FROM pragma_foreign_key_list('entries')`

	renameFirst = `ALTER TABLE main."accounts" RENAME TO old; CREATE TABLE accounts(id INTEGER PRIMARY KEY, name);
		INSERT INTO accounts(id) SELECT id FROM old; DROP TABLE old;`
	renameLast = `CREATE TABLE new(id INTEGER PRIMARY KEY, name); INSERT INTO new(id) SELECT id FROM accounts;
		DROP TABLE accounts; ALTER TABLE new RENAME TO accounts;`
)

var getAutocommit = object{"type": "get_autocommit"}

func sequence(sql string) object { return object{"type": "sequence", "sql": sql} }

// once sends a script and a close, and returns the code of its error, or "".
func (tn *tenant) once(script string) string {
	return tn.stock().send(sequence(script), closeStream)[0].String()
}

// pooled is like apart, but as a pool of libsql-client-go does it: each close comes by itself, and after the next statement.
func (tn *tenant) pooled(script string) string {
	var last *stream
	for stmt, rest := sqltext.Cut([]byte(script)); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		s := tn.stock()
		failure := s.run(string(stmt)).Error
		if last != nil {
			last.send(closeStream)
		}
		if last = s; failure != nil {
			return failure.Message
		}
	}
	return ""
}

func TestARequestThatClosesItsStreamCannotBeginATransaction(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE", "BEGIN CONCURRENT", "BEGIN TRANSACTION READONLY", "SAVEPOINT a", "SAVEPOINT a; SAVEPOINT A; RELEASE a"} {
		equal(t, tn.once(begin), "SQLITE_MISUSE")
		equal(t, tn.once(begin+";"+increment), "SQLITE_MISUSE")
	}
	s := tn.stream()
	equal(t, fmt.Sprint(s.send(execute(increment), execute("BEGIN"), execute(increment), closeStream)), "[ SQLITE_MISUSE SQLITE_MISUSE ]")
	equal(t, s.baton, nil)

	// A ROLLBACK that runs only after a failure ends nothing.
	steps := []object{{"stmt": stmt("BEGIN")}, {"stmt": stmt(increment)}, {"stmt": stmt("ROLLBACK"), "condition": object{"type": "error", "step": 1}}}
	equal(t, s.send(object{"type": "batch", "batch": object{"steps": steps}}, closeStream)[0].Response.Result.Errors[1].Code, "SQLITE_MISUSE")
	s.want(count, "1")

	for _, whole := range []string{"BEGIN; %s; COMMIT", "BEGIN; %s; ROLLBACK", "SAVEPOINT a; SAVEPOINT b; SAVEPOINT a; ROLLBACK TO b; %s; RELEASE a"} {
		equal(t, tn.once(fmt.Sprintf(whole, increment)), "")
	}
	equal(t, tn.once("BEGIN;"+increment+"; SELECT nonsense; COMMIT"), "SQLITE_ERROR")
	s.want(count, "3")
}

// The libsql package sends a statement so if it was prepared outside the transaction, and keeps its baton only if the close fails.
func TestAStatementThatClosesItsTransactionsStreamLosesTheTransaction(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE", "BEGIN CONCURRENT", "SAVEPOINT a; SAVEPOINT a"} {
		for _, sql := range []string{increment, count, "RELEASE a"} {
			s := tn.stream().script(begin + ";" + increment)
			for range 2 {
				results := s.send(execute(sql), getAutocommit, closeStream)
				equal(t, fmt.Sprint(results, results[1].Response.Autocommit), "[STREAM_EXPIRED  STREAM_EXPIRED] false")
			}
			answer, _ := hrana.Abort(s.body(execute(sql), closeStream), nil, false, hrana.Refusal{Code: "UNAVAILABLE"})
			results, err := s.take(answer)
			must(t, err)
			equal(t, fmt.Sprint(results), "[STREAM_EXPIRED STREAM_EXPIRED]")
			wantLost(t, s)
			s.want(count, "0")
			equal(t, tn.Busy(), false)
		}
	}
	for _, end := range [][]object{{}, {execute("ROLLBACK")}, {execute(increment), execute("RELEASE a")}, {execute(increment), execute("COMMIT")}} {
		s := tn.stream().script("SAVEPOINT a")
		equal(t, strings.Trim(fmt.Sprint(s.send(append(end, closeStream)...)), "[ ]"), "")
		equal(t, s.baton, nil)
	}
	tn.stream().want(count, "2")
}

func TestASettingOrTemporaryTableThatACloseWouldDropIsRefused(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	for _, lone := range []string{
		"PRAGMA case_sensitive_like=ON", "; pragma main.QUERY_ONLY(1)", "PRAGMA recursive_triggers=yes; PRAGMA busy_timeout=5", "PRAGMA ignore_check_constraints=1",
		"BEGIN; PRAGMA case_sensitive_like=ON; COMMIT", count + "; PRAGMA query_only=ON", legacyOn + keysOff, legacyOn + "CREATE TABLE new(a)",
		"PRAGMA query_only=ON; PRAGMA query_only", "PRAGMA case_sensitive_like=ON;" + count, legacyOn + "ALTER TABLE counter ADD a",
		"CREATE TEMP TABLE counter(n)", `CREATE TABLE IF NOT EXISTS "temp".counter(n)`, "CREATE TEMPORARY VIEW counter AS SELECT 1",
		"BEGIN; CREATE TEMP TRIGGER t AFTER UPDATE ON counter BEGIN SELECT 1; END; COMMIT", "CREATE TEMP TABLE a(n); CREATE VIRTUAL TABLE temp.b USING fts5(n)",
	} {
		if got := tn.once(lone); got != "SQLITE_MISUSE" {
			t.Errorf("%s gave %q", lone, got)
		}
	}
	for _, harmless := range []string{
		keysOn, legacyOff, "PRAGMA defer_foreign_keys=ON", "PRAGMA query_only=0", "PRAGMA recursive_triggers", "PRAGMA automatic_index=OFF",
		"PRAGMA journal_mode=WAL; PRAGMA synchronous=NORMAL; PRAGMA busy_timeout=5000; PRAGMA cache_size=-2000; PRAGMA temp_store=MEMORY",
		"PRAGMA query_only=ON; PRAGMA query_only=OFF", "PRAGMA case_sensitive_like=ON;" + count + "; PRAGMA case_sensitive_like=OFF",
		legacyOn + "ALTER TABLE counter ADD a;" + legacyOff, "CREATE TEMP TABLE a(n); INSERT INTO a VALUES (1)", "CREATE TEMP VIEW v AS SELECT 1; PRAGMA table_info(v)",
		"CREATE TABLE temp(n)",
	} {
		if got := tn.once(harmless); got != "" {
			t.Errorf("%s gave %q", harmless, got)
		}
	}
	tn.stream().script("PRAGMA query_only=ON").want(increment, "SQLITE_READONLY")
}

func TestNoKeyActsInATransactionThatHasAskedForKeysOff(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	for _, begin := range []string{"BEGIN;", "BEGIN IMMEDIATE;", "BEGIN CONCURRENT;", "SAVEPOINT a;"} {
		equal(t, tn.once(begin+keysOff+"REPLACE INTO p VALUES (2, 'x'); COMMIT"), "SQLITE_CONSTRAINT")
		s := tn.stream().script(begin).script(keysOff).script("DELETE FROM p WHERE id = 1")
		s.want("DELETE FROM p", "SQLITE_CONSTRAINT")
		wantLost(t, s)
		s.script(begin+keysOff+keysOn+"DELETE FROM p").want("SELECT count(*) FROM c", "0")
		s.script("ROLLBACK").want("SELECT count(*) FROM c", "1")
	}
	tn.stream().script("BEGIN;"+keysOff+"COMMIT; DELETE FROM p").want("SELECT count(*) FROM c", "0")
}

func TestTheRollbackOfALostTransactionCanBePrepared(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), cascading).stream().script("BEGIN")
	s.want("INSERT OR ROLLBACK INTO p VALUES (1, 'x')", "SQLITE_CONSTRAINT")
	describes := []object{{"type": "describe", "sql": "ROLLBACK"}, {"type": "describe", "sql": "COMMIT"}, {"type": "describe", "sql": "ROLLBACK TO a"}}
	fromWriter := s.send(describes...)
	answer, _ := hrana.Abort(s.body(describes...), nil, false, hrana.Refusal{Code: "UNAVAILABLE"})
	fromStandIn, err := s.take(answer)
	must(t, err)
	for _, results := range [][]result{fromWriter, fromStandIn} {
		equal(t, fmt.Sprint(results), "[ STREAM_EXPIRED STREAM_EXPIRED]")
	}
	wantLost(t, s)
}

const cascading = `CREATE TABLE p(id INTEGER PRIMARY KEY, name); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE);
	INSERT INTO p VALUES (1, 'a'), (2, 'b'); INSERT INTO c VALUES (2)`

func TestARequestCannotAskAboutTheWriteOfAClosedStream(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), "CREATE TABLE t(changes); INSERT INTO t VALUES (0)")
	for _, lone := range []string{"SELECT Changes ()", "INSERT INTO t VALUES (last_insert_rowid())", "BEGIN; UPDATE t SET changes = last_insert_rowid(); COMMIT"} {
		equal(t, tn.once(lone), "SQLITE_MISUSE")
	}
	for _, whole := range []string{
		"DELETE FROM t WHERE 0; SELECT changes()", "INSERT INTO t VALUES (1) RETURNING last_insert_rowid()",
		"SELECT changes, 'changes()', total_changes() FROM t -- changes()", "CREATE VIEW v AS SELECT last_insert_rowid()",
	} {
		equal(t, tn.once(whole), "")
	}
	s := tn.stream()
	s.want("SELECT changes()", "SQLITE_MISUSE")
	equal(t, s.send(sequence("SELECT last_insert_rowid ()"), closeStream)[0].String(), "SQLITE_MISUSE")
	equal(t, s.script("INSERT INTO t VALUES (2)").send(sequence("SELECT last_insert_rowid()"), closeStream)[0].String(), "")
	equal(t, s.script("DELETE FROM t WHERE 0").send(sequence("SELECT changes()"), closeStream)[0].String(), "")
	equal(t, s.script("BEGIN; DELETE FROM t").send(sequence("SELECT changes(); COMMIT"), closeStream)[0].String(), "")
}

func TestAnOpenStreamCannotAskAboutTheWriteOfAnother(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(id INTEGER PRIMARY KEY, v DEFAULT (last_insert_rowid())); INSERT INTO t VALUES (1, 1);
		CREATE VIEW last AS SELECT last_insert_rowid( ) AS id;
		CREATE TRIGGER adds INSTEAD OF INSERT ON last BEGIN INSERT INTO t(v) VALUES (last_insert_rowid()); END`)
	for _, sql := range []string{"SELECT * FROM last", "INSERT INTO t DEFAULT VALUES", "INSERT INTO last VALUES (1)", "INSERT INTO t(v) SELECT last_insert_rowid() FROM t RETURNING id"} {
		s := tn.stream()
		s.want(sql, "SQLITE_MISUSE")
		s.script("BEGIN; UPDATE t SET v = 2").want("INSERT INTO t VALUES (1, 1)", "SQLITE_CONSTRAINT")
		s.want(sql, "SQLITE_MISUSE")
		s.script("COMMIT").want("SELECT * FROM t", "1,2")
	}
	tn.stream().want("SELECT coalesce(?, last_insert_rowid())", "5", 5)
	tn.stream().want("INSERT INTO t VALUES (1, 1) ON CONFLICT DO UPDATE SET v = 3 RETURNING id = last_insert_rowid()", "0")
	tn.stream().want("INSERT INTO t VALUES (2, NULL), (3, last_insert_rowid())", "")
	tn.stream().want("SELECT v FROM t WHERE id = 3", "2")

	s := tn.stream().script("INSERT OR IGNORE INTO t VALUES (1, 1)")
	tn.moveTo(newEngine(t))
	s.want("SELECT last_insert_rowid(), changes()", "0,0")
}
