package shell

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"pgregory.net/rapid"

	"paddock/client"
)

func splitAll(t *testing.T, script string) (all []statement, err error) {
	statements := make(chan statement, len(script)+1)
	err = split(t.Context(), strings.NewReader(script), statements)
	close(statements)
	for s := range statements {
		all = append(all, s)
	}
	return all, err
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
		script, want := ".tables\n", []statement{{text: ".tables", line: 1}}
		for _, text := range rapid.SliceOf(statements).Draw(r, "statements") {
			script += gaps.Draw(r, "gap")
			want = append(want, statement{text: text, line: 1 + strings.Count(script, "\n")})
			script += text
		}
		if got, err := splitAll(t, encodings.Draw(r, "encoding")(script)); err != nil || !slices.Equal(got, want) {
			r.Fatalf("got %+v, %v\nwant %+v", got, err, want)
		}
	})
}

func TestTheLastSemicolonIsOptional(t *testing.T) {
	if got, err := splitAll(t, "SELECT 1; SELECT 2"); err != nil || len(got) != 2 || got[1].text != "SELECT 2\n" {
		t.Fatal(got, err)
	}
}

func TestTextThatIsNotUTF8IsRefusedWithItsLine(t *testing.T) {
	for _, line := range []string{"SELECT 'caf\xe9';", "SQLite format 3\x00"} {
		if _, err := splitAll(t, "\n"+line); err == nil || !strings.Contains(err.Error(), "line 2 is not UTF-8") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add("CREATE TRIGGER t BEGIN SELECT 'a;'; END; -- x\n.tables\n/* y */ SELECT [z]")
	f.Fuzz(func(t *testing.T, script string) {
		var s splitter
		rest := script + "\n"
		for line := range strings.SplitSeq(script, "\n") {
			for _, complete := range s.feed(line) {
				var found bool
				_, rest, found = strings.Cut(rest, complete.text)
				if !found || complete.text == "" {
					t.Fatalf("%q is not the next piece of the script", complete.text)
				}
			}
		}
	})
}

func TestQuotedLineEndsAreDataInAScriptWithMixedOnes(t *testing.T) {
	const insert = "INSERT 'a\r\nb';"
	if got, err := splitAll(t, "-- note\r\nCREATE;\n"+insert+"\n"); err != nil || got[1].text != insert {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := splitAll(t, insert+"\r\nCOMMIT;\n"); !errors.Is(err, errMixedLineEnds) || len(got) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestCSVTellsNullFromEmptyText(t *testing.T) {
	var out strings.Builder
	err := printCSV(&out, client.Result{Columns: []string{"a,b"}, Rows: []client.Row{{Values: []any{nil, "", `"`, []byte{1}, int64(2)}}}})
	if want := `"a,b"` + "\n" + `,"","""",x'01',2` + "\n"; err != nil || out.String() != want {
		t.Errorf("got %q, %v", &out, err)
	}
}

func TestLinesThatEndInCRAloneAreNeverSkipped(t *testing.T) {
	if got, err := splitAll(t, "BEGIN;\nCREATE TABLE a(x -- as\rstored\n);\n"); err != nil || len(got) != 2 {
		t.Fatal(got, err)
	}
	for _, script := range []string{
		"\nDELETE FROM t -- one\rWHERE id = 1;\r", "-- books\rCREATE TABLE a(x);\r", "SELECT 1;\r-- next\rSELECT 2;\r\n", ".tables\rSELECT 1;\r", "\n-- books\rSELECT 1;\r",
	} {
		if got, err := splitAll(t, script); !errors.Is(err, errBareCR) || len(got) > 0 {
			t.Errorf("%q gave %v, %v", script, got, err)
		}
	}
	if got, err := splitAll(t, "SELECT '--\r1';\rSELECT 2;\r-- the end\r"); err != nil || len(got) != 2 {
		t.Fatal(got, err)
	}
}
