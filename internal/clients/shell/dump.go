package shell

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"paddock/client"
	"paddock/internal/base/sqltext"
)

// A dump lists tables and rows in any order, and counts on sqlite3's foreign keys being off. sqlite3's own
// dumps say so. Those of D1 and of Python's iterdump don't, and are known by how they open.
var (
	dumpOpening   = regexp.MustCompile(`^(` + d1Opening + `|BEGIN TRANSACTION;)$`)
	dumpStatement = regexp.MustCompile(`^(?i:CREATE\s|INSERT INTO\s|ANALYZE\b|COMMIT;|PRAGMA writable_schema\b|DELETE FROM "?sqlite_)`)
)

const (
	d1Opening     = sqltext.DumpDeferral + ";"
	sqliteOpening = "PRAGMA foreign_keys=OFF;"
)

var errMigrated = errors.New("the script is a dump with tables of its own, and the tenant has taken migrations that the dump may lack, " +
	"so none of it was loaded: make a file of it with `sqlite3 new.db < DUMP`, and import that with `paddock tenant import`")

var errNoLongerADump = errors.New("the script began as a dump does, so foreign keys are off in this transaction, which was rolled back: " +
	"make `PRAGMA foreign_keys=ON;` or `=OFF;` its first line")

var errCutDump = errors.New("the dump ends before this statement's semicolon, so none of it was loaded: was it cut short?")

// A dump is what the shell has done in order to load one.
type dump struct {
	keysOff bool
	wrapped bool // in a transaction, since D1's have none
}

func (d dump) loading() bool { return d.keysOff || d.wrapped }

// endsAt says whether a dump is being loaded, and next is no part of it.
func (d dump) endsAt(next statement) bool {
	return d.loading() && (d.wrapped && next.unended || !dumpStatement.MatchString(next.text) && !dumpOpening.MatchString(next.text))
}

// beginDump prepares for the script, if it is such a dump. Foreign keys go off only if the tenant has no
// tables. It returns the statements that it took in order to tell.
func (s *Shell) beginDump(ctx context.Context, statements <-chan statement) (taken []statement, err error) {
	for size := 0; len(taken) < maxStatements && size < maxBytes; {
		var next statement
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case next = <-statements:
		}
		if next.text == "" {
			break
		}
		pattern := dumpStatement
		if len(taken) == 0 || len(taken) == 1 && taken[0].text == sqliteOpening {
			pattern = dumpOpening
		}
		taken, size = append(taken, next), size+len(next.text)
		matches := pattern.MatchString(next.text) || len(taken) == 1 && next.text == sqliteOpening
		if next.unended { // a cut can leave any text, but a script on one line was typed
			matches = next.line > 1 && taken[0].text == d1Opening
		}
		if matches {
			continue
		}
		if slices.ContainsFunc(taken, func(s statement) bool { return sqltext.IsDumpRow([]byte(s.text)) }) {
			err = s.refuseIfMigrated(ctx, taken) // it is a dump to which somebody has added
		}
		return taken, err
	}
	if len(taken) == 0 {
		return nil, nil
	}
	if err := s.refuseIfMigrated(ctx, taken); err != nil || taken[0].text == sqliteOpening {
		return taken, err
	}
	err = s.session.QueryRow(ctx, "SELECT count(*) = 0 FROM sqlite_schema").Scan(&s.dump.keysOff)
	if s.dump.keysOff {
		_, err = s.session.Exec(ctx, "PRAGMA foreign_keys=OFF")
	}
	if err == nil && taken[0].text == d1Opening {
		s.dump.wrapped = true
		_, err = s.session.Exec(ctx, "BEGIN IMMEDIATE")
	}
	return taken, err
}

// refuseIfMigrated keeps a dump's rows out of tables that migrations have made, where they would never take those that
// they lack. Python's dumps open as any script may, but never say IF NOT EXISTS, so they fail by themselves.
func (s *Shell) refuseIfMigrated(ctx context.Context, dump []statement) error {
	if dump[0].text != d1Opening && dump[0].text != sqliteOpening ||
		!slices.ContainsFunc(dump, func(s statement) bool { return strings.HasPrefix(s.text, sqltext.DumpTable) }) {
		return nil
	}
	var migrated bool
	err := s.session.QueryRow(ctx, "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'libsql_migrations'").Scan(&migrated)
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
	var s splitter
	for rest := text; rest != ""; {
		n, isToken := s.scan(rest)
		if isToken && strings.EqualFold(rest[:n], "x") && strings.HasPrefix(rest[n:], "'") {
			digits, after, closed := strings.Cut(rest[2:], "'")
			if blob, err := hex.DecodeString(digits); closed && err == nil && len(digits) >= largeBlob {
				sql.WriteString("(?)") // a bare one that came first would end the dump: see [sqltext.IsDumpRow]
				out.Args, rest = append(out.Args, blob), after
				continue
			}
		}
		sql.WriteString(rest[:n])
		rest = rest[n:]
	}
	out.SQL = sql.String()
	return out
}
