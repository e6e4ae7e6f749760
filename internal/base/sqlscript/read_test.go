package sqlscript

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestALineThatBreaksOffIsNotRun(t *testing.T) {
	script := io.MultiReader(strings.NewReader("SELECT 1;\nCOMMIT; -- no"), iotest.ErrReader(io.ErrUnexpectedEOF))
	var last error
	for s, err := range Read(script) {
		if last = err; s.Text == "COMMIT;" {
			t.Error("it was")
		}
	}
	if !errors.Is(last, io.ErrUnexpectedEOF) {
		t.Error(last)
	}
}

func TestAQuotationThatNeverEndsTakesBoundedMemory(t *testing.T) {
	line := strings.Repeat("x", 1<<20) + "\n"
	if _, err := splitAll("\nSELECT '" + strings.Repeat(line, maxStatement>>20+1)); !errors.Is(err, errTooLong) || !strings.HasPrefix(err.Error(), "line 2 ") {
		t.Error(err)
	}
}

func TestACutInADumpOfD1IsNoticedWhereItCanBe(t *testing.T) {
	lines := []string{
		D1Opening, "CREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT);", `INSERT INTO "a" VALUES(1);`,
		"CREATE TABLE b(n);", `INSERT INTO "b" VALUES(1);`, "DELETE FROM sqlite_sequence;", "CREATE INDEX i ON b(n);",
	}
	for n := range len(lines) + 1 {
		script := strings.Join(lines[:n], "\n")
		if _, err := splitAll(script); errors.Is(err, errCutD1) != (n == 4 || n == 5) {
			t.Errorf("after %d lines: %v", n, err)
		}
		if _, err := splitAll(strings.Replace(script, "AUTOINCREMENT", "DEFAULT 'autoincrement'", 1) + DumpEnd); err != nil {
			t.Errorf("with no counter, after %d lines: %v", n, err)
		}
	}
}

func TestRewritingLeavesOtherScriptsAsTheyAre(t *testing.T) {
	const shadowed = `CREATE VIRTUAL TABLE IF NOT EXISTS w USING fts5(a); CREATE TABLE IF NOT EXISTS w_data(id, block); INSERT INTO w_data VALUES(1, '');`
	for script, intoEmpty := range map[string]bool{
		shadowed: false, // w may hold the tenant's own rows
		`CREATE VIRTUAL TABLE w USING fts5(a); CREATE TABLE w_notes(n); INSERT INTO w_notes VALUES(1); INSERT INTO w VALUES('x');`: true,
		`INSERT INTO sqlite_schema` + declaration + `'w','w',0,''); CREATE TABLE w_data(id, block); INSERT INTO w VALUES('x');`:    true,
	} {
		all, err := splitAll(script)
		if rewritten := (&Rewriter{IntoEmpty: intoEmpty}).Rewrite(all...); err != nil || !slices.Equal(rewritten, all) {
			t.Errorf("%s became %v, %v", script, rewritten, err)
		}
	}
}

func TestRewritingKeepsTablesThatOnlyLookLikeAVirtualTables(t *testing.T) {
	const words = "CREATE VIRTUAL TABLE w USING fts5(a);"
	for _, script := range []string{
		words + `CREATE TABLE ""(n); INSERT INTO "" VALUES(1);`,
		words + `DROP TABLE main.W; CREATE TABLE w_data(n);`,
		words + `DROP TABLE IF EXISTS "w"; CREATE TABLE w_data(n);`,
		"BEGIN;" + words + `ROLLBACK; CREATE TABLE w_data(n);`,
		`CREATE VIRTUAL TABLE v USING fts5vocab(w, row); DROP TABLE v; CREATE TABLE v(n); INSERT INTO v VALUES(1);`,
		`CREATE VIRTUAL TABLE w USING fts5(a, content = 'w_content'); CREATE TABLE w_content(a);`,
		`CREATE VIRTUAL TABLE w USING fts5(a, columnsize=0); CREATE TABLE w_docsize(a);`,
		`CREATE VIRTUAL TABLE É USING rtree(id, a, b); CREATE TABLE é_node(n);`,
	} {
		all, err := splitAll(script)
		if rewritten := (&Rewriter{IntoEmpty: true}).Rewrite(all...); err != nil || !slices.Equal(rewritten, all) {
			t.Errorf("%s became %v, %v", script, rewritten, err)
		}
	}
}

func TestALineOfManyStatementsTakesBoundedMemory(t *testing.T) {
	line := strings.Repeat("a;", 1<<20)
	allocations := testing.AllocsPerRun(1, func() {
		Read(strings.NewReader(line))(func(Statement, error) bool { return false })
	})
	if allocations > 1<<14 {
		t.Errorf("%v allocations came before the first statement", allocations)
	}
	if all, err := splitAll(line[:10_000]); len(all) != 5000 || err != nil {
		t.Error(len(all), err)
	}
}

func TestNoPartOfAD1DumpPassesForAWholeOne(t *testing.T) {
	const dump = `PRAGMA defer_foreign_keys=TRUE;
CREATE TABLE a(x);
INSERT INTO "a" VALUES('
-- end of dump
');
INSERT INTO "a" ("x") VALUES(2);
DELETE FROM sqlite_sequence;
CREATE UNIQUE INDEX i ON a(x);`
	loads := func(script string) bool {
		for s, err := range Read(strings.NewReader(script)) {
			if err != nil || s.Unended {
				return false
			}
		}
		return true
	}
	for _, between := range []string{"", "\n", "\r\n"} {
		whole := dump + between + DumpEnd
		for cut := 1; cut < len(whole); cut++ {
			if loads(whole[:cut]) {
				t.Errorf("%q loads", whole[:cut])
			}
		}
		if !loads(whole) || !loads(whole+between) || loads(whole+"\n"+dump) {
			t.Errorf("%q doesn't load, or vouches for a second dump", whole)
		}
	}
	if !loads(dump + "\nUPDATE a SET x = 3;") {
		t.Error("a script that is no dump doesn't load")
	}
}
