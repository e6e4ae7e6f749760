package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"paddock/internal/base/txn"
)

const (
	reload   = "REPLACE INTO p VALUES (2, 'x');"
	children = "SELECT count(*) FROM c"
)

func TestNoSwitchOutlastsItsRequest(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	const dump = "BEGIN TRANSACTION; CREATE TABLE d(a); INSERT INTO d VALUES(1); COMMIT;"
	for _, script := range []string{
		keysOff, keysOff + "SELECT 1", keysOff + reload, keysOff + dump, keysOff + "BEGIN", keysOff + keysOn + keysOff + reload,
		keysOff + "BEGIN;" + reload + keysOn + "COMMIT", // where the ON does nothing
		legacyOn, legacyOn + "ALTER TABLE p RENAME TO q", "PRAGMA recursive_triggers=ON;" + reload, "BEGIN; PRAGMA ignore_check_constraints=ON;" + reload + "COMMIT",
	} {
		for _, after := range [][]object{{closeStream}, {}, {getAutocommit}, {execute("DELETE FROM p")}} {
			s := tn.stock()
			for _, result := range s.send(append([]object{sequence(script)}, after...)...)[:1] {
				if result.Error == nil || !strings.Contains(result.Error.Message, "might be gone by your next call") {
					t.Errorf("%s before %v gave %+v", script, after, result.Error)
				}
			}
			s.run("ROLLBACK")
			s.want("SELECT * FROM pragma_foreign_keys, pragma_legacy_alter_table, pragma_recursive_triggers", "1,0,0")
			s.want("SELECT name, (SELECT count(*) FROM sqlite_schema) FROM p, c WHERE p = id", "b,2")
		}
	}
	// A refusal leaves nothing behind that would stop an application.
	equal(t, tn.once("DELETE FROM p"), "")
	tn.stream().want(children, "0")
}

func TestNothingRunsBehindARefusedSwitch(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	steps := []object{{"stmt": stmt(keysOff)}, {"stmt": stmt(reload)}}
	equal(t, tn.stock().send(object{"type": "batch", "batch": object{"steps": steps}})[0].Response.Result.Errors[1].Code, "SQLITE_MISUSE")

	s := tn.stock()
	equal(t, fmt.Sprint(s.send(execute(keysOff), execute(legacyOn), execute("PRAGMA user_version=1"), execute(keysOn))), "[ SQLITE_MISUSE SQLITE_MISUSE ]")
	s.want("SELECT * FROM pragma_foreign_keys, pragma_user_version", "1,0")

	// A WebSocket's client may have sent the next request already.
	answer, _, err := tn.Serve(t.Context(), tn.request("", []byte(`{"may_close":true,"requests":[{"type":"execute","stmt":{"sql":"`+keysOff+`"}}]}`)), nil)
	if !strings.Contains(string(answer), `--rebuild`) || !strings.Contains(string(answer), `"baton":null`) {
		t.Errorf("got %s, %v", answer, err)
	}
	tn.stream().want(children, "1")
}

func TestASwitchMayLastWhereItCannotBeLostUnnoticed(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	equal(t, tn.once(keysOff+reload+keysOn), "")
	equal(t, tn.once(keysOff+"BEGIN;"+keysOff+reload+keysOn+"COMMIT;"+keysOn), "") // a generated migration, inside its tool's own PRAGMAs
	equal(t, (&stream{tn: tn, stock: true, readOnly: true}).run(keysOff).String(), "")

	pinned := tn.stream().script(keysOff)
	tn.moveTo(newEngine(t))
	pinned.script(reload).want(children, "1")
	equal(t, tn.once("BEGIN; DELETE FROM p; ROLLBACK"), "") // which stops no other client's cascade

	for _, begin := range [][]string{{"BEGIN", legacyOn}, {legacyOn + "BEGIN"}} {
		s := tn.stock()
		for _, script := range begin {
			s.script(script)
		}
		s.want("PRAGMA legacy_alter_table", "1")
		s.script("ROLLBACK")
	}
}

func TestARebuildThatLacksItsLegacyPragmaStopsBeforeItDoesHarm(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, rebuild := range []string{renameFirst, renameLast} {
		for _, send := range []func(*tenant, string) string{(*tenant).apart, (*tenant).pooled} {
			tn := newTenant(t, e, parent+child+"CREATE VIEW ids AS SELECT id FROM accounts")
			tn.toolsToken = true
			for _, before := range []string{legacyOn, ""} { // the second time, 0.5.0 has taken the PRAGMA
				if got := send(tn, before+keysOff+rebuild); !strings.Contains(got, "legacy_alter_table") {
					t.Errorf("the rebuild gave %q", got)
				}
				tn.stream().want(childsKey, "accounts")
				tn.stream().want("SELECT * FROM ids", "1")
				tn.noted = txn.LegacyAlter
			}
			equal(t, tn.once(legacyOn+keysOff+"DROP TABLE IF EXISTS new;"+rebuild+legacyOff), "")
			tn.stream().want(childsKey, "accounts")
			tn.stream().want("SELECT * FROM ids, accounts", "1,1,NULL")
			equal(t, tn.once(legacyOff+"ALTER TABLE accounts RENAME TO other"), "")
			tn.stream().want(childsKey, "other")
		}
	}
}

// eachBar runs a test once with a schema tool's token, and once under a note.
func eachBar(t *testing.T, test func(bar func(tn *tenant, on bool), reason string)) {
	t.Helper()
	test(func(tn *tenant, on bool) { tn.toolsToken = on }, "schema tool's")
	test(func(tn *tenant, on bool) {
		if tn.noted = 0; on {
			tn.noted = txn.KeysOff
		}
	}, txn.ForAllClients)
}

func TestNoKeyActsForAClientThatMayHaveTurnedKeysOff(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE p(id INTEGER PRIMARY KEY, code UNIQUE); CREATE TABLE asks(id); CREATE TABLE log(id);
		CREATE TRIGGER asked AFTER INSERT ON asks BEGIN DELETE FROM p WHERE id = new.id; END;
		CREATE TRIGGER gone AFTER DELETE ON p BEGIN INSERT INTO log VALUES (old.id); END;
		CREATE TABLE c(n PRIMARY KEY, p UNIQUE REFERENCES p ON DELETE %[1]s ON UPDATE %[1]s) %s;
		INSERT INTO p VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO c VALUES (1, 2)`
	e := newEngine(t)
	eachBar(t, func(bar func(*tenant, bool), reason string) {
		for _, action := range []string{"CASCADE", "SET NULL", "SET DEFAULT"} {
			for _, options := range []string{"", "WITHOUT ROWID"} {
				tn := newTenant(t, e, fmt.Sprintf(schema, action, options))
				bar(tn, true)
				equal(t, tn.once(keysOn), "") // an application connects with the same token
				for _, sql := range []string{"REPLACE INTO p VALUES (2, 'x')", "REPLACE INTO p VALUES (7, 'b')", "DELETE FROM p", "UPDATE p SET id = id + 10", "INSERT INTO asks VALUES (2)"} {
					if got := tn.stock().want(sql, "SQLITE_CONSTRAINT").Error.Message; !strings.Contains(got, reason) {
						t.Errorf("%s gave %s", sql, got)
					}
					for _, begin := range []string{"BEGIN; PRAGMA defer_foreign_keys=ON", "BEGIN CONCURRENT"} {
						s := tn.stock().script(begin)
						s.want(sql, "SQLITE_CONSTRAINT")
						wantLost(t, s)
					}
					equal(t, tn.once("BEGIN;"+keysOn+sql+"; COMMIT"), "SQLITE_CONSTRAINT") // where that PRAGMA does nothing
				}
				tn.stream().want("SELECT (SELECT count(*) FROM p), (SELECT count(*) FROM log), * FROM c", "3,0,1,2")

				// Other rows, and a request's own PRAGMAs, are as ever.
				equal(t, tn.once("INSERT INTO asks VALUES (3); UPDATE p SET code = upper(code), id = id"), "")
				equal(t, tn.once("INSERT INTO c VALUES (2, 404)"), "SQLITE_CONSTRAINT")
				equal(t, tn.once(keysOff+reload+keysOn), "")
				equal(t, tn.once(keysOn+"DELETE FROM p"), "")
				tn.stream().want("SELECT count(p) FROM c", "0")
			}
		}
	})
}

func TestNoKeyActsWhenSuchAClientsTransactionIsRunAgain(t *testing.T) {
	t.Parallel()
	eachBar(t, func(bar func(*tenant, bool), _ string) {
		tn := newTenant(t, newEngine(t), cascading)
		bar(tn, true)
		s := tn.stock().script("BEGIN CONCURRENT").script("REPLACE INTO p VALUES (1, 'x')")
		equal(t, tn.once("INSERT INTO c VALUES (1)"), "")
		s.want("COMMIT", "SQLITE_CONSTRAINT")
		wantLost(t, s)
		tn.stream().want("SELECT name FROM p, c WHERE p = id ORDER BY id", "a;b")
	})
}

// With keys on, SQLite has the children follow the old table, even under legacy_alter_table.
func TestSuchAClientsLegacyRenameMustSayWhetherKeysAreOn(t *testing.T) {
	t.Parallel()
	eachBar(t, func(bar func(*tenant, bool), _ string) {
		tn := newTenant(t, newEngine(t), parent+child)
		bar(tn, true)
		equal(t, tn.once(legacyOn+"BEGIN;"+renameFirst+"COMMIT;"+legacyOff), "SQLITE_MISUSE")
		tn.stock().script("BEGIN").script(legacyOn).want("ALTER TABLE accounts RENAME TO old", "SQLITE_MISUSE")
		tn.moveTo(newEngine(t)) // which ends that transaction
		tn.stream().want(childsKey, "accounts")

		equal(t, tn.once(keysOff+legacyOn+renameFirst+"ALTER TABLE accounts RENAME name TO title;"+legacyOff+keysOn), "")
		tn.stream().want(childsKey, "accounts")
		equal(t, tn.once(keysOn+legacyOn+"ALTER TABLE accounts RENAME TO other;"+legacyOff), "")
		tn.stream().want(childsKey, "other")
	})
}

func TestASchemaToolStopsNoOtherClientsCascade(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	equal(t, (&stream{tn: tn, stock: true, rebuilds: true}).run(keysOff).String(), "") // and it exits
	equal(t, tn.once("DELETE FROM p"), "")
	tn.stream().want(children, "0")
}

func TestOnlyTheOperatorsWordClearsANote(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	tn.noted = txn.KeysOff | txn.LegacyAlter
	const forAll = "PRAGMA " + txn.ForAllClients + " foreign_keys=ON;"
	operator := &stream{tn: tn, operator: true}
	tn.stream().script(forAll)
	operator.script(keysOn).script("BEGIN;" + forAll + "COMMIT").script(forAll + "INSERT INTO p VALUES (3, 'c')")
	equal(t, tn.noted, txn.KeysOff|txn.LegacyAlter)
	operator.script(forAll)
	equal(t, tn.noted, txn.LegacyAlter)
}

func TestNoNoteBindsAMigration(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	tn.noted = txn.KeysOff | txn.LegacyAlter
	equal(t, tn.migrate(t, keysOn+"DELETE FROM p WHERE id = 2; ALTER TABLE p RENAME TO old"), "")
	tn.stream().want(`SELECT "table", (SELECT count(*) FROM c) FROM pragma_foreign_key_list('c')`, "old,0")
}
