package engine

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/engine/sqlite"
)

// chance is a run's [sqlite.Chance]. For a statement of a transcript it defers to that one's take.
type chance struct {
	take    *take
	order   *sqlite.Order     // the transaction's
	stream  *mathrand.ChaCha8 // of random bytes, if the run has been rehearsed
	numbers *rowIDs           // nil in a rehearsal
	txid    lease.TXID        // of the pages that the run is attached to
	cleared row               // the last whose rowid is known to be reserved for no other
}

type row struct {
	table uint32
	id    int64
}

func (c *chance) Now() time.Time {
	if c.take != nil {
		return c.take.at
	}
	return time.Now()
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
		id, forgets := c.numbers.reserve(table, proposed, c.txid)
		if c.take.ground == nil { // its first row's, which is the least sure
			c.take.ground = &ground{c.txid, forgets}
		}
		return c.take.noteRowID(table, id, proposed)
	}
	id, reserved := c.take.nextRowID(table)
	intact := reserved && c.numbers.intact(table, id, *c.take.ground)
	if !reserved || counted && !intact && id < proposed { // the counter may have handed it out meanwhile
		id, intact = c.numbers.take(table, proposed), true
	} else {
		c.order.Lost = c.order.Lost || id < proposed
		c.numbers.claim(table, id)
	}
	if c.cleared = (row{}); intact {
		c.cleared = row{table, id}
	}
	return id
}

func (c *chance) Inserted(table uint32, id int64) {
	if c.numbers != nil && !c.drafting() && c.cleared != (row{table, id}) {
		c.numbers.noteStray(table, id)
	}
}

func (c *chance) Order() *sqlite.Order { return c.order }

// drafting says whether the statement writes to an overlay, if at all.
func (c *chance) drafting() bool { return c.take != nil && !c.take.again }

func (c *chance) Wrote(table uint32, key int64, content []byte) {
	const schemaTable = 1 // of whose rows only a deletion is heard
	if table == schemaTable && c.numbers != nil {
		c.numbers.spoil()
		if c.order != nil { // which goes by root pages too
			c.order.Mattered = true
		}
	}
	if c.take != nil {
		c.take.noteWrite(table, key, content)
	}
}
