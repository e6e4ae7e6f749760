package alter

import "slices"

// Moduleless reads a DROP TABLE that failed because a module is missing. If that is the table's own, it returns the table's
// name, and those of the tables that the module would have dropped with it, as far as they are known.
func Moduleless(conn Conn, stmt []byte, module string) (table string, shadows []string, _ error) {
	s := steps{conn: conn}
	table, inMain := s.lastTable(words(stmt))
	create := lex(s.value("SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND name = %s COLLATE NOCASE", text(table)))
	using := slices.IndexFunc(create, func(t token) bool { return t.is("using") })
	if !inMain || using < 0 || !sameName(create[using+1].name(), module) {
		return "", nil, s.err
	}
	if sameName(module, "fts3") || sameName(module, "fts4") {
		shadows = []string{table + "_segments", table + "_segdir", table + "_docsize", table + "_stat", table + "_content"}
		for i := using + 3; i < len(create); i++ {
			if create[i].is("=") && create[i-1].is("content") { // which is some other table, whatever its name
				return table, shadows[:len(shadows)-1], s.err
			}
		}
	}
	return table, shadows, s.err
}
