package engine

import (
	"math"
	"sync"
)

// rowIDs keeps a tenant's concurrent transactions from numbering their new rows alike. Each sees only
// its own snapshot, in which the next rowid is the same for all. Tables go by their root pages.
//
// Nothing but the rate of conflicts depends on it: SQLite never takes a rowid that is in use.
type rowIDs struct {
	mu       sync.Mutex
	users    int              // concurrent transactions that are open
	reserved map[uint32]int64 // the highest that one of them was given
	written  map[uint32]int64 // the latest in the write turn, which their snapshots may lack
}

func newRowIDs() *rowIDs {
	return &rowIDs{reserved: map[uint32]int64{}, written: map[uint32]int64{}}
}

func (n *rowIDs) join() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.users++
}

// leave frees the reserved rowids once nobody could use them, so a lone transaction leaves no gap.
func (n *rowIDs) leave() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.users--
	if n.users == 0 {
		clear(n.reserved)
	}
}

// forget follows a change of schema, after which a root page may be another table's.
func (n *rowIDs) forget() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.reserved)
	clear(n.written)
}

// reserve returns the rowid for a concurrent transaction's row, for which SQLite proposes one.
func (n *rowIDs) reserve(table uint32, proposed int64) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := above(n.written, table, above(n.reserved, table, proposed))
	n.reserved[table] = id
	return id
}

// take is reserve for a row that is made in the write turn.
func (n *rowIDs) take(table uint32, proposed int64) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := above(n.reserved, table, proposed)
	n.written[table] = id
	return id
}

// claim notes that a reserved rowid is being written.
func (n *rowIDs) claim(table uint32, id int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.written[table] = max(n.written[table], id)
}

func above(taken map[uint32]int64, table uint32, id int64) int64 {
	if last, ok := taken[table]; ok && last >= id && last < math.MaxInt64 {
		return last + 1
	}
	return id
}
