package convert

import (
	"context"
	"io"

	"paddock/internal/base/fsutil"
	"paddock/internal/worker/engine"
)

// An editedFile is one that isn't yet a tenant or a template. It takes SQLite's writes at once.
type editedFile struct {
	check
	out *fsutil.TempFile
}

// editFile calls edit with a connection to the file, and returns the file's new size. After an error the file is of no use.
func (v Converter) editFile(ctx context.Context, file *fsutil.TempFile, size, maxBytes int64, edit func(*editedFile) error) (_ int64, err error) {
	f := &editedFile{check: check{file: io.NewSectionReader(file, 0, size)}, out: file}
	limits := engine.Limits{DatabaseBytes: maxBytes, TransactionBytes: 4 * maxBytes, ResultBytes: maxCheckedValue}
	if f.FileConn, err = v.Engine.OpenFile(ctx, f, f, limits); err != nil {
		return 0, explainSchema(err)
	}
	defer f.Close()
	err = edit(f)
	return f.Size(), err
}

func (f *editedFile) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	return f.file.ReadAt(p, off)
}

func (f *editedFile) Size() int64 { return f.file.Size() }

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
