package e2e

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
)

func TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	for group, f := range map[string]struct{ table, schema, record string }{
		"django":  {"django_migrations", "CREATE TABLE django_migrations AS SELECT 'books' app, '0001' name", "INSERT INTO django_migrations VALUES ('books', '0002')"},
		"alembic": {"alembic_version", "CREATE TABLE alembic_version AS SELECT 'a' version_num", "UPDATE alembic_version SET version_num = 'b' WHERE version_num = 'a'"},
		"rails": {
			"schema_migrations", "CREATE TABLE schema_migrations AS SELECT '20270101' version",
			"INSERT INTO schema_migrations VALUES ('20270102')",
		},
		"knex": {
			"knex_migrations", "CREATE TABLE knex_migrations_lock AS SELECT 0 is_locked; CREATE TABLE knex_migrations AS SELECT 1 id, 'a.js' name, 1 batch, 0 migration_time",
			"INSERT INTO knex_migrations SELECT max(id) + 1, 'b.js', max(batch) + 1, random() FROM knex_migrations",
		},
		"renamed":   {"history", "CREATE TABLE history(id, name, batch, migration_time)", "INSERT INTO history VALUES (random(), 'b.js', 1, random())"},
		"kysely":    {"kysely_migration", "CREATE TABLE kysely_migration AS SELECT 'a' name, 0 timestamp", "INSERT INTO kysely_migration VALUES ('b', random())"},
		"sequelize": {"sequelizemeta", "CREATE TABLE SequelizeMeta AS SELECT 'a' name", "INSERT INTO `SequelizeMeta` VALUES ('b')"},
		"typeorm":   {"migrations", "CREATE TABLE migrations AS SELECT 1 id, 1 timestamp, 'A1' name", "INSERT INTO migrations VALUES (random(), 2, 'B2')"},
		"ecto":      {"schema_migrations", "CREATE TABLE schema_migrations AS SELECT 7 version, 0 inserted_at", "INSERT INTO schema_migrations VALUES (8, random())"},
		"sequel":    {"schema_info", "CREATE TABLE schema_info AS SELECT 9 version", "UPDATE schema_info SET version = 10"},
		"liquibase": {
			"databasechangelog", "CREATE TABLE DATABASECHANGELOG AS SELECT '1' ID, 'a' AUTHOR, 'log.xml' FILENAME, 1 ORDEREXECUTED",
			"WITH n(last) AS (SELECT max(ORDEREXECUTED) FROM DATABASECHANGELOG) INSERT INTO DATABASECHANGELOG SELECT '2', 'a', 'log.xml', last + 1 FROM n",
		},
		"adonis": {
			"adonis_schema", "CREATE TABLE adonis_schema_versions(version); CREATE TABLE adonis_schema(id, name, batch, migration_time)",
			"INSERT INTO adonis_schema(id, name) SELECT max(rowid), 'b' FROM adonis_schema",
		},
		"laravel": {
			"migrations", "CREATE TABLE migrations(migration, batch NOT NULL)",
			"INSERT INTO migrations(migration, batch) SELECT 'b', ifnull(max(batch), 0) + 1 FROM migrations",
		},
		"umzug":    {"sequelize_meta", "CREATE TABLE sequelize_meta(name)", "INSERT INTO sequelize_meta VALUES ('b')"},
		"doctrine": {"doctrine_migration_versions", "CREATE TABLE doctrine_migration_versions(version, executed_at)", "INSERT INTO doctrine_migration_versions VALUES ('2', random())"},
		"numbers":  {"migrations", "CREATE TABLE migrations(version); INSERT INTO migrations VALUES (1), (2)", "INSERT INTO migrations VALUES (3)"},
		"dates":    {"migrations", "CREATE TABLE migrations AS SELECT '2027-01-01' version", "INSERT INTO migrations VALUES ('2027-01-02')"},
	} {
		in := " --group " + group
		cli.Prints("", "group create "+group)
		cli.With("CREATE TABLE t AS SELECT 7 x; "+f.schema).Prints("", "migrate add - --name 1_tables"+in)
		token := s.create(group, `{"group": "`+group+`"}`)
		s.sql(token, readCents).gives("7")
		complaint := "adds nothing to " + regexp.QuoteMeta(f.table)
		cli.With(rightCents).Fails(complaint, "migrate add - --name 2_cents"+in)
		s.sql(token, readCents).gives("7")
		cli.With(rightCents+"; "+f.record).Prints("", "migrate amend 2_cents -"+in)
		s.sql(token, readCents).gives("700")

		// The framework's table has that row now, as if the framework had run this one.
		cli.With("UPDATE t SET x = x + 1; "+f.record).Fails(complaint, "migrate add - --name 3_more"+in)
		cli.With("-- paddock: not for "+f.table+"\r\nUPDATE t SET x = x + 1").Prints("", "migrate amend 3_more -"+in)
		s.sql(token, readCents).gives("701")
	}

	cli.With(rightCents+"; UPDATE schema_info SET version = 9").Fails("the framework may have run that", "migrate add - --name 4_back --group sequel")
	cli.With("-- withdrawn").Prints("", "migrate amend 4_back - --group sequel")
	s.sql(s.token("sequel", ""), writeCents, readCents).gives("701 500")
}

func TestOnlyAFrameworksOwnTableNeedsARecord(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.terminal().Prints("", "migrate add "+s.folderOf("1_tables.sql", `-- migrate:up
		CREATE TABLE t AS SELECT 7 x; CREATE TABLE invoices(id, version_num, migration_time, migration_name); CREATE TABLE release(version_num);
		CREATE TABLE immigration_fees(name); CREATE VIRTUAL TABLE migration USING fts5(version); CREATE TABLE migrations(id, name, species);
		CREATE TABLE changelog(id, description); CREATE TABLE migration_versions(version, title); CREATE TABLE schema_migrations(version);`, "2_cents.sql", rightCents))
	s.sql(token, readCents).gives("700")
	s.sql(token, "INSERT INTO schema_migrations VALUES (1)").has("that table's tool would run it again") // since it is dbmate's
}

func TestAMigrationRepeatsNoneOfSeveralThatItsFrameworkHasRun(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t AS SELECT 700 x", "CREATE TABLE alembic_version AS SELECT 'b' version_num", "CREATE TABLE django_migrations(app, name UNIQUE ON CONFLICT REPLACE)",
		"INSERT INTO django_migrations VALUES ('books', 'b')").gives("")
	const alembic, django = "-- paddock: not for django_migrations\n", "-- paddock: not for alembic_version\n"
	const toB, toC = "UPDATE alembic_version SET version_num = 'b' WHERE version_num = 'a';", "UPDATE alembic_version SET version_num = 'c' WHERE version_num = 'b';"
	cli.With(alembic+django+"SELECT 1").Prints("", "migrate add - --name 1_start --has none")
	command := "migrate add - --name 2_both"
	for _, step := range []string{
		alembic + rightCents + ";" + toB + toC,
		django + rightCents + "; INSERT INTO django_migrations VALUES ('books', 'b'); INSERT INTO django_migrations VALUES ('books', 'c')",
		django + rightCents + "; INSERT INTO django_migrations VALUES ('books', 'b'), ('books', 'c')",
		django + rightCents + "; INSERT OR IGNORE INTO django_migrations VALUES ('books', 'b'), ('books', 'c')",
		django + rightCents + "; INSERT INTO django_migrations VALUES ('books', 'b'), ('books', 'c') EXCEPT SELECT * FROM main.django_migrations",
		django + rightCents + "; WITH n(name) AS (VALUES ('b'), ('c')) INSERT INTO django_migrations SELECT 'books', name FROM n WHERE name NOT IN (SELECT name FROM django_migrations)",
		alembic + rightCents + "; DELETE FROM alembic_version; INSERT INTO alembic_version VALUES ('b')",
	} {
		cli.With(step).Fails("the framework (may have|has) run that", command)
		s.sql(token, readCents).gives("700")
		command = "migrate amend 2_both -"
	}
	cli.With(toC+"UPDATE t SET x = x + 1; INSERT OR IGNORE INTO django_migrations VALUES ('books', 'c'), ('books', 'd') EXCEPT SELECT * FROM django_migrations").Prints("", command)
	s.sql(token, readCents).gives("701")
}

func TestABranchOfAlembicsMustSayWhatItFollows(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	const fork = "; INSERT INTO alembic_version (version_num) VALUES ('c') RETURNING version_num"
	const merge = fork + "; DELETE FROM alembic_version WHERE version_num = 'b'; UPDATE alembic_version SET version_num = 'e' WHERE version_num = 'c'"
	const forkAtB = "; INSERT INTO alembic_version SELECT 'c' WHERE (SELECT group_concat(version_num ORDER BY version_num) FROM alembic_version) = 'b'"
	for group, c := range map[string]struct{ heads, record, complaint string }{
		"blind":  {"('b'), ('d')", fork, "starts a branch"}, // d follows c
		"ahead":  {"('b'), ('d')", forkAtB, "the framework may have run that"},
		"named":  {"('b')", forkAtB, ""},
		"merged": {"('b')", merge, ""},
	} {
		in := " --group " + group
		cli.Prints("", "group create "+group)
		cli.With("CREATE TABLE t AS SELECT 7 x; CREATE TABLE alembic_version(version_num); INSERT INTO alembic_version VALUES "+c.heads).Prints("", "migrate add - --name 1_tables"+in)
		token := s.create(group, `{"group": "`+group+`"}`)
		s.sql(token, readCents).gives("7")
		if add := "migrate add - --name 2_cents" + in; c.complaint == "" {
			cli.With(rightCents+c.record).Prints("", add)
			s.sql(token, readCents).gives("700")
		} else {
			cli.With(rightCents+c.record).Fails(c.complaint, add)
			s.sql(token, readCents).gives("7")
		}
	}
}

func TestATemplateWithAnUnvouchedListIsToldWhatToDo(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	dump := filepath.Join(s.folderOf("seed.sql", "BEGIN; CREATE TABLE libsql_migrations(name, applied_at); COMMIT;"), "seed.sql")
	s.terminal().Fails("make the template from its export", "template create seed "+dump)
}

func TestAToolRunsNoMigrationAgainThatPaddockHasApplied(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	const first, second = "CREATE TABLE t AS SELECT 7 x", rightCents
	hash := func(sql string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(sql))) }
	for group, tool := range map[string]struct {
		schema string
		run    []string // the second file, as the tool would
	}{
		"drizzle": {
			"CREATE TABLE __drizzle_migrations AS SELECT '" + hash(first) + "' hash",
			[]string{second, `INSERT INTO "__drizzle_migrations" ("hash") VALUES('` + hash(second) + `')`},
		},
		"earlier": { // whose table has only files from before the group's first
			"CREATE TABLE __drizzle_migrations AS SELECT 'abc' hash",
			[]string{second, `INSERT INTO "__drizzle_migrations" ("hash") VALUES('` + hash(second) + `')`},
		},
		"golang": {
			"CREATE TABLE schema_migrations AS SELECT 1 version, 0 dirty",
			[]string{"DELETE FROM main.schema_migrations", "INSERT INTO schema_migrations VALUES (2, 1)", second},
		},
	} {
		in := " --group " + group
		cli.Prints("", "group create "+group)
		token := s.create(group, `{"group": "`+group+`"}`)
		s.sql(token, first, tool.schema).gives("")
		cli.With(first).Prints("", "migrate add - --name 1_table.up --has 1_table.up"+in)
		cli.With(second).Prints("", "migrate add - --name 2_cents.up"+in)
		script := "BEGIN;\n" + strings.Join(tool.run, ";\n") + ";\nCOMMIT;"
		cli.Prints("", "tenant fork "+group+" "+group+"-trial --branch")
		for _, target := range []string{group + " --token " + token, group, group + "-trial"} {
			cli.With(script).Fails(`has the migration \d_\w+.up, which .* lacks`, "shell "+target)
			cli.Prints(`\b700\b`, "shell "+target, readCents)
		}
	}
}

func TestAToolIsStoppedInALentTransactionToo(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	s.terminal().With("CREATE TABLE __drizzle_migrations(hash)").Prints("", "migrate add - --name 1_table")
	x := s.lend("acme")
	if x.at(x.borrower, "INSERT INTO __drizzle_migrations VALUES ('abc')") == "" {
		t.Error("the tool has written its table")
	}
	x.at(x.borrower, "COMMIT")
	s.sql(x.token, "SELECT count(*) FROM __drizzle_migrations").gives("0")
}
