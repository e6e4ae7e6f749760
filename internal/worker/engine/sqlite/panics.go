package sqlite

import (
	"fmt"
	"log/slog"
	"reflect"
	"runtime/debug"
)

// What the library panics with when it reaches a limit. It doesn't export the values.
const (
	outOfMemory = "sqlite3: out of memory"
	textTooLong = "sqlite3: missing NUL terminator"
)

// stackSlack covers the bytes below its stack pointer that a function may use without moving it.
const stackSlack = 128

var (
	errTooDeep     = NewError("SQLITE_ERROR", "the statement is nested too deeply for SQLite's stack; simplify it")
	errNameTooLong = NewError("SQLITE_TOOBIG", "a name in the statement is over a megabyte long")
	errBug         = NewError("SQLITE_INTERNAL", "the statement met a bug in the server, whose log has the details; its transaction is rolled back")
)

// recovered returns the error for a call that panicked with p, and breaks the connection. The library
// reports some limits by panicking. Any other panic is a bug, and is logged and counted.
func (c *Conn) recovered(p any) error {
	wasBroken := c.broken
	c.broken = true
	switch text := fmt.Sprint(p); {
	case c.leash.unhook():
		return c.limits.TimeError()
	case c.cause != nil:
		return c.cause
	case text == outOfMemory:
		return c.limits.MemoryError()
	case text == textTooLong:
		return errNameTooLong
	case c.stackOverflowed():
		return errTooDeep
	case wasBroken: // closing a connection that stopped in the middle of a call
		return errBug
	}
	slog.Error("a statement panicked", "panic", p, "stack", string(debug.Stack()))
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.pool.stats.Panics++
	return errBug
}

// stackOverflowed says, after a panic, whether SQLite's stack had run out. That lies at the start of
// the sandbox's memory and grows down, and a panic leaves its pointer where it was.
func (c *Conn) stackOverflowed() bool {
	if c.db == nil {
		return false
	}
	module := reflect.ValueOf(c.db).Elem().FieldByName("wrp").Elem().FieldByName("Module")
	return !module.IsNil() && module.Elem().FieldByName("___stack_pointer").Int() < stackSlack
}
