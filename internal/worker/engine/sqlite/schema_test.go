package sqlite

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
)

type file []byte

func (f file) Size() int64 { return int64(len(f)) }
func (f file) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	return bytes.NewReader(f).ReadAt(p, off)
}

func fileOf(t testing.TB, sql string) file {
	path := filepath.Join(t.TempDir(), "test.db")
	db, err := sqlite3.Open("file:" + path + "?_pragma=synchronous(off)")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := fts5.Register(db); err != nil {
		t.Fatal(err)
	}
	if err := db.Exec(sql); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// large is a schema of several levels of pages, with a row that overflows and ends in last.
func large(last string) string {
	var sql strings.Builder
	for i := range 200 {
		fmt.Fprintf(&sql, "CREATE TABLE table%d(a, b, c);", i)
	}
	return `PRAGMA page_size = 512;` + sql.String() + `CREATE VIEW v AS SELECT '` + strings.Repeat("x", 3000) + last + `';`
}

func TestWhoSharesAFingerprint(t *testing.T) {
	const table, utf16 = `CREATE TABLE t(a); CREATE INDEX i ON t(a);`, `PRAGMA encoding = 'UTF-16le';`
	const one, two = `INSERT INTO t VALUES (1);`, `INSERT INTO t VALUES (2);`
	const grow, autoVacuum = `INSERT INTO t VALUES (zeroblob(9999));`, `PRAGMA auto_vacuum = INCREMENTAL;`
	for name, c := range map[string]struct {
		a, b   string
		shared bool
	}{
		"other rows":        {table + one, table + two, true},
		"large schema":      {large("a"), large("a"), true},
		"other statistics":  {table + one + `ANALYZE`, table + two + `ANALYZE`, true},
		"other root pages":  {table + `CREATE TABLE u(a)`, table + grow + `CREATE TABLE u(a)`, true},
		"other cookie":      {table, table + `VACUUM`, true},
		"virtual table":     {`CREATE VIRTUAL TABLE t USING fts5(a)`, `CREATE VIRTUAL TABLE t USING fts5(a)`, true},
		"other vacuum mode": {autoVacuum + table, table, false},
		"end of a long row": {large("a"), large("b"), false},
		"UTF-16":            {utf16 + table, utf16 + table, false},
	} {
		a, errA := ReadSchema(t.Context(), fileOf(t, c.a))
		b, errB := ReadSchema(t.Context(), fileOf(t, c.b))
		if errA != nil || errB != nil || (a.sum == b.sum) != c.shared {
			t.Errorf("%s: shared = %t, errors %v, %v", name, a.sum == b.sum, errA, errB)
		}
	}
}

func FuzzReadSchema(f *testing.F) {
	f.Add([]byte(fileOf(f, `PRAGMA page_size = 512; CREATE TABLE t(a UNIQUE, `+strings.Repeat("b", 900)+`); ANALYZE`)))
	f.Fuzz(func(t *testing.T, content []byte) {
		if schema, err := ReadSchema(t.Context(), file(content)); err != nil || schema.sum == (fingerprint{}) {
			t.Fatalf("no fingerprint: %v", err)
		}
	})
}
