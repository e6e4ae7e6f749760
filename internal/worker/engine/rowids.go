package engine

import (
	"math"
	"sync"

	"paddock/internal/base/lease"
)

// rowIDs keeps a tenant's concurrent transactions from numbering their new rows alike. Each sees only
// its own snapshot, in which the next rowid is the same for all. Tables go by their root pages.
//
// SQLite never takes a rowid that is in use. But AUTOINCREMENT must not give one that was, so it also
// knows since when it has seen every new row, and which rows got their rowids past it.
type rowIDs struct {
	mu       sync.Mutex
	users    int              // concurrent transactions that are open
	reserved map[uint32]int64 // the highest that one of them was given
	written  map[uint32]written
	stale    bool // the write turn's holder may have freed or moved a root page

	since     lease.TXID // it has seen all commits after this one
	strays    map[uint32]stray
	unsettled []uint32 // the tables whose last stray may not be committed yet
	forgets   uint64   // how often it has forgotten the reservations
}

// A written is a table's latest rowid in the write turn, which snapshots up to a commit lack.
type written struct {
	id    int64
	after lease.TXID
}

// A ground is what a rowid was reserved on.
type ground struct {
	snapshot lease.TXID
	forgets  uint64
}

// A stray sums up the rows of a table whose rowids may have been reserved for others.
type stray struct {
	highest int64
	known   lease.TXID // a commit that has the last of them, or unwatched
}

// unwatched is rowIDs.since while a write may be under way that it hasn't heard all of.
const unwatched lease.TXID = math.MaxUint64

func newRowIDs() *rowIDs {
	return &rowIDs{reserved: map[uint32]int64{}, written: map[uint32]written{}, strays: map[uint32]stray{}}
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

// spoil hears of a DROP or a VACUUM in the main database.
func (n *rowIDs) spoil() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stale = true
}

// forgetIfStale follows the end of a transaction that may have changed the schema.
func (n *rowIDs) forgetIfStale() {
	n.mu.Lock()
	stale := n.stale
	n.mu.Unlock()
	if stale {
		n.forget()
	}
}

// forget follows a change after which a root page may be another table's.
func (n *rowIDs) forget() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.reserved)
	clear(n.written)
	clear(n.strays)
	n.since, n.unsettled, n.stale = unwatched, nil, false
	n.forgets++
}

// watch is called in the write turn, when nothing has been written on top of the latest commit.
func (n *rowIDs) watch(latest lease.TXID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.since = min(n.since, latest)
	for _, table := range n.unsettled {
		n.strays[table] = stray{n.strays[table].highest, latest}
	}
	n.unsettled = n.unsettled[:0]
}

// noteStray hears of a row in the write turn whose rowid was not kept clear of the reserved ones.
func (n *rowIDs) noteStray(table uint32, id int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.strays[table]
	if s.known != unwatched {
		n.unsettled = append(n.unsettled, table)
	}
	n.strays[table] = stray{max(s.highest, id), unwatched}
}

// intact says whether no other row can have had a rowid that was reserved on that ground.
func (n *rowIDs) intact(table uint32, id int64, on ground) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.strays[table]
	return on.forgets == n.forgets && on.snapshot >= n.since && (id > s.highest || on.snapshot >= s.known)
}

// reserve returns the rowid for a concurrent transaction's row, for which SQLite proposes one.
func (n *rowIDs) reserve(table uint32, proposed int64, snapshot lease.TXID) (id int64, forgets uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	id = n.aboveReserved(table, proposed)
	if w, found := n.written[table]; found && snapshot <= w.after {
		id = above(w.id, id)
	}
	n.reserved[table] = id
	return id, n.forgets
}

// take is reserve for a row that is made in the write turn, on top of the latest commit.
func (n *rowIDs) take(table uint32, proposed int64, latest lease.TXID) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := n.aboveReserved(table, proposed)
	n.written[table] = written{id, latest}
	return id
}

// claim notes that a reserved rowid is being written.
func (n *rowIDs) claim(table uint32, id int64, latest lease.TXID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.written[table] = written{max(n.written[table].id, id), latest}
}

func (n *rowIDs) aboveReserved(table uint32, id int64) int64 {
	if last, found := n.reserved[table]; found {
		return above(last, id)
	}
	return id
}

func above(last, id int64) int64 {
	if last >= id && last < math.MaxInt64 {
		return last + 1
	}
	return id
}
