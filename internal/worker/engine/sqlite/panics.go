package sqlite

import (
	"errors"
	"log/slog"
	"runtime/debug"

	"paddock/internal/worker/engine/sqlite/core"
)

var (
	errTooDeep = NewError("SQLITE_ERROR", "the statement is nested too deeply for SQLite's stack; simplify it")
	errBug     = NewError("SQLITE_INTERNAL", "the statement met a bug in the server, whose log has the details; its transaction is rolled back")
)

// recovered returns the error for a call that panicked with p, and breaks the connection. Some limits
// are reported by panicking. Any other panic is a bug, and is logged and counted.
func (c *Conn) recovered(p any) error {
	c.broken = true
	err, _ := p.(error)
	own, _ := p.(*core.Error)
	switch pulled := c.killSwitch.unhook(); {
	case pulled != nil:
		return pulled
	case c.cause != nil:
		return c.cause
	case own != nil:
		return c.translate(own)
	case errors.Is(err, core.ErrNoMemory):
		return c.limits.MemoryError()
	case errors.Is(err, core.ErrTooDeep):
		return errTooDeep
	}
	slog.Error("a statement panicked", "panic", p, "stack", string(debug.Stack()))
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.pool.stats.Panics++
	return errBug
}
