package engine_test

import (
	"fmt"
	"strings"
	"testing"
)

const (
	legacyOn, legacyOff = "PRAGMA legacy_alter_table=ON;", "PRAGMA legacy_alter_table=OFF;"

	parent      = "CREATE TABLE accounts(id INTEGER PRIMARY KEY, up REFERENCES accounts); INSERT INTO accounts(id) VALUES (1);"
	child       = "CREATE TABLE entries(account REFERENCES Accounts); INSERT INTO entries VALUES (1);"
	renameOld   = `ALTER TABLE main."accounts" RENAME TO old;`
	replaceOld  = "CREATE TABLE accounts(id INTEGER PRIMARY KEY, name); INSERT INTO accounts(id) SELECT id FROM old; DROP TABLE old;"
	childsKey   = `SELECT lower("table") FROM pragma_foreign_key_list('entries')`
	viewOfRows  = "CREATE VIEW entries AS SELECT id FROM [accounts];"
	triggerOnIt = "CREATE TABLE log(a); CREATE TRIGGER entries AFTER INSERT ON log BEGIN DELETE FROM accounts; END;"
)

func TestARenameThatLonePragmasWouldHaveChangedIsRefused(t *testing.T) {
	e := newEngine(t)
	for name, c := range map[string]struct{ user, apart, together, own string }{
		"each apart":         {user: child, apart: legacyOn + keysOff},
		"both together":      {user: child, together: legacyOn + keysOff},
		"keys first":         {user: child, together: keysOff + legacyOn},
		"with a third":       {user: child, together: legacyOn + keysOff + "PRAGMA defer_foreign_keys=ON"},
		"only keys apart":    {user: child, apart: keysOff, own: legacyOn},
		"only legacy apart":  {user: child, apart: legacyOn, own: keysOff},
		"a view":             {user: viewOfRows, apart: legacyOn},
		"another's triggers": {user: triggerOnIt, apart: legacyOn},
	} {
		t.Run(name, func(t *testing.T) {
			tn := newTenant(t, e, parent+c.user)
			equal(t, tn.apart(c.apart), "")
			tn.stream().send(object{"type": "sequence", "sql": "SELECT 1;" + c.together}, closeStream)
			s := tn.stream().script("SELECT 1;" + c.own)
			if got := s.run(renameOld).Error; got == nil || !strings.HasPrefix(got.Message, "entries would follow accounts") {
				t.Fatalf("the rename gave %+v", got)
			}
			s.script(legacyOn+keysOff+renameOld+replaceOld).want("SELECT count(*) FROM sqlite_schema WHERE sql LIKE '%old%'", "0")
		})
	}
}

func TestARebuildsLastRenameIsNotRefusedForAWordThatNamesNoTable(t *testing.T) {
	e := newEngine(t)
	for fresh, user := range map[string]string{
		"new":     "CREATE TABLE log(a); CREATE TRIGGER logs AFTER INSERT ON entries BEGIN INSERT INTO log VALUES (NEW.account); END",
		"tmp":     "CREATE VIEW v AS SELECT tmp.account FROM entries tmp",
		"account": "CREATE VIEW v AS SELECT account, 'account' FROM entries",
		"next":    "CREATE VIEW v AS WITH next AS (SELECT 1) SELECT * FROM next",
	} {
		t.Run(fresh, func(t *testing.T) {
			const users = "SELECT hex(sql) FROM sqlite_schema WHERE type IN ('view', 'trigger')"
			rebuild := "CREATE TABLE " + fresh + "(id INTEGER PRIMARY KEY, name DEFAULT 'x'); INSERT INTO " + fresh + "(id) SELECT id FROM accounts;" +
				"DROP TABLE accounts; ALTER TABLE " + fresh + " RENAME TO accounts;"
			tn := newTenant(t, e, parent+child+user)
			equal(t, tn.apart(legacyOn+keysOff+rebuild), "")
			tn.stream().want("SELECT * FROM accounts", "1,x")
			tn.stream().want(childsKey, "accounts")
			tn.stream().want(users, fmt.Sprintf("%X", user[strings.LastIndex(user, "CREATE"):]))

			tn.stream().script("BEGIN; INSERT INTO accounts(id) VALUES (2);"+rebuild+"COMMIT").want("SELECT changes(), last_insert_rowid()", "2,2")
			tn.stream().want("SELECT * FROM accounts", "1,x;2,x")
			tn.stream().want("PRAGMA integrity_check", "ok")
		})
	}
}

func TestPragmasThatComeTogetherSpareNoDropItsChecks(t *testing.T) {
	tn := newTenant(t, newEngine(t), parent+child)
	tn.stream().send(object{"type": "sequence", "sql": keysOff + legacyOn}, closeStream)
	if tn.stream().run("DROP TABLE accounts").Error == nil {
		t.Error("a table that rows refer to was dropped")
	}
	equal(t, tn.apart(keysOn+renameOld), "")
	tn.stream().want(childsKey, "old")
}

func TestOtherRenamesAreAsInSQLite(t *testing.T) {
	e := newEngine(t)
	for _, pragmas := range []string{"", keysOff, legacyOn, legacyOn + keysOff + legacyOff, legacyOn + keysOff + keysOn} {
		tn := newTenant(t, e, parent+child)
		equal(t, tn.apart(pragmas+renameOld), "")
		tn.stream().want(childsKey, "old")
	}

	tn := newTenant(t, e, parent+child)
	equal(t, tn.apart(legacyOn+keysOff+`CREATE TABLE fresh(id INTEGER PRIMARY KEY, up REFERENCES fresh); INSERT INTO fresh SELECT * FROM accounts;
		DROP TABLE accounts; ALTER TABLE fresh RENAME TO accounts; ALTER TABLE accounts RENAME up TO above`), "")
	tn.stream().script("CREATE TEMP TABLE accounts(a); ALTER TABLE accounts RENAME TO other").want(childsKey, "accounts")
	tn.stream().want("ALTER TABLE RENAME TO", "SQLITE_ERROR")
	equal(t, tn.migrate(t, renameOld), "")
	tn.stream().want(childsKey, "old")
}
