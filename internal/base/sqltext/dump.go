package sqltext

import (
	"regexp"
	"strings"
)

// How the dumps of sqlite3 and D1 spell their statements.
const (
	DumpBegin    = "BEGIN TRANSACTION"              // sqlite3's, once it has turned foreign keys off
	DumpDeferral = "PRAGMA defer_foreign_keys=TRUE" // D1's first
	DumpTable    = "CREATE TABLE "
)

var (
	dumpRow   = regexp.MustCompile(`^INSERT INTO ("([^"]|"")*"|[^\s"(]+)( ?\(("[^"]*"|[^"()])*\))? VALUES\([^?:@$]`)
	quotedRow = regexp.MustCompile(`^INSERT INTO "([^"]|"")*" VALUES ?\([^?:@$]`)
	dumpChore = regexp.MustCompile(`^(INSERT INTO|DELETE FROM) "?sqlite_`)
)

// IsDumpChore says whether a statement writes to one of SQLite's own tables, as a dump does to declare a virtual table.
func IsDumpChore(sql []byte) bool { return dumpChore.Match(sql) }

// IsDumpRow says whether a statement inserts a row just as those dumps do.
func IsDumpRow(sql []byte) bool { return dumpRow.Match(sql) }

// IsQuotedDumpRow says whether it does so as the dumps of Python and DB Browser do, which open with no PRAGMA.
func IsQuotedDumpRow(sql []byte) bool { return quotedRow.Match(TrimStart(sql)) }

// IsStoredVirtualTable says whether a CREATE VIRTUAL TABLE has a bare name, as SQLite stores it. With a schema's, it can't be read back.
func IsStoredVirtualTable(sql []byte) bool {
	t := tokens{sql}
	return is(t.next(), "create") && is(t.next(), "virtual") && is(t.next(), "table") && t.next() != nil && is(t.next(), "using")
}

// TrimStart returns a statement without the space and comments before it.
func TrimStart(sql []byte) []byte {
	t := tokens{sql}
	first := t.next()
	return sql[len(sql)-len(t.rest)-len(first):]
}

// MigrationsTable lists the migrations that a database has taken.
const MigrationsTable = "libsql_migrations"

// A dump of Paddock's says what an export would. It asks the tenant with these PRAGMAs, which SQLite ignores.
const (
	// DialectPragma tells the database's dialect. With an argument it declares a dump's, and vouches for that dump's list of migrations.
	DialectPragma = "paddock_dialect"
	// ListPragma returns the statements that make [MigrationsTable] in a dump, or none if the table will do as it is.
	ListPragma = "paddock_migrations"
)

// DeclaredDialect returns the argument of a statement that gives [DialectPragma] one.
func DeclaredDialect(sql []byte) (dialect string, declares bool) {
	t, word := opening(sql)
	if !is(word, "pragma") {
		return "", false
	}
	if name, hasArgument := t.pragmaName(); !hasArgument || !is(name, DialectPragma) {
		return "", false
	}
	return Unquote(string(t.next())), true
}

// Generators returns the expressions of a CREATE TABLE's generated columns, in their brackets, by the columns' positions.
// Any query can have them: a text that the schema has in double quotes gets single ones.
func Generators(definition []byte) map[int]string {
	t, found, columns := tokens{definition}, map[int]string{}, map[string]bool{}
	var last, from []byte
	for depth, column, word := 0, 0, t.next(); word != nil; last, word = word, t.next() {
		if depth == 1 && (is(last, "(") || is(last, ",")) {
			columns[Fold(Unquote(string(word)))] = true
		}
		switch {
		case is(word, "("):
			if depth++; depth == 2 && is(last, "as") {
				from = t.rest
			}
		case is(word, ")"):
			if depth--; depth == 1 && from != nil {
				found[column], from = "("+string(from[:len(from)-len(t.rest)]), nil
			}
		case is(word, ",") && depth == 1:
			column++
		}
	}
	for column, expression := range found {
		found[column] = requote([]byte(expression), columns)
	}
	return found
}

// requote makes a text of each word in double quotes that names neither a column nor a function.
func requote(expression []byte, columns map[string]bool) string {
	var out strings.Builder
	for len(expression) > 0 {
		n, _ := measure(expression)
		piece, after := string(expression[:n]), tokens{expression[n:]}
		if expression = after.rest; piece[0] == '"' && !columns[Fold(Unquote(piece))] && !is(after.next(), "(") {
			piece = QuoteText(Unquote(piece))
		}
		out.WriteString(piece)
	}
	return out.String()
}
