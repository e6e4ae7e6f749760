package core

// Unknown says which of the [Counts] are 0 only for want of a write.
type Unknown struct{ LastRowID, Changes bool }

// unknownCounts watches a statement's calls of last_insert_rowid() and changes().
type unknownCounts struct {
	Unknown
	stmt    int32
	inserts bool
	asked   bool
}

// BarCounts has the statement's next run fail where it asks for one of those. An INSERT knows the rowid once it has written a row.
func (s *Stmt) BarCounts(u Unknown, inserts bool) {
	s.m.counts = unknownCounts{Unknown: u, stmt: s.at, inserts: inserts}
}

// AskedUnknown says whether that is why it has failed.
func (s *Stmt) AskedUnknown() bool { return s.m.counts.asked }

// beforeInsert hears of each row or index entry that is put into a b-tree.
func (m *machine) beforeInsert(btCursor int32) {
	if u := &m.counts; u.LastRowID && u.inserts {
		btree := m.get32(btCursor + btCursorBtree)
		u.LastRowID = btree != m.mainBtree() && btree != m.tempBtree()
	}
}

func (m *machine) giveLastRowID(context int32, rowID int64) {
	m.giveCount(context, rowID, m.counts.LastRowID)
}

// giveChanges spares a trigger, which counts its own steps.
func (m *machine) giveChanges(context int32, changes int64) {
	m.giveCount(context, changes, m.counts.Changes && m.get32(m.counts.stmt+stmtFrame) == 0)
}

func (m *machine) giveCount(context int32, count int64, unknown bool) {
	if count != 0 || !unknown {
		m.Xsqlite3_result_int64(context, count)
		return
	}
	m.counts.asked = true
	message := m.newString("there was no such write")
	m.Xsqlite3_result_error(context, message, -1)
	m.Xsqlite3_free(message)
}
