package engine

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"paddock/internal/base/hrana"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/sqlite"
)

// maxFullCheckBytes is the largest file whose indexes Check compares with their tables. That takes
// a random read for each row.
const maxFullCheckBytes = 256 << 20

// Check has SQLite examine a file before it becomes a tenant or a template. The error quotes SQLite.
func (e *Engine) Check(ctx context.Context, file io.ReaderAt, size int64) error {
	c := &check{engine: e, ctx: ctx, file: io.NewSectionReader(file, 0, size)}
	e.cpu.Start(&c.task, new(admit.Share), e.now())
	defer c.task.End()

	limits := Limits{ResultBytes: 1e9, MemoryBytes: 1 << 30}.WithDefaults()
	sql := "PRAGMA integrity_check(1)"
	if size > maxFullCheckBytes {
		sql = "PRAGMA quick_check(1)"
	}
	conn, err := e.pool.OpenAlone(sqlite.Binding{
		Ctx: ctx, Pages: c, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(sqlite.Session), Watcher: c,
	})
	if err != nil {
		return err
	}
	defer conn.Close()
	var rows table
	for _, step := range []string{
		"EXPLAIN PRAGMA integrity_check",       // compiles every index and CHECK, and so finds the functions that are missing
		"PRAGMA ignore_check_constraints = ON", // a row that breaks one is no damage: it may have held when it was written
		sql,
	} {
		if _, err := conn.Execute(&hrana.Step{SQL: hrana.SQL{Text: []byte(step)}, SkipRows: step != sql}, &rows); err != nil {
			return explainMissing(conn, err)
		}
	}
	if verdict := rows[0][0]; verdict != "ok" {
		return fmt.Errorf("%s says: %v", sql, verdict)
	}
	return nil
}

type check struct {
	engine *Engine
	ctx    context.Context
	file   *io.SectionReader
	task   admit.Task
	stuck  int // calls of Stuck since the last Tick
}

func (c *check) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	return c.file.ReadAt(p, off)
}
func (c *check) Size() int64 { return c.file.Size() }

func (*check) Grow(int64) error { return nil }

// maxStuckSeconds is how long one call into SQLite may take while a file is examined.
const maxStuckSeconds = 30

func (c *check) Stuck() error {
	if c.stuck++; c.stuck >= maxStuckSeconds {
		return (&Limits{SQLTime: maxStuckSeconds * time.Second}).TimeError()
	}
	return c.ctx.Err()
}

func (c *check) Tick() error {
	c.stuck = 0
	if c.task.Due(c.engine.now()) {
		if err := c.task.Yield(c.engine.now, c.ctx.Err); err != nil {
			return err
		}
	}
	return c.ctx.Err()
}
