package sqlite

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"paddock/internal/base/sqlcall"
)

var errPause = errors.New("storage didn't answer in time")

// pausing fails one read.
type pausing struct {
	Pages
	left int // reads before that one
}

func (p *pausing) ReadAt(ctx context.Context, b []byte, off int64) (int, error) {
	if p.left--; p.left == -1 {
		return 0, errPause
	}
	return p.Pages.ReadAt(ctx, b, off)
}

// To connect a virtual table takes reads, and a statement that lists tables is compiled twice.
func TestAStatementFailsWhicheverOfItsReadsDoes(t *testing.T) {
	file := new(memoryFile)
	pool, limits := NewPool(t.TempDir(), 1<<30), Limits{}.WithDefaults()
	run := func(pages Pages, draft Draft, arm func(), sql string) error {
		c, err := pool.OpenAlone(Binding{
			Ctx: t.Context(), Pages: pages, Draft: draft, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: patient{},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		arm()
		_, err = c.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql)}}, new(texts))
		return err
	}
	if err := run(file, file, func() {}, `CREATE VIRTUAL TABLE notes USING fts5(body)`); err != nil {
		t.Fatal(err)
	}
	for reads := 0; ; reads++ {
		pages := &pausing{Pages: file, left: -1}
		err := run(pages, nil, func() { pages.left = reads }, `SELECT count(*) FROM pragma_table_info('notes'), notes`)
		if pages.left >= 0 && reads > 0 {
			return
		}
		if !errors.Is(err, errPause) {
			t.Fatalf("read %d failed, and the statement got %v", reads, err)
		}
	}
}

// A memoryFile takes SQLite's writes at once.
type memoryFile []byte

func (f *memoryFile) Size() int64 { return int64(len(*f)) }

func (f *memoryFile) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	return bytes.NewReader(*f).ReadAt(p, off)
}

func (f *memoryFile) WriteAt(_ context.Context, p []byte, off int64) error {
	*f = append(*f, make([]byte, max(0, off+int64(len(p))-f.Size()))...)
	copy((*f)[off:], p)
	return nil
}

func (f *memoryFile) Truncate(_ context.Context, size int64) error {
	*f = (*f)[:size]
	return nil
}

func (*memoryFile) PendingBytes() int64 { return 0 }
func (*memoryFile) Commit()             {}
func (*memoryFile) Rollback()           {}
