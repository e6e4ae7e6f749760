package shell

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"paddock/client"
)

// A format prints a result that has columns.
type format func(io.Writer, client.Result) error

var formats = map[string]format{"table": printTable, "list": printList, "csv": printCSV, "json": printJSON}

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

func printTable(w io.Writer, r client.Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(cells []string) { fmt.Fprintln(table, strings.Join(cells, "\t")) }
	row(cells(r.Columns, printable))
	row(cells(r.Columns, func(name string) string { return strings.Repeat("-", len([]rune(name))) }))
	for _, values := range r.Rows {
		row(cells(values.Values, func(v any) string {
			if v == nil {
				return "NULL"
			}
			return printable(text(v))
		}))
	}
	return table.Flush()
}

func printList(w io.Writer, r client.Result) error {
	for _, row := range r.Rows {
		if _, err := fmt.Fprintln(w, strings.Join(cells(row.Values, text), "|")); err != nil {
			return err
		}
	}
	return nil
}

// printCSV doesn't use encoding/csv, which can't quote the empty text to tell it from NULL.
func printCSV(w io.Writer, r client.Result) error {
	_, err := fmt.Fprintln(w, strings.Join(cells(r.Columns, func(name string) string { return csvField(name) }), ","))
	for i := 0; err == nil && i < len(r.Rows); i++ {
		_, err = fmt.Fprintln(w, strings.Join(cells(r.Rows[i].Values, csvField), ","))
	}
	return err
}

func csvField(v any) string {
	field := text(v)
	if v == "" || strings.ContainsAny(field, ",\"\r\n") || field != strings.TrimSpace(field) {
		return `"` + strings.ReplaceAll(field, `"`, `""`) + `"`
	}
	return field
}

func printJSON(w io.Writer, r client.Result) error {
	rows := make([][]any, len(r.Rows))
	for i, row := range r.Rows {
		rows[i] = row.Values
		for j, v := range row.Values {
			if f, ok := v.(float64); ok && math.IsInf(f, 0) {
				rows[i][j] = json.Number(strings.Replace(strings.TrimPrefix(text(f), "+"), "Inf", "1e999", 1))
			}
		}
	}
	return json.NewEncoder(w).Encode(map[string]any{"columns": r.Columns, "rows": rows})
}
