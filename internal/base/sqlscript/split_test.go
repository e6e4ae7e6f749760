package sqlscript

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"pgregory.net/rapid"
)

func splitAll(script string) (all []Statement, _ error) {
	for s, err := range Read(strings.NewReader(script)) {
		if err != nil {
			return all, err
		}
		all = append(all, s)
	}
	return all, nil
}

func TestScriptsSplitAsSQLiteWould(t *testing.T) {
	statements := rapid.SampledFrom([]string{
		"SELECT 1;", "select 'a;''b\n;.c' , \"x;\", `y;`, [z;];", "SELECT /* ; ' \n */ 1 -- ; '\n;", "SELECT 5 -\n-1, 4 / 2, t\n.c;",
		"CREATE TABLE trigger_log(\"end\");", "CREATE TABLE café(trigger);", "END;",
		"CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE WHEN 1 THEN 2 END; SELECT ';END;';\nEND;",
		"create temp /**/ trigger t after insert on a begin select 1;; -- x\n end ;",
		"EXPLAIN QUERY PLAN CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT 1; END;",
	})
	gaps := rapid.SampledFrom([]string{"", " ", "\n", ";", " -- it's; over\n", "/* a;\n.b */"})
	encodings := rapid.SampledFrom([]func(string) string{
		func(s string) string { return s },
		func(s string) string { return "\ufeff" + strings.ReplaceAll(s, "\n", "\r\n") },
		func(s string) string {
			var b []byte
			for _, unit := range utf16.Encode([]rune("\ufeff" + s)) {
				b = append(b, byte(unit), byte(unit>>8))
			}
			return string(b)
		},
	})
	rapid.Check(t, func(r *rapid.T) {
		script, want := ".tables\n", []Statement{{Text: ".tables", Line: 1}}
		for _, text := range rapid.SliceOf(statements).Draw(r, "statements") {
			script += gaps.Draw(r, "gap")
			want = append(want, Statement{Text: text, Line: 1 + strings.Count(script, "\n")})
			script += text
		}
		if got, err := splitAll(encodings.Draw(r, "encoding")(script)); err != nil || !slices.Equal(got, want) {
			r.Fatalf("got %+v, %v\nwant %+v", got, err, want)
		}
	})
}

func TestTheLastSemicolonIsOptional(t *testing.T) {
	if got, err := splitAll("SELECT 1; SELECT 2"); err != nil || len(got) != 2 || got[1].Text != "SELECT 2\n" {
		t.Fatal(got, err)
	}
}

func TestTextThatIsNotUTF8IsRefusedWithItsLine(t *testing.T) {
	for _, line := range []string{"SELECT 'caf\xe9';", "SQLite format 3\x00"} {
		if _, err := splitAll("\n" + line); err == nil || !strings.Contains(err.Error(), "line 2 is not UTF-8") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(`PRAGMA defer_foreign_keys=TRUE; CREATE VIRTUAL TABLE "w""" USING fts5(a); CREATE TABLE IF NOT EXISTS 'w"_data'(a); INSERT INTO [w"_data] VALUES(1);`)
	f.Add("CREATE TRIGGER t BEGIN SELECT 'a;'; END; -- x\n.tables\n/* y */ SELECT [z]")
	f.Fuzz(func(t *testing.T, script string) {
		whole, _ := splitAll(script)
		(&Rewriter{IntoEmpty: true}).Rewrite(whole...) // it mustn't panic
		var s Splitter
		rest := script + "\n"
		for line := range strings.SplitSeq(script, "\n") {
			for _, complete := range s.Feed(line) {
				var found bool
				_, rest, found = strings.Cut(rest, complete.Text)
				if !found || complete.Text == "" {
					t.Fatalf("%q is not the next piece of the script", complete.Text)
				}
			}
		}
	})
}

func TestQuotedLineEndsAreDataInAScriptWithMixedOnes(t *testing.T) {
	const insert = "INSERT 'a\r\nb';"
	if got, err := splitAll("-- note\r\nCREATE;\n" + insert + "\n"); err != nil || got[1].Text != insert {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := splitAll(insert + "\r\nCOMMIT;\n"); !errors.Is(err, errMixedLineEnds) || len(got) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestLinesThatEndInCRAloneAreNeverSkipped(t *testing.T) {
	if got, err := splitAll("BEGIN TRANSACTION;\nCREATE TABLE a(x -- as\rstored\n);\n"); err != nil || len(got) != 2 {
		t.Fatal(got, err)
	}
	for _, script := range []string{
		"\nDELETE FROM t -- one\rWHERE id = 1;\r", "-- books\rCREATE TABLE a(x);\r", "SELECT 1;\r-- next\rSELECT 2;\r\n", ".tables\rSELECT 1;\r", "\n-- books\rSELECT 1;\r",
	} {
		if got, err := splitAll(script); !errors.Is(err, errBareCR) || len(got) > 0 {
			t.Errorf("%q gave %v, %v", script, got, err)
		}
	}
	for _, script := range []string{
		"SELECT 1;\nCREATE INDEX i ON t(a) -- live ones\rWHERE live\n;\n",
		"BEGIN TRANSACTION;\nCREATE INDEX i ON t(a) -- live ones\rWHERE live;\rDELETE FROM t;\n;\n",
	} {
		if got, err := splitAll(script); !errors.Is(err, errBareCR) || len(got) != 1 {
			t.Errorf("%q gave %v, %v", script, got, err)
		}
	}
	if got, err := splitAll("SELECT '--\r1';\rSELECT 2;\r-- the end\r"); err != nil || len(got) != 2 {
		t.Fatal(got, err)
	}
}

func TestACommandEndsWithItsLineWhereverItBegins(t *testing.T) {
	for _, before := range []string{"BEGIN;\n  ", "BEGIN;\r\n\t", "BEGIN; ", "BEGIN; /* a\nb */"} {
		got, err := splitAll(before + ".schema t\r\n  DELETE FROM t;")
		if err != nil || len(got) != 3 || got[1].Text != ".schema t" || got[2].Text != "DELETE FROM t;" {
			t.Errorf("after %q: %+v, %v", before, got, err)
		}
	}
}

func TestACleanedFileSplitsAsTheFileReads(t *testing.T) {
	for file, want := range map[string]string{"SELECT\r\n'a\r\nb';\r\n": "SELECT\n'a\nb';", "SELECT\n'a\r\nb';\r\n": "SELECT\n'a\r\nb';"} {
		sql, err := Clean(file)
		var got []string
		statements, refused := Split(sql)
		err = errors.Join(err, refused)
		for _, s := range statements {
			got = append(got, s.Text)
		}
		if err != nil || !slices.Equal(got, []string{want}) {
			t.Errorf("%q gave %q, %v", file, got, err)
		}
	}
	if _, err := Clean("SELECT 'a\r\nb';\r\nSELECT 1;\n"); !errors.Is(err, errMixedLineEnds) {
		t.Error(err)
	}
}
