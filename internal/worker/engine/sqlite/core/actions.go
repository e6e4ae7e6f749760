package core

// keyActions watches the ON DELETE and ON UPDATE of foreign keys.
type keyActions struct {
	barredIn int32 // the statement in which they may change no row, or 0
	tried    bool  // one has come to a row all the same
}

// BarKeyActions says whether the statement's next run fails where a key's action would change a row. SQLite may not
// be able to undo what it has done by then, so after [Stmt.TriedKeyAction] the connection must be closed.
func (s *Stmt) BarKeyActions(barred bool) {
	s.m.actions = keyActions{}
	if barred {
		s.m.actions.barredIn = s.at
	}
}

// TriedKeyAction says whether that is why it has failed.
func (s *Stmt) TriedKeyAction() bool { return s.m.actions.tried }

// failedKey is SQLITE_CONSTRAINT_FOREIGNKEY.
const failedKey = Constraint | 3<<8

// actionBarred comes before each write to a b-tree. SQLite runs an action as a trigger that has no name.
func (m *machine) actionBarred() bool {
	if m.actions.barredIn == 0 {
		return false
	}
	frame := m.get32(m.actions.barredIn + stmtFrame)
	m.actions.tried = m.actions.tried || frame != 0 && m.get32(m.get32(frame+frameTrigger)+triggerName) == 0
	return m.actions.tried
}
