package sqlite

import (
	"errors"
	"runtime/debug"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/sqlite/core"
)

// NewError returns an error of our own. Its message repeats the code, because one stock client
// shows nothing else.
func NewError(code, message string) *sqlcall.Error {
	return &sqlcall.Error{Code: code, Message: code + ": " + message}
}

// Imposed is NewError for a limit or a cancel.
func Imposed(code, message string) *sqlcall.Error {
	e := NewError(code, message)
	e.Imposed = true
	return e
}

// safely calls into SQLite. What the statement did wrong comes back as a *sqlcall.Error; any other
// error is from the pages or the Watcher. A broken connection never succeeds, though SQLite may overlook why.
func (c *Conn) safely(call func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = c.recovered(p)
		}
		c.cause = nil
	}()
	switch err = call(); {
	case err == nil && !c.broken:
		return nil
	case c.cause != nil:
		return c.cause
	case err == nil:
		return errBug
	}
	return c.translate(err)
}

func (c *Conn) translate(err error) error {
	own, is := errors.AsType[*core.Error](err)
	if !is {
		return err
	}
	code, detail := own.Code&0xff, own.Code>>8
	switch code {
	case core.TooBig:
		return c.limits.valueError()
	case core.NoMemory:
		c.broken = true // only closing it gives the memory back
		return c.limits.MemoryError()
	}
	name := "ERROR"
	if code < len(codeNames) {
		name = codeNames[code]
	}
	e := &sqlcall.Error{Code: "SQLITE_" + name, Message: own.Message}
	if code == core.Constraint && detail > 0 && detail <= len(constraintNames) {
		e.Extended = e.Code + "_" + constraintNames[detail-1]
	}
	return e
}

// SQLite's names, in the order of their numbers.
var (
	codeNames = strings.Fields(`OK ERROR INTERNAL PERM ABORT BUSY LOCKED NOMEM READONLY INTERRUPT IOERR CORRUPT
		NOTFOUND FULL CANTOPEN PROTOCOL EMPTY SCHEMA TOOBIG CONSTRAINT MISMATCH MISUSE NOLFS AUTH FORMAT RANGE NOTADB`)
	constraintNames = strings.Fields(`CHECK COMMITHOOK FOREIGNKEY FUNCTION NOTNULL PRIMARYKEY TRIGGER UNIQUE VTAB
		ROWID PINNED DATATYPE`)
)
