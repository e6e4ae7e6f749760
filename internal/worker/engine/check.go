package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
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
	if err := c.open(sqlite.Binding{Pages: c}, Limits{ResultBytes: 1e9}); err != nil {
		return err
	}
	defer c.close()
	sql := "PRAGMA integrity_check(1)"
	if size > maxFullCheckBytes {
		sql = "PRAGMA quick_check(1)"
	}
	var rows table
	for _, step := range []string{
		"EXPLAIN PRAGMA integrity_check",       // compiles every index and CHECK, and so finds the functions that are missing
		"PRAGMA ignore_check_constraints = ON", // a row that breaks one is no damage: it may have held when it was written
		sql,
	} {
		if err := c.execute(&hrana.Step{SQL: hrana.SQL{Text: []byte(step)}, SkipRows: step != sql}, &rows); err != nil {
			return explainMissing(c.conn, err)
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
	conn   *sqlite.Conn
	memory *admit.Claim
}

// uploads stands for a tenant's name in the pool, so all files together get one share. No tenant can have it.
const uploads = "(uploads)"

// open gives the check a core, and a connection with as much memory as any statement may have.
func (c *check) open(on sqlite.Binding, limits Limits) (err error) {
	e := c.engine
	limits.MemoryBytes = min(1<<30, cmp.Or(e.cfg.StatementMemory, 1<<30))
	on.Ctx, on.Limits, on.TempBytes, on.Session, on.Watcher = c.ctx, new(limits.WithDefaults()), new(atomic.Int64), new(sqlite.Session), c
	c.memory = e.running.Claim(uploads)
	e.cpu.Start(&c.task, new(admit.Share), e.now())
	if c.conn, err = e.pool.OpenAlone(on); err != nil {
		c.close()
	}
	return err
}

func (c *check) close() {
	if c.conn != nil {
		c.conn.Close()
	}
	c.task.End()
	c.memory.Release()
}

func (c *check) execute(step *hrana.Step, rows *table) error {
	_, err := c.conn.Execute(step, rows)
	if own, is := errors.AsType[*hrana.Error](err); is && own.Code == "SQLITE_NOMEM" && c.engine.cfg.StatementMemory < 1<<30 && c.engine.cfg.StatementMemory > 0 {
		return call.Refuse(api.TooLarge, "examining the file takes more than the %d bytes that this worker's --memory allows a statement; "+
			"it has a very large value or schema", c.engine.cfg.StatementMemory)
	}
	return err
}

func (c *check) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	return c.file.ReadAt(p, off)
}
func (c *check) Size() int64 { return c.file.Size() }

// Grow claims what the connection has, and so many bytes more.
func (c *check) Grow(bytes int64) error {
	if c.conn != nil {
		bytes += c.conn.Memory()
	}
	if bytes <= max(freeMemory, c.memory.Bytes()) {
		return nil
	}
	defer c.engine.makeRoom()
	if c.memory.Grow(bytes+bytes/4) == nil {
		return nil
	}
	c.task.Pause()
	return c.memory.Await(bytes+bytes/4, memoryPatience, c.ctx.Err)
}

// maxStuckSeconds is how long one call into SQLite may take while a file is examined.
const maxStuckSeconds = 30

func (c *check) Stuck() error {
	if c.stuck++; c.stuck >= maxStuckSeconds {
		return (&Limits{SQLTime: maxStuckSeconds * time.Second}).TimeError()
	}
	return c.ctx.Err()
}

func (*check) PageRead() {}

func (c *check) Tick() error {
	c.stuck = 0
	if c.task.Due(c.engine.now()) {
		if err := c.Grow(0); err != nil {
			return err
		}
		if err := c.task.Yield(c.engine.now, c.ctx.Err); err != nil {
			return err
		}
	}
	return c.ctx.Err()
}
