package concurrent

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
)

// RowIDs keeps a tenant's concurrent transactions from numbering their new rows alike. Each sees only
// its own snapshot, in which the next rowid is the same for all. Tables go by their root pages.
//
// SQLite never takes a rowid that is in use. But AUTOINCREMENT must not give one that was, so it also
// knows since when it has seen every new row, and which rows got their rowids past it.
type RowIDs struct {
	// numbering is held by a statement from its first new rowid to its end. Clients take its rowids to be consecutive.
	numbering chan struct{} // has room for one
	waiting   atomic.Int32  // statements, for that

	mu       sync.Mutex
	users    int              // concurrent transactions that are open
	reserved map[uint32]int64 // the highest that one of them was given
	written  marks            // the latest that was given in the write turn
	stale    bool             // the write turn's holder may have freed or moved a root page

	since   lease.TXID // it has seen all commits after this one
	strays  marks      // the highest of the rows whose rowids may have been reserved for others
	forgets uint64     // how often it has forgotten the reservations
}

// marks has a rowid for each table, and knows which snapshots have its row. The txid at the time of the insert
// can't tell that, since a receipt may take another while the row is still uncommitted.
type marks struct {
	tables    map[uint32]mark
	unsettled []uint32 // the tables whose row may not be committed yet
}

type mark struct {
	id    int64
	known lease.TXID // a commit that has the row if any does, or unwatched
}

func (m *marks) set(table uint32, id int64) {
	if m.tables == nil {
		m.tables = map[uint32]mark{}
	}
	if m.tables[table].known != unwatched {
		m.unsettled = append(m.unsettled, table)
	}
	m.tables[table] = mark{id, unwatched}
}

func (m *marks) raise(table uint32, id int64) { m.set(table, max(m.tables[table].id, id)) }

func (m *marks) settle(latest lease.TXID) {
	for _, table := range m.unsettled {
		m.tables[table] = mark{m.tables[table].id, latest}
	}
	m.unsettled = m.unsettled[:0]
}

// unseen returns the table's rowid, and whether the snapshot may be from before its row.
func (m *marks) unseen(table uint32, snapshot lease.TXID) (int64, bool) {
	k := m.tables[table]
	return k.id, snapshot < k.known
}

// A basis is what a rowid was reserved on.
type basis struct {
	snapshot lease.TXID
	forgets  uint64
}

// unwatched is RowIDs.since while a write may be under way that it hasn't heard all of.
const unwatched lease.TXID = math.MaxUint64

// NewRowIDs returns those of a tenant that has just been opened.
func NewRowIDs() *RowIDs {
	return &RowIDs{numbering: make(chan struct{}, 1), reserved: map[uint32]int64{}}
}

func (n *RowIDs) tryNumbering() bool {
	select {
	case n.numbering <- struct{}{}:
		return true
	default:
		return false
	}
}

// Await waits up to patience for the statement that is numbering its rows, and then takes its place. At each interval it asks whether to stop.
func (n *RowIDs) Await(patience, interval time.Duration, stop func() error) (got bool, _ error) {
	n.waiting.Add(1)
	defer n.waiting.Add(-1)
	for end := time.Now().Add(patience); time.Until(end) > 0; {
		select {
		case n.numbering <- struct{}{}:
			return true, nil
		case <-time.After(min(interval, time.Until(end))):
		}
		if err := stop(); err != nil {
			return false, err
		}
	}
	return false, nil
}

// Awaited says whether any statement waits for that.
func (n *RowIDs) Awaited() bool { return n.waiting.Load() > 0 }

// Join counts a concurrent transaction as open.
func (n *RowIDs) Join() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.users++
}

// Shared says whether any is.
func (n *RowIDs) Shared() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.users > 0
}

// Reserved says whether a new row might have to skip a rowid.
func (n *RowIDs) Reserved() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.reserved) > 0
}

// Leave frees the reserved rowids once nobody could use them, so a lone transaction leaves no gap.
func (n *RowIDs) Leave() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.users--
	if n.users == 0 {
		clear(n.reserved)
	}
}

// Spoil hears of a DROP or a VACUUM in the main database.
func (n *RowIDs) Spoil() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stale = true
}

// ForgetIfStale follows the end of a transaction that may have changed the schema.
func (n *RowIDs) ForgetIfStale() {
	n.mu.Lock()
	stale := n.stale
	n.mu.Unlock()
	if stale {
		n.Forget()
	}
}

// Forget follows a change after which a root page may be another table's.
func (n *RowIDs) Forget() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.reserved)
	n.written, n.strays, n.since, n.stale = marks{}, marks{}, unwatched, false
	n.forgets++
}

// Watch is called in the write turn, when nothing has been written on top of the latest commit.
func (n *RowIDs) Watch(latest lease.TXID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.since = min(n.since, latest)
	n.written.settle(latest)
	n.strays.settle(latest)
}

// noteStray hears of a row in the write turn whose rowid was not kept clear of the reserved ones.
func (n *RowIDs) noteStray(table uint32, id int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.strays.raise(table, id)
}

// intact says whether no other row can have had a rowid that was reserved on that basis.
func (n *RowIDs) intact(table uint32, id int64, on basis) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	highest, unseen := n.strays.unseen(table, on.snapshot)
	return on.forgets == n.forgets && on.snapshot >= n.since && (id > highest || !unseen)
}

// floor returns the rowid from which a statement on that snapshot can number a table's rows, where SQLite proposes one.
// It holds numbering. In the write turn its snapshot is unwatched.
func (n *RowIDs) floor(table uint32, proposed int64, snapshot lease.TXID) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last, found := n.reserved[table]; found {
		proposed = above(last, proposed)
	}
	if last, unseen := n.written.unseen(table, snapshot); unseen {
		proposed = above(last, proposed)
	}
	return proposed
}

// reserve notes the rowid of a concurrent transaction's row.
func (n *RowIDs) reserve(table uint32, id int64) (forgets uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last, found := n.reserved[table]; !found || id > last {
		n.reserved[table] = id
	}
	return n.forgets
}

// take is reserve for a row that is made in the write turn, on top of the latest commit.
func (n *RowIDs) take(table uint32, id int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.written.set(table, id)
}

// claim notes that a reserved rowid is being written.
func (n *RowIDs) claim(table uint32, id int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.written.raise(table, id)
}

func above(last, id int64) int64 {
	if last >= id && last < math.MaxInt64 {
		return last + 1
	}
	return id
}
