package convert_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

const (
	heedCase = "PRAGMA case_sensitive_like = ON;"
	loans    = "CREATE TABLE t(kind TEXT, n); CREATE UNIQUE INDEX loans ON t(n, kind) WHERE kind LIKE 'loan%';"
)

// heedingCase returns a file whose script ran with case_sensitive_like on, as releases up to 0.5.0 allowed.
func heedingCase(t *testing.T, e convert.Converter, stamp uint32, script string) []byte {
	const like, glob = "LIKE 'loan%'", "GLOB 'loan*'"
	return bytes.ReplaceAll(writtenBy(t, e, stamp, strings.ReplaceAll(script, like, glob)), []byte(glob), []byte(like))
}

func TestNoStreamKeepsAnIndexByAnotherLike(t *testing.T) {
	tn := newTenant(t, newConverter(t), loans+"INSERT INTO t VALUES ('LOAN-1', 1)")
	s := tn.stream().script(heedCase)
	for _, sql := range []string{"INSERT INTO t VALUES ('LOAN-1', 1)", "DELETE FROM t", "REINDEX", "SELECT n FROM t WHERE kind LIKE 'loan%'"} {
		if refusal := s.want(sql, "SQLITE_MISUSE"); !strings.Contains(refusal.Error.Message, "GLOB") {
			t.Errorf("%s: %+v", sql, refusal.Error)
		}
	}
	s.script("PRAGMA case_sensitive_like = OFF; BEGIN; CREATE TABLE other(a);" + heedCase)
	s.want("INSERT INTO t VALUES ('LOAN-1', 1)", "SQLITE_MISUSE")
	s.script("PRAGMA case_sensitive_like = OFF; DROP INDEX loans; CREATE UNIQUE INDEX loans ON t(n, kind) WHERE kind GLOB 'loan*';" + heedCase + "COMMIT")
	s.want("INSERT INTO t VALUES ('LOAN-1', 1) RETURNING kind LIKE 'loan%'", "0")
}

func TestNoStreamKeepsATemporaryIndexByAnotherLike(t *testing.T) {
	s := newTenant(t, newConverter(t), "CREATE TABLE other(a)").stream()
	s.script(strings.Replace(loans, "TABLE", "TEMP TABLE", 1) + "INSERT INTO t VALUES ('LOAN-1', 1);" + heedCase)
	s.want("INSERT INTO t VALUES ('LOAN-1', 1)", "SQLITE_MISUSE")
	s.script("PRAGMA case_sensitive_like = OFF; DROP INDEX loans;" + heedCase)
	s.want("INSERT INTO t VALUES ('LOAN-1', 1) RETURNING kind LIKE 'loan%'", "0")
}

func TestOnlyALikeThatIsStoredRulesOutTheSetting(t *testing.T) {
	e := newConverter(t)
	for sql, want := range map[string]string{
		"CREATE INDEX i ON t(a) WHERE a NOT LIKE 'x%'":                      "SQLITE_MISUSE",
		"CREATE INDEX i ON t(a) WHERE a || 1. LIKE 'x%'":                    "SQLITE_MISUSE",
		"CREATE INDEX i ON t(a) WHERE t.like > 0":                           "",
		`CREATE UNIQUE INDEX i ON t("like"('x%', a))`:                       "SQLITE_MISUSE",
		"CREATE TABLE u(a, b AS (CAST(a AS TEXT) LIKE 'x%') STORED)":        "SQLITE_MISUSE",
		"ALTER TABLE t ADD b GENERATED ALWAYS AS ((a) LIKE ('x%'))":         "SQLITE_MISUSE",
		`CREATE INDEX i ON "Like"(post)`:                                    "",
		"CREATE INDEX likes ON t(like, a) WHERE like > 0 AND a <> 'like'":   "",
		"CREATE TABLE u(a CHECK (a LIKE 'x%'), b AS (upper(a)))":            "",
		"CREATE TABLE u AS WITH x AS (SELECT 'a' LIKE 'A') SELECT * FROM x": "",
		"CREATE VIEW v AS SELECT a LIKE 'x%' FROM t":                        "",
	} {
		const tables = `CREATE TABLE t(a, like); CREATE TABLE "Like"(post);`
		newTenant(t, e, tables).stream().script(heedCase).want(sql, want)
		newTenant(t, e, tables+sql).stream().script(heedCase).want("SELECT a FROM t", want)
	}
}

func TestAnIndexWithLikeThatAnEarlierReleaseCheckedIsRepairedOnceMore(t *testing.T) {
	for name, schema := range map[string]string{
		"its condition":    loans,
		"its key":          "CREATE TABLE t(kind TEXT, n); CREATE INDEX loans ON t(n, kind LIKE 'loan%');",
		"a virtual column": "CREATE TABLE t(kind TEXT, n, loan AS (kind LIKE 'loan%'), UNIQUE (loan, n));",
	} {
		t.Run(name, func(t *testing.T) {
			e := newConverter(t)
			const script = "INSERT INTO t VALUES ('LOAN-1', 1), ('LOAN-2', 2); DELETE FROM t WHERE n = 2"
			file := heedingCase(t, e, core.CheckedStamp, schema+script)
			tn, steady := tenantWith(t, e, file), tenantWith(t, e, writtenBy(t, e, core.CheckedStamp, "CREATE TABLE t(kind, n); CREATE INDEX i ON t(lower(kind));"+script))
			steady.stream().want("SELECT n FROM t", "1")
			if _, err := tn.stream().try(execute("SELECT n FROM t")); !errors.Is(err, engine.ErrStaleIndexes) {
				t.Fatalf("before the repair: %v", err)
			}
			for _, s := range append(upgradedAndImported(t, e, file), tn.repaired(t)) {
				s.want("SELECT n, integrity_check = 'ok' FROM t, pragma_integrity_check WHERE n = 1 AND kind LIKE 'loan%'", "1,1")
				s.script("CREATE INDEX more ON t(n) WHERE kind LIKE 'l%'")
				s.tn.reopen()
				s.tn.stream().want("SELECT n FROM t", "1")
			}
		})
	}
}

// A release that computed pow otherwise has left a row out, or put another value in, and the other setting would explain each.
func TestNoSettingOfLikeHidesAWrongEntry(t *testing.T) {
	e := newConverter(t)
	var files []string
	for _, index := range []string{"(n) WHERE kind LIKE 'loan%' AND n * 10 > 20", "(n * 10) WHERE kind LIKE 'loan%'", "(n * 10, kind LIKE 'loan%')"} {
		for _, write := range []func(*testing.T, convert.Converter, uint32, string) []byte{writtenBy, heedingCase} {
			file := write(t, e, core.UnsettledStamp, "CREATE TABLE t(kind, n); CREATE INDEX i ON t"+index+"; INSERT INTO t VALUES ('LOAN-1', 2), ('loan-2', 3)")
			files = append(files, strings.Replace(string(file), "* 10", "* 11", 1))
		}
	}
	for _, file := range files {
		for _, s := range upgradedAndImported(t, e, []byte(file)) {
			s.want("SELECT count(*), min(integrity_check = 'ok') FROM t, pragma_integrity_check WHERE kind LIKE 'loan%' AND n * 11 > 20", "2,1")
		}
	}
}

func TestIndexesThatHeededCaseHideNoOtherWrongIndexAndStopNoImport(t *testing.T) {
	e := newConverter(t)
	file := heedingCase(t, e, core.UnsettledStamp, `CREATE TABLE t(kind, n); CREATE INDEX a ON t(n) WHERE kind LIKE 'loan%'; CREATE INDEX i ON t(n * 10);
		CREATE INDEX z ON t(n) WHERE kind NOT LIKE 'loan%'; INSERT INTO t VALUES ('LOAN-1', 2), ('loan-2', 3); CREATE TABLE u(v UNIQUE); INSERT INTO u VALUES ('final')`)
	for _, s := range upgradedAndImported(t, e, bytes.Replace(file, []byte("* 10"), []byte("* 11"), 1)) {
		s.script("INSERT INTO t VALUES ('Loan-3', 4)")
		s.want("SELECT count(*), min(integrity_check = 'ok') FROM t, pragma_integrity_check WHERE n * 11 = 33", "1,1")
	}
	damaged, err := adopted(t, e, bytes.Replace(file, []byte("final"), []byte("other"), 1), 0)
	if err == nil && e.Check(t.Context(), bytes.NewReader(damaged), int64(len(damaged))) == nil {
		t.Error("the check overlooked another index's damage")
	}
}

func TestDuplicatesThatTheSettingLetInAreKeptAndStopWrites(t *testing.T) {
	e := newConverter(t)
	file := heedingCase(t, e, core.CheckedStamp, loans+"INSERT INTO t VALUES ('LOAN-1', 1), ('LOAN-1', 1)")
	s := tenantWith(t, e, file).repaired(t)
	s.want("SELECT count(*) FROM t WHERE kind LIKE 'loan%' AND n = 1", "2")
	s.want("INSERT INTO t VALUES ('LOAN-1', 1)", "SQLITE_CONSTRAINT")
	if _, err := adopted(t, e, file, 0); api.CodeOf(err) != api.BadDatabase || !strings.Contains(err.Error(), "GLOB") {
		t.Errorf("its import: %v", err)
	}
}

func TestAnEditedExportWhoseRowsHaveTwoReadingsIsRefused(t *testing.T) {
	t.Parallel()
	e := newConverter(t)
	const older, newer = 3_040_001, 3_055_000
	for _, c := range []struct {
		tenant  sqlitefile.Habits
		editor  uint32
		then    string
		refused bool
	}{
		{sqlitefile.PrintsDefaults, older, "", true},
		{sqlitefile.SpellsDefaults, newer, "", true},
		{sqlitefile.PrintsDefaults, older, "UPDATE t SET tariff = '1.10'", false},
		{sqlitefile.PrintsDefaults, newer, "", false},
		{sqlitefile.SpellsDefaults, older, "", false},
		{sqlitefile.SpellsDefaults, core.UnsettledStamp, "", false},
	} {
		file := writtenBy(t, e, c.editor, addedTariff+"ALTER TABLE t ADD fee TEXT DEFAULT 2.5;"+c.then)
		(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.LongFloats, Habits: c.tenant}, c.editor)
		if _, err := adopted(t, e, file, 0); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), `"tariff"`) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
