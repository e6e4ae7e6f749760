package core

// A Quoting says where a word in double quotes is a string if it names no column. Elsewhere it is an error, since
// ORMs quote every name so. Each allows more than the one before.
//
// SQLite's own options can't say this: stored views and triggers are resolved as part of each statement that uses them.
type Quoting uint8

// The quotings.
const (
	TextInSchema      Quoting = iota // in what that holds already
	TextInDefinitions                // in the CHECKs, indexes and generated columns that the statement makes
	TextInRereading                  // in all that it compiles, which for VACUUM and ALTER TABLE is the schema's SQL
	TextAnywhere                     // even where ALTER TABLE has just taken away the column
)

// mayBeText is asked about a word in double quotes that names no column.
func (m *machine) mayBeText(expr, context int32) bool {
	q := m.host.Quoting()
	if m.altered {
		return q == TextAnywhere
	}
	return q >= TextInRereading || m.get32(expr+exprFlags)&fromSchema != 0 ||
		q == TextInDefinitions && m.get32(context+contextFlags)&inDefinition != 0
}

// testObject is how ALTER TABLE checks that a row of the schema compiles. The last argument says that a column has been
// dropped or renamed, and all strings were put in single quotes before that. SQLite doesn't heed it in views and triggers.
func (m *machine) testObject(context, count, args int32) {
	const lastAt = 6 * 4
	m.altered = m._sqlite3VdbeIntValue(m.get32(args+lastAt)) != 0
	m._renameTableTest(context, count, args)
	m.altered = false
}
