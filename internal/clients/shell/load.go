package shell

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"paddock/client"
	"paddock/internal/base/sqlscript"
	"paddock/internal/base/sqltext"
)

// A dump lists tables and rows in any order, and counts on sqlite3's foreign keys being off. sqlite3's own
// dumps say so. Those of D1, DB Browser and Python's iterdump don't, and are known by how they open.
var (
	dumpOpening = regexp.MustCompile(`^(` + d1Opening + `|BEGIN TRANSACTION;)$`)
	// DB Browser's either drop each table or say IF NOT EXISTS, so they load over what a tenant has.
	dumpDrop      = regexp.MustCompile(`^DROP (TABLE|VIEW) IF EXISTS "((?:[^"]|"")*)";$`)
	dumpStatement = regexp.MustCompile(`^(?i:CREATE\s|INSERT INTO\s|ANALYZE\b|COMMIT;|PRAGMA (writable_schema|` + sqltext.DialectPragma + `)\b|DELETE FROM "?sqlite_|DROP \w+ IF EXISTS ")`)
)

const (
	d1Opening     = sqlscript.D1Opening
	sqliteOpening = sqlscript.SQLiteOpening
)

var errMigrated = errors.New("the script is a dump with tables of its own, and the tenant has taken migrations that the dump may lack, " +
	"so none of it was loaded: make a new tenant of it with `paddock tenant import NAME DUMP`. " +
	"If its rows need no migration, make `BEGIN;` its first line")

var errNoLongerADump = errors.New("the script began as a dump does, so foreign keys are off in this transaction, which was rolled back: " +
	"make `PRAGMA foreign_keys=ON;` or `=OFF;` its first line")

// A dump is what the shell has done in order to load one.
type dump struct {
	keysOff bool
	wrapped bool // in a transaction, since D1's have none
	ended   bool // with its own COMMIT
}

// fitsDump says whether a dump may have the statement. None has an upsert, which may set off a key's action.
func fitsDump(text string) bool {
	if !dumpStatement.MatchString(text) {
		return false
	}
	if text[0]|0x20 != 'i' {
		return true
	}
	for sql := []byte(text); len(sql) > 0; {
		n, _ := sqltext.Piece(sql)
		if bytes.EqualFold(sql[:n], []byte("update")) {
			return false
		}
		sql = sql[n:]
	}
	return true
}

func (d dump) loading() bool { return d.keysOff || d.wrapped }

// endsAt says whether a dump is being loaded, and next is no part of it.
func (d dump) endsAt(next statement) bool {
	return d.loading() && (d.ended || d.wrapped && next.Unended || !fitsDump(next.Text) && !dumpOpening.MatchString(next.Text))
}

// beginDump prepares for the script, if it is such a dump. Foreign keys go off only if the tenant keeps no
// tables. It returns the statements that it took in order to tell.
func (s *Shell) beginDump(ctx context.Context, statements <-chan statement) (taken []statement, err error) {
	for size := 0; len(taken) < maxStatements && size < maxBytes; {
		var next statement
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case next = <-statements:
		}
		if next.Text == "" {
			break
		}
		fits := fitsDump
		if len(taken) == 0 || len(taken) == 1 && taken[0].Text == sqliteOpening {
			fits = dumpOpening.MatchString
		}
		taken, size = append(taken, next), size+len(next.Text)
		matches := fits(next.Text) || len(taken) == 1 && next.Text == sqliteOpening
		if next.Unended { // a cut can leave any text, but a script on one line was typed
			matches = next.Line > 1 && taken[0].Text == d1Opening
		}
		if matches {
			continue
		}
		if taken[0].Text == d1Opening && next.IsCommand() && reportsFailure(wordsOf(next)) {
			break // it needs its transaction, to be rolled back
		}
		if slices.ContainsFunc(taken, func(s statement) bool { return sqltext.IsDumpRow([]byte(s.Text)) }) {
			err = s.refuseIfMigrated(ctx, taken) // it is a dump to which somebody has added
		}
		return taken, err
	}
	if len(taken) == 0 {
		return nil, nil
	}
	if err := s.refuseIfMigrated(ctx, taken); err != nil || taken[0].Text == sqliteOpening {
		return taken, err
	}
	s.dump.keysOff, err = s.keepsNothing(ctx, taken)
	if s.rewriter.IntoEmpty = s.dump.keysOff; s.dump.keysOff {
		_, err = s.session.Exec(ctx, "PRAGMA foreign_keys=OFF")
	}
	if err == nil && taken[0].Text == d1Opening {
		s.dump.wrapped = true
		_, err = s.session.Exec(ctx, "BEGIN IMMEDIATE")
	}
	return taken, err
}

// keepsNothing says whether the tenant has no table, apart from those that the dump's first statements drop.
func (s *Shell) keepsNothing(ctx context.Context, dump []statement) (nothing bool, err error) {
	dropped := []string{"sqlite_sequence", "sqlite_stat1", "sqlite_stat4"}
	for _, next := range dump {
		if match := dumpDrop.FindStringSubmatch(next.Text); match != nil {
			dropped = append(dropped, strings.ReplaceAll(match[2], `""`, `"`))
		}
	}
	names, _ := json.Marshal(dropped) // strings
	const query = "SELECT count(*) = 0 FROM sqlite_schema WHERE tbl_name NOT IN (SELECT value FROM json_each(?))"
	err = s.session.QueryRow(ctx, query, string(names)).Scan(&nothing)
	return nothing, err
}

// refuseIfMigrated keeps a dump's rows out of tables that migrations have made, where they would never take those that
// they lack. Python's dumps open as any script may, but never say IF NOT EXISTS, so they fail by themselves.
func (s *Shell) refuseIfMigrated(ctx context.Context, dump []statement) error {
	has := func(prefix string) bool {
		return slices.ContainsFunc(dump, func(s statement) bool { return strings.HasPrefix(s.Text, prefix) })
	}
	browsers := has(`INSERT INTO "`) && (has(`DROP TABLE IF EXISTS "`) || has(sqltext.DumpTable+`IF NOT EXISTS "`))
	if !has(sqltext.DumpTable) || dump[0].Text != d1Opening && dump[0].Text != sqliteOpening && !browsers {
		return nil
	}
	var migrated bool
	err := s.session.QueryRow(ctx, "SELECT count(*) > 0 FROM sqlite_schema WHERE name = ?", sqltext.MigrationsTable).Scan(&migrated)
	if migrated {
		return errMigrated
	}
	return err
}

// endDump commits the dump if it doesn't do so itself, turns foreign keys on again, and says if it had rows
// that break them.
func (s *Shell) endDump(ctx context.Context) error {
	was := s.dump
	s.dump = dump{}
	if was.wrapped {
		if _, err := s.session.Exec(ctx, "COMMIT"); err != nil || !was.keysOff {
			return err
		}
	}
	if open, err := s.session.InTransaction(ctx); err != nil {
		return err
	} else if open {
		return errNoLongerADump
	}
	if _, err := s.session.Exec(ctx, "PRAGMA foreign_keys=ON"); err != nil {
		return err
	}
	var table string
	switch err := s.session.QueryRow(ctx, `SELECT "table" FROM pragma_foreign_key_check LIMIT 1`).Scan(&table); {
	case err == nil:
		fmt.Fprintf(s.notes, "The dump is loaded, but rows of %q refer to rows that it lacks: `PRAGMA foreign_key_check` lists them.\n", table)
	case !errors.Is(err, client.ErrNoRows):
		fmt.Fprintf(s.notes, "The dump is loaded, but its foreign keys couldn't be checked: %s\n", printable(err.Error()))
	}
	return nil
}

// largeBlob is the length of a blob's digits from which it travels as an argument, in two thirds of the bytes.
const largeBlob = 64 << 10

// withBlobArguments returns an INSERT with parameters in place of its large blobs, and any other statement as it is.
func withBlobArguments(text string) client.Statement {
	if len(text) < largeBlob || !strings.EqualFold(text[:len("INSERT")], "INSERT") {
		return client.SQL(text)
	}
	var out client.Statement
	var sql strings.Builder
	for rest := []byte(text); len(rest) > 0; {
		n, _ := sqltext.Piece(rest)
		if n == 1 && rest[0]|0x20 == 'x' && bytes.HasPrefix(rest[n:], []byte("'")) {
			digits, after, closed := bytes.Cut(rest[2:], []byte("'"))
			if blob, err := hex.AppendDecode(nil, digits); closed && err == nil && len(digits) >= largeBlob {
				sql.WriteString("(?)") // a bare one that came first would end the dump: see [sqltext.IsDumpRow]
				out.Args, rest = append(out.Args, blob), after
				continue
			}
		}
		sql.Write(rest[:n])
		rest = rest[n:]
	}
	out.SQL = sql.String()
	return out
}
