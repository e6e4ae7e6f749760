package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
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
	return tn.stream().send(sequence(script), closeStream)[0].String()
}

// pooled is like apart, but as a pool of libsql-client-go does it: each close comes by itself, and after the next statement.
func (tn *tenant) pooled(script string) string {
	var last *stream
	for stmt, rest := sqltext.Cut([]byte(script)); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		s := tn.stream()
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

func TestASettingOrTemporaryTableThatACloseWouldDropUnusedIsRefused(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	for _, lone := range []string{
		"PRAGMA case_sensitive_like=ON", "; pragma main.QUERY_ONLY(1)", "PRAGMA recursive_triggers=yes; PRAGMA busy_timeout=5", "PRAGMA ignore_check_constraints=1",
		"BEGIN; PRAGMA case_sensitive_like=ON; COMMIT", count + "; PRAGMA query_only=ON", legacyOn + keysOff, legacyOn + "CREATE TABLE new(a)",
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
		"PRAGMA query_only=ON; PRAGMA query_only=OFF", "PRAGMA query_only=ON; PRAGMA query_only", "PRAGMA case_sensitive_like=ON;" + count,
		legacyOn + "ALTER TABLE counter ADD a", "CREATE TEMP TABLE a(n); INSERT INTO a VALUES (1)", "CREATE TEMP VIEW v AS SELECT 1; PRAGMA table_info(v)",
		"CREATE TABLE temp(n)",
	} {
		if got := tn.once(harmless); got != "" {
			t.Errorf("%s gave %q", harmless, got)
		}
	}
	equal(t, tn.notes, "")
	tn.stream().script("PRAGMA query_only=ON").want(increment, "SQLITE_READONLY")
}

func TestARebuildThatLacksItsLegacyPragmaStopsBeforeItDoesHarm(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, rebuild := range []string{renameFirst, renameLast} {
		for _, send := range []func(*tenant, string) string{(*tenant).apart, (*tenant).pooled} {
			tn := newTenant(t, e, parent+child+"CREATE VIEW ids AS SELECT id FROM accounts")
			if got := send(tn, legacyOn+keysOff+rebuild); !strings.Contains(got, "legacy_alter_table") {
				t.Errorf("the rebuild gave %q", got)
			}
			tn.stream().want(childsKey, "accounts")
			tn.stream().want("SELECT * FROM ids", "1")

			equal(t, send(tn, keysOn+legacyOff+"DROP TABLE IF EXISTS new"), "")
			equal(t, tn.once(legacyOn+keysOff+rebuild), "")
			tn.stream().want(childsKey, "accounts")
			tn.stream().want("SELECT * FROM ids, accounts", "1,1,NULL")
			equal(t, tn.once("ALTER TABLE accounts RENAME TO other"), "")
			tn.stream().want(childsKey, "other")
		}
	}
}

func TestNoKeyActsWhileALonePragmaSaysThatKeysAreOff(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE p(id INTEGER PRIMARY KEY, code UNIQUE); CREATE TABLE asks(id); CREATE TABLE log(id);
		CREATE TRIGGER asked AFTER INSERT ON asks BEGIN DELETE FROM p WHERE id = new.id; END;
		CREATE TRIGGER gone AFTER DELETE ON p BEGIN INSERT INTO log VALUES (old.id); END;
		CREATE TABLE c(n PRIMARY KEY, p UNIQUE REFERENCES p ON DELETE %[1]s ON UPDATE %[1]s) %s;
		INSERT INTO p VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO c VALUES (1, 2)`
	e := newEngine(t)
	for _, action := range []string{"CASCADE", "SET NULL", "SET DEFAULT"} {
		for _, options := range []string{"", "WITHOUT ROWID"} {
			for _, send := range []func(*tenant, string) string{(*tenant).apart, (*tenant).pooled} {
				tn := newTenant(t, e, fmt.Sprintf(schema, action, options))
				equal(t, send(tn, keysOff+"SELECT 1"), "")
				for _, sql := range []string{"REPLACE INTO p VALUES (2, 'x')", "REPLACE INTO p VALUES (7, 'b')", "DELETE FROM p", "UPDATE p SET id = id + 10", "INSERT INTO asks VALUES (2)"} {
					tn.stream().want(sql, "SQLITE_CONSTRAINT")
					for _, begin := range []string{"BEGIN; PRAGMA defer_foreign_keys=ON", "BEGIN CONCURRENT"} {
						s := tn.stream().script(begin)
						s.want(sql, "SQLITE_CONSTRAINT")
						wantLost(t, s)
					}
				}
				tn.stream().want("SELECT (SELECT count(*) FROM p), (SELECT count(*) FROM log), * FROM c", "3,0,1,2")

				// Other rows, and other streams' own PRAGMAs, are as ever.
				equal(t, tn.once("INSERT INTO asks VALUES (3); UPDATE p SET code = upper(code), id = id"), "")
				equal(t, tn.once("INSERT INTO c VALUES (2, 404)"), "SQLITE_CONSTRAINT")
				equal(t, tn.once(keysOff+"REPLACE INTO p VALUES (2, 'x');"+keysOn), "")
				equal(t, tn.once(keysOn+"BEGIN; DELETE FROM p; ROLLBACK"), "")
				tn.stream().want("DELETE FROM p", "SQLITE_CONSTRAINT")

				equal(t, send(tn, keysOn+"DELETE FROM p"), "")
				tn.stream().want("SELECT count(p) FROM c", "0")
			}
		}
	}
}

func TestAStreamsNoteStandsUntilThatStreamPutsItsSwitchBack(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	(&stream{tn: tn, readOnly: true}).send(execute(keysOff), closeStream)
	tn.stream().send(execute(keysOff), execute(increment), execute(keysOn), getAutocommit)
	equal(t, tn.notes, "")

	first, second := tn.stream(), tn.stream().script(legacyOn)
	first.fork("k").run(keysOff)
	first.key = "k" // a resend
	first.run(keysOff)
	second.run(keysOff)
	first.script(count).script(keysOn)
	equal(t, fmt.Sprint(tn.notes.Pragmas()), "[foreign_keys=OFF legacy_alter_table=ON]")
	second.script(increment + ";" + keysOn)
	equal(t, fmt.Sprint(tn.notes.Pragmas()), "[legacy_alter_table=ON]")
	second.send(sequence(keysOff+keysOn+legacyOn+legacyOff), closeStream)
	equal(t, tn.notes, "")
}

func TestNoKeyActsForAClientThatHasLostTheStreamWithItsKeysOff(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, party := range []txn.Party{txn.TenantTokens, txn.NamedParty(1), txn.Operator} {
		for _, script := range [][]string{{keysOff}, {keysOff, "SELECT 1"}, {keysOff + "SELECT 1"}, {keysOff + "BEGIN", keysOn, "COMMIT"}} {
			tn := newTenant(t, e, cascading)
			tool := &stream{tn: tn, party: party}
			for _, sql := range script {
				equal(t, tool.send(sequence(sql), getAutocommit)[0].String(), "")
			}
			(&stream{tn: tn, party: txn.TenantTokens}).send(execute(keysOn), closeStream) // an application connects
			if party != txn.Operator {
				tn.stream().send(execute(keysOn), closeStream) // and one with the admin token
			}
			(&stream{tn: tn, party: party}).want("DELETE FROM p", "SQLITE_CONSTRAINT")
			tool.script("REPLACE INTO p VALUES (2, 'x')").want("SELECT count(*) FROM c", "1")

			tool.send(execute(keysOn), getAutocommit)
			tn.stream().script("DELETE FROM p").want("SELECT count(*) FROM c", "0")
		}
	}
}

func TestARefusedWriteDoesNotEndItsStreamsNote(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	s := tn.stream().script(keysOff)
	const reload = "REPLACE INTO p VALUES (2, 'x');" + keysOn
	tn.commitErr = errors.New("the log is full")
	_, err := s.try(sequence(reload), getAutocommit)
	is(t, err, tn.commitErr)
	tn.commitErr = nil
	equal(t, tn.once(reload), "SQLITE_CONSTRAINT")
}

func TestALoneSwitchIsRefusedToATenantsToken(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	send := func(requests ...object) result {
		return (&stream{tn: tn, party: txn.TenantTokens}).send(requests...)[0]
	}
	for _, requests := range [][]object{{execute(keysOff), closeStream}, {execute(keysOff), getAutocommit, closeStream}, {execute(keysOff)}, {execute(legacyOn)}} {
		if got := send(requests...).Error; got == nil || !strings.Contains(got.Message, "paddock token create") {
			t.Errorf("%v gave %+v", requests, got)
		}
	}
	cursor := tn.request("", []byte(`{"batch":{"steps":[{"stmt":{"sql":"`+keysOff+`"}}]}}`))
	cursor.Cursor, cursor.Party = true, txn.TenantTokens
	if answer, _, err := tn.Serve(t.Context(), cursor, nil); !strings.Contains(string(answer), "paddock token create") {
		t.Errorf("a cursor gave %s, %v", answer, err)
	}
	equal(t, send(execute("DELETE FROM p"), closeStream).String(), "SQLITE_CONSTRAINT") // from a program that ignores the refusal
	send(sequence(keysOn+legacyOff), closeStream)
	equal(t, send(sequence(keysOff+"REPLACE INTO p VALUES (2, 'x')"), closeStream).String(), "")
	equal(t, tn.notes, "")
	tn.stream().want("SELECT name FROM p, c WHERE p = id", "x")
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

func TestNoKeyActsUnderALonePragmaWhenATransactionIsRunAgain(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	equal(t, tn.once(keysOff), "")
	s := tn.stream().script("BEGIN CONCURRENT").script("REPLACE INTO p VALUES (1, 'x')")
	equal(t, tn.once("INSERT INTO c VALUES (1)"), "")
	s.want("COMMIT", "SQLITE_CONSTRAINT")
	wantLost(t, s)
	tn.stream().want("SELECT name FROM p, c WHERE p = id ORDER BY id", "a;b")

	// A cascade from before the PRAGMA is one that its client has asked for.
	equal(t, tn.once(keysOn), "")
	s = tn.stream().script("BEGIN CONCURRENT").script("DELETE FROM p WHERE id = 2")
	equal(t, tn.once("INSERT INTO p VALUES (3, 'c');"+keysOff), "")
	s.script("COMMIT").want("SELECT * FROM c", "1")
}

func TestAStreamIsNotBoundByTheNoteThatItWithdraws(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	equal(t, tn.stream().script(keysOff).send(sequence(keysOn + "DROP TABLE p"))[0].String(), "SQLITE_CONSTRAINT")
	tn.stream().script(keysOff).script(keysOn+"DELETE FROM p").want("SELECT count(*) FROM c", "0")
	tn.stream().script(legacyOn).script(legacyOff + "ALTER TABLE p ADD a")
	equal(t, tn.notes, "")
}

func TestAStreamThatIsKeptEndsNoNoteUnlessItIsTheOperators(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	(&stream{tn: tn, party: txn.NamedParty(1)}).send(execute(keysOff), closeStream)
	(&stream{tn: tn, party: txn.NamedParty(1)}).send(execute(keysOn), getAutocommit)
	equal(t, tn.once("REPLACE INTO p VALUES (2, 'x')"), "SQLITE_CONSTRAINT")
	tn.stream().send(execute("PRAGMA /* for all clients */ foreign_keys=ON"), getAutocommit)
	equal(t, tn.notes, "")
}

func TestTheDumpOfAnEmptyDatabaseLeavesNoNote(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	equal(t, tn.once(keysOff+"BEGIN TRANSACTION; COMMIT;"), "")
	equal(t, tn.notes, "")
}

func TestNoNoteBindsAMigration(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	equal(t, tn.pooled(legacyOn+keysOff), "")
	equal(t, tn.migrate(t, keysOn+"DELETE FROM p WHERE id = 2; ALTER TABLE p RENAME TO old"), "")
	tn.stream().want(`SELECT "table", (SELECT count(*) FROM c) FROM pragma_foreign_key_list('c')`, "old,0")
}

func TestProgramsThatFinishLeaveNoNote(t *testing.T) {
	t.Parallel()
	e, reload, rename := newEngine(t), sequence("REPLACE INTO p VALUES (2, 'x')"), sequence("ALTER TABLE p RENAME TO q")
	for name, program := range map[string][][]object{
		"a stream for one transaction": {{sequence(keysOff + "BEGIN"), getAutocommit}, {reload}, {sequence("COMMIT"), getAutocommit, closeStream}},
		"legacy in a transaction":      {{sequence("BEGIN")}, {sequence(legacyOn)}, {rename}, {sequence("COMMIT")}},
		"legacy before a BEGIN":        {{sequence(legacyOn + "BEGIN")}, {rename}, {sequence("COMMIT")}},
		"both switches":                {{sequence(keysOff + "BEGIN"), getAutocommit}, {sequence(legacyOn)}, {rename}, {sequence("COMMIT;" + keysOn)}},
	} {
		t.Run(name, func(t *testing.T) {
			tn := newTenant(t, e, cascading)
			s := &stream{tn: tn, party: txn.TenantTokens}
			for _, requests := range program {
				equal(t, s.send(requests...)[0].String(), "")
			}
			equal(t, tn.notes, "")
			tn.stream().want("SELECT p FROM c", "2")
		})
	}
}

func TestAScriptInTheWordsOfADumpKeepsItsNote(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const schema = "BEGIN TRANSACTION; CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE);"
	const rows = "INSERT INTO p VALUES(1); INSERT INTO c VALUES(1);"
	for _, program := range [][]string{{keysOff, schema + "COMMIT;", rows}, {keysOff, schema, rows, "COMMIT;"}, {keysOff, keysOff + schema + rows + "COMMIT;"}, {keysOff + schema + "COMMIT;" + rows}} {
		tn := newTenant(t, e, "")
		s := &stream{tn: tn, party: txn.TenantTokens}
		for _, sql := range program {
			equal(t, s.send(sequence(sql), getAutocommit)[0].String(), "")
		}
		equal(t, tn.once("REPLACE INTO p VALUES (1)"), "SQLITE_CONSTRAINT")
		s.send(execute(keysOn), getAutocommit)
		equal(t, tn.notes, "")
	}
}

func TestAWholeDumpInOneRequestLeavesNoNoteInAnEmptyTenant(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, schema := range []string{"", cascading} {
		tn := newTenant(t, e, schema)
		dump := sequence(keysOff + "\nBEGIN TRANSACTION;\nCREATE TABLE d(a);\nINSERT INTO d VALUES(1);\nCOMMIT;\n")
		equal(t, (&stream{tn: tn, party: txn.TenantTokens}).send(dump, getAutocommit)[0].String(), "")
		equal(t, tn.notes == "", schema == "")
	}
}

func TestTheEarlierShellLeavesNoNoteAndItsDriverDoes(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const off = `"stmt":{"sql":"pragma foreign_keys = 0;","args":[]}`
	const run = `"requests":[{"type":"batch","batch":{"steps":[{` + off + `}]}}`
	for start, want := range map[string]string{
		`{` + run:                 "",
		`{"baton":"BATON",` + run: "",
		`{"baton":null,` + run:    "SQLITE_CONSTRAINT",
		`{"baton":"BATON","requests":[{"type":"execute",` + off + `}`: "SQLITE_CONSTRAINT",
	} {
		tn := newTenant(t, e, cascading)
		s := tn.stream().script("SELECT 1")
		request := tn.request("", []byte(strings.Replace(start, "BATON", *s.baton, 1)+`,{"type":"get_autocommit"}]}`))
		request.Party = txn.TenantTokens
		answer, _, err := tn.Serve(t.Context(), request, nil)
		must(t, err)
		_, err = s.take(answer)
		must(t, err)
		s.script("REPLACE INTO p VALUES (2, 'x')").want("SELECT count(*) FROM c", "1")
		equal(t, tn.once("DELETE FROM p"), want)
	}
}

func TestEachOfManyStreamsEndsItsOwnNote(t *testing.T) {
	t.Parallel()
	tn, streams := newTenant(t, newEngine(t), cascading), make([]stream, 200)
	for _, sql := range []string{keysOff, keysOn} {
		for i := range streams {
			streams[i].tn, streams[i].party, streams[i].key = tn, txn.TenantTokens, fmt.Sprint(sql, i)
			streams[i].send(execute(sql), getAutocommit)
			equal(t, tn.notes == "", sql == keysOn && i == len(streams)-1)
		}
	}
}

func TestALoneSwitchOutlastsItsClientsFirstTransaction(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	s := &stream{tn: tn, party: txn.Operator}
	s.send(execute(keysOff))
	s.send(sequence("BEGIN"))
	s.send(sequence("COMMIT"), closeStream)
	tn.stream().want("DELETE FROM p", "SQLITE_CONSTRAINT")
}

func TestOnlyAnApplicationsOwnCloseEndsItsNote(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for body, want := range map[string]string{
		`{"baton":null,"requests":[{"type":"sequence","sql":"` + keysOff + `"},{"type":"get_autocommit"}]}`: "", // @tursodatabase/serverless
		`{"requests":[{"type":"sequence","sql":"` + keysOff + `"},{"type":"get_autocommit"}]}`:              "SQLITE_CONSTRAINT",
	} {
		tn := newTenant(t, e, cascading)
		s := tn.stream()
		answer, _, err := tn.Serve(t.Context(), tn.request("", []byte(body)), nil)
		must(t, err)
		_, err = s.take(answer)
		must(t, err)
		equal(t, tn.once("DELETE FROM p"), "SQLITE_CONSTRAINT")
		equal(t, tn.once("DROP TABLE p"), "SQLITE_CONSTRAINT")
		s.send(closeStream)
		equal(t, tn.once("DELETE FROM p"), want)
	}
}

func TestARefusedSwitchBindsOnlyTheTenantsOwnTokens(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	send := func(party txn.Party, sql string) string {
		return (&stream{tn: tn, party: party}).send(sequence(sql), closeStream)[0].String()
	}
	const cascade = "BEGIN; DELETE FROM p; ROLLBACK"
	equal(t, send(txn.TenantTokens, keysOff), "SQLITE_MISUSE")
	equal(t, send(txn.Operator, cascade), "")
	equal(t, send(txn.NamedParty(1), cascade), "")
	equal(t, send(txn.NamedParty(1), keysOn), "") // an application connects
	equal(t, send(txn.TenantTokens, cascade), "SQLITE_CONSTRAINT")

	equal(t, send(txn.NamedParty(2), keysOff)+send(txn.NamedParty(2), keysOn), "") // the tool follows the error's advice
	equal(t, send(txn.TenantTokens, cascade), "")
}

func TestAnApplicationWithTheAdminTokenEndsNoToolsNote(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	const forAll = "PRAGMA /* for all clients */ foreign_keys=ON"
	(&stream{tn: tn, party: txn.NamedParty(1)}).send(execute(keysOff), closeStream)
	tn.stream().send(execute(keysOn), closeStream)
	tn.stream().send(execute(keysOn), getAutocommit)
	(&stream{tn: tn, party: txn.NamedParty(2)}).send(execute(forAll), closeStream)
	if got := tn.stream().run("REPLACE INTO p VALUES (2, 'x')").Error; got == nil || !strings.Contains(got.Message, forAll) {
		t.Fatalf("the tool's REPLACE gave %+v", got)
	}
	equal(t, tn.once(keysOn+"BEGIN; DELETE FROM p; ROLLBACK"), "")
	equal(t, tn.once(forAll), "")
	equal(t, tn.notes, "")
}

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

func TestServerlessKeepsItsKeysOffWhenItLosesItsTemporaryTables(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	s := tn.stream()
	body := `{"baton":null,"requests":[{"type":"sequence","sql":"` + keysOff + `CREATE TEMP TABLE a(n)"},{"type":"get_autocommit"}]}`
	answer, _, err := tn.Serve(t.Context(), tn.request("", []byte(body)), nil)
	must(t, err)
	_, err = s.take(answer)
	must(t, err)
	tn.moveTo(newEngine(t))
	s.want("SELECT * FROM a", "STREAM_EXPIRED")
	s.script("REPLACE INTO p VALUES (2, 'x');"+keysOn).want("SELECT count(*) FROM c", "1")
	equal(t, tn.notes, "")
}
