package shell

import (
	"cmp"
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"paddock/client"
)

func TestCSVTellsNullFromEmptyText(t *testing.T) {
	var out strings.Builder
	err := formats["raw-csv"](&out, client.Result{Columns: []string{"a,b"}, Rows: []client.Row{{Values: []any{nil, "", `"`, []byte{1}, int64(2)}}}}, true)
	if want := `"a,b"` + "\n" + `,"","""",x'01',2` + "\n"; err != nil || out.String() != want {
		t.Errorf("got %q, %v", &out, err)
	}
}

func TestCSVForASpreadsheetHasNoFormula(t *testing.T) {
	var out strings.Builder
	result := client.Result{Columns: []string{"=a"}, Rows: []client.Row{{Values: []any{"=1+1", " @a,", "+49", "-1-1", "-12.50", int64(-2), "a=b", "é"}}}}
	err := cmp.Or(formats["csv"](&out, result, true), formats["csv"](&out, client.Result{Columns: []string{"b"}}, false))
	if want := "\ufeff'=a\r\n'=1+1,\"' @a,\",'+49,'-1-1,-12.50,-2,a=b,é\r\nb\r\n"; err != nil || out.String() != want {
		t.Errorf("got %q, %v", &out, err)
	}
}

func TestNoSeparatorSplitsAFormulaOutOfAText(t *testing.T) {
	for _, value := range []string{"x;=1+1;", "x\t+1+1\t", "x\n@a\n", "x\r\n-1-1", "x;; =1", `x;"=1&";`} {
		for _, separator := range ",;\t" {
			reader := csv.NewReader(strings.NewReader("1," + spreadsheetField(value)))
			reader.Comma, reader.LazyQuotes, reader.FieldsPerRecord = separator, true, -1
			records, err := reader.ReadAll()
			if all := slices.Concat(records...); err != nil || slices.ContainsFunc(all, func(cell string) bool { return formula.MatchString(strings.TrimLeft(cell, `"`)) }) {
				t.Errorf("split at %q, %q gives %q, %v", separator, value, all, err)
			}
		}
		if NewRows(new(strings.Builder), EitherCSV).Row([]any{1, value}) == nil {
			t.Errorf("%q passes with no mode", value)
		}
	}
}

func TestNoTextContinuesANegativeNumber(t *testing.T) {
	for _, mode := range []string{"csv", EitherCSV} {
		var out strings.Builder
		rows := NewRows(&out, mode)
		err := cmp.Or(rows.Row([]any{int64(-5), "0+SUM(7*7)", nil, int64(1), `a"`}), rows.Row([]any{int64(5), "a"}), rows.Flush())
		if got, want := strings.Fields(out.String()), []string{`-5,"0+SUM(7*7)",,1,"a"""`, "5,a"}; err != nil || !slices.Equal(got, want) {
			t.Errorf("%s gave %q, %v", mode, got, err)
		}
	}
}

func TestCSVForAnUnknownReaderStopsBeforeAFormula(t *testing.T) {
	var out strings.Builder
	rows := NewRows(&out, EitherCSV)
	if err := cmp.Or(rows.Head([]string{"a", "b"}), rows.Row([]any{"-12.50", "a=b"})); err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{rows.Row([]any{"x", "=1+1"}), rows.Head([]string{"@a"})} {
		if err == nil || !strings.Contains(err.Error(), "--mode csv") || !strings.Contains(err.Error(), "--mode raw-csv") {
			t.Errorf("got %v", err)
		}
	}
	if err := rows.Flush(); err != nil || out.String() != "a,b\n-12.50,\"a=b\"\n" {
		t.Errorf("got %q, %v", &out, err)
	}
}

func FuzzWhatIsReadAsCSVIsWrittenAndReadAgainAlike(f *testing.F) {
	for _, seed := range []string{"\ufeffa,b\r\n,\"\"\r\n\"x\r\n\"\"\",y\"\n", "a\rb", "\"a\"b", "\xff\xfea\x00", "\xe9"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, file string) {
		for rows := newCSVReader(strings.NewReader(file)); ; {
			fields, err := rows.record()
			if err != nil {
				return
			}
			line := byteOrderMark + strings.Join(cells(fields, csvField), ",") + "\r\n"
			if again, err := newCSVReader(strings.NewReader(line)).record(); err != nil || !slices.Equal(again, fields) {
				t.Fatalf("%q became %q, and then %q, %v", fields, line, again, err)
			}
		}
	})
}
