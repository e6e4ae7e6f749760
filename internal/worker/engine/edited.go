package engine

import (
	"context"
	"fmt"
	"io"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine/sqlite"
)

// An editedFile is one that isn't yet a tenant or a template. It takes SQLite's writes at once.
type editedFile struct {
	check
	out *fsutil.TempFile
}

// editFile calls edit with a connection to the file, and returns the file's new size. After an error the file is of no use.
func (e *Engine) editFile(ctx context.Context, file *fsutil.TempFile, size, maxBytes int64, edit func(*editedFile) error) (int64, error) {
	f := &editedFile{check: check{engine: e, ctx: ctx, file: io.NewSectionReader(file, 0, size)}, out: file}
	limits := Limits{DatabaseBytes: maxBytes, TransactionBytes: 4 * maxBytes, ResultBytes: maxCheckedValue}
	if err := f.open(sqlite.Binding{Pages: f, Draft: f}, limits); err != nil {
		return 0, explainSchema(err)
	}
	defer f.close()
	err := edit(f)
	return f.Size(), err
}

// query is a [query].
func (c *check) query(format string, args ...any) (rows table, err error) {
	err = c.execute(&hrana.Step{SQL: hrana.SQL{Text: fmt.Appendf(nil, format, args...)}}, &rows)
	return rows, err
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
