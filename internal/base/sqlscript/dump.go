package sqlscript

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
)

// The first statements of dumps. Those of Python and of DB Browser open with their BEGIN.
const (
	SQLiteOpening = "PRAGMA foreign_keys=OFF;"
	D1Opening     = sqltext.DumpDeferral + ";"
)

// DumpEnd is the comment with which a user declares that a dump of D1 is whole.
const DumpEnd = "-- end of dump"

// d1Statement matches what D1 writes after its opening, but for the rows of tables with bare names.
var d1Statement = regexp.MustCompile(`^((?i:CREATE)\s|ANALYZE |INSERT INTO ("|sqlite_)|DELETE FROM sqlite_sequence;$)`)

// failedDump is sqlite3's last line if it couldn't read all of the database.
const failedDump = "ROLLBACK; -- due to errors"

var (
	errFailedDump = errors.New("the program that wrote this dump couldn't read all of the database, so none of it was loaded. " +
		"For a tenant, use `paddock tenant export`. For a file, try `sqlite3 FILE .recover | sqlite3 new.db`, and import new.db")
	errCutD1 = errors.New("a dump of D1 with AUTOINCREMENT has sqlite_sequence after its last table, and this one ends before that, so none of it was loaded: " +
		"was it cut short? If it is whole, add the line `DELETE FROM sqlite_sequence WHERE 0;` at its end")
	errUndeclaredD1 = errors.New("a dump of D1 doesn't show where it ends, and this one may have been cut short, so none of it was loaded. " +
		"If it is whole, say so with the last line `" + DumpEnd + "`, as in `wrangler d1 export DB --output dump.sql && echo '" + DumpEnd + "' >> dump.sql`")
)

// A dump follows a script, to tell whether it is one, and whole.
type dump struct {
	first  string
	tables int
	// counts means that a table has AUTOINCREMENT, and only other tables have come since.
	counts bool
	// edited means that it has had a statement which D1 doesn't write, and declared that [DumpEnd] has come since its last.
	edited, declared bool
}

func (d *dump) opened() bool {
	return d.first == SQLiteOpening || d.first == D1Opening || d.first == sqltext.DumpBegin+";"
}

func (d *dump) note(sql string) {
	if d.declared = false; d.first == D1Opening && sql != D1Opening && !d.edited {
		d.edited = !d1Statement.MatchString(sql) && !sqltext.IsDumpRow([]byte(sql))
	}
	switch {
	case d.first == "":
		d.first = sql
	case d.first != D1Opening:
	case strings.HasPrefix(sql, sqltext.DumpTable):
		d.tables++
		d.counts = d.counts || slices.ContainsFunc(words(sql, len(sql)), func(w word) bool { return w.is("autoincrement") })
	case !strings.HasPrefix(sql, "INSERT INTO ") && !strings.HasPrefix(sql, "ANALYZE "), strings.HasPrefix(sql, `INSERT INTO "sqlite_sequence"`):
		d.counts = false
	}
}

// end judges a dump of D1, which has no transaction to show where it ends. One of a single table, as
// --table makes them, never has sqlite_sequence.
func (d *dump) end() error {
	if d.counts && d.tables > 1 {
		return errCutD1
	}
	return nil
}

// undeclared says whether the script is just as D1 writes them, so that it may have been cut between any two statements.
func (d *dump) undeclared() bool { return d.first == D1Opening && !d.edited && !d.declared }

// A word is a token of SQL, as it is spelled.
type word string

// words returns up to the first n of a statement.
func words(sql string, n int) (found []word) {
	const longest = 1 << 20 // of a definition; rows may be far longer
	for rest := []byte(sql[:min(len(sql), longest, 256*n)]); len(rest) > 0 && len(found) < n; {
		length, blank := sqltext.Piece(rest)
		if !blank {
			found = append(found, word(rest[:length]))
		}
		rest = rest[length:]
	}
	return found
}

func (w word) is(keyword string) bool { return strings.EqualFold(string(w), keyword) }

// name returns w without its quotes.
func (w word) name() string {
	quote := string(w[:1])
	if len(w) < 2 || !strings.ContainsAny(quote, "\"'`[") {
		return string(w)
	}
	return strings.ReplaceAll(string(w[1:len(w)-1]), quote+quote, quote)
}

// key returns the name in the form by which SQLite compares it, which folds only ASCII.
func (w word) key() string {
	return strings.Map(func(r rune) rune {
		if r >= 'A' && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, w.name())
}

// after returns what follows the keywords, if the words start with them and go on.
func after(all []word, keywords string) (rest []word, found bool) {
	rest = all
	for keyword := range strings.FieldsSeq(keywords) {
		if len(rest) < 2 || !rest[0].is(keyword) {
			return all, false
		}
		rest = rest[1:]
	}
	return rest, true
}
