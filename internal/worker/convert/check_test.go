package convert_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/worker/convert"
)

// verdicts has a file checked as a small one and as a large one. SQLite reads only the pages that the header counts.
func verdicts(t *testing.T, e convert.Converter, file string) (small, large error) {
	return e.Check(t.Context(), strings.NewReader(file), int64(len(file))), e.Check(t.Context(), strings.NewReader(file), 1<<30)
}

func TestNoKindOfWrongIndexPassesTheCheckAtAnySize(t *testing.T) {
	t.Parallel()
	e := newConverter(t)
	for name, c := range map[string]struct{ script, was, is string }{
		"another entry":     {"CREATE UNIQUE INDEX i ON t(v); INSERT INTO t VALUES ('a'), ('inv-1')", "inv-1", "inv-2"},
		"a large integer":   {"CREATE INDEX i ON t(v); INSERT INTO t VALUES (1), (0x6162636465666768)", "abcdefgh", "abcdefgi"},
		"a row too many":    {"CREATE INDEX i ON t(v) WHERE v > 1; INSERT INTO t VALUES (0), (2), (3)", "v > 1", "v > 2"},
		"a row too few":     {"CREATE INDEX i ON t(v) WHERE v > 2; INSERT INTO t VALUES (2), (3)", "v > 2", "v > 1"},
		"another collation": {"CREATE INDEX i ON t(v COLLATE binary); INSERT INTO t VALUES ('a'), ('B')", "binary", "nocase"},
		"an odd collation":  {"CREATE INDEX i ON t(v COLLATE rtrim); INSERT INTO t VALUES ('9'), ('10')", "rtrim", "uint "},
		"another direction": {"CREATE INDEX i ON t(v  ASC); INSERT INTO t VALUES (1), (2)", " ASC", "DESC"},
		"a duplicate key":   {"CREATE INDEX i ON t(v       ); INSERT INTO t VALUES (1), (1.0)", "INDEX i ON t(v       )", "UNIQUE INDEX i ON t(v)"},
	} {
		for _, then := range []string{"", "; ALTER TABLE t ADD memo TEXT AS ((v || 'x') ->> 'memo')"} { // which ends SQLite's check of the table
			sound := string(newTenant(t, e, "CREATE TABLE t(v);"+c.script+then).file(t))
			if small, large := verdicts(t, e, sound); small != nil || large != nil {
				t.Errorf("without %s%s: %v, and if large: %v", name, then, small, large)
			}
			if small, large := verdicts(t, e, strings.Replace(sound, c.was, c.is, 1)); small == nil || large == nil {
				t.Errorf("with %s%s: %v, and if large: %v", name, then, small, large)
			}
		}
	}
}

func TestEverySoundIndexPassesTheCheckAtAnySize(t *testing.T) {
	t.Parallel()
	e := newConverter(t)
	rapid.Check(t, func(r *rapid.T) {
		one := func(label string, of ...string) string { return rapid.SampledFrom(of).Draw(r, label) }
		term := func(column string) string {
			return one("term", column, column, "lower("+column+")") + one("collation", "", " COLLATE nocase", " COLLATE rtrim", " COLLATE uint") + one("order", "", " DESC")
		}
		script := fmt.Sprintf("CREATE TABLE t(a %s, b, k, PRIMARY KEY (k %s)) %s; CREATE %s INDEX i ON t(%s, %s) %s;",
			one("type", "", "REAL", "TEXT COLLATE nocase", "INT"), one("key", "", "DESC"), one("rowid", "", "WITHOUT ROWID"), one("unique", "", "UNIQUE"),
			term("a"), term("b"), one("condition", "", "WHERE a = 1", "WHERE a > 0 OR b IS NULL", "WHERE a IN (1, 'a') AND b NOT NULL"))
		for k := range 12 {
			value := func() string {
				return one("value", "NULL", "1", "1.0", "-0.0", "0", "2.5", "9007199254740993", "9007199254740992.0", "'a'", "'A'", "'a '", "'1'", "'a' || char(0) || 'b'", "x'61'")
			}
			script += fmt.Sprintf("INSERT OR IGNORE INTO t VALUES (%s, %s, %d);", value(), value(), k)
		}
		script += one("then", "", "ALTER TABLE t ADD memo TEXT AS ((k || 'x') ->> 'memo')")
		if small, large := verdicts(t, e, string(newTenant(t, e, script).file(t))); small != nil || large != nil {
			r.Fatalf("%s: %v, and if large: %v", script, small, large)
		}
	})
}

func TestDamageToAHeaderOrAPageFailsTheCheck(t *testing.T) {
	e := newConverter(t)
	file := newTenant(t, e, "CREATE TABLE t(n); INSERT INTO t VALUES (0)").file(t)
	must(t, e.Check(t.Context(), bytes.NewReader(file), int64(len(file))))
	for _, at := range []int{4096, 100, 16} {
		file[at]++
		if e.Check(t.Context(), bytes.NewReader(file), int64(len(file))) == nil {
			t.Fatalf("damage at byte %d passed", at)
		}
	}
}

func TestARowThatBreaksACheckIsNoDamage(t *testing.T) {
	e := newConverter(t)
	file := newTenant(t, e, `CREATE TABLE t(n CHECK (n >= 0), note); CREATE INDEX notes ON t(note);
		PRAGMA ignore_check_constraints = ON; INSERT INTO t VALUES (-1, 'indexed')`).file(t)
	must(t, e.Check(t.Context(), bytes.NewReader(file), int64(len(file))))
	file[bytes.LastIndex(file, []byte("indexed"))]++
	if e.Check(t.Context(), bytes.NewReader(file), int64(len(file))) == nil {
		t.Error("an index that differs from its table passed")
	}
}
