package engine_test

import (
	"strings"
	"testing"

	"paddock/internal/worker/engine"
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
	COMMIT; PRAGMA foreign_keys=ON`

func TestAQuotedNameOfNoColumnIsAnError(t *testing.T) {
	tn := newTenant(t, newEngine(t), users+quotedStrings)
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
	_, err := without.Update(t.Context(), func(s *engine.Script) error { return s.ExecQuotingText(query) }, without.commit)
	must(t, err)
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
		_, err := tn.Update(t.Context(), func(s *engine.Script) error { return s.ExecQuotingText(drop) }, tn.commit)
		if err == nil || !strings.Contains(err.Error(), "no such column") {
			t.Errorf("as a migration of an earlier release, it gave %v", err)
		}
	}
}

// migrateAsBefore runs a migration that release 0.2.0 stored, and returns its error's text, or "".
func (tn *tenant) migrateAsBefore(t *testing.T, sql string) string {
	if _, err := tn.Update(t.Context(), func(s *engine.Script) error { return s.ExecQuotingText(sql) }, tn.commit); err != nil {
		return err.Error()
	}
	return ""
}

func TestAnOldMigrationChangesNoRowByWhatMustBeAMissingColumn(t *testing.T) {
	e := newEngine(t)
	for _, sql := range []string{
		"PRAGMA foreign_keys=OFF; CREATE TABLE `__new_users`(id INTEGER PRIMARY KEY, gone);\n" + // as drizzle-kit writes it
			"INSERT INTO `__new_users`(\"id\", \"gone\") SELECT \"id\", \"gone\" FROM `users`;--> statement-breakpoint\n" +
			"DROP TABLE `users`; ALTER TABLE `__new_users` RENAME TO `users`; PRAGMA foreign_keys=ON",
		`delete from "users" where "gone" is not null`,
		`BEGIN; UPDATE users SET name = 'x'; COMMIT; DELETE FROM users WHERE id > 0 AND "gone" NOTNULL`,
		`DELETE FROM users WHERE name <> "text" AND "gone" <> 0`,
		`DELETE FROM users WHERE "gone" >= -1`,
		`DELETE FROM users WHERE "gone" > .5`,
		`DELETE FROM users WHERE 0 < "gone"`,
		`DELETE FROM users WHERE (-1.5 <= "gone") AND id > 0;`,
		`DELETE FROM users WHERE NOT "gone" IS NULL`,
		`DELETE FROM users WHERE id IN (SELECT id FROM users JOIN (SELECT 1) ON "gone" IS NOT NULL)`,
		`UPDATE users SET "name" = "gone" IS NULL`,
		`UPDATE users SET name = "gone" * 100`,
		`UPDATE users SET name = round("gone" - 1)`,
		`CREATE VIEW v AS SELECT * FROM users; CREATE TRIGGER d INSTEAD OF DELETE ON v BEGIN DELETE FROM users; END; DELETE FROM v WHERE "gone" > 5`,
	} {
		tn := newTenant(t, e, users)
		if got := tn.migrateAsBefore(t, sql); !strings.Contains(got, "no such column: gone") {
			t.Errorf("%s gave %q", sql, got)
		}
		tn.stream().want("SELECT id, name FROM users", "1,Ann")
		equal(t, newTenant(t, e, users+"DELETE FROM users").migrateAsBefore(t, sql), "")
		equal(t, newTenant(t, e, users+"ALTER TABLE users ADD gone DEFAULT 7").migrateAsBefore(t, sql), "")
	}
}

func TestAnOldMigrationCopiesNoMissingColumnThatStartsWithADigit(t *testing.T) {
	tn := newTenant(t, newEngine(t), users+`CREATE TABLE fresh(id, "2fa")`)
	if got := tn.migrateAsBefore(t, `INSERT INTO fresh("id", "2fa") SELECT "id", "2fa" FROM users`); !strings.Contains(got, "no such column: 2fa") {
		t.Errorf("the copy gave %q", got)
	}
	tn.stream().want("SELECT count(*) FROM fresh", "0")
}

func TestAnOldMigrationsStringsInDoubleQuotesStayText(t *testing.T) {
	e := newEngine(t)
	for sql, names := range map[string]string{
		`UPDATE "users" SET "name" = "guest" WHERE "name" = "Ann" AND "id" = 1`:        "guest",
		`INSERT INTO "users"("name") VALUES ("name")`:                                  "Ann;name",
		`INSERT INTO users(name) SELECT "Name" FROM (SELECT 1)`:                        "Ann;Name",
		`INSERT INTO users("id", "name") SELECT "id" + 1, "guest" FROM users`:          "Ann;guest",
		`UPDATE users SET name = "b" WHERE name = "Ann" IS NOT NULL`:                   "b",
		`UPDATE users SET name = name = "Ann" = 1`:                                     "1",
		`UPDATE users SET name = "b" WHERE name IS NOT "Bob" = 1`:                      "b",
		`UPDATE users SET name = "b" WHERE 1 = "A" < name`:                             "b",
		`UPDATE users SET name = "b" WHERE name || 1 = "Ann1"`:                         "b",
		`UPDATE users SET name = "b" WHERE name <> 'a or 1' AND name = "Ann"`:          "b",
		`UPDATE users SET name = CASE WHEN id = 1 THEN "one" END`:                      "one",
		`UPDATE users SET name = "5" * 2`:                                              "10",
		`UPDATE users SET name = '{"n":2}' ->> "n" * 3`:                                "6",
		`UPDATE users SET name = "null" -> '$'`:                                        "null",
		`UPDATE users SET name = date("now", "-1 day") IS NULL`:                        "0",
		`UPDATE users SET name = "b" WHERE "Ann" = name AND "prod" = 'prod'`:           "b",
		`UPDATE users SET name = "b" WHERE name || "x" IS NOT NULL AND name > "A" = 1`: "b",
		`UPDATE users SET name = "id" * 2; UPDATE users SET name = name || changes()`:  "21",
	} {
		tn := newTenant(t, e, users)
		equal(t, tn.migrateAsBefore(t, sql), "")
		tn.stream().want("SELECT name FROM users -- "+sql, names)
	}
}
