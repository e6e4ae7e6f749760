package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
)

// maxEdits bounds the bytes that one Edit may change, since they stay in memory.
const maxEdits = 32 << 20

var errTooManyEdits = fmt.Errorf("that would change over %d bytes of a copy", maxEdits)

// Edits are changes to a database file that are kept apart from it.
type Edits struct{ overlay }

// Edit lets fn run single statements on a file, which it only reads, and returns what they changed. A statement's own
// failure is a *sqlcall.Error. After a write has failed, the edits are of no use.
func (e *Engine) Edit(ctx context.Context, file *io.SectionReader, fn func(query func(sql string) ([][]any, error)) error) (Edits, error) {
	watcher, draft := e.startFileConn(ctx), new(editing)
	defer watcher.Close()
	draft.over(sqlite.FilePages{File: file})
	conn, err := watcher.connect(draft, draft, Limits{DatabaseBytes: file.Size() + maxEdits})
	if err != nil {
		return Edits{}, err
	}
	defer conn.Close()
	err = fn(func(sql string) ([][]any, error) {
		if change, ok := alter.Parse([]byte(sql)); ok {
			return nil, conn.AlterColumn(change)
		}
		var rows sqlite.Table
		_, err := conn.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql)}}, &rows)
		return rows, err
	})
	return Edits{draft.overlay}, err
}

// An editing is an overlay that keeps all of SQLite's commits.
type editing struct{ overlay }

func (*editing) Commit()   {}
func (*editing) Rollback() {}

func (e *editing) WriteAt(ctx context.Context, p []byte, off int64) error {
	if e.PendingBytes() >= maxEdits {
		return errTooManyEdits
	}
	if off == 0 { // the file keeps its stamp, since no stale index is rebuilt here
		p = bytes.Clone(p)
		if _, err := e.ReadAt(ctx, p[core.StampAt:][:4], core.StampAt); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return e.overlay.WriteAt(ctx, p, off)
}

// Over returns the file with the edits.
func (e Edits) Over(file *io.SectionReader) *io.SectionReader {
	if len(e.pages) == 0 {
		return file
	}
	return io.NewSectionReader(edited{e, file}, 0, e.size)
}

type edited struct {
	Edits
	file *io.SectionReader
}

func (e edited) ReadAt(p []byte, off int64) (int, error) {
	old := max(0, min(int64(len(p)), e.file.Size()-off))
	if n, err := e.file.ReadAt(p[:old], off); int64(n) < old {
		return n, err
	}
	clear(p[old:])
	for start := off - off%e.pageSize; start < off+int64(len(p)); start += e.pageSize {
		if page := e.pages[start]; page != nil {
			copy(p[max(0, start-off):], page[max(0, off-start):])
		}
	}
	return len(p), nil
}
