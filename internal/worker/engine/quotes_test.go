package engine_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"paddock/internal/worker/engine/alter"
)

const users = `CREATE TABLE users(id INTEGER PRIMARY KEY, name); INSERT INTO users VALUES (1, 'Ann');`

// quotedStrings is a dump whose schema has strings in double quotes wherever it can.
const quotedStrings = `PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;
	CREATE TABLE tasks(id INTEGER PRIMARY KEY, state DEFAULT "open" CHECK (state <> "bad"), label AS (state || "!"), spare);
	INSERT INTO tasks VALUES(1,'open',NULL);
	CREATE TABLE log(id PRIMARY KEY, what);
	CREATE UNIQUE INDEX one_urgent ON tasks(state || "x") WHERE state = "urgent";
	CREATE VIEW pending AS WITH w AS (SELECT "with" AS a)
		SELECT t.id, a, (SELECT "sub") AS b, j.value, count(*) FILTER (WHERE state = "open") OVER win AS n
		FROM tasks AS t JOIN w ON a = "with", json_each("[7]") AS j WHERE state IN ("open", "new")
		WINDOW win AS (PARTITION BY "all") UNION ALL SELECT * FROM (VALUES (0, "v", "w", 0, 0)) LIMIT "9";
	CREATE TRIGGER logged AFTER INSERT ON tasks WHEN new.state <> "quiet" BEGIN
		INSERT INTO log VALUES (1, "first") ON CONFLICT DO UPDATE SET what = "again" WHERE what <> "never";
		UPDATE log SET what = what || x || "." FROM (SELECT "-" AS x) WHERE what <> "never";
		DELETE FROM log WHERE what = "never";
		SELECT RAISE(ABORT, "not that") WHERE new.state = "that";
	END;
	COMMIT; PRAGMA foreign_keys=ON;`

func TestAQuotedNameOfNoColumnIsAnError(t *testing.T) {
	tn := newTenant(t, newEngine(t), quotedStrings+users)
	for _, sql := range []string{
		`SELECT "gone" FROM users`,
		`DELETE FROM "users" WHERE "gone" IS NOT NULL`,
		`UPDATE users SET name = "gone"`,
		`INSERT INTO users(name) SELECT "gone" FROM users`,
		`DELETE FROM users RETURNING "gone"`,
		`WITH w AS (SELECT "gone" FROM users) SELECT * FROM w`,
		`SELECT "open" FROM pending`, // which has that string
		`INSERT INTO tasks(state) VALUES ("first")`,
		`CREATE TABLE copy AS SELECT "gone" FROM users`,
		`CREATE TABLE copy(a CHECK ("gone" > 0))`,
		`CREATE TABLE copy(a, b AS ("gone"))`,
		`CREATE UNIQUE INDEX i ON users("gone")`,
		`CREATE UNIQUE INDEX i ON users(name) WHERE "gone" IS NULL`,
	} {
		if failure := tn.stream().run(sql).Error; failure == nil || !strings.Contains(failure.Message, "no such column") {
			t.Errorf("%s gave %+v", sql, failure)
		}
		if got := tn.migrate(t, sql); !strings.Contains(got, "no such column") {
			t.Errorf("as a migration, %s gave %q", sql, got)
		}
	}
	s := tn.stream().script("PRAGMA foreign_keys=OFF; BEGIN TRANSACTION") // as a dump begins
	s.want(`CREATE TABLE copy AS SELECT "gone" FROM users`, "SQLITE_ERROR")
	s.want(`SELECT "id", "name" FROM "users"`, "1,Ann")
}

func TestAPreparedStatementsQuotedNameNeverBecomesText(t *testing.T) {
	const query = `SELECT "name" FROM users`
	e := newEngine(t)
	with, without := newTenant(t, e, users), newTenant(t, e, "CREATE TABLE users(id INTEGER PRIMARY KEY); INSERT INTO users VALUES (1)")
	with.stream().want(query, "Ann")
	without.stream().want(query, "SQLITE_ERROR")

	s := with.stream().script("CREATE TEMP TABLE keeps_its_connection(a); BEGIN IMMEDIATE")
	s.want(query, "Ann")
	s.script("ALTER TABLE users DROP COLUMN name").want(query, "SQLITE_ERROR")
	s.script("ROLLBACK").want(query, "Ann")
	with.stream().script("ALTER TABLE users RENAME COLUMN name TO full_name")
	s.want(query, "SQLITE_ERROR")
}

func TestStoredStringsInDoubleQuotesKeepWorking(t *testing.T) {
	e := newEngine(t)
	for _, change := range []string{
		"SELECT 1",
		"VACUUM",
		"ANALYZE; REINDEX",
		"ALTER TABLE tasks ADD COLUMN more NOT NULL DEFAULT 1 CHECK (more > 0)",
		"ALTER TABLE tasks RENAME TO other; ALTER TABLE other RENAME TO tasks",
		"ALTER TABLE tasks RENAME COLUMN spare TO other",
		"ALTER TABLE tasks DROP COLUMN spare",
		"ALTER TABLE tasks ALTER COLUMN spare TO spare TEXT",
	} {
		t.Run(change, func(t *testing.T) {
			tn := newTenant(t, e, quotedStrings)
			tn.stream().script(change)
			s := tn.stream()
			s.want("SELECT * FROM pending", "1,with,sub,7,1;0,v,w,0,0")
			s.want("INSERT INTO tasks DEFAULT VALUES RETURNING label", "open!")
			s.want("INSERT INTO tasks(state) VALUES ('urgent')", "")
			for _, state := range []string{"urgent", "bad", "that"} {
				s.want("INSERT INTO tasks(state) VALUES (?)", "SQLITE_CONSTRAINT", state)
			}
			s.want("SELECT what FROM log", "again-.")
			s.want("PRAGMA integrity_check", "ok")
		})
	}
}

func TestDroppingAColumnTurnsNoStoredNameIntoText(t *testing.T) {
	const drop = "ALTER TABLE users DROP COLUMN name"
	for _, user := range []string{
		`CREATE VIEW names AS SELECT "name" FROM users`,
		`CREATE TRIGGER purge AFTER INSERT ON users BEGIN DELETE FROM users WHERE "name" NOT NULL; END`,
	} {
		tn := newTenant(t, newEngine(t), users+user)
		tn.stream().want(drop, "SQLITE_ERROR")
		tn.stream().script("PRAGMA legacy_alter_table=ON").want(drop, "SQLITE_ERROR")
		if got := tn.migrate(t, "PRAGMA legacy_alter_table=ON;"+drop); !strings.Contains(got, "which is gone") {
			t.Errorf("as a migration, it gave %q", got)
		}
	}
}

func TestANewDefinitionReadsNoNameAsText(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), quotedStrings+users)
	const trigger = `CREATE TRIGGER x AFTER INSERT ON users `
	for _, sql := range []string{
		`CREATE VIEW x AS SELECT "gone" FROM users`,
		`; /* a */ create view if not exists main."x"("a") as with w as (select id from pending where "gone") select * from w;`,
		`CREATE VIEW IF NOT EXISTS logged AS SELECT "gone"`, // only a trigger has that name
		trigger + `BEGIN UPDATE users SET name = "gone"; END`,
		trigger + `FOR EACH ROW WHEN "gone" NOT NULL BEGIN DELETE FROM users; END`,
		trigger + `BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; DELETE FROM users WHERE "NEW"."id" = id AND "gone" IS NOT NULL; END;`,
		trigger + `BEGIN INSERT INTO log VALUES (new.id, 'a') ON CONFLICT DO UPDATE SET what = "gone"; END`,
		trigger + `BEGIN INSERT INTO tasks(state) VALUES ("gone"); END`, // which sets off one with strings
		trigger + `BEGIN SELECT RAISE(ABORT, 'no ' || "gone"); END`,
		trigger + `BEGIN SELECT RAISE(IGNORE) WHERE "gone"; END`,
		`CREATE TRIGGER begin UPDATE OF name ON users WHEN old.id BEGIN SELECT RAISE(FAIL, 'no') WHERE "gone" > 0; END`,
		`CREATE TRIGGER x INSTEAD OF DELETE ON pending BEGIN DELETE FROM tasks WHERE "gone" <> old.id; END`,
		`ALTER TABLE users ADD COLUMN x AS (upper("gone"))`,
		`ALTER TABLE main.tasks ADD x CHECK ("x" > 0) CHECK ("gone" NOT NULL)`,
		`ALTER TABLE tasks ADD CONSTRAINT x CHECK ("gone" NOT NULL)`,
		`ALTER TABLE tasks ALTER COLUMN spare TO spare CHECK ("gone" NOT NULL)`,
	} {
		if failure := tn.stream().run(sql).Error; failure == nil || !strings.Contains(failure.Message, `no such column: "gone"`) {
			t.Errorf("%s gave %+v", sql, failure)
		}
		if got := tn.migrate(t, sql); !strings.Contains(got, `no such column: "gone"`) {
			t.Errorf("as a migration, %s gave %q", sql, got)
		}
	}
}

func TestASoundDefinitionIsStoredAsItWasWritten(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, begin := range []string{"SELECT 1", "BEGIN", "BEGIN CONCURRENT"} {
		for sql, stored := range map[string]string{
			`CREATE VIEW "x" AS SELECT "id" AS "key", "a" FROM "pending" ORDER BY "key"`: "",
			`CREATE TRIGGER "x" BEFORE UPDATE OF "name" ON "users" WHEN "new"."name" <> OLD."name" BEGIN
				INSERT INTO "tasks"("state") SELECT "name" FROM "users" WHERE "id" = new."id";
				SELECT RAISE(ABORT, "a message") WHERE new.id < 0; END`: "",
			`CREATE TRIGGER "x" INSTEAD OF DELETE ON "pending" BEGIN DELETE FROM "tasks" WHERE "id" = old."id"; END`: "",
			`CREATE VIEW IF NOT EXISTS pending AS SELECT "open"`:                                                     `SELECT "with"`,
			`CREATE TRIGGER IF NOT EXISTS "LOGGED" AFTER INSERT ON tasks BEGIN SELECT "first"; END`:                  `"again"`,
			`ALTER TABLE "tasks" ADD "x" DEFAULT "none" CHECK ("x" <> "state" AND "rowid" > 0)`:                      `CHECK ("x" <> "state" AND "rowid" > 0)`,
			`ALTER TABLE tasks ADD x AS (CAST("id" AS TEXT) || "label")`:                                             `"label")`,
			`ALTER TABLE tasks ALTER COLUMN spare TO "other" CHECK ("other" <> "id")`:                                `CHECK ("other" <> "id")`,
		} {
			s := newTenant(t, e, quotedStrings+users).stream().script(begin)
			s.want(sql, "")
			s.want("SELECT count(*), changes() FROM sqlite_schema WHERE instr(sql, ?)", "1,0", cmp.Or(stored, sql))
		}
	}
}

func TestADefinitionThatCannotBeCheckedYetReadsNoNameAsText(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), users+`
		CREATE VIEW sound AS SELECT "a""b", "c`+"`"+`d" FROM "later";
		CREATE VIEW wrong AS SELECT "gone" FROM later;
		CREATE TRIGGER copy AFTER INSERT ON users BEGIN SELECT RAISE(ABORT, "no") FROM later WHERE 0; INSERT INTO later SELECT "gone", 1 FROM users; END;
		CREATE TABLE later([a"b], [c`+"`"+`d]); INSERT INTO later VALUES (1, 2)`).stream()
	s.want("SELECT * FROM sound", "1,2")
	s.want("SELECT * FROM wrong", "SQLITE_ERROR")
	s.want("INSERT INTO users(name) VALUES ('Bob')", "SQLITE_ERROR")
	s.script("ALTER TABLE users ADD gone").want("INSERT INTO users(name) VALUES ('Bob')", "")
	s.script(`CREATE TEMP TABLE users(hidden); CREATE VIEW main.shadowed AS SELECT "hidden" FROM users`).want("SELECT * FROM shadowed", "SQLITE_ERROR")
}

func TestOneRunFindsEveryWordThatIsNoColumn(t *testing.T) {
	t.Parallel()
	found, err := newEngine(t).FindQuoted(t.Context(), []string{
		`CREATE TABLE "t"("a", b CHECK (b <> "bad")); INSERT INTO t VALUES ("it's", "x""y"); ALTER TABLE t ALTER COLUMN "a" TO "c" TEXT`,
		`BEGIN; UPDATE t SET "c" = "b"; CREATE VIEW v AS SELECT "c" FROM t; COMMIT; DROP TABLE absent`,
		`CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET b = "a"; END; DELETE FROM t WHERE "a" OR "gone"; UPDATE absent SET a = "b"`,
	})
	must(t, err)
	equal(t, fmt.Sprint(found), `[{[bad it's x"y] } {[] } {[a gone] no such table: absent}]`)
}

func TestAMigrationsRebuildTurnsNoStoredNameIntoText(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), quotedStrings+users+`; CREATE VIEW names AS SELECT "name" FROM users;
		CREATE TRIGGER copy AFTER DELETE ON log BEGIN UPDATE log SET what = (SELECT "name" FROM names); END`)
	for sql, want := range map[string]string{
		"DROP TABLE users; CREATE TABLE users(full_name)":                                        `the view names uses the column "name", which is gone`,
		"ALTER TABLE users RENAME TO u; DROP TABLE u; CREATE TABLE u(a)":                         `the view names uses the column "name", which is gone`,
		`CREATE TABLE n(a); CREATE VIEW v AS SELECT "a" FROM n; DROP TABLE n; CREATE TABLE n(b)`: `the view v uses the column "a", which is gone`,
		"DROP VIEW names; CREATE VIEW names AS SELECT 1 AS another":                              `the trigger copy uses the column "name", which is gone`,
	} {
		if got := tn.migrate(t, sql); !strings.Contains(got, want) {
			t.Errorf("%s gave %q", sql, got)
		}
	}
	equal(t, tn.migrate(t, "DROP TABLE users; CREATE TABLE users(name); DROP TABLE tasks; CREATE TABLE tasks(id, state)"), "")
}

func TestATableThatIsMadeAgainTurnsNoStoredNameIntoText(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const schema = quotedStrings + users + `; CREATE VIEW everyone AS SELECT * FROM users; CREATE VIEW names AS SELECT "name" FROM everyone;
		CREATE TABLE copies(name); CREATE TRIGGER copy INSTEAD OF INSERT ON names BEGIN INSERT INTO copies SELECT "name" FROM users; END`
	for _, away := range []string{
		"DROP TABLE users",
		"BEGIN; DROP TABLE IF EXISTS main.'USERS'; COMMIT",
		"BEGIN CONCURRENT; INSERT INTO copies VALUES (1); DROP TABLE users; DELETE FROM copies; COMMIT",
		"PRAGMA legacy_alter_table=ON; ALTER TABLE users RENAME TO old",
	} {
		for _, migrating := range []bool{false, true} {
			tn := newTenant(t, e, schema)
			other := tn.stream().script("CREATE TEMP TABLE keeps_its_connection(a); SELECT * FROM names")
			if migrating {
				equal(t, tn.migrate(t, strings.Replace(away, " CONCURRENT", "", 1)), "")
			} else {
				tn.stream().script(away)
			}
			s := tn.stream().script("CREATE TABLE users(full_name); INSERT INTO users VALUES ('Bob')")
			other.want("SELECT * FROM names", "SQLITE_ERROR")
			s.want("SELECT * FROM names", "SQLITE_ERROR")
			s.want("INSERT INTO names VALUES (1)", "SQLITE_ERROR")
			s.script("DROP TABLE users; CREATE TABLE users(name); INSERT INTO users VALUES ('Cy'); INSERT INTO names VALUES (1)")
			s.want("SELECT * FROM names, copies", "Cy,Cy")
			s.want("PRAGMA integrity_check", "ok")
		}
	}
	s := newTenant(t, e, schema).stream().script("BEGIN; DROP VIEW everyone; CREATE VIEW everyone AS SELECT 1 AS another")
	s.want("SELECT * FROM names", "SQLITE_ERROR")
	s.script("ROLLBACK; ALTER TABLE users RENAME TO people").want(`SELECT count(*) FROM sqlite_schema WHERE instr(sql, 'SELECT "name" FROM')`, "2")
	s.script("DROP TABLE tasks; CREATE TABLE tasks(id, state); INSERT INTO tasks VALUES (1, 'open')")
	s.want("SELECT * FROM pending", "1,with,sub,7,1;0,v,w,0,0") // whose strings stay strings
}

func TestADropThatFailsRequotesNothing(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"", "ON DELETE CASCADE", "DEFERRABLE INITIALLY DEFERRED"} {
		s := newTenant(t, newEngine(t), users+`CREATE VIEW names AS SELECT "name" FROM users;
			CREATE TABLE pets(owner REFERENCES users `+key+`); INSERT INTO pets VALUES (1)`).stream()
		s.want("DROP TABLE users", "SQLITE_CONSTRAINT")
		s.want(`SELECT names.name, instr(sql, '"') > 0 FROM names, sqlite_schema WHERE type = 'view'`, "Ann,1")
	}
}

func TestADumpThatLacksAColumnGivesNoDoubleQuotesBack(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE VIEW names AS SELECT "name" FROM users`).stream()
	s.script("PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE users(other); INSERT INTO users VALUES (1); COMMIT")
	s.want("SELECT * FROM names", "SQLITE_ERROR")
}

func TestADefinitionHasItsOwnTextAgainOnceItsTableIsThere(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const definitions = `CREATE VIEW sizes AS SELECT length("name"), 6/"a""b` + "`" + `" FROM (SELECT "name", 2 AS "a""b` + "`" + `" FROM users);
		CREATE VIEW above AS SELECT "length(""name"")" FROM sizes; CREATE TABLE copies(name);
		CREATE TRIGGER copy AFTER INSERT ON copies WHEN (SELECT "name" FROM users) BEGIN SELECT '/*quoted*/', ` + "`name`" + ` FROM "users"; END;`
	const stored = "SELECT sql FROM sqlite_schema WHERE name IN ('sizes', 'above', 'copy')"
	const fill = "INSERT INTO users(name) VALUES ('Bob')"
	for _, scripts := range [][]string{
		{users + definitions, "DROP TABLE users", "CREATE TABLE users(name);" + fill},
		{users + definitions, "DROP TABLE users; CREATE TABLE users AS SELECT 'Bob' AS name"},
		{users + definitions, "DROP TABLE users", "CREATE TABLE users(other)", "ALTER TABLE users ADD name;" + fill},
		{users + definitions, "DROP TABLE users", "CREATE VIEW users AS SELECT 'Bob' AS name"},
		{users + definitions, "PRAGMA legacy_alter_table=ON; CREATE TABLE n(name); DROP TABLE users; ALTER TABLE n RENAME TO users;" + fill},
		{definitions, "CREATE TABLE users(name);" + fill},
		{definitions + users},
	} {
		want := newTenant(t, e, users+definitions).stream().run(stored).String()
		for _, migrating := range []bool{false, true} {
			tn := newTenant(t, e, "")
			for _, sql := range scripts {
				if migrating {
					equal(t, tn.migrate(t, sql), "")
				} else {
					tn.stream().script(sql)
				}
			}
			if got := tn.stream().run(stored).String(); got != want {
				t.Errorf("%q, migrating %t, left %s", scripts, migrating, got)
			}
			tn.stream().want("SELECT * FROM above", "3")
			tn.stream().want("SELECT name FROM pragma_table_info('sizes') LIMIT 1", `length("name")`)
		}
	}
}

func TestADefinitionThatIsBrokenAlreadyLosesNoNameInADrop(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const schema = `CREATE TABLE clerk(id INTEGER PRIMARY KEY); CREATE TABLE rate(vat); CREATE VIEW rates AS SELECT * FROM rate;
		CREATE TABLE sale(cents); CREATE TABLE tax(clerk REFERENCES clerk, cents);
		CREATE TRIGGER book AFTER INSERT ON sale BEGIN INSERT INTO tax SELECT NULL, new.cents * "VAT" FROM rates; END`
	const clerk, other = `CREATE TABLE clerk(id INTEGER PRIMARY KEY)`, `CREATE TABLE rate(percent)`
	for _, scripts := range [][]string{
		{`DROP TABLE clerk`, `DROP TABLE rate`, clerk, other},
		{`ALTER TABLE tax ADD more`, `DROP TABLE rate`, other, `DROP TABLE tax`, `CREATE TABLE tax(clerk, cents)`},
		{`DROP TABLE clerk`, `DROP VIEW rates`, `CREATE VIEW rates AS SELECT 1`, clerk},
	} {
		for _, migrating := range []bool{false, true} {
			tn := newTenant(t, e, schema)
			for _, sql := range scripts {
				if migrating {
					equal(t, tn.migrate(t, sql), "")
				} else {
					tn.stream().script(sql)
				}
			}
			s := tn.stream()
			s.want(`INSERT INTO sale VALUES (10)`, "SQLITE_ERROR")
			s.script(`DROP VIEW rates; CREATE VIEW rates AS SELECT 2 AS vat; INSERT INTO sale VALUES (10)`).want(`SELECT cents FROM tax`, "20")
		}
	}
	s := newTenant(t, e, `PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE a(x); CREATE TABLE b(y); CREATE VIEW v AS SELECT "text", "y" FROM a, b; COMMIT`).stream()
	s.script(`DROP TABLE a; DROP TABLE b; CREATE TABLE a AS SELECT 1 AS x; CREATE TABLE b AS SELECT 2 AS y`).want(`SELECT * FROM v`, "text,2")
}

func TestATriggersUpsertReadsNoNameAsTextBeforeItsTableHasAKey(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE total(account, code UNIQUE, cents); CREATE TABLE plain(cents); CREATE TABLE sale(cents)`).stream()
	const trigger = `CREATE TRIGGER book AFTER INSERT ON sale BEGIN INSERT INTO %s; END`
	const twice = `"total" VALUES (1, NULL, new.cents) ON CONFLICT ("code") DO UPDATE SET cents = (SELECT 1 FROM sale JOIN plain ON "account") ` +
		`ON CONFLICT DO UPDATE SET "cents" = "cents" + "excluded"."cents" WHERE `
	for _, upsert := range []string{`plain VALUES (1) ON CONFLICT DO UPDATE SET cents = "amount" + new.cents`, twice + `"gone"`} {
		s.want(fmt.Sprintf(trigger, upsert), "SQLITE_ERROR")
	}
	sound := fmt.Sprintf(trigger, twice+`"account"`)
	s.script(sound + `; CREATE UNIQUE INDEX one ON total(account); INSERT INTO sale VALUES (100), (20)`)
	s.want(`SELECT cents FROM total, sqlite_schema WHERE sql = ?`, "120", sound)
	s.script(`DROP TABLE total; CREATE TABLE total(other UNIQUE, code UNIQUE, cents)`).want(`INSERT INTO sale VALUES (1)`, "SQLITE_ERROR")
}

func TestAViewThatIsTooLongToCheckCanBeDropped(t *testing.T) {
	t.Parallel()
	view := `CREATE VIEW long AS SELECT "id" IN (` + strings.Repeat("((((((((1)))))))),", 14000) + `1) FROM users;`
	s := newTenant(t, newEngine(t), `PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE users(id);`+view+`COMMIT`).stream()
	s.want(`DROP TABLE users`, "SQLITE_ERROR")
	s.script(`DROP VIEW long`).want(view, "SQLITE_ERROR")
}

func TestAScriptThatOnlyOpensAsADumpDoesReadsNoNameAsText(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const table, wrong = `CREATE TABLE t(a);`, `no such column: "gone"`
	for _, opening := range []string{`PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;`, `PRAGMA defer_foreign_keys=TRUE; BEGIN;`} {
		for sql, inDumps := range map[string]bool{
			`CREATE TRIGGER x AFTER INSERT ON t BEGIN UPDATE t SET a = "gone"; END`: true,
			`CREATE VIEW x AS SELECT "gone" FROM t`:                                 true,
			`CREATE TABLE x(a CHECK ("gone" NOT NULL))`:                             true,
			`ALTER TABLE t ADD x AS ("gone")`:                                       false,
		} {
			script := opening + table + sql + "; COMMIT"
			for schema, refused := range map[string]bool{users: true, "": !inDumps} {
				failure := newTenant(t, e, schema).stream().send(object{"type": "sequence", "sql": script}, closeStream)[0].Error
				if (failure != nil) != refused || refused && !strings.Contains(failure.Message, wrong) {
					t.Errorf("after %q, %s gave %+v", schema, script, failure)
				}
			}
			if got := newTenant(t, e, "").migrate(t, script); !strings.Contains(got, wrong) {
				t.Errorf("as a migration, %s gave %q", script, got)
			}
		}
	}
}

func TestTwoDropsTurnNoStringIntoAName(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const (
		invoices, live, log = `CREATE TABLE invoices(total)`, `CREATE VIEW live AS SELECT * FROM invoices`, `CREATE TABLE log(what)`
		trigger             = `CREATE TRIGGER "a ""note""" AFTER INSERT ON payments BEGIN UPDATE invoices SET total = 1; INSERT INTO log SELECT "total" || (SELECT count(*) FROM live); END`
	)
	for _, scripts := range [][]string{
		{`DROP TABLE log`, `DROP TABLE invoices`, invoices, log},
		{`DROP TABLE invoices`, `DROP TABLE log`, `DROP VIEW live`, invoices, `DROP TABLE invoices`, live, log, invoices},
	} {
		for _, migrating := range []bool{false, true} {
			tn := newTenant(t, e, strings.Join([]string{`PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE payments(n)`,
				invoices, live, log, trigger, `CREATE VIEW v AS SELECT "payment", count(*) FROM live; COMMIT`}, ";"))
			for _, sql := range scripts {
				if migrating {
					equal(t, tn.migrate(t, sql), "")
				} else {
					tn.stream().script(sql)
				}
			}
			tn.stream().script(`INSERT INTO payments VALUES (1)`).want(`SELECT what, v.* FROM log, v, sqlite_schema WHERE sql = ?`, "total0,payment,0", trigger)
		}
	}
}

func TestADumpOverOtherTablesLoadsUnlessItHasStrings(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	const table, view = `CREATE TABLE "t"("a" CHECK ("a" > 0)); INSERT INTO t VALUES(7);`, `CREATE VIEW IF NOT EXISTS v AS SELECT "%s" FROM "t" ;`
	for _, body := range []string{table + view, view + table} {
		dump := `PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;` + body + `COMMIT`
		tn := newTenant(t, e, users)
		failure := tn.stream().send(object{"type": "sequence", "sql": fmt.Sprintf(dump, "text")}, closeStream)[0].Error
		if failure == nil || !strings.Contains(failure.Message, `no such column: "text"`) {
			t.Fatalf("%s gave %+v", dump, failure)
		}
		tn.stream().script(fmt.Sprintf(dump, "a")).want(`SELECT * FROM v`, "7")
	}
}

func TestADumpOutsideATransactionLosesItsStringsToOthersTables(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), "")
	s := tn.stream().script(`PRAGMA defer_foreign_keys=TRUE; CREATE TABLE t(a CHECK (a <> "text"))`)
	tn.stream().script(users)
	s.want(`CREATE VIEW v AS SELECT "gone" FROM users`, "SQLITE_ERROR")
}

func TestADumpsVirtualTableAddsNoWorkToLaterTables(t *testing.T) {
	t.Parallel()
	declared := alter.NameSet(nil).With("f")
	for sql, want := range map[string]bool{
		`CREATE TABLE t(f)`: false, `CREATE INDEX i ON t(f)`: false, `CREATE VIEW v AS SELECT * FROM f`: false, `DROP TABLE f`: false,
		`CREATE TABLE IF NOT EXISTS main.'F'(a)`: true, `CREATE UNIQUE INDEX [f] ON t(a)`: true, `CREATE VIEW "f" AS SELECT 1`: true,
		`ALTER TABLE t RENAME TO f`: true, `CREATE VIRTUAL TABLE g USING fts5(a)`: true,
	} {
		if declared.MayTake([]byte(sql)) != want {
			t.Errorf("%s: want %t", sql, want)
		}
	}
}

func TestCheckingATriggersNamesLeavesTheCountOfChanges(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, begin := range []string{"SELECT 1", "BEGIN"} {
		for sql, want := range map[string]string{
			"ALTER TABLE t RENAME a TO c":            "",
			"ALTER TABLE t RENAME TO u":              "",
			"ALTER TABLE t DROP a":                   "",
			"ALTER TABLE t DROP b":                   "SQLITE_ERROR",
			"ALTER TABLE t ADD c":                    "",
			"DROP VIEW v":                            "",
			"ALTER TABLE t RENAME none TO c":         "SQLITE_ERROR",
			"ALTER TABLE t ALTER COLUMN a TO a TEXT": "",
		} {
			s := newTenant(t, e, `CREATE TABLE t(a, b); CREATE VIEW v AS SELECT 1;
				CREATE TRIGGER g AFTER DELETE ON t BEGIN UPDATE t SET "b" = "b" + (SELECT * FROM v); END`).stream().script(begin)
			s.want("INSERT INTO t VALUES (1, 1), (2, 2)", "")
			s.want(sql, want)
			s.want("SELECT ?, changes(), total_changes(), last_insert_rowid()", sql+",2,2,2", sql)
		}
	}
}
