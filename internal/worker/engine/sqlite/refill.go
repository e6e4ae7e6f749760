package sqlite

// TakeRows gives a table the tree of [CopiedRows], whose records must have the same form, and drops that.
// A virtual table's trees are those of the tables whose names go on with the suffixes.
func (c *Conn) TakeRows(table string, suffixes ...string) error {
	var swaps ownSQL
	for _, suffix := range suffixes {
		swaps += swapTrees(table+suffix, CopiedRows+suffix)
	}
	return c.safely(func() error { return c.define(editingSchema(swaps) + ownf(`DROP TABLE main.%s`, CopiedRows)) })
}

func swapTrees(table, other string) ownSQL {
	both := ownf(`WHERE type = 'table' AND name IN (%s, %s)`, table, other)
	return `UPDATE main.sqlite_schema SET rootpage = (SELECT sum(rootpage) FROM main.sqlite_schema ` + both + `) - rootpage ` + both + `;`
}

func editingSchema(edits ownSQL) ownSQL {
	return `PRAGMA writable_schema = ON;` + edits + `PRAGMA writable_schema = RESET;`
}
