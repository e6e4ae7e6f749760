package engine

import (
	"fmt"
	"time"

	"paddock/internal/worker/engine/sqlite"
)

// HoldsUpRowIDs says whether another statement can't number its rows until this request's has ended. Any goroutine may call it.
func (req *Request) HoldsUpRowIDs() bool {
	held := req.tab.numbering.Load()
	return held != nil && held.Awaited()
}

var errNumbering = sqlite.Imposed("SQLITE_BUSY", "database is locked: other transactions' statements have been adding rows for too long. "+
	"Roll back and run it again")

// errNoTimeForNumbering refuses the request, as the end of any other wait does. An SQL error would stay the answer to its key.
var errNoTimeForNumbering = fmt.Errorf("%w: the request waited too long for another transaction's statement, which is adding rows", ErrOverloaded)

// numberingCheck is how often a statement that waits for its rowids looks whether it is still wanted. A request that
// got its turn at the last moment may wait that long too.
const numberingCheck = 100 * time.Millisecond

// awaitNumbering waits for the statement of another transaction that is adding rows. That one may need this one's core.
// All such waits, and the long ones for storage, share the time that the request had left when its SQL began.
func (m *meter) awaitNumbering() error {
	m.req.task.Pause()
	start := m.engine.now()
	left := max(time.Until(m.deadline())+start-m.meteredAt, numberingCheck) - m.req.Delay()
	defer func() { m.req.Delayed(m.engine.now() - start) }()
	return m.offTheClock(func() error {
		got, err := m.db.rowIDs.Await(min(left, blockingIdle), numberingCheck, m.waiting)
		switch {
		case got || err != nil:
			return err
		case left < blockingIdle:
			return errNoTimeForNumbering
		}
		return errNumbering
	})
}

// AwaitRowIDs implements [concurrent.Waiter].
func (m *meter) AwaitRowIDs() error { return m.session.conn.Wait(m.awaitNumbering) }
