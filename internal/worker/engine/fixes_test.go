package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite"
)

const (
	fixTable = `CREATE TABLE IF NOT EXISTS libsql_fixes(key TEXT PRIMARY KEY, digest TEXT NOT NULL) WITHOUT ROWID;`
	fixKeys  = `SELECT group_concat(key) FROM main.libsql_fixes`
)

func TestOnlyADumpOrAFixChangesTheKeysOfFixes(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), ``)
	s := tn.stream().script(`BEGIN TRANSACTION; CREATE TABLE t(n);` + fixTable).script(`INSERT INTO libsql_fixes VALUES('dumped','')`).script(`COMMIT`)
	const add = `INSERT OR IGNORE INTO libsql_fixes VALUES('fixed','')`
	_, err := tn.FleetJob(t.Context(), new(engine.Request), func(s *engine.Script) error {
		s.OnlyLooks() // so that its statement stays prepared
		_, err := s.Query(add)
		return err
	}, tn.commit)
	must(t, err)
	tn.stream().want(add, "SQLITE_AUTH")

	s.script(`CREATE TRIGGER tidy AFTER INSERT ON t BEGIN DELETE FROM libsql_fixes; END`)
	for _, sql := range []string{
		fixTable, add, `DELETE FROM "LIBSQL_fixes"`, `DELETE FROM libsql_fixes LIMIT 1`, `UPDATE main.libsql_fixes SET key = key || 1`, `REPLACE INTO libsql_fixes VALUES ('dumped', 1)`,
		`ALTER TABLE libsql_fixes RENAME TO old`, `ALTER TABLE libsql_fixes RENAME key TO old`, `ALTER TABLE libsql_fixes DROP digest`,
		`ALTER TABLE libsql_fixes ADD more`, `ALTER TABLE libsql_fixes ALTER COLUMN digest TO digest INTEGER`, `INSERT INTO t VALUES (1)`,
		`CREATE UNIQUE INDEX one ON libsql_fixes(key)`, `CREATE TRIGGER lose BEFORE INSERT ON libsql_fixes BEGIN SELECT RAISE(IGNORE); END`,
		`CREATE TEMP TRIGGER lose BEFORE INSERT ON main.libsql_fixes BEGIN SELECT RAISE(IGNORE); END`,
		`CREATE TRIGGER temp.lose BEFORE INSERT ON libsql_fixes BEGIN SELECT RAISE(IGNORE); END`,
	} {
		s.want(sql, "SQLITE_AUTH")
		s.script(`BEGIN; CREATE TABLE IF NOT EXISTS other(n)`).want(fixTable, "SQLITE_AUTH")
		s.want(sql, "SQLITE_AUTH")
		s.script(`COMMIT`)
		if _, err := tn.Update(t.Context(), func(s *engine.Script) error { return s.Exec(sql) }, tn.commit); err == nil || !strings.Contains(err.Error(), "applying twice") {
			t.Errorf("the migration %s got %v", sql, err)
		}
	}
	s.script(`VACUUM; ANALYZE; REINDEX; ALTER TABLE t RENAME TO u; DROP TRIGGER tidy; INSERT INTO u VALUES (1)`)
	s.script(`CREATE TEMP TABLE libsql_fixes(n); INSERT INTO libsql_fixes VALUES (1); DROP TABLE libsql_fixes`)
	s.want(fixKeys, "dumped,fixed")

	fresh := newTenant(t, newEngine(t), ``).stream()
	equal(t, fresh.send(execute(`BEGIN`), execute(fixTable), execute(add), execute(`COMMIT`), execute(`DELETE FROM libsql_fixes`))[4].String(), "SQLITE_AUTH")
	fresh.want(fixKeys, "fixed")
}

func TestDroppingTheTableOfFixesKeepsTheirKeys(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `BEGIN;`+sqlite.CreateFixTable(sqlite.FixTables[0])+`; INSERT INTO libsql_fixes VALUES ('fixed', '', 1, ''); COMMIT`).stream()
	for i, table := range sqlite.FixTables {
		s.script(`DROP TABLE `+table).want(`SELECT key FROM `+sqlite.FixTables[1-i], "fixed")
	}
}

func TestKeysComeOnlyWithAllOfATenantsContent(t *testing.T) {
	t.Parallel()
	for _, table := range sqlite.FixTables {
		tn := newTenant(t, newEngine(t), `CREATE TABLE t AS SELECT 'mend' AS key, '' AS digest, 1 AS changes`)
		s := tn.stream()
		for _, form := range []string{
			`CREATE TABLE %s(key, digest, changes)`, `CREATE TABLE main.[%s] AS SELECT * FROM t`,
			`ALTER TABLE t RENAME TO "%s"`, `CREATE VIRTUAL TABLE %s USING fts5(key, digest, changes, content=t)`,
			`CREATE VIEW %s AS SELECT * FROM t`, // which would swallow the keys when they move
			`INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','x','x',0,'CREATE VIRTUAL TABLE %s USING fts5(key, digest, changes, content=t)')`,
		} {
			sql := fmt.Sprintf(form, strings.ToUpper(table))
			s.want(sql, "SQLITE_AUTH")
			for _, before := range []string{`CREATE TABLE u(n)`, `SAVEPOINT s; DROP TABLE t; CREATE TABLE u(n); ROLLBACK TO s`} {
				s.script(`BEGIN;`+before).want(sql, "SQLITE_AUTH")
				s.script(`ROLLBACK`)
			}
			if _, err := tn.Update(t.Context(), func(s *engine.Script) error { return s.Exec(sql) }, tn.commit); err == nil || !strings.Contains(err.Error(), "being skipped") {
				t.Errorf("the migration %s got %v", sql, err)
			}
		}
		s.want(`SELECT group_concat(name) FROM sqlite_schema`, "t")
	}
}

func TestAnAlterTableMayMentionTheTableOfFixes(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE t(v)`).stream()
	s.script(`ALTER TABLE t ADD libsql_fixes_seen DEFAULT '_cf_PADDOCK_fixes'; ALTER TABLE t RENAME v TO libsql_fixes;
		ALTER TABLE t RENAME TO libsql_fixes2; ALTER TABLE libsql_fixes2 RENAME TO rename`)
	s.want(`; ALTER TABLE main.rename RENAME/**/TO'LIBSQL_fixes'; -- last`, "SQLITE_AUTH")
}
