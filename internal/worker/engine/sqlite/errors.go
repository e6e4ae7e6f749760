package sqlite

import (
	"errors"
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
		if p := recover(); p != nil {
			err = c.recovered(p)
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
