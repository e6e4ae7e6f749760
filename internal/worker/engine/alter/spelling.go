package alter

import (
	"slices"

	"paddock/internal/base/sqltext"
)

// MarkDefault puts a comment right before the default of the column that a statement adds, if due says so.
func MarkDefault(sql []byte, comment string, due func(Column) bool) []byte {
	if !sqltext.Starts(sql, "alter", "table") || tooLong(sql) {
		return sql
	}
	definition, _ := item(skipping(after(lex(string(sql)), "add"), "column"))
	if len(definition) == 0 {
		return sql
	}
	if columns := Columns("(" + span(string(sql), definition) + ")"); len(columns) != 1 || !due(columns[0]) {
		return sql
	}
	for i := len(definition) - 2; i > 0; i-- {
		if definition[i].is("default") && !definition[i-1].is("set") {
			at := definition[i+1].from
			return slices.Concat(sql[:at], []byte(comment), sql[at:])
		}
	}
	return sql
}
