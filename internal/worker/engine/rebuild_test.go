package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"paddock/internal/worker/engine"
)

// migrate returns the message with which a migration fails, or "".
func (tn *tenant) migrate(t *testing.T, sql string) string {
	if _, err := tn.Update(t.Context(), func(s *engine.Script) error { return s.Exec(sql) }, tn.commit); err != nil {
		return err.Error()
	}
	return ""
}

const invoices = `
	CREATE TABLE accounts(id INTEGER PRIMARY KEY);
	CREATE TABLE invoices(id INTEGER PRIMARY KEY, corrects REFERENCES invoices ON DELETE CASCADE);
	CREATE TABLE lines(invoice REFERENCES Invoices(id) ON DELETE CASCADE, account REFERENCES accounts ON DELETE SET NULL);
	INSERT INTO accounts VALUES (1); INSERT INTO invoices VALUES (1, NULL), (2, 1); INSERT INTO lines VALUES (1, 1), (2, 1);
	PRAGMA foreign_keys = off; INSERT INTO lines VALUES (404, NULL)`

const (
	allInvoices     = `SELECT (SELECT count(*) FROM invoices), count(*), count(account) FROM lines`
	rebuildAccounts = `CREATE TABLE new(id INTEGER PRIMARY KEY, name); INSERT INTO new(id) SELECT id FROM accounts;
		DROP TABLE accounts; ALTER TABLE new RENAME TO accounts;`
	rebuildInvoices = `CREATE TABLE new(id INTEGER PRIMARY KEY, corrects REFERENCES invoices ON DELETE CASCADE, memo);
		INSERT INTO new(id, corrects) SELECT * FROM invoices; drop table if exists main."INVOICES"; ALTER TABLE new RENAME TO invoices;`
)

func TestAMigrationsRebuildKeepsTheRowsThatReferToIt(t *testing.T) {
	for tool, sql := range map[string]string{
		"dbmate":              rebuildAccounts + rebuildInvoices,
		"drizzle-kit":         "PRAGMA foreign_keys=OFF;" + rebuildAccounts + "PRAGMA foreign_keys=ON;" + rebuildInvoices,
		"D1":                  "PRAGMA defer_foreign_keys=on;" + rebuildInvoices + rebuildAccounts + "PRAGMA defer_foreign_keys=off;",
		"a PRAGMA too late":   "BEGIN; PRAGMA foreign_keys=OFF;" + rebuildInvoices + "COMMIT",
		"with no transaction": rebuildInvoices + rebuildAccounts + "VACUUM",
		"through a copy": `CREATE TEMP TABLE copy AS SELECT * FROM accounts; DROP TABLE accounts;
			CREATE TABLE accounts(id INTEGER PRIMARY KEY); INSERT INTO accounts SELECT * FROM copy; DROP TABLE copy`,
	} {
		t.Run(tool, func(t *testing.T) {
			tn := newTenant(t, newEngine(t), invoices)
			equal(t, tn.migrate(t, sql), "")
			tn.stream().want(allInvoices, "2,3,2")
			equal(t, tn.migrate(t, keysOn+rebuildAccounts+"DELETE FROM invoices WHERE id = 2"), "")
			tn.stream().want(allInvoices, "1,2,1")
		})
	}
}

func TestAMigrationFailsIfADropLeavesOrphans(t *testing.T) {
	tn := newTenant(t, newEngine(t), invoices)
	for _, sql := range []string{
		"DROP TABLE accounts",
		strings.Replace(rebuildInvoices, "FROM invoices", "FROM invoices WHERE id = 1", 1),
		// It mends as many orphans as it makes.
		strings.Replace(rebuildInvoices, "SELECT * FROM invoices", "VALUES (1, NULL), (404, NULL)", 1),
		"ALTER TABLE accounts RENAME TO old; CREATE TABLE accounts(id INTEGER PRIMARY KEY); INSERT INTO accounts SELECT * FROM old; DROP TABLE old",
		"DROP TABLE accounts; CREATE TABLE accounts(id INTEGER PRIMARY KEY); ALTER TABLE accounts RENAME TO other",
	} {
		if got := tn.migrate(t, sql); !strings.Contains(got, "FOREIGN KEY constraint failed: rows of lines") {
			t.Errorf("%s gave %q", sql, got)
		}
		tn.stream().want(allInvoices, "2,3,2")
	}
	equal(t, tn.migrate(t, "DROP TABLE accounts; DROP TABLE invoices; DROP TABLE lines"), "")
}

func TestAMigrationsDeferredKeysAreJudgedAtItsEnd(t *testing.T) {
	const parent, child = "UPDATE p SET id = id + 100;", "UPDATE c SET p = p + 100;"
	for key, before := range map[string]string{"DEFERRABLE INITIALLY DEFERRED": "", "": "PRAGMA defer_foreign_keys = on;"} {
		tn := newTenant(t, newEngine(t), `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p `+key+`);
			INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)`)
		equal(t, tn.migrate(t, before+parent), "FOREIGN KEY constraint failed")
		equal(t, tn.migrate(t, before+parent+"PRAGMA defer_foreign_keys = off"), "FOREIGN KEY constraint failed")
		equal(t, tn.migrate(t, before+parent+child), "")
		tn.stream().want("SELECT * FROM p, c", "101,101")
	}
}

func TestAlterColumnRoundsNoNumber(t *testing.T) {
	e := newEngine(t)
	for _, c := range []struct{ value, typ, want string }{
		{"'1234567890123456.78'", "NUMERIC", ""},
		{"'1.000000000000000001'", "DECIMAL(36, 18)", ""},
		{"'9007199254740993.0'", "INTEGER", ""},
		{"'12345678901234567890'", "ANY", ""},
		{"' 12345678901234567890 '", "REAL", ""},
		{"'1152921504606847000'", "REAL", ""},
		{"'1e400'", "REAL", ""},
		{"'1e-400'", "REAL", ""},
		{"9223372036854775807", "REAL", ""},
		{"9e999", "TEXT", ""},
		{"'0.1'", "REAL", "0.1"},
		{"' -0012.500e1 '", "NUMERIC", "-125"},
		{"'-0.00'", "INTEGER", "0"},
		{"'19.99'", "DECIMAL(9, 2)", "19.99"},
		{"'9223372036854775807'", "INTEGER", "9223372036854775807"},
		{"'12 apples'", "INTEGER", "'12 apples'"},
		{"7", "REAL", "7.0"},
		{"7.0", "INTEGER", "7"},
		{"2.5", "TEXT", "'2.5'"},
		{"-7", "TEXT", "'-7'"},
	} {
		s := newTenant(t, e, fmt.Sprintf("CREATE TABLE t(n); INSERT INTO t VALUES (NULL), (%s)", c.value)).stream()
		failure := s.run("ALTER TABLE t ALTER COLUMN n TO n " + c.typ).Error
		if rounded := failure != nil && strings.Contains(failure.Message, "would be rounded"); rounded != (c.want == "") {
			t.Errorf("%s as %s gave %+v", c.value, c.typ, failure)
		} else if !rounded {
			s.want("SELECT quote(max(n)) FROM t", c.want)
		}
	}
	s := newTenant(t, e, "CREATE TABLE t(n TEXT) STRICT; INSERT INTO t VALUES ('12345678901234567890')").stream()
	s.script("ALTER TABLE t ALTER COLUMN n TO n ANY").want("SELECT n FROM t", "12345678901234567890")
}

func TestAlterColumnChangesNoRowid(t *testing.T) {
	s := newTenant(t, newEngine(t), `CREATE TABLE keyed(id BIGINT PRIMARY KEY); INSERT INTO keyed VALUES (2), (1);
		CREATE TABLE plain(id TEXT); INSERT INTO plain VALUES ('1'), ('5');
		CREATE TABLE alike(id TEXT PRIMARY KEY); INSERT INTO alike VALUES ('1'), ('2')`).stream()
	s.want("ALTER TABLE keyed ALTER COLUMN id TO id INTEGER NOT NULL", "SQLITE_CONSTRAINT")
	s.want("ALTER TABLE plain ALTER COLUMN id TO id INTEGER PRIMARY KEY", "SQLITE_CONSTRAINT")
	s.script("ALTER TABLE keyed ALTER COLUMN id TO id INT; ALTER TABLE alike ALTER COLUMN id TO id INTEGER")
	s.want("SELECT rowid, id FROM keyed ORDER BY 1", "1,2;2,1")
}

func TestAlterColumnChecksEachForeignKeyByItself(t *testing.T) {
	s := newTenant(t, newEngine(t), `
		CREATE TABLE currencies(code TEXT COLLATE NOCASE, number UNIQUE); CREATE UNIQUE INDEX codes ON currencies(code);
		CREATE TABLE customers(id INTEGER PRIMARY KEY); CREATE TABLE vendors(id INTEGER PRIMARY KEY);
		CREATE TABLE invoices(currency REFERENCES currencies(code), number REFERENCES currencies(number), customer, payer REFERENCES customers);
		INSERT INTO currencies VALUES ('EUR', 978); INSERT INTO customers VALUES (1); INSERT INTO vendors VALUES (2);
		PRAGMA foreign_keys = off; INSERT INTO invoices VALUES ('eur', 978, 77, '1'), (NULL, NULL, 1, 2)`).stream()
	s.script("BEGIN; DROP INDEX codes")
	for _, change := range []string{
		"invoices ALTER COLUMN customer TO customer INTEGER REFERENCES customers(id)",
		"invoices ALTER COLUMN customer TO customer REFERENCES absent(id)",
		"invoices ALTER COLUMN payer TO payer REFERENCES vendors", // as many orphans as before, but another row
		"currencies ALTER COLUMN code TO code TEXT",
		"currencies ALTER COLUMN number TO number",
	} {
		s.want("ALTER TABLE "+change, "SQLITE_CONSTRAINT")
	}
	s.script(`ALTER TABLE invoices ALTER COLUMN currency TO currency TEXT REFERENCES currencies(code);
		ALTER TABLE invoices ALTER COLUMN payer TO payer INTEGER REFERENCES customers(id);
		ALTER TABLE currencies ALTER COLUMN code TO code TEXT NOT NULL COLLATE NOCASE;
		CREATE UNIQUE INDEX codes ON currencies(code); COMMIT`)
	s.want("SELECT count(*) FROM pragma_foreign_key_check", "1")
}

func TestARebuildHidesNoOtherBrokenKey(t *testing.T) {
	const refill = `CREATE TABLE copy AS SELECT * FROM invoices; DROP TABLE invoices; CREATE TABLE invoices(id INTEGER PRIMARY KEY);
		INSERT INTO invoices SELECT * FROM copy; DROP TABLE copy;`
	tn := newTenant(t, newEngine(t), `CREATE TABLE accounts(id INTEGER PRIMARY KEY); CREATE TABLE entries(account REFERENCES accounts, note);
		CREATE TABLE invoices(id INTEGER PRIMARY KEY); CREATE TABLE lines(invoice REFERENCES invoices);
		INSERT INTO accounts VALUES (1); INSERT INTO entries VALUES (1, ''); INSERT INTO invoices VALUES (1); INSERT INTO lines VALUES (1);
		PRAGMA foreign_keys = off; INSERT INTO entries VALUES (404, '')`)
	const deferred = "PRAGMA defer_foreign_keys = on;"
	if got := tn.migrate(t, deferred+"DELETE FROM accounts;"+refill); !strings.Contains(got, "FOREIGN KEY constraint failed") {
		t.Errorf("it gave %q", got)
	}
	equal(t, tn.migrate(t, deferred+refill+"ALTER TABLE entries ALTER COLUMN note TO note TEXT"), "")
}

func TestAMigrationCascadesOnlyWhereThatMustBeMeant(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, sql := range []string{
		"INSERT OR REPLACE INTO invoices VALUES (2, 1)",
		"CREATE TEMP TABLE kept AS SELECT * FROM invoices WHERE id = 2; DELETE FROM invoices WHERE id = 2; INSERT INTO Invoices SELECT * FROM kept",
		`DELETE FROM invoices WHERE id = 2; UPDATE "lines" SET invoice = 1 WHERE invoice = 2; INSERT INTO invoices VALUES (3, 1)`,
		"BEGIN; REPLACE INTO invoices VALUES (2, 1); COMMIT",
		"DELETE FROM invoices WHERE id = 2; INSERT INTO 'invoices' VALUES (2, 1)",
		"INSERT INTO invoices VALUES (3, 1); UPDATE OR REPLACE invoices SET id = 2 WHERE id = 3",
	} {
		tn := newTenant(t, e, invoices)
		if got := tn.migrate(t, sql); !strings.Contains(got, "Begin the migration") {
			t.Errorf("%s gave %q", sql, got)
		}
		equal(t, tn.migrate(t, "PRAGMA foreign_keys = OFF;"+sql), "")
		tn.stream().want(allInvoices, "2,3,2")
		tn = newTenant(t, e, invoices)
		equal(t, tn.migrate(t, "PRAGMA foreign_keys = ON;"+sql), "")
		tn.stream().want(allInvoices, "2,2,1")
	}

	tn := newTenant(t, e, invoices)
	if got := tn.migrate(t, "BEGIN; PRAGMA foreign_keys = OFF; DELETE FROM invoices; COMMIT"); !strings.Contains(got, "before any BEGIN") {
		t.Errorf("a PRAGMA too late gave %q", got)
	}
	equal(t, tn.migrate(t, `REPLACE INTO accounts VALUES (7); CREATE TABLE log(what); DELETE FROM accounts WHERE rowid = 7; PRAGMA foreign_keys = ON;
		DELETE FROM invoices WHERE id = 2; DELETE FROM accounts; INSERT INTO log VALUES ('invoices')`), "")
	tn.stream().want(allInvoices, "1,2,0")
}

func TestAMigrationSparesChildrenThatALaterOneMayMend(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), cascading)
	const first, later = "DELETE FROM p WHERE id = 2", "UPDATE c SET p = 1 WHERE p = 2"
	if got := tn.migrate(t, first); !strings.Contains(got, "Begin the migration") {
		t.Errorf("it gave %q", got)
	}
	equal(t, tn.migrate(t, keysOff+first), "")
	equal(t, tn.migrate(t, later), "")
	tn.stream().want("SELECT * FROM c", "1")
}
