package shell

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"paddock/client"
)

// A format prints a result that has columns.
type format func(_ io.Writer, _ client.Result, first bool) error

var formats = map[string]format{"table": printAs("table"), "list": printAs("list"), "csv": printAs("csv"), "raw-csv": printAs("raw-csv"), "json": printJSON}

func text(v any) string {
	switch v := v.(type) {
	case nil:
		return ""
	case []byte:
		return fmt.Sprintf("x'%X'", v)
	case float64:
		if v == math.Trunc(v) && math.Abs(v) < 1e15 {
			return strconv.FormatFloat(v, 'f', 1, 64)
		}
		if math.Abs(v) >= 1e-4 && math.Abs(v) < 1e15 {
			return strconv.FormatFloat(v, 'f', -1, 64)
		}
	}
	return fmt.Sprint(v)
}

func cells[T any](values []T, cell func(T) string) []string {
	texts := make([]string, len(values))
	for i, v := range values {
		texts[i] = cell(v)
	}
	return texts
}

// printable quotes text that would otherwise break a table, or command the terminal.
func printable(s string) string {
	if strings.ContainsFunc(s, unicode.IsControl) {
		return strconv.Quote(s)
	}
	return s
}

// alignedRows is how many rows of a table are held, to make their columns equally wide.
const alignedRows = 100_000

// EitherCSV is the mode for an unknown reader. It fails at the first value that a program and a spreadsheet need in different forms.
const EitherCSV = "either-csv"

// Rows prints a result as it comes, as a table, a list or CSV.
type Rows struct {
	mode  string
	mark  string // before CSV for a spreadsheet, unless other output has come first
	out   *bufio.Writer
	table *tabwriter.Writer
	count int
}

// NewRows returns a printer, which its caller must flush.
func NewRows(w io.Writer, mode string) *Rows {
	out := bufio.NewWriter(w)
	return &Rows{mode: mode, mark: byteOrderMark, out: out, table: tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
}

// Head prints the columns' names.
func (p *Rows) Head(columns []string) error {
	switch p.mode {
	case "table":
		return cmp.Or(p.align(cells(columns, printable)), p.align(cells(columns, func(name string) string { return strings.Repeat("-", len([]rune(name))) })))
	case "csv":
		_, _ = p.out.WriteString(p.mark) // the next write fails likewise
		fallthrough
	case "raw-csv", EitherCSV:
		names := make([]any, len(columns))
		for i, name := range columns {
			names[i] = name
		}
		return p.Row(names)
	}
	return nil
}

// Row prints one row.
func (p *Rows) Row(values []any) error {
	switch p.mode {
	case "table":
		return p.align(cells(values, tableField))
	case "csv":
		return p.line(spreadsheetLine(values), ",", "\r\n")
	case EitherCSV:
		if at := slices.IndexFunc(values, func(v any) bool { return spreadsheetField(v) != csvField(v) }); at >= 0 {
			return fmt.Errorf("a spreadsheet might run the text %.60q as a formula: give --mode csv to guard against that, or --mode raw-csv to have it as it is", values[at])
		}
		return p.line(spreadsheetLine(values), ",", "\n")
	case "raw-csv":
		return p.line(cells(values, csvField), ",", "\n")
	}
	return p.line(cells(values, text), "|", "\n")
}

func (p *Rows) line(fields []string, between, end string) error {
	_, err := p.out.WriteString(strings.Join(fields, between) + end)
	return err
}

func (p *Rows) align(fields []string) error {
	_, err := fmt.Fprintln(p.table, strings.Join(fields, "\t"))
	if p.count++; err == nil && p.count%alignedRows == 0 {
		err = p.table.Flush()
	}
	return err
}

// Flush prints what is held.
func (p *Rows) Flush() error { return cmp.Or(p.table.Flush(), p.out.Flush()) }

func printAs(mode string) format {
	return func(w io.Writer, r client.Result, first bool) error {
		rows := NewRows(w, mode)
		if !first {
			rows.mark = ""
		}
		err := rows.Head(r.Columns)
		for i := 0; err == nil && i < len(r.Rows); i++ {
			err = rows.Row(r.Rows[i].Values)
		}
		return cmp.Or(err, rows.Flush())
	}
}

func tableField(v any) string {
	if v == nil {
		return "NULL"
	}
	return printable(text(v))
}

// infinity spells one as SQL and JSON can read it.
func infinity(f float64) string {
	if f < 0 {
		return "-1e999"
	}
	return "1e999"
}

func printJSON(w io.Writer, r client.Result, _ bool) error {
	rows := make([][]any, len(r.Rows))
	for i, row := range r.Rows {
		rows[i] = row.Values
		for j, v := range row.Values {
			if f, ok := v.(float64); ok && math.IsInf(f, 0) {
				rows[i][j] = json.Number(infinity(f))
			}
		}
	}
	return json.NewEncoder(w).Encode(map[string]any{"columns": r.Columns, "rows": rows})
}
