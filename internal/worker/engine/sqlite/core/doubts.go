package core

// Doubts say which trees of the main database may be wrong, by their root pages.
type Doubts interface {
	// Avoids says whether plans must do without an index where they can.
	Avoids(root uint32) bool
	// Admits is asked before a cursor opens. False ends the statement.
	Admits(root uint32, writes bool) bool
}

// SetDoubts takes nil if there are none. All statements must have been closed.
func (c *Conn) SetDoubts(d Doubts) { c.m.doubts = d }

func (m *machine) admits(btree, root int32, writes bool) bool {
	return m.doubts == nil || btree != m.mainBtree() || m.doubts.Admits(uint32(root), writes)
}

func (m *machine) rootOf(index int32) uint32 {
	return uint32(m.rootPage(m.mainBtree(), m.get32(index+indexRoot)))
}

func (m *machine) avoids(index int32) bool {
	return m.doubts != nil && m.doubts.Avoids(m.rootOf(index))
}

// hideDoubted takes the indexes that plans must avoid out of the list of a query's source, until its result is called.
func (m *machine) hideDoubted(source int32) (restore func()) {
	const isIndexedBy = 2             // in the byte before firstSourceFlags
	const namedIndex = firstSourceCTE // which shares its place
	table, links := m.get32(source+firstSourceTable), map[int32]int32{}
	for link := table + tableIndexes; m.get32(link) != 0; link = m.get32(link) + indexNext {
		links[link] = m.get32(link)
	}
	for link := table + tableIndexes; m.get32(link) != 0; {
		switch index := m.get32(link); {
		case !m.avoids(index) || m.get32(index+indexRoot) == m.get32(table+tableRoot):
			link = index + indexNext
		case m.memory[source+firstSourceFlags-1]&isIndexedBy != 0 && m.get32(source+namedIndex) == index && !m.doubts.Admits(m.rootOf(index), false):
			panic(&Error{Code: interrupted}) // a DELETE would search it with the cursor that it writes with
		default:
			m.set32(link, m.get32(index+indexNext))
		}
	}
	return func() {
		for link, index := range links {
			m.set32(link, index)
		}
	}
}
