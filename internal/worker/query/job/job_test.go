package job

import (
	"strings"
	"testing"

	"paddock/api"
)

func queryOf(sql string, args int) api.Query {
	return api.Query{SQL: sql, Args: make(api.Values, args)}
}

func TestSQLIsJudgedBeforeItRuns(t *testing.T) {
	t.Parallel()
	const none = ""
	for _, c := range []struct {
		sql            string
		args           int
		asQuery, asFix string // the complaints
	}{
		{"\ufeff/* why */ WITH a AS (SELECT ?, ':x?') SELECT * FROM a; -- done", 1, none, "no statement that writes"},
		{"PRAGMA quick_check", 0, none, "usual settings"},
		{" -- nothing", 0, "has 0", "no statement that writes"},
		{"SELECT 1; SELECT 2", 0, "has 2", "no statement that writes"},
		{"WITH a AS (SELECT 1) DELETE FROM t", 0, "only read", none},
		{"PRAGMA user_version = 3", 0, "only read", none},
		{"SELECT 1; DROP TABLE t", 0, "only read", none},
		{"BEGIN; PRAGMA defer_foreign_keys = ON; DELETE FROM t; END", 0, "only read", none},
		{"CREATE TRIGGER a AFTER INSERT ON t BEGIN SELECT 1; END", 0, "only read", none},
		{"BEGIN; DELETE FROM t", 0, "only read", "one transaction"},
		{"BEGIN; DELETE FROM t; ROLLBACK", 0, "only read", "one transaction"},
		{"BEGIN; DELETE FROM t; COMMIT; BEGIN; DELETE FROM u; COMMIT", 0, "only read", "one transaction"},
		{"PRAGMA foreign_keys = OFF; DELETE FROM t", 0, "only read", "usual settings"},
		{"UPDATE t SET a = ?2; UPDATE u SET a = ?1; DELETE FROM v", 2, "only read", none},
		{"UPDATE t SET a = ?; UPDATE u SET a = ?", 2, "only read", "write each as ?1"},
		{"SELECT :a, :b, :a", 2, none, "no statement"},
		{"SELECT ?", 0, "1 parameters, but got 0", "no statement"},
		{"DELETE FROM t", 1, "only read", "0 parameters, but got 1"},
		{"SELECT $2, $1", 2, "write ?2", "no statement"},
		{".tables\n", 0, "shell's command", "shell's command"},
		{"DELETE FROM t \x00 WHERE 0", 0, "not UTF-8", "not UTF-8"},
		{"SELECT '" + strings.Repeat("x", maxBytes) + "'", 0, "TOO_LARGE", "TOO_LARGE"},
	} {
		check := func(err error, want string) {
			if (err == nil) != (want == none) || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%.80q: got %v, want %q", c.sql, err, want)
			}
		}
		_, err := OfQuery(queryOf(c.sql, c.args))
		check(err, c.asQuery)
		_, err = OfFix(api.Fix{Query: queryOf(c.sql, c.args), Key: "k"})
		check(err, c.asFix)
	}
}

// Tenants keep digests for good, so another value here would make every old fix look like a new one.
func TestTheDigestOfAFixNeverChanges(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{"UPDATE t\nSET a = ?1 + ?2; DELETE FROM u WHERE b = ?3", "-- fix\r\nBEGIN;\r\nUPDATE t\r\nSET a = ?1 + ?2 ;\r\nDELETE FROM u WHERE b = ?3;\r\nCOMMIT;\r\n"} {
		j, err := OfFix(api.Fix{Key: "k", Query: api.Query{SQL: sql, Args: api.Values{int64(1), 2.0, "<é"}}})
		if err != nil || j.Digest != "8a0720ee57bec644c36706d66c440d04" {
			t.Errorf("%q gave %+v, %v", sql, j, err)
		}
	}
}

func TestQuotedTextStaysByteForByte(t *testing.T) {
	t.Parallel()
	const where = " FROM notes\nWHERE body = 'a\r\nb'"
	if j, err := OfQuery(queryOf("SELECT 1"+where, 0)); err != nil || j.Statements[0].SQL != "SELECT 1"+where {
		t.Errorf("a query became %+v, %v", j, err)
	}
	j, err := OfFix(api.Fix{Key: "k", Query: queryOf("DELETE"+where, 0)})
	if err != nil || j.Statements[0].SQL != "DELETE"+where {
		t.Fatalf("a fix became %+v, %v", j, err)
	}
	if stored := digest([]Statement{{SQL: "DELETE" + where}}, api.Values{}); j.Digest != stored {
		t.Errorf("its digest is %s, and tenants have stored %s", j.Digest, stored)
	}
}

func TestACRLFThatMayBeALineEndIsRefusedInQuotes(t *testing.T) {
	t.Parallel()
	for where, refused := range map[string]bool{
		" FROM notes\r\nWHERE body = 'a\r\nb'":    true,
		" FROM notes WHERE body = 'a\r\nb';\r\n":  true,
		" FROM notes\r\nWHERE body = 'a\nb';\r\n": false,
		" FROM notes /* it's\r\n*/;\r\n":          false,
	} {
		_, ofQuery := OfQuery(queryOf("SELECT 1"+where, 0))
		_, ofFix := OfFix(api.Fix{Key: "k", Query: queryOf("DELETE"+where, 0)})
		for _, err := range []error{ofQuery, ofFix} {
			if refused != (err != nil) || refused && !strings.Contains(err.Error(), "char(13, 10)") {
				t.Errorf("%q: %v", where, err)
			}
		}
	}
}
