package sqlscript

import (
	"iter"
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
)

const begin, commit = sqltext.DumpBegin + ";", "COMMIT;"

// maxLaterDump is how many bytes of a transaction may wait for its COMMIT.
const maxLaterDump = 64 << 20

// OrderLaterDumps lets a dump of Python's load with foreign keys on, if it follows another. Its tables come first, and its
// keys are checked at its COMMIT. So a transaction that only looks like one loses no check, and has the same result.
func OrderLaterDumps(script iter.Seq2[Statement, error]) iter.Seq2[Statement, error] {
	return func(yield func(Statement, error) bool) {
		var later laterDump
		pass := func(statements []Statement) bool {
			return !slices.ContainsFunc(statements, func(s Statement) bool { return !yield(s, nil) })
		}
		for next, err := range script {
			if err != nil {
				_ = pass(later.held) && yield(next, err)
				return
			}
			if !pass(later.take(next)) {
				return
			}
		}
		pass(later.held)
	}
}

// OrderFirstDump does the same for a script's first statements, if they are a whole transaction and the BEGIN of another.
func OrderFirstDump(start []Statement) (ordered []Statement) {
	if start[0].Text != begin || start[len(start)-1].Text != begin {
		return start
	}
	d := laterDump{first: begin, last: commit}
	for _, s := range start {
		ordered = append(ordered, d.take(s)...)
	}
	return append(ordered, d.held...)
}

// A laterDump holds a transaction for as long as that only defines things, and fills each table right after creating it.
type laterDump struct {
	first, last string // of the script's statements
	held        []Statement
	size        int
	table       string // that rows may now fill, by [word.key]
}

// take returns the statements that are ready once s has come.
func (d *laterDump) take(s Statement) (ready []Statement) {
	opens := s.Text == begin && d.first == begin && d.last == commit
	if d.last = s.Text; d.first == "" {
		d.first = s.Text
	}
	switch {
	case d.held == nil && opens:
		d.held, d.size, d.table = []Statement{s}, 0, ""
		return nil
	case d.held == nil:
	case s.Text == commit:
		d.held = tablesFirst(d.held)
	case d.fits(s) && d.size < maxLaterDump:
		d.held, d.size = append(d.held, s), d.size+len(s.Text)
		return nil
	}
	ready, d.held = d.held, nil
	return append(ready, s)
}

func (d *laterDump) fits(s Statement) bool {
	start := words(s.Text, 4)
	if sqltext.IsQuotedDumpRow([]byte(s.Text)) && len(start) > 2 {
		return start[2].key() == d.table || strings.HasPrefix(start[2].key(), "sqlite_")
	}
	d.table = createdTable(s)
	rest, creates := after(start, "create")
	return d.table != "" || creates && slices.ContainsFunc([]string{"index", "unique", "trigger", "view"}, rest[0].is) ||
		s.Text == `DELETE FROM "sqlite_sequence";` || s.Text == `ANALYZE "sqlite_master";`
}

// createdTable returns the key of the new, empty table that s creates, or "".
func createdTable(s Statement) string {
	if rest, found := after(words(s.Text, 4), "create table"); found && len(rest) == 2 && rest[1] == "(" {
		return rest[0].key()
	}
	return ""
}

// tablesFirst takes a transaction without its COMMIT. SQLite refuses a row whose parent's table doesn't exist yet, even if keys are deferred.
func tablesFirst(transaction []Statement) []Statement {
	tables, rest := []Statement{transaction[0], {Line: transaction[0].Line, Text: "PRAGMA defer_foreign_keys=ON;"}}, []Statement{}
	for _, s := range transaction[1:] {
		if createdTable(s) != "" {
			tables = append(tables, s)
		} else {
			rest = append(rest, s)
		}
	}
	return append(tables, rest...)
}
