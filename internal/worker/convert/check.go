package convert

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite"
)

// maxFullCheckBytes is the largest file whose indexes SQLite compares with their tables. That takes a random read
// for each entry, so those of larger files are scanned.
const maxFullCheckBytes = 256 << 20

// maxCheckedValue is SQLite's own limit on a value.
const maxCheckedValue = 1e9

const (
	quickCheck = "quick_check"
	fullCheck  = "integrity_check"
)

// Check has SQLite examine a file before it becomes a tenant or a template. The error quotes SQLite.
func (v Converter) Check(ctx context.Context, file io.ReaderAt, size int64) error {
	content := io.NewSectionReader(file, 0, size)
	conn, err := v.Engine.OpenFile(ctx, sqlite.FilePages{File: content}, nil, engine.Limits{ResultBytes: maxCheckedValue})
	if err != nil {
		return err
	}
	defer conn.Close()
	c := &check{FileConn: conn, file: content}
	return c.verifyAll()
}

// verifyAll checks the pages, and compares each index with its table.
func (c *check) verifyAll() error {
	pragma := fullCheck
	if c.file.Size() > maxFullCheckBytes {
		pragma = quickCheck
	}
	if err := c.verify(pragma); err != nil {
		return err
	}
	return c.verifyIndexes(pragma)
}

// verify runs one of SQLite's checks. A row that only breaks a rule of its table is no damage, since it may have kept
// the rules of its time: libSQL's ALTER COLUMN, for one, changes a type or adds NOT NULL without a look at the rows.
func (c *check) verify(pragma string) error {
	if _, err := c.query("PRAGMA ignore_check_constraints = ON"); err != nil {
		return err
	}
	// The pages come first, and SQLite gathers all that is wrong with them in memory. So ask for more only if they are sound.
	for _, most := range []int{1, math.MaxInt32} {
		found := findings{excused: c.excused}
		err := c.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: fmt.Appendf(nil, "PRAGMA %s(%d)", pragma, most)}}, &found)
		if found.damage != "" {
			return fmt.Errorf("PRAGMA %s says: %s", pragma, found.damage)
		} else if own, is := errors.AsType[*sqlcall.Error](err); is && own.Code == "SQLITE_ERROR" {
			return c.verifyEachTable(pragma, err)
		} else if err != nil || !found.brokenRule {
			return err
		}
	}
	return nil
}

// findings are the rows of a check, up to the first that tells of damage.
type findings struct {
	brokenRule bool
	damage     string
	excused    []string
}

var brokenRule = regexp.MustCompile(`^(NULL|NUMERIC|TEXT|non-[A-Z]+) value in `)

func (*findings) Begin(sqlcall.Columns) {}

func (f *findings) Row(values []sqlcall.Value) error {
	switch finding := values[0].Bytes; {
	case brokenRule.Match(finding), slices.ContainsFunc(f.excused, func(start string) bool { return bytes.HasPrefix(finding, []byte(start)) }):
		f.brokenRule = true
	case string(finding) != "ok":
		f.damage = string(finding)
		return io.EOF
	}
	return nil
}

// A check is a connection that examines a file.
type check struct {
	*engine.FileConn
	file *io.SectionReader

	excused    []string        // the starts of findings that are no damage
	uncomputed map[string]bool // the folded names of the tables whose check a failing column has cut short
}

func (c *check) scan(query string, rows sqlite.Rows) error {
	return c.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(query)}}, rows)
}

// query is a [query].
func (c *check) query(format string, args ...any) (rows sqlite.Table, err error) {
	err = c.scan(fmt.Sprintf(format, args...), &rows)
	return rows, err
}
