package convert_test

import (
	"errors"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

func TestASearchIndexOrAKeyIsRepairedOverSeveralCommits(t *testing.T) {
	devtest.Long(t)
	e := newConverter(t)
	const (
		key    = "CREATE TABLE t(n REAL, twice AS (n * 2), k TEXT COLLATE rtrim, kept AS (n + 1) STORED, PRIMARY KEY (k DESC)) WITHOUT ROWID; CREATE INDEX i ON t(n) WHERE n < 50"
		lookup = "t WHERE k = printf('9y9%.900c', 'x') AND twice = 18 AND kept = 10"
	)
	for _, c := range []struct{ create, was, is, last, find, dropped string }{
		{"CREATE VIRTUAL TABLE t USING fts5(n UNINDEXED, k, tokenize = 'ascii separators _')", "separators _", "separators y", "0", "t('9')", ""},
		{key, "rtrim", "uint ", "0", lookup, ""},
		{key, "rtrim", "uint ", "07", lookup, "sqlite_autoindex_t_1"},
	} {
		file := writtenBy(t, e, 3_054_001, c.create+"; INSERT INTO t(n, k) SELECT value, printf('%dy%d%.900c', value, value, 'x') FROM generate_series(1, 30000);"+
			"INSERT INTO t(n, k) VALUES (0, printf('"+c.last+"y7%.900c', 'x'))")
		tn, unrepaired := repairedInLittleRoom(t, e, strings.Replace(string(file), c.was, c.is, 1), 3)
		equal(t, strings.Join(append(unrepaired.Dropped, unrepaired.Left...), " "), c.dropped)
		s := tn.stream()
		s.want("SELECT count(*) FROM "+c.find, "1")
		s.want("SELECT count(*), sum(n) = 450015000 FROM t", "30001,1")
		s.want("SELECT integrity_check = 'ok', (SELECT count(*) FROM sqlite_schema WHERE name GLOB 'libsql_rows*') FROM pragma_integrity_check", "1,0")
	}
}

func TestNoOtherFaultHidesAWrongIndex(t *testing.T) {
	e := newConverter(t)
	const failing = "; INSERT INTO t VALUES (9), (10), (100), (200); ALTER TABLE t ADD memo TEXT AS ((n || 'x') ->> 'memo')"
	for name, c := range map[string]struct{ script, was, is, find, dropped string }{
		"its order":       {"CREATE TABLE t(n TEXT COLLATE rtrim UNIQUE)" + failing, "rtrim", "uint ", "n = '9'", ""},
		"a key's order":   {"CREATE TABLE t(n TEXT COLLATE rtrim PRIMARY KEY) WITHOUT ROWID" + failing, "rtrim", "uint ", "n = '9'", ""},
		"its own failure": {"CREATE TABLE t(n); CREATE INDEX i ON t(trim(n)); INSERT INTO t VALUES ('{'), ('[ 1]')", "trim(", "json(", "rowid = 2 AND json(n) = '[1]'", "i"},
		"its order, beside a LIKE": {
			"CREATE TABLE t(n TEXT COLLATE rtrim, ref); CREATE INDEX i ON t(n) WHERE ref LIKE 'inv%'; INSERT INTO t SELECT value, 'INV' FROM generate_series(1, 300)",
			"rtrim", "uint ", "n = '9' AND ref LIKE 'inv%'", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			sound := string(writtenBy(t, e, 3_054_001, c.script))
			for file, dropped := range map[string]string{sound: "", strings.ReplaceAll(sound, c.was, c.is): c.dropped} {
				tn := tenantWith(t, e, []byte(file))
				unrepaired, err := tn.repair(t.Context(), tn.commit)
				must(t, err)
				if equal(t, strings.Join(unrepaired.Dropped, " "), dropped); file != sound {
					tn.stream().want("SELECT count(*) FROM t WHERE "+c.find, "1")
				}
			}
		})
	}
}

func TestARepairRemovesTheDigitsOfDeletedRowsFromAnIndexWithoutContent(t *testing.T) {
	e := newConverter(t)
	for _, options := range []string{"content = ''", "content = n, prefix = 1", "content = '', detail = none", "content = '', detail = column"} {
		file := writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE n(id, total); CREATE VIRTUAL TABLE s USING fts5(id UNINDEXED, total, `+options+`);
			INSERT INTO s(rowid, total) VALUES (1, '3 desks'), (2, '30.3'), (4, '50.7');
			INSERT INTO s(s, rowid, total) VALUES ('delete', 2, '30.299999999999997'), ('delete', 4, '50.699999999999996'); INSERT INTO s(rowid, total) VALUES (4, '60.1');
			INSERT INTO s(s, rank) SELECT 'secure-delete', 1 FROM sqlite_schema WHERE sql LIKE '%prefix%'`)
		(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.ShortFloats}, core.UnsettledStamp)
		s := tenantWith(t, e, file).repaired(t)
		s.want("SELECT (SELECT sum(rowid) FROM s('3')), (SELECT sum(rowid) FROM s('3*')), integrity_check = 'ok' FROM pragma_integrity_check", "1,1,1")
		s.want("SELECT count(*) = (SELECT count(*) FROM sqlite_schema WHERE sql LIKE '%prefix%') FROM s_config WHERE k = 'secure-delete' AND v", "1")
		s.want("SELECT rowid FROM s('7')", "4") // an open bug: journal/bugs/contentless-search-index-stays-wrong.md
	}
}

func TestSQLGoesOnDuringASurveyAndCannotStarveIt(t *testing.T) {
	for write, want := range map[string]int{"INSERT INTO t(id) VALUES (2)": 1, "VACUUM": 3} {
		var tn *tenant
		served := 0
		e := newConverter(t)
		e.Young = func() bool { // which each survey asks midway
			if tn.ServeMeanwhile(); served > want {
				return false
			}
			if _, err := tn.stream().try(execute(write)); err == nil {
				served++
			} else if !errors.Is(err, engine.ErrStaleIndexes) {
				t.Error(err)
			}
			return false
		}
		tn = tenantWith(t, e, printedBy(t, e, core.UnsettledStamp, "CREATE INDEX i ON t(length(tariff))"))
		tn.repaired(t).want("SELECT id, integrity_check = 'ok' FROM t, pragma_integrity_check WHERE length(tariff) = 4", "1,1")
		if served != want {
			t.Errorf("%s ran %d times during the repair, want %d", write, served, want)
		}
	}
}

func TestATenantThatPrintsItsOldDefaultsSpellsItsNewOnes(t *testing.T) {
	e := newConverter(t)
	e.Young = func() bool { return true }
	tn := tenantWith(t, e, writtenBy(t, e, core.UnsettledStamp, addedTariff))
	s := tn.repaired(t)
	s.script(`ALTER TABLE t ADD fee TEXT DEFAULT 2.50; CREATE INDEX i ON t(fee); ALTER TABLE t ADD COLUMN "default" TEXT DEFAULT-1.00 NOT NULL;
		ALTER TABLE main.t ADD c TEXT DEFAULT (CAST(1e3 AS TEXT)); ALTER TABLE t ADD n REAL DEFAULT 2.50`)
	for _, change := range []string{"SELECT 1", "ALTER TABLE t RENAME id TO no; ALTER TABLE t DROP n; VACUUM", "UPDATE t SET no = 2"} {
		s.script(change)
		tn.stream().want(`SELECT concat_ws(' ', tariff, fee, "default", c) = '1.1 2.50 -1.00 1e3', integrity_check = 'ok' FROM t, pragma_integrity_check`, "1,1")
	}
	s.want("SELECT dflt_value = '2.50' FROM pragma_table_info('t') WHERE name = 'fee'", "1")
}

func TestACopyOfATenantWithLeftoverWordsIsRepairedAsItIsImported(t *testing.T) {
	e := newConverter(t)
	file := []byte(strings.Replace(string(writtenBy(t, e, core.UnsettledStamp, "CREATE VIRTUAL TABLE s USING fts5(total); INSERT INTO s VALUES ('30.3')")), "30.3", "30.4", 1))
	for stamp, taken := range map[uint32]bool{core.UnsettledStamp: true, core.RepairingStamp: true, 3_045_001: false} {
		(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.ShortFloats}, stamp)
		if _, err := adopted(t, e, file, 0); (err == nil) != taken {
			t.Fatalf("with the stamp %d: got %v", stamp, err)
		} else if taken {
			upgradedAndImported(t, e, file)[1].want("SELECT count(*) FROM s('4')", "1")
		}
	}
}

func TestAKeyIsRepairedBeforeItsTablesIndexesAndKeepsItsDefaults(t *testing.T) {
	e := newConverter(t)
	file := []byte(strings.Replace(string(writtenBy(t, e, 3_054_001, `CREATE TABLE t(k TEXT COLLATE rtrim PRIMARY KEY, currency) WITHOUT ROWID; CREATE INDEX i ON t(currency);
		INSERT INTO t SELECT value, 'EUR' FROM generate_series(1, 300); ALTER TABLE t ADD tariff TEXT DEFAULT 1.10`)), "rtrim", "uint ", 1))
	for _, s := range upgradedAndImported(t, e, file) {
		s.want("SELECT length(tariff), integrity_check = 'ok' FROM t, pragma_integrity_check WHERE k = '9'", "4,1")
	}
}

func TestARepairRemovesTheOldDigitsOfUpdatedRowsIfTheContentTells(t *testing.T) {
	e := newConverter(t)
	leftBy040 := func(options, indexed string) []*stream {
		file := writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE n(id INTEGER PRIMARY KEY, memo, total); CREATE VIRTUAL TABLE s USING fts5(memo, total, `+options+`);
			INSERT INTO n VALUES (1, 'desk', 'a dozen or two of them'), (4, 'rent', 60.1); INSERT INTO s(rowid, memo, total) SELECT id, memo, iif(id = 4, '50.7', total) FROM n;
			INSERT INTO s(s, rowid, memo, total) VALUES ('delete', 4, 'rent', '50.699999999999996'); INSERT INTO s(rowid, memo, total) VALUES (4, '`+indexed+`', 60.1)`)
		(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.ShortFloats}, core.UnsettledStamp)
		return upgradedAndImported(t, e, file)
	}
	for _, options := range []string{"content_rowid = id", "columnsize = 0", "detail = none", "prefix = 1", "tokenize = trigram"} {
		for _, s := range leftBy040("content = n, "+options, "rent") {
			s.script("INSERT INTO s(s, rank) VALUES ('integrity-check', 1) -- " + options)
		}
		for _, s := range leftBy040("content = n, "+options, "rent 2024") { // which the application has added
			s.want("SELECT rowid FROM s('2024')", "4")
		}
	}
	for _, s := range leftBy040("content = '', tokenize = trigram", "rent") {
		s.script("INSERT INTO s(s, rowid, memo, total) SELECT 'delete', * FROM n")
	}
}
