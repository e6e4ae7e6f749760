package engine

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/hrana"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/sqlite"
)

// forgetting lists the statements that remove the traces of deleted rows from SQLite's own tables.
// A full-text index keeps their words until it is merged, and ANALYZE keeps samples of keys.
const forgetting = `
	SELECT format('INSERT INTO "%w"("%w") VALUES (%Q)', name, name,
		iif(EXISTS (SELECT 1 FROM sqlite_schema AS shadow WHERE shadow.name = t.name || '_content'), 'rebuild', 'optimize'))
	FROM sqlite_schema AS t
	WHERE rootpage = 0 AND sql LIKE '%fts5%' AND EXISTS (SELECT 1 FROM sqlite_schema AS shadow WHERE shadow.name = t.name || '_idx')
	UNION ALL SELECT 'DELETE FROM sqlite_stat4' FROM sqlite_schema WHERE name = 'sqlite_stat4'`

// Forget removes from a file, which [Engine.Check] has passed, what SQLite's own tables still hold of
// deleted rows. It returns the file's new size. After an error the file is of no use.
func (e *Engine) Forget(ctx context.Context, file *fsutil.TempFile, size int64) (int64, error) {
	f := &editedFile{check: check{engine: e, ctx: ctx, file: io.NewSectionReader(file, 0, size)}, out: file}
	e.cpu.Start(&f.task, new(admit.Share), e.now())
	defer f.task.End()
	limits := Limits{MemoryBytes: 1 << 30}.WithDefaults()
	conn, err := e.pool.OpenAlone(sqlite.Binding{
		Ctx: ctx, Pages: f, Draft: f, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(sqlite.Session), Watcher: f,
	})
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var statements table
	if _, err := conn.Execute(&hrana.Step{SQL: hrana.SQL{Text: []byte(forgetting)}}, &statements); err != nil {
		return 0, err
	}
	for _, row := range statements {
		_, err := conn.Execute(&hrana.Step{SQL: hrana.SQL{Text: fmt.Append(nil, row[0])}}, new(table))
		if err != nil && !strings.Contains(err.Error(), "no such tokenizer") { // no statement can use such a table
			return 0, fmt.Errorf("%v: %w", row[0], err)
		}
	}
	return f.Size(), nil
}

// An editedFile takes SQLite's writes at once.
type editedFile struct {
	check
	out *fsutil.TempFile
}

func (f *editedFile) WriteAt(_ context.Context, p []byte, off int64) error {
	f.file = io.NewSectionReader(f.out, 0, max(f.Size(), off+int64(len(p))))
	_, err := f.out.WriteAt(p, off)
	return err
}

func (f *editedFile) Truncate(_ context.Context, size int64) error {
	f.file = io.NewSectionReader(f.out, 0, size)
	return f.out.Truncate(size)
}

func (f *editedFile) PendingBytes() int64 { return 0 }
func (f *editedFile) Commit()             {}
func (f *editedFile) Rollback()           {}
