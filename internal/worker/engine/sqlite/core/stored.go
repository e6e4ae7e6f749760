package core

// An UPDATE in SQLite computes every stored generated column again, but maintains the indexes and keys only of those
// that depend on a column which it sets. If another SQLite wrote the row, the others may come out otherwise.
// So here they keep their values.

// An update is one whose generated columns are being compiled.
type update struct {
	cursor  int32 // on the old row
	changes int32 // an array with a negative number for each column that stays, or 0 if this is no UPDATE
}

func (m *machine) generateForUpdate(cursor, changes, parse, row, table int32) {
	m.update = update{cursor, changes}
	m._sqlite3ComputeGeneratedColumns(parse, row, table)
	m.update = update{}
}

// keepStored compiles the reading of a generated column from the old row, if that is right, and says whether it did.
func (m *machine) keepStored(parse, table, column, target int32) bool {
	u, position := m.update, (column-m.get32(table+tableColumns))/columnSize
	if u.changes == 0 || m.memory[column+columnFlags]&isVirtual != 0 || m.get32(u.changes+4*position) >= 0 {
		return false
	}
	m._sqlite3ExprCodeGetColumnOfTable(m.get32(parse+parseStmt), table, u.cursor, position, target)
	return true
}
