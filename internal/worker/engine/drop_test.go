package engine_test

import (
	"strings"
	"testing"

	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
)

// apart sends each statement with a close, as ORMs do, and returns the message of the first that fails, or "".
func (tn *tenant) apart(script string) string {
	for stmt, rest := sqltext.Cut([]byte(script)); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		if failure := tn.stock().send(execute(string(stmt)), object{"type": "close"})[0].Error; failure != nil {
			return failure.Message
		}
	}
	return ""
}

const keysOff, keysOn = "PRAGMA foreign_keys=OFF;", "PRAGMA foreign_keys=ON;"

func TestARebuildWithEachStatementApartKeepsTheRowsThatReferToIt(t *testing.T) {
	tn := newTenant(t, newEngine(t), invoices+"; CREATE TABLE cards(account REFERENCES accounts ON DELETE RESTRICT); INSERT INTO cards VALUES (1)")
	tn.toolsToken = true
	equal(t, tn.pooled(keysOff+rebuildAccounts+keysOn), "")
	equal(t, tn.apart("PRAGMA defer_foreign_keys=ON;"+keysOff+rebuildAccounts+rebuildInvoices), "")
	tn.stream().want(allInvoices, "2,3,2")

	s := tn.stock().script("BEGIN;" + rebuildAccounts)
	s.want("INSERT INTO lines VALUES (7, 7)", "SQLITE_CONSTRAINT")
	s.script("COMMIT").want(allInvoices, "2,3,2")

	tn.toolsToken = false
	equal(t, tn.apart(keysOn+"DROP TABLE cards; DELETE FROM invoices WHERE id = 2"), "")
	tn.stream().want(allInvoices, "1,2,1")
	tn.stream().want("DROP TABLE accounts", "SQLITE_CONSTRAINT")
}

func TestADropThatWouldChangeOtherTablesIsRefused(t *testing.T) {
	for why, before := range map[string]func(*tenant){
		"no PRAGMA":               func(*tenant) {},
		"one that was refused":    func(tn *tenant) { tn.apart(keysOff) },
		"a note of 0.5.0":         func(tn *tenant) { tn.noted = txn.KeysOff },
		"a stream that used it":   func(tn *tenant) { tn.stream().send(execute(keysOff), execute("SELECT 1"), object{"type": "close"}) },
		"a stream that is kept":   func(tn *tenant) { tn.stream().send(execute(keysOff), getAutocommit) },
		"too late to take effect": func(tn *tenant) { tn.stream().send(execute("BEGIN"), execute(keysOff), object{"type": "close"}) },
		"a read-only token":       func(tn *tenant) { (&stream{tn: tn, readOnly: true}).send(execute(keysOff), object{"type": "close"}) },
	} {
		t.Run(why, func(t *testing.T) {
			tn := newTenant(t, newEngine(t), invoices)
			before(tn)
			for _, drop := range []string{"DROP TABLE accounts", `; drop table if exists "MAIN".[INVOICES] ; -- why`} {
				if got := tn.stream().run(drop).Error; got == nil || !strings.Contains(got.Message, "would delete or change rows of lines") {
					t.Errorf("%s gave %+v", drop, got)
				}
			}
			tn.stream().want(allInvoices, "2,3,2")
		})
	}
}

func TestADropThatChangesNoOtherTableIsAsInSQLite(t *testing.T) {
	s := newTenant(t, newEngine(t), invoices+"; CREATE TABLE cards(account REFERENCES accounts); INSERT INTO cards VALUES (1)").stream()
	s.script("CREATE TEMP TABLE invoices(a); DROP TABLE invoices; CREATE TEMP TABLE invoices(a); DROP TABLE temp.invoices")
	s.want(allInvoices, "2,3,2")
	s.want("DROP TABLE", "SQLITE_ERROR")
	s.script("DELETE FROM lines WHERE invoice < 3; DROP TABLE invoices; DROP TABLE IF EXISTS invoices") // it refers to itself, and an orphan to it
	s.want("DROP TABLE accounts", "SQLITE_CONSTRAINT")
	s.script("BEGIN; PRAGMA defer_foreign_keys=ON; DROP TABLE accounts").want("COMMIT", "SQLITE_CONSTRAINT")
	s.script("DROP TABLE cards; COMMIT")
}

func TestADropOfATableThatRefersToItselfChangesNoOtherTable(t *testing.T) {
	const tidy = " ON notes BEGIN DELETE FROM files; END"
	for name, c := range map[string]struct {
		action, file, more string
		refused            bool
	}{
		"a delete's trigger":        {"CASCADE", "", "CREATE TRIGGER tidy AFTER DELETE" + tidy, false},
		"an update's trigger":       {"SET NULL", "", "CREATE TRIGGER tidy AFTER UPDATE" + tidy, false},
		"a temporary trigger":       {"CASCADE", "", "CREATE TEMP TRIGGER tidy AFTER DELETE" + tidy, false},
		"a trigger and a child":     {"CASCADE", "REFERENCES notes", "CREATE TRIGGER tidy AFTER DELETE" + tidy, true},
		"a child that would follow": {"SET NULL", "REFERENCES notes(up) ON UPDATE CASCADE", "", true},
		"a child that is deferred":  {"CASCADE", "REFERENCES notes DEFERRABLE INITIALLY DEFERRED", "BEGIN", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTenant(t, newEngine(t), "CREATE TABLE Notes(id INTEGER PRIMARY KEY, up UNIQUE REFERENCES notes ON DELETE "+c.action+
				"); CREATE TABLE files(note "+c.file+"); INSERT INTO notes VALUES (1, NULL), (2, 1); INSERT INTO files VALUES (1)").stream()
			s.script("SELECT 1;" + c.more)
			equal(t, s.run("DROP TABLE notes").Error != nil, c.refused)
			s.want("SELECT count(note) FROM files", "1")
			s.want("PRAGMA foreign_keys", "1")
		})
	}
}

func TestADropChangesNoChildWhateverTheKeysTypes(t *testing.T) {
	types, values := []string{"", "TEXT", "INTEGER", "REAL", "TEXT COLLATE NOCASE"}, [][2]string{{"1", "'1'"}, {"'1'", "1"}, {"1", "'01'"}, {"'01'", "1"}}
	s := newTenant(t, newEngine(t), "CREATE TABLE p(a); CREATE TABLE c(a)").stream()
	for _, parent := range types {
		for _, child := range types {
			for _, v := range values {
				s.script(keysOff + "DROP TABLE c; DROP TABLE IF EXISTS p; CREATE TABLE p(id " + parent + " PRIMARY KEY); CREATE TABLE c(p " + child +
					" REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (" + v[0] + "); INSERT INTO c VALUES (" + v[1] + ");" + keysOn)
				s.run("DROP TABLE p")
				s.want("SELECT count(*) FROM c -- "+parent+", "+child+", "+v[0]+", "+v[1], "1")
			}
		}
	}
}

func TestDeferredDropsOfATableThatRefersToItselfCommitInAnyOrder(t *testing.T) {
	const schema = `CREATE TABLE users(id INTEGER PRIMARY KEY); INSERT INTO users VALUES (1);
		CREATE TABLE notes(id INTEGER PRIMARY KEY, author REFERENCES users, up REFERENCES notes ON DELETE SET NULL);
		INSERT INTO notes VALUES (1, 1, NULL), (2, 1, 1);`
	for name, c := range map[string]struct{ more, first, second string }{
		"after its parent": {"CREATE TRIGGER noted AFTER INSERT ON notes BEGIN SELECT 1; END", "users", "notes"},
		"before its child": {"CREATE TABLE files(note REFERENCES notes ON UPDATE CASCADE); INSERT INTO files VALUES (1)", "notes", "files"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTenant(t, newEngine(t), schema+c.more).stream()
			s.script("BEGIN; PRAGMA defer_foreign_keys=ON; DROP TABLE "+c.first).want("COMMIT", "SQLITE_CONSTRAINT")
			s.script("DROP TABLE " + c.second + "; COMMIT")
		})
	}
}

func TestKeysActAgainAfterADropThatFailed(t *testing.T) {
	s := newTenant(t, newEngine(t), `CREATE TABLE notes(id INTEGER PRIMARY KEY, up REFERENCES notes ON DELETE CASCADE);
		CREATE TABLE files(note REFERENCES notes); INSERT INTO notes VALUES (1, NULL), (2, 1), (3, NULL); INSERT INTO files VALUES (3)`).stream()
	s.script("BEGIN").want("DROP TABLE notes", "SQLITE_CONSTRAINT")
	s.script("DELETE FROM notes WHERE id = 1; COMMIT").want("SELECT id FROM notes", "3")
}

func TestATablesRestrictToItselfBlocksNoDrop(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE notes(id INTEGER PRIMARY KEY, up REFERENCES notes ON DELETE CASCADE, undoes REFERENCES notes ON DELETE RESTRICT);
		CREATE TABLE files(note REFERENCES notes ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED);
		INSERT INTO notes VALUES (1, NULL, NULL), (2, NULL, NULL), (3, 1, 2); INSERT INTO files VALUES (1)`).stream()
	s.script("BEGIN").want("DROP TABLE notes", "SQLITE_CONSTRAINT") // another table's does
	s.want("DELETE FROM notes WHERE id = 2", "SQLITE_CONSTRAINT")
	s.script("DELETE FROM files; DROP TABLE notes; COMMIT")
}
