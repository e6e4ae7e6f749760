package sqltext

import (
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

var kinds = map[string]Kind{
	" ; -- nothing\n/* at all": Empty,
	"\uFEFFselect 1":           Query,
	"VALUES (1)":               Query,
	"WITH replace(a) AS (SELECT ')') SELECT * FROM replace":         Query,
	"WITH a AS (SELECT 1), b AS (SELECT 2) INSERT INTO t VALUES(1)": Insert,
	"WITH [a)] AS (SELECT 1)/**/DELETE FROM t":                      Modify,
	"WITH z AS (SELECT $a(')) DELETE FROM t --')) SELECT 1":         Modify,
	"WITH z AS (SELECT :a::b(;\"), #c([), @d(/*)) DELETE FROM t":    Modify,
	"REPLACE INTO t VALUES (1)":                                     Insert,
	"EXPLAIN DELETE FROM t":                                         Explain,
	"PRAGMA user_version":                                           Pragma,
	"PRAGMA main.'USER_version'(3)":                                 Define,
	"PRAGMA optimize":                                               Define,
	"DROP TABLE t":                                                  Define,
	"BEGIN ":                                                        Begin,
	"begin exclusive transaction":                                   BeginWrite,
	"BEGIN TRANSACTION READONLY":                                    BeginReadOnly,
	"END":                                                           Commit,
	"ROLLBACK; SELECT 1 'to'":                                       Rollback,
	"ROLLBACK TRANSACTION TO a":                                     RollbackTo,
	"SAVEPOINT a":                                                   Savepoint,
	"RELEASE a":                                                     Release,
}

func TestClassify(t *testing.T) {
	for sql, want := range kinds {
		if got := Classify([]byte(sql)); got != want {
			t.Errorf("%q is of kind %d, want %d", sql, got, want)
		}
	}
}

var statements = []string{
	`SELECT ';''', ";", [;], ` + "`;` -- ;\n FROM t;",
	`CREATE TEMP TRIGGER a AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; SELECT 3; END;`,
	`END;`,
	`SELECT 'unfinished`,
}

func TestCut(t *testing.T) {
	var got []string
	for stmt, rest := Cut([]byte(strings.Join(statements, "\r\n;/* ; */"))); stmt != nil; stmt, rest = Cut(rest) {
		got = append(got, string(stmt))
	}
	if !slices.Equal(got, statements) {
		t.Fatalf("got %q", got)
	}
}

// FuzzAgreesWithSQLite checks that no statement that writes passes for a read, and that a script is
// cut where SQLite's parser cuts it.
func FuzzAgreesWithSQLite(f *testing.F) {
	for sql := range kinds {
		f.Add(sql)
	}
	f.Add(strings.Join(statements[1:], " "))
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		f.Fatal(err)
	}
	defer db.Close()
	db.Limit(sqlite3.LIMIT_EXPR_DEPTH, 50)
	if err := db.Exec(`CREATE TABLE t(a)`); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		kind := Classify([]byte(sql))
		_, rest := Cut([]byte(sql))
		// PRAGMAs act while they are prepared.
		if len(sql) > 500 || strings.Contains(strings.ToLower(sql), "pragma") || strings.Contains(sql, "\x00") {
			return
		}
		stmt, tail, err := db.Prepare(sql)
		if err != nil || stmt == nil {
			return
		}
		defer stmt.Close()
		if !stmt.ReadOnly() && !kind.Writes() && kind != BeginWrite && kind != Explain {
			t.Errorf("it writes, but is of kind %d", kind)
		}
		if tail != string(rest) {
			t.Errorf("the rest is %q, and for SQLite %q", rest, tail)
		}
	})
}
