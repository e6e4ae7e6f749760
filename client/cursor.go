package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"paddock/internal/base/hrana"
	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqltext"
	"paddock/internal/clients/delivery"
)

// A Cursor reads a query's rows as they arrive, so a result of any size takes little memory.
type Cursor struct {
	body    io.ReadCloser
	lines   *bufio.Scanner
	columns []string
	row     Row
	baton   *string
	writes  bool
	whole   bool // the end of the rows has come, though a failure may still follow
	done    bool
	err     error
}

// Cursor starts one query. Close the cursor when done. Once its first rows have come, it fails if
// its worker does, and the caller may start it again.
func (db *DB) Cursor(ctx context.Context, sql string, args ...any) (*Cursor, error) {
	return db.cursor(ctx, new(string), Statement{sql, args})
}

// Cursor is [DB.Cursor] in the session and its transaction. Close it before the session's next call.
func (s *Session) Cursor(ctx context.Context, sql string, args ...any) (*Cursor, error) {
	switch {
	case s.ended != nil:
		return nil, s.ended
	case sqltext.Classify([]byte(sql)) != sqltext.Query:
		return nil, errors.New("a session's cursor takes only a query")
	}
	c, err := s.db.cursor(ctx, &s.baton, Statement{sql, args})
	if s.baton == "" {
		s.ended = errSessionBroken
	}
	return c, err
}

// cursor replaces the baton with the answer's, or with none if that didn't come.
func (db *DB) cursor(ctx context.Context, baton *string, query Statement) (*Cursor, error) {
	body := []byte("{")
	if *baton != "" {
		body = append(jsonstr.AppendText(append(body, `"baton":`...), *baton), ',')
	}
	body, _, err := appendSteps(append(body, `"batch":`...), []Statement{query}, true)
	if err != nil {
		return nil, err
	}
	*baton = ""
	reply, err := db.deliver(ctx, delivery.Cursor, append(body, '}'))
	if err != nil {
		return nil, err
	}
	db.learn(reply)
	answer := reply.Open()
	c := &Cursor{body: answer, lines: bufio.NewScanner(answer), writes: sqltext.Classify([]byte(query.SQL)).Writes(), baton: baton}
	c.lines.Buffer(make([]byte, 64<<10), math.MaxInt) // the writer limits a row's size
	for !c.done && c.columns == nil {
		c.read()
	}
	if c.err != nil {
		c.Close()
		return nil, c.err
	}
	return c, nil
}

// read takes one line, and reports whether it is a row.
func (c *Cursor) read() bool {
	if !c.lines.Scan() {
		c.done = true
		if !c.whole || c.lines.Err() != nil {
			c.cutShort(io.ErrUnexpectedEOF)
		}
		return false
	}
	switch line, err := hrana.DecodeReply(c.lines.Bytes()); {
	case err != nil:
		c.cutShort(err)
	case line.Error != nil:
		c.done, c.err = true, sqlError(line.Error)
	case line.Baton != "":
		*c.baton = line.Baton
	case line.Columns != nil:
		c.columns = line.Columns
	case line.Ended:
		c.whole = true
	case line.Row != nil:
		c.row.Values = line.Row
		return true
	}
	return false
}

func (c *Cursor) cutShort(why error) {
	c.done, c.err = true, fmt.Errorf("the result was cut short: %w", cmp.Or(c.lines.Err(), why))
	if c.writes {
		c.err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, c.err)
	}
}

// Columns returns the names of the result's columns.
func (c *Cursor) Columns() []string { return c.columns }

// Next moves to the next row. When it returns false, check Err.
func (c *Cursor) Next() bool {
	for !c.done {
		if c.read() {
			return true
		}
	}
	return false
}

// Row returns the row that Next moved to.
func (c *Cursor) Row() Row { return c.row }

// Err returns what ended the cursor early, if anything did.
func (c *Cursor) Err() error { return c.err }

// Close releases the cursor, and stops the query if it still runs.
func (c *Cursor) Close() error {
	c.done = true
	return c.body.Close()
}
