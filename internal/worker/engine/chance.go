package engine

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/worker/engine/sqlite"
)

// chance is a request's [sqlite.Chance]. For a statement of a transcript it defers to that one's take.
type chance struct {
	clock   *clock.Clock
	take    *take
	stream  *mathrand.ChaCha8 // of random bytes, if the request has been rehearsed
	numbers *rowIDs           // nil in a rehearsal
	txid    lease.TXID        // of the pages that the request is attached to
	cleared row               // the last whose rowid is known to be reserved for no other

	meter  *meter // nil in a rehearsal
	floors []row  // the statement's first new rowid in each table. With any, it holds [rowIDs.numbering]
}

type row struct {
	table uint32
	id    int64
}

func (c *chance) Now() time.Time {
	if c.take != nil {
		return c.take.at
	}
	return c.clock.Now()
}

func (c *chance) Random(p []byte) {
	switch {
	case c.take != nil:
		c.take.random(p)
	case c.stream != nil:
		_, _ = c.stream.Read(p)
	default:
		_, _ = rand.Read(p) // it never fails
	}
}

func (c *chance) NewRowID(table uint32, proposed int64, counted bool) int64 {
	if c.numbers == nil {
		return proposed
	}
	if c.drafting() {
		id := c.next(table, proposed, c.txid)
		forgets := c.numbers.reserve(table, id)
		if c.take.ground == nil { // its first row's, which is the least sure
			c.take.ground = &ground{c.txid, forgets}
		}
		return c.take.noteRowID(table, id, proposed)
	}
	id, reserved := c.take.nextRowID(table)
	intact := reserved && c.numbers.intact(table, id, *c.take.ground)
	if !reserved || counted && !intact && id < proposed { // the counter may have handed it out meanwhile
		id, intact = c.next(table, proposed, unwatched), true
		c.numbers.take(table, id)
	} else {
		c.Order().Lost = c.Order().Lost || id < proposed
		c.numbers.claim(table, id)
	}
	if c.cleared = (row{}); intact {
		c.cleared = row{table, id}
	}
	return id
}

// next numbers a row. After a statement's first in a table it follows SQLite, which uses the rowid of a skipped row again.
func (c *chance) next(table uint32, proposed int64, snapshot lease.TXID) int64 {
	for _, floor := range c.floors {
		if floor.table == table {
			return max(floor.id, proposed)
		}
	}
	if len(c.floors) == 0 && !c.numbers.numbering.TryLock() && c.meter.session.conn.Wait(c.meter.awaitNumbering) != nil {
		return proposed // the statement fails
	}
	c.meter.req.tab.numbering.Store(c.numbers)
	id := c.numbers.floor(table, proposed, snapshot)
	c.floors = append(c.floors, row{table, id})
	return id
}

// endStatement follows any statement that may have added rows.
func (c *chance) endStatement() {
	if len(c.floors) > 0 {
		c.floors = c.floors[:0]
		c.meter.req.tab.numbering.Store(nil)
		c.numbers.numbering.Unlock()
	}
}

// HoldsUpRowIDs says whether another statement can't number its rows until this request's has ended. Any goroutine may call it.
func (req *Request) HoldsUpRowIDs() bool {
	held := req.tab.numbering.Load()
	return held != nil && held.waiting.Load() > 0
}

var errNumbering = sqlite.Imposed("SQLITE_BUSY", "database is locked: other transactions' statements have been adding rows for too long. "+
	"Roll back and run it again")

// numberingCheck is how often a statement that waits for its rowids looks whether it is still wanted. A request that
// got its turn at the last moment may wait that long too.
const numberingCheck = 100 * time.Millisecond

// awaitNumbering waits for the statement of another transaction that is adding rows. That one may need this one's core.
// All such waits, and the long ones for storage, share the time that the request had left when its SQL began.
func (m *meter) awaitNumbering() error {
	m.req.task.Pause()
	m.db.rowIDs.waiting.Add(1)
	defer m.db.rowIDs.waiting.Add(-1)
	start := m.engine.now()
	left := max(time.Until(m.deadline())+start-m.meteredAt, numberingCheck) - m.req.Delay()
	defer func() { m.req.Delayed(m.engine.now() - start) }()
	return m.offTheClock(func() error {
		for end := start + min(left, blockingIdle); m.engine.now() < end; {
			select {
			case m.db.rowIDs.numbering <- struct{}{}:
				return nil
			case <-time.After(min(numberingCheck, end-m.engine.now())):
			}
			if err := m.waiting(); err != nil {
				return err
			}
		}
		return errNumbering
	})
}

func (c *chance) Inserted(table uint32, id int64) {
	if c.take != nil {
		c.take.noteInsert(table, id)
	}
	if c.numbers != nil && !c.drafting() && c.cleared != (row{table, id}) {
		c.numbers.noteStray(table, id)
	}
}

func (c *chance) Order() *sqlite.Order {
	if c.meter == nil {
		return nil
	}
	return c.meter.session.tx.order
}

// drafting says whether the statement writes to an overlay, if at all.
func (c *chance) drafting() bool { return c.take != nil && !c.take.again }

func (c *chance) Wrote(table uint32, key int64, content []byte) {
	const schemaTable = 1 // of whose rows only a deletion is heard
	if table == schemaTable && c.numbers != nil {
		c.numbers.spoil()
		if order := c.Order(); order != nil { // which goes by root pages too
			order.Mattered = true
		}
	}
	if c.take != nil {
		c.take.noteWrite(table, key, content)
	}
}
