package core

import (
	"strings"

	"paddock/internal/base/sqlcall"
)

// A Stmt is a prepared statement.
type Stmt struct {
	Compiled
	m    *machine
	at   int32
	home *parse // that its programs point into, if it is shared
}

// Prepare returns the first statement in sql, or nil if there is none, and how many bytes follow it.
// It serves only the current database.
func (c *Conn) Prepare(sql []byte) (s *Stmt, rest int, err error) { return c.m.prepare(sql, 0) }

// prepare lets the compiler see the arguments that are bound to another statement, if there is one.
func (m *machine) prepare(sql []byte, bound int32) (s *Stmt, rest int, err error) {
	// A statement that isn't called persistent keeps slots of SQLite's quick allocator, and a few such leave none for running any.
	const persistent, keepText = 0x1, 0x80
	text, out := m.newString(borrow(sql)), m.push()
	code := m._sqlite3LockAndPrepare(m.db, text, int32(len(sql)+1), persistent|keepText, bound, out, out+4)
	at, tail := m.get32(out), m.get32(out+4)
	m.pop()
	m.Xsqlite3_free(text)
	if code != ok || at == 0 {
		return nil, 0, m.check(code)
	}
	return &Stmt{m: m, at: at}, len(sql) - int(tail-text), nil
}

// Close frees the statement.
func (s *Stmt) Close() {
	s.m.Xsqlite3_finalize(s.at)
	if s.home != nil {
		s.home.statements--
	}
}

// Step runs up to the next row, and says whether there is one.
func (s *Stmt) Step() (bool, error) {
	code := s.m.Xsqlite3_step(s.at)
	if code == row || code == done {
		return code == row, nil
	}
	return false, s.m.check(code)
}

// Reset ends the statement's run, and frees its arguments.
func (s *Stmt) Reset() error {
	err := s.m.check(s.m.Xsqlite3_reset(s.at))
	s.m.Xsqlite3_clear_bindings(s.at)
	return err
}

// ReadOnly says whether the statement makes no change.
func (s *Stmt) ReadOnly() bool { return s.m.Xsqlite3_stmt_readonly(s.at) != 0 }

// Prepares counts how often SQLite has prepared the statement again by itself.
func (s *Stmt) Prepares() int {
	const reprepare = 5
	return int(s.m.Xsqlite3_stmt_status(s.at, reprepare, 0))
}

// Params returns the names of the parameters. Those without one have the empty string.
func (s *Stmt) Params() []string {
	m := s.m
	names := make([]string, m.Xsqlite3_bind_parameter_count(s.at))
	for i := range names {
		names[i] = strings.Clone(m.peekString(m.Xsqlite3_bind_parameter_name(s.at, int32(i+1))))
	}
	return names
}

// Columns describes the result.
func (s *Stmt) Columns() []sqlcall.Column {
	m := s.m
	columns := make([]sqlcall.Column, m.Xsqlite3_column_count(s.at))
	for i := range columns {
		columns[i].Name = strings.Clone(m.peekString(m.Xsqlite3_column_name(s.at, int32(i))))
		columns[i].DeclType = strings.Clone(m.peekString(m.Xsqlite3_column_decltype(s.at, int32(i))))
	}
	return columns
}

// Bind gives values to the first parameters.
func (s *Stmt) Bind(args []sqlcall.Arg) (err error) {
	for i := 0; i < len(args) && err == nil; i++ {
		err = s.bind(i, &args[i].Value)
	}
	return err
}

func (s *Stmt) bind(index int, v *sqlcall.Value) error {
	m, param := s.m, int32(index+1)
	switch v.Type {
	case sqlcall.Integer:
		return m.check(m.Xsqlite3_bind_int64(s.at, param, v.Int))
	case sqlcall.Float:
		return m.check(m.Xsqlite3_bind_double(s.at, param, v.Float))
	case sqlcall.Text:
		return m.check(m.Xsqlite3_bind_text_go(s.at, param, m.newString(borrow(v.Bytes)), int64(len(v.Bytes))))
	case sqlcall.Blob:
		return m.check(m.Xsqlite3_bind_blob_go(s.at, param, m.newString(borrow(v.Bytes)), int64(len(v.Bytes))))
	}
	return m.check(m.Xsqlite3_bind_null(s.at, param))
}

// SQLite's types of value.
const (
	integerType = 1
	floatType   = 2
	textType    = 3
	blobType    = 4
	nullType    = 5
)

// ReadRow fills values from the first columns of the current row. They are valid until the next call.
func (s *Stmt) ReadRow(values []sqlcall.Value) {
	m := s.m
	for i := range values {
		m.readValue(m._columnMem(s.at, int32(i)), &values[i])
	}
}

// readValue copies one of SQLite's, but for its bytes.
func (m *machine) readValue(at int32, v *sqlcall.Value) {
	switch m.Xsqlite3_value_type(at) {
	case integerType:
		*v = sqlcall.Value{Type: sqlcall.Integer, Int: m.Xsqlite3_value_int64(at)}
	case floatType:
		*v = sqlcall.Value{Type: sqlcall.Float, Float: m.Xsqlite3_value_double(at)}
	case textType:
		text := m.Xsqlite3_value_text(at)
		if text == 0 {
			panic(ErrNoMemory)
		}
		*v = sqlcall.Value{Type: sqlcall.Text, Bytes: m.bytes(text, m.Xsqlite3_value_bytes(at))}
	case blobType:
		size, blob := m.Xsqlite3_value_bytes(at), m.Xsqlite3_value_blob(at)
		if blob == 0 && size > 0 {
			panic(ErrNoMemory)
		}
		*v = sqlcall.Value{Type: sqlcall.Blob, Bytes: m.bytes(blob, size)}
	default:
		*v = sqlcall.Value{}
	}
}
