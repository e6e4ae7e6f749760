package sqlite

import (
	"fmt"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// ownSQL is SQL of our own, which may run with the sandbox lifted. It is made only of constants and of what [ownf]
// returns. Nothing else converts a string to it, so a tenant's bytes can be in it only between our quotes.
type ownSQL string

// ownf puts each argument in the place of a %s, in single quotes. SQLite takes that for a name wherever it expects one.
func ownf(format ownSQL, args ...string) ownSQL {
	quoted := make([]any, len(args))
	for i, arg := range args {
		quoted[i] = sqltext.QuoteText(arg)
	}
	return ownSQL(fmt.Sprintf(string(format), quoted...))
}

// trust lifts the sandbox, until the result is called.
func (c *Conn) trust() (end func()) {
	c.guard.trusted = true
	return func() { c.guard.trusted = false }
}

// exec runs statements with the sandbox lifted. If they fail, c serves no other stream.
func (c *Conn) exec(sql ownSQL) error {
	defer c.trust()()
	err := c.killable(func() error { return c.db.Exec(string(sql)) })
	c.guard.marked = c.guard.marked || err != nil
	return err
}

// query is like exec for one statement, and returns the first column of its rows. Text is cloned.
func (c *Conn) query(sql ownSQL) (values []sqlcall.Value, err error) {
	defer c.trust()()
	err = c.eachRow(sql, 1, func(row []sqlcall.Value) {
		row[0].Bytes = slices.Clone(row[0].Bytes)
		values = append(values, row[0])
	})
	c.guard.marked = c.guard.marked || err != nil
	return values, err
}

// eachRow runs a statement, and passes on so many columns of each row. It leaves the sandbox as it is.
func (c *Conn) eachRow(sql ownSQL, columns int, each func([]sqlcall.Value)) error {
	s, _, err := c.prepareKillable([]byte(sql))
	if err != nil {
		return err
	}
	defer s.Close()
	for row := make([]sqlcall.Value, columns); ; {
		more, err := c.step(s)
		if !more {
			return err
		}
		s.ReadRow(row)
		each(row)
	}
}
