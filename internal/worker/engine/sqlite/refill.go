package sqlite

import (
	"fmt"

	"paddock/internal/worker/engine/alter"
)

// These are the steps for which SQL has no statement, when a tree is rebuilt over several commits.

// A Piece is some of a table's rows, by their places.
type Piece struct{ Offset, Limit int64 }

// RefillSearch indexes a piece of an FTS5 table's own content. The first piece replaces the whole index.
// The content counts as external meanwhile, so that FTS5 doesn't write it.
func (c *Conn) RefillSearch(search Definition, p Piece) error {
	return c.safely(func() error {
		columns, err := c.query(ownf(`SELECT name FROM pragma_table_info(%s, 'main')`, search.Name))
		if err != nil {
			return err
		}
		var fill, names, stored ownSQL
		for i, column := range columns {
			names, stored = names+ownf(`, %s`, string(column.Bytes)), stored+ownf(`, t.%s`, fmt.Sprint("c", i))
		}
		if p.Offset == 0 {
			fill = ownf(`INSERT INTO main.%s(%[1]s) VALUES ('delete-all');`, search.Name)
		}
		content := search.Name + "_content"
		fill += ownf(`INSERT INTO main.%s(rowid`, search.Name) + names + `) SELECT id` + stored +
			ownf(` FROM main.%s AS t ORDER BY id LIMIT %s OFFSET %s;`, content, fmt.Sprint(p.Limit), fmt.Sprint(p.Offset)) +
			ownf(`INSERT INTO main.%s(%[1]s) VALUES ('flush');`, search.Name)
		declare := func(create string) ownSQL {
			return editingSchema(ownf(`UPDATE main.sqlite_schema SET sql = %s WHERE type = 'table' AND name = %s;`, create, search.Name))
		}
		return c.define(declare(alter.WithOptions(search.SQL, "content = "+quote(`'`, content))) + fill + declare(search.SQL))
	})
}

// TakeRows gives a table the tree of another, whose records must have the same form, and drops that one.
func (c *Conn) TakeRows(table, from string) error {
	return c.safely(func() error {
		return c.define(editingSchema(swapTrees(table, from)) + ownf(`DROP TABLE main.%s`, from))
	})
}

func swapTrees(table, other string) ownSQL {
	both := ownf(`WHERE type = 'table' AND name IN (%s, %s)`, table, other)
	return `UPDATE main.sqlite_schema SET rootpage = (SELECT sum(rootpage) FROM main.sqlite_schema ` + both + `) - rootpage ` + both + `;`
}

func editingSchema(edits ownSQL) ownSQL {
	return `PRAGMA writable_schema = ON;` + edits + `PRAGMA writable_schema = RESET;`
}
