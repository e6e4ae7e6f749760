package shell

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"paddock/client"
)

// A dump lists tables and rows in any order, and counts on sqlite3's foreign keys being off. sqlite3's own
// dumps say so. Those of D1 and of Python's iterdump don't, and are known by how they open.
var (
	dumpOpening   = regexp.MustCompile(`^(PRAGMA defer_foreign_keys=TRUE|BEGIN TRANSACTION);$`)
	dumpStatement = regexp.MustCompile(`^(?i:CREATE\s|INSERT INTO\s|ANALYZE\b|COMMIT;|PRAGMA writable_schema\b|DELETE FROM "?sqlite_)`)
)

var errNoLongerADump = errors.New("the script began as a dump does, so foreign keys are off in this transaction, which was rolled back: " +
	"make `PRAGMA foreign_keys=ON;` or `=OFF;` its first line")

// beginDump turns foreign keys off if the script is such a dump, and the tenant has no tables. It returns the
// statements that it took in order to tell.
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
		if len(taken) == 0 {
			pattern = dumpOpening
		}
		taken, size = append(taken, next), size+len(next.text)
		if !pattern.MatchString(next.text) {
			return taken, nil
		}
	}
	if len(taken) == 0 {
		return nil, nil
	}
	err = s.session.QueryRow(ctx, "SELECT count(*) = 0 FROM sqlite_schema").Scan(&s.inDump)
	if s.inDump {
		_, err = s.session.Exec(ctx, "PRAGMA foreign_keys=OFF")
	}
	return taken, err
}

func leavesDump(next statement) bool {
	return !dumpStatement.MatchString(next.text) && !dumpOpening.MatchString(next.text)
}

// endDump turns foreign keys on again, and says if the dump had rows that break them.
func (s *Shell) endDump(ctx context.Context) error {
	s.inDump = false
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
				sql.WriteString("? ")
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
