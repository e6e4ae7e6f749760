package alter

import "slices"

// JudgeRename refuses to rename a table if that would take along what its sender has asked to leave behind,
// by PRAGMAs that have ended with their streams: other tables' keys to it, or the views and triggers that name it.
//
// A rebuild that renames the old table first would leave those referring to a dropped name. The PRAGMAs may be
// another client's though, so they can't be obeyed.
func JudgeRename(conn Conn, stmt []byte, leaveKeys, leaveUsers bool) error {
	t := words(stmt)
	if len(t) < 6 || !t[len(t)-3].is("rename") || !t[len(t)-2].is("to") {
		return nil
	}
	s := steps{conn: conn}
	table, inMain := s.lastTable(t[:len(t)-3])
	if !inMain {
		return s.err
	}
	refuse := func(follower string) {
		s.refuse("%s would follow %s to its new name, since PRAGMA legacy_alter_table and foreign_keys end with their stream. "+
			"Send both on this statement's stream. If it should follow, first send PRAGMA legacy_alter_table=OFF on a stream of its own", follower, table)
	}
	for _, k := range s.keys() {
		if leaveKeys && sameName(k.parent, table) && !sameName(k.child, table) {
			refuse(k.child)
		}
	}
	for _, user := range s.run("SELECT name, sql FROM main.sqlite_schema WHERE type IN ('view', 'trigger') AND tbl_name <> %s COLLATE NOCASE", text(table)) {
		if leaveUsers && slices.ContainsFunc(lex(user[1]), func(t token) bool { return sameName(t.name(), table) }) {
			refuse(user[0])
		}
	}
	return s.err
}
