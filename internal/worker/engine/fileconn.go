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
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/sqlite"
)

// A FileConn is a connection to a database that no tenant is served from, such as an upload. It shares the worker's cores and memory with the tenants.
type FileConn struct {
	engine *Engine
	ctx    context.Context
	conn   *sqlite.Conn
	task   admit.Task
	memory *admit.Claim
	beside int64 // see Hold
	stuck  int   // calls of Stuck since the last Tick

	allowed, allowedAt time.Duration // see Allow
}

// uploads stands for a tenant's name in the pool, so all files together get one share. No tenant can have it.
const uploads = "(uploads)"

// OpenFile returns a connection with as much memory as any statement may have. Without a draft it only reads.
func (e *Engine) OpenFile(ctx context.Context, file sqlite.Pages, draft sqlite.Draft, limits Limits) (_ *FileConn, err error) {
	limits.MemoryBytes = min(1<<30, cmp.Or(e.cfg.StatementMemory, 1<<30))
	c := e.startFileConn(ctx)
	if c.conn, err = c.connect(file, draft, limits); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// OpenCopy is like [Engine.OpenFile], but keeps what it writes in memory, and drops that at its end.
func (e *Engine) OpenCopy(ctx context.Context, file *io.SectionReader, limits Limits) (*FileConn, error) {
	draft := new(editing)
	draft.over(sqlite.FilePages{File: file})
	return e.OpenFile(ctx, draft, draft, limits)
}

func (e *Engine) startFileConn(ctx context.Context) *FileConn {
	c := &FileConn{engine: e, ctx: ctx, memory: e.running.Claim(uploads)}
	e.cpu.Start(&c.task, new(admit.Share), e.now())
	return c
}

func (c *FileConn) connect(file sqlite.Pages, draft sqlite.Draft, limits Limits) (*sqlite.Conn, error) {
	return c.engine.pool.OpenAlone(sqlite.Binding{
		Ctx: c.ctx, Pages: file, Draft: draft, Limits: new(limits.WithDefaults()), TempBytes: new(atomic.Int64), Session: new(sqlite.Session), Watcher: c,
	})
}

// Close gives back the core and the memory.
func (c *FileConn) Close() {
	if c.conn != nil {
		c.conn.Close()
	}
	c.task.End()
	c.memory.Release()
}

// Conn returns SQLite's connection.
func (c *FileConn) Conn() *sqlite.Conn { return c.conn }

// Execute runs one statement. Its own failure is a *sqlcall.Error.
func (c *FileConn) Execute(step *sqlcall.Step, rows sqlite.Rows) error {
	_, err := c.conn.Execute(step, rows)
	if own, is := errors.AsType[*sqlcall.Error](err); is && own.Code == "SQLITE_NOMEM" && c.engine.cfg.StatementMemory < 1<<30 && c.engine.cfg.StatementMemory > 0 {
		return call.Refuse(api.TooLarge, "examining the file takes more than the %d bytes that this worker's --memory allows a statement; "+
			"it has a very large value or schema", c.engine.cfg.StatementMemory)
	}
	return err
}

// Allow fails whatever runs once so long has passed from now.
func (c *FileConn) Allow(d time.Duration) { c.allowed, c.allowedAt = d, c.engine.now() }

// Stall gives up the core, before a wait.
func (c *FileConn) Stall() { c.task.Stall() }

// Hold claims so many bytes that its user is about to have beside the connection, in place of those that it had.
func (c *FileConn) Hold(bytes int64) error {
	c.beside = bytes
	return c.Grow(0)
}

// Grow claims what the connection has, and so many bytes more.
func (c *FileConn) Grow(bytes int64) error {
	if bytes += c.beside; c.conn != nil {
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

// Stuck is that of a [sqlite.Watcher].
func (c *FileConn) Stuck() error {
	if c.stuck++; c.stuck >= maxStuckSeconds {
		return (&Limits{SQLTime: maxStuckSeconds * time.Second}).TimeError()
	}
	return c.ctx.Err()
}

// PageRead is that of a [sqlite.Watcher].
func (*FileConn) PageRead() {}

// Tick lets others have the core in turn, and returns an error if the work must end.
func (c *FileConn) Tick() error {
	c.stuck = 0
	if c.task.Due(c.engine.now()) {
		if c.allowed != 0 && c.engine.now() > c.allowedAt+c.allowed {
			return fmt.Errorf("it has run for over %v", c.allowed)
		}
		if err := c.Grow(0); err != nil {
			return err
		}
		if err := c.task.Yield(c.engine.now, c.ctx.Err); err != nil {
			return err
		}
	}
	return c.ctx.Err()
}
