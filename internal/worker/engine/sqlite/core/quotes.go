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
	TextAnywhere                     // in all that it compiles, which for VACUUM and ALTER TABLE is the schema's SQL
)

// mayBeText is asked about a word in double quotes that names no column.
func (m *machine) mayBeText(expr, context int32) bool {
	q := m.host.Quoting()
	return q == TextAnywhere || m.get32(expr+exprFlags)&fromSchema != 0 ||
		q == TextInDefinitions && m.get32(context+contextFlags)&inDefinition != 0
}
