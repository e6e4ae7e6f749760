package e2e

import (
	"crypto/sha256"
	"fmt"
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
			"schema_migrations", "CREATE TABLE ar_internal_metadata(key); CREATE TABLE schema_migrations AS SELECT '20270101' version",
			"INSERT INTO schema_migrations VALUES ('20270102')",
		},
		"laravel": {"migrations", "CREATE TABLE migrations AS SELECT 'a' migration, 1 batch", "INSERT INTO migrations VALUES ('b', 2)"},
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
		cli.With(script).Fails("has the migration 2_cents.up, which .* lacks", "shell "+group+" --token "+token)
		s.sql(token, readCents).gives("700")
	}
}
