package sqlite

import (
	"cmp"
	"strconv"

	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite/core"
)

// AlterColumn runs the many statements of an ALTER COLUMN as one: whole or not at all, and with no
// trace in changes() or last_insert_rowid().
func (c *Conn) AlterColumn(s alter.Statement) error {
	session := *c.on.Session
	if _, err := c.textRows("SAVEPOINT libsql_alter"); err != nil {
		return err
	}
	// The PRAGMA does nothing inside a transaction, and dropping the table would delete its children.
	failure := c.enforceForeignKeys(false)
	if failure == nil {
		failure = s.Run(c.textRows)
	}
	if c.broken {
		return failure
	}
	err := c.enforceForeignKeys(session.Settings&foreignKeysOff == 0)
	if err == nil && failure != nil {
		_, err = c.textRows("ROLLBACK TO libsql_alter")
	}
	if err == nil {
		_, err = c.textRows("RELEASE libsql_alter")
	}
	*c.on.Session = session
	c.broken = c.broken || err != nil || c.safely(c.adoptSession) != nil
	return cmp.Or(failure, err)
}

// foreignKeysOff is the bit of the first of the switches.
const foreignKeysOff Settings = 1

func (c *Conn) enforceForeignKeys(on bool) error {
	return c.safely(func() error {
		c.db.Set(core.ForeignKeys, on)
		return nil
	})
}

// textRows is an [alter.Conn].
func (c *Conn) textRows(sql string) ([][]string, error) {
	var rows textTable
	_, err := c.Execute(&hrana.Step{SQL: hrana.SQL{Text: []byte(sql), HasText: true}}, &rows)
	return rows, err
}

type textTable [][]string

func (*textTable) Begin(hrana.Columns) {}

func (t *textTable) Row(values []hrana.Value) error {
	row := make([]string, len(values))
	for i, v := range values {
		row[i] = string(v.Bytes)
		if v.Type == hrana.Integer {
			row[i] = strconv.FormatInt(v.Int, 10)
		}
	}
	*t = append(*t, row)
	return nil
}
