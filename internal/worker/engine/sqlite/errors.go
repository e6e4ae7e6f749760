package sqlite

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"paddock/internal/base/hrana"
)

// NewError returns an error of our own. Its message repeats the code, because one stock client
// shows nothing else.
func NewError(code, message string) *hrana.Error {
	return &hrana.Error{Code: code, Message: code + ": " + message}
}

// safely calls into SQLite. What the statement did wrong comes back as a *hrana.Error; any other
// error is from the pages or the Watcher.
func (c *Conn) safely(call func() error) (err error) {
	defer func() {
		// The library panics when its memory or its stack runs out.
		if p := recover(); p != nil {
			c.broken = true
			if c.leash.unhook() {
				err = c.limits.TimeError()
			} else if err = c.cause; err == nil {
				err = c.panicError(p)
			}
		}
		c.cause = nil
	}()
	if err = call(); err == nil {
		return nil
	}
	if c.cause != nil {
		return c.cause
	}
	return c.translate(err)
}

func (c *Conn) panicError(p any) error {
	if text := fmt.Sprint(p); !strings.Contains(text, "out of memory") {
		return NewError("SQLITE_ERROR", "the statement is nested too deeply for SQLite's stack; simplify it ("+text+")")
	}
	return c.limits.MemoryError()
}

func (c *Conn) translate(err error) error {
	var code sqlite3.ExtendedErrorCode
	if !errors.As(err, &code) {
		return err
	}
	if code.Code() == sqlite3.TOOBIG {
		return c.limits.valueError()
	}
	// The library puts the code's description before SQLite's message.
	message, cut := strings.CutPrefix(err.Error(), code.Error()+": ")
	if !cut {
		message = strings.TrimPrefix(message, "sqlite3: ")
	}
	name := "ERROR"
	if int(code.Code()) < len(codeNames) {
		name = codeNames[code.Code()]
	}
	e := &hrana.Error{Code: "SQLITE_" + name, Message: message}
	if detail := int(code >> 8); code.Code() == sqlite3.CONSTRAINT && detail > 0 && detail <= len(constraintNames) {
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
