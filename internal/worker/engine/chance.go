package engine

import (
	"crypto/rand"
	"time"
)

// chance is a run's [sqlite.Chance]. For a statement of a transcript it defers to that one's take.
type chance struct {
	take    *take
	numbers *rowIDs // nil until the tenant has had a concurrent transaction
}

func (c *chance) Now() time.Time {
	if c.take != nil {
		return c.take.at
	}
	return time.Now()
}

func (c *chance) Random(p []byte) {
	if c.take != nil {
		c.take.random(p)
	} else {
		_, _ = rand.Read(p) // it never fails
	}
}

func (c *chance) NewRowID(table uint32, proposed int64) int64 {
	switch {
	case c.numbers == nil:
		return proposed
	case c.take != nil:
		return c.take.newRowID(c.numbers, table, proposed)
	}
	return c.numbers.take(table, proposed)
}

func (c *chance) Wrote(table uint32, key int64, content []byte) {
	if c.take != nil {
		c.take.noteWrite(table, key, content)
	}
}
