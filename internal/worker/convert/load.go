package convert

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqlscript"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages/sqlitefile"
)

// maxLoadedStatement is how long one statement of a dump may run. It is enough to index the largest table.
const maxLoadedStatement = 30 * time.Minute

var (
	errNoCommit   = errors.New("it ends inside a transaction: was it cut short?")
	errRolledBack = errors.New("it ends with a ROLLBACK, which undoes it: did the program that wrote it fail?")
	errNoSQL      = errors.New("it has neither a table nor a transaction: was it cut short?")
)

// Load runs a dump on an empty database, as sqlite3 would but only up to the first error, and returns the file's new size.
// It refuses one that needs what Paddock lacks.
func (v Converter) Load(ctx context.Context, dump io.Reader, file *fsutil.TempFile, size int64, how api.Import) (int64, error) {
	buffered := bufio.NewReaderSize(dump, openingBytes)
	dialect, err := adoptDialect(buffered, file, how.FloatDigits)
	if err != nil {
		return 0, err
	}
	size, err = v.editFile(ctx, file, size, how.MaxBytes, func(f *editedFile) error {
		defer f.Conn().AllowQuoted(sqlite.TextAnywhere)()
		l := loader{editedFile: f, dump: buffered, rewriter: sqlscript.Rewriter{IntoEmpty: true}, dialect: dialect}
		err := l.load()
		own, _ := errors.AsType[*sqlcall.Error](err)
		switch {
		case err == nil, ctx.Err() != nil:
			return err
		case own != nil && own.Code == "SQLITE_FULL":
			return api.Errorf(api.TooLarge, "the dump is too large: the limit on a database's size is %d bytes", how.MaxBytes)
		}
		return asBadDump(err)
	})
	if err != nil {
		return 0, err
	}
	// Only a new connection sees the virtual tables that the dump has declared.
	u := &upload{v, ctx, file, size}
	err = u.edit(func(f *editedFile) error { return f.refuseForeign(how.AllowMissing, false) })
	if err != nil || dialect != "" {
		return u.size, err
	}
	if u.size, err = v.RefuseList(ctx, file, u.size, how); err != nil {
		return 0, err
	}
	return u.size, u.refuseTwoRoundings()
}

// openingBytes hold the statements up to a dump's declaration of its dialect.
const openingBytes = 4 << 10

// adoptDialect marks the empty file with the dialect that its dump declares, and returns that declaration, or "".
// It comes before SQLite opens the file.
func adoptDialect(dump *bufio.Reader, file *fsutil.TempFile, floatDigits int) (string, error) {
	opening, err := dump.Peek(openingBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return "", asBadDump(err)
	}
	for s, unreadable := range sqlscript.Read(bytes.NewReader(opening)) {
		if unreadable != nil { // the loader reports that, unless it comes of the cut
			break
		}
		declared, _ := sqltext.DeclaredDialect([]byte(s.Text))
		if d, known := sqlitefile.DeclaredBy(declared); known {
			header, err := headerOf(file)
			if err == nil {
				d.FloatDigits = cmp.Or(floatDigits, d.FloatDigits)
				header.Settle(d, header.Stamp())
				_, err = file.WriteAt(header[:], 0)
			}
			return declared, err
		}
	}
	return "", nil
}

func asBadDump(err error) error {
	if api.CodeOf(err) != "" {
		return err
	}
	return api.Errorf(api.BadDatabase, "the dump can't be loaded: %v", explainSchema(err))
}

type loader struct {
	*editedFile
	dump      io.Reader
	unrun     int64 // bytes that have been read since the last statement
	rewriter  sqlscript.Rewriter
	dialect   string // as the dump has declared it, if it has
	gathering bool   // rows that have no transaction, in one of its own
	began     bool   // the dump has had more than PRAGMAs
	undone    bool   // the last of those was a ROLLBACK
}

const (
	// dumpPiece is how much of a dump is read at a time.
	dumpPiece = 256 << 10
	// statementCopies is how often a statement is in memory before it runs, with the room that buffers have to spare.
	statementCopies = 6
)

// Read claims a statement's memory as that arrives, and gives up the core while it waits.
func (l *loader) Read(p []byte) (int, error) {
	if err := l.Hold(statementCopies * l.unrun); err != nil {
		return 0, err
	}
	l.Stall()
	n, err := l.dump.Read(p[:min(len(p), dumpPiece)])
	l.unrun += int64(n)
	return n, err
}

func (l *loader) load() error {
	if err := l.run("PRAGMA foreign_keys=OFF"); err != nil {
		return err
	}
	for next, err := range sqlscript.Read(bufio.NewReaderSize(l, dumpPiece)) {
		if err != nil {
			return err
		}
		l.unrun = 0
		for _, s := range l.rewriter.Rewrite(next) {
			if err := l.statement(s); err != nil {
				return fmt.Errorf("line %d: %w", s.Line, err)
			}
		}
	}
	switch err := l.gather(false); {
	case err != nil:
		return err
	case l.Conn().InTransaction():
		return errNoCommit
	case l.undone:
		return errRolledBack
	case !l.began:
		return errNoSQL
	}
	return nil
}

func (l *loader) statement(s sqlscript.Statement) error {
	step := sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(s.Text)}, SkipRows: true}
	kind := sqltext.Classify(step.SQL.Text)
	switch declared, declares := sqltext.DeclaredDialect(step.SQL.Text); {
	case declares && (declared != l.dialect || declared == ""):
		return fmt.Errorf("the dialect %.80q is unknown to this release, or isn't declared at the dump's start", declared)
	case s.IsCommand():
		return fmt.Errorf("%.40q is a command of sqlite3, and no SQL: remove that line", s.Text)
	case s.Unended && kind != sqltext.Commit:
		return sqlscript.ErrUnended
	}
	if kind != sqltext.Pragma {
		l.began, l.undone = true, kind == sqltext.Rollback
	}
	l.Allow(maxLoadedStatement)
	if err := cmp.Or(l.Tick(), l.gather(kind == sqltext.Insert)); err != nil {
		return err
	}
	return l.Execute(&step, new(sqlite.Table))
}

// gather begins or ends a transaction around rows that have none. It spares each a commit.
func (l *loader) gather(rows bool) error {
	switch {
	case rows && !l.Conn().InTransaction():
		l.gathering = true
		return l.run("BEGIN")
	case !rows && l.gathering:
		l.gathering = false
		return l.run("COMMIT")
	}
	return nil
}

func (l *loader) run(sql string) error {
	_, err := l.query("%s", sql)
	return err
}
