package alter

import "slices"

// JudgeRename refuses to rename a table if that would take along what its sender has asked to leave behind,
// by PRAGMAs that have ended with their streams: other tables' keys to it, or the views and triggers that name it.
//
// A rebuild that renames the old table first would leave those referring to a dropped name. The PRAGMAs may be
// another client's though, so they can't be obeyed.
func JudgeRename(conn Conn, try Trial, stmt []byte, leaveKeys, leaveUsers bool) error {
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
	if leaveUsers {
		for _, user := range s.followers(try, stmt, table) {
			refuse(user)
		}
	}
	return s.err
}

// A Trial runs statements, and undoes them.
type Trial func(statements func() error) error

// followers returns the views and other tables' triggers that a rename would rewrite. Only SQLite can tell the table
// from an alias, a column or NEW, so the rename is tried if any of them has its name as a word.
func (s *steps) followers(try Trial, rename []byte, table string) (names []string) {
	const users = "SELECT name, sql FROM main.sqlite_schema WHERE type IN ('view', 'trigger')"
	suspects := slices.DeleteFunc(s.run(users+" AND tbl_name <> %s COLLATE NOCASE", text(table)), func(user []string) bool {
		return !slices.ContainsFunc(lex(user[1]), func(t token) bool { return sameName(t.name(), table) })
	})
	if s.err != nil || len(suspects) == 0 {
		return nil
	}
	s.err = try(func() error {
		s.run("%s", rename)
		after := s.run(users)
		for _, user := range suspects {
			if !slices.ContainsFunc(after, func(now []string) bool { return slices.Equal(now, user) }) {
				names = append(names, user[0])
			}
		}
		return s.err
	})
	return names
}
