package concurrent

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/worker/engine/sqlite"
)

// A Chance gives one request's statements their time, random bytes and new rowids, as a [sqlite.Chance]. For a statement
// of a transcript it defers to that one's take.
type Chance struct {
	Clock  *clock.Clock
	Stream *mathrand.ChaCha8 // of random bytes; nil for the system's

	// Without RowIDs, SQLite's own rowids stand, and the rest of these may be zero too.
	RowIDs   *RowIDs
	Waiter   Waiter
	Holding  *atomic.Pointer[RowIDs] // is set while a statement numbers its rows
	RowOrder *Order                  // the transaction's
	TXID     lease.TXID              // of the pages that the connection is attached to

	// Draw, if set, decides for the next statement. Renumbered says that some row got another rowid than SQLite's own.
	Draw       *Draw
	Renumbered bool

	take    *take
	cleared row   // the last whose rowid is known to be reserved for no other
	floors  []row // the statement's first new rowid in each table. With any, it holds RowIDs.numbering
}

// A Draw is what one statement gets in each of its runs, on whichever worker.
type Draw struct {
	At   time.Time
	Seed [32]byte
	// PlainRowIDs keeps SQLite's own, which the other run has had. None is reserved while a loan stands.
	PlainRowIDs bool

	stream *mathrand.ChaCha8
}

// A Waiter decides for how long a statement waits to number its rows.
type Waiter interface {
	// AwaitRowIDs returns nil only after [RowIDs.Await] has succeeded.
	AwaitRowIDs() error
}

// Unused returns a zero Chance that has this one's memory.
func (c *Chance) Unused() Chance { return Chance{floors: c.floors[:0]} }

type row struct {
	table uint32
	id    int64
}

// Now implements [sqlite.Chance].
func (c *Chance) Now() time.Time {
	switch {
	case c.take != nil:
		return c.take.at
	case c.Draw != nil:
		return c.Draw.At
	}
	return c.Clock.Now()
}

// Random implements [sqlite.Chance].
func (c *Chance) Random(p []byte) {
	switch {
	case c.take != nil:
		c.take.random(p)
	case c.Draw != nil:
		if c.Draw.stream == nil {
			c.Draw.stream = mathrand.NewChaCha8(c.Draw.Seed)
		}
		_, _ = c.Draw.stream.Read(p)
	case c.Stream != nil:
		_, _ = c.Stream.Read(p)
	default:
		_, _ = rand.Read(p) // it never fails
	}
}

// NewRowID implements [sqlite.Chance].
func (c *Chance) NewRowID(table uint32, proposed int64, counted bool) int64 {
	switch {
	case c.RowIDs == nil:
		return proposed
	case c.Draw != nil && c.Draw.PlainRowIDs:
		c.RowIDs.take(table, proposed)
		c.cleared = row{}
		return proposed
	}
	id := c.number(table, proposed, counted)
	c.Renumbered = c.Renumbered || id != proposed
	return id
}

func (c *Chance) number(table uint32, proposed int64, counted bool) int64 {
	if c.drafting() {
		id := c.next(table, proposed, c.TXID)
		forgets := c.RowIDs.reserve(table, id)
		if c.take.basis == nil { // its first row's, which is the least sure
			c.take.basis = &basis{c.TXID, forgets}
		}
		return c.take.noteRowID(table, id, proposed)
	}
	id, reserved := c.take.nextRowID(table)
	intact := reserved && c.RowIDs.intact(table, id, *c.take.basis)
	if !reserved || counted && !intact && id < proposed { // the counter may have handed it out meanwhile
		id, intact = c.next(table, proposed, unwatched), true
		c.RowIDs.take(table, id)
	} else {
		c.Order().Lost = c.Order().Lost || id < proposed
		c.RowIDs.claim(table, id)
	}
	if c.cleared = (row{}); intact {
		c.cleared = row{table, id}
	}
	return id
}

// next numbers a row. After a statement's first in a table it follows SQLite, which uses the rowid of a skipped row again.
func (c *Chance) next(table uint32, proposed int64, snapshot lease.TXID) int64 {
	for _, floor := range c.floors {
		if floor.table == table {
			return max(floor.id, proposed)
		}
	}
	if len(c.floors) == 0 && !c.RowIDs.tryNumbering() && c.Waiter.AwaitRowIDs() != nil {
		return proposed // the statement fails
	}
	c.Holding.Store(c.RowIDs)
	id := c.RowIDs.floor(table, proposed, snapshot)
	c.floors = append(c.floors, row{table, id})
	return id
}

// EndStatement follows any statement that may have added rows.
func (c *Chance) EndStatement() {
	if len(c.floors) > 0 {
		c.floors = c.floors[:0]
		c.Holding.Store(nil)
		<-c.RowIDs.numbering
	}
}

// Inserted implements [sqlite.Chance].
func (c *Chance) Inserted(table uint32, id int64) {
	if c.take != nil {
		c.take.noteInsert(table, id)
	}
	if c.RowIDs != nil && !c.drafting() && c.cleared != (row{table, id}) {
		c.RowIDs.noteStray(table, id)
	}
}

// Order implements [sqlite.Chance].
func (c *Chance) Order() *sqlite.Order {
	if c.RowOrder == nil {
		return nil
	}
	return c.RowOrder.rows
}

// drafting says whether the statement writes to an overlay, if at all.
func (c *Chance) drafting() bool { return c.take != nil && !c.take.again }

// Wrote implements [sqlite.Chance].
func (c *Chance) Wrote(table uint32, key int64, content []byte) {
	const schemaTable = 1 // of whose rows only a deletion is heard
	if table == schemaTable && c.RowIDs != nil {
		c.RowIDs.Spoil()
		if order := c.Order(); order != nil { // which goes by root pages too
			order.Mattered = true
		}
	}
	if c.take != nil {
		c.take.noteWrite(table, key, content)
	}
}
