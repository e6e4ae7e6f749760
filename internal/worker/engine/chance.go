package engine

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"time"
)

// chance is a run's [sqlite.Chance]. For a statement of a transcript it defers to that one's take.
type chance struct {
	take    *take
	stream  *mathrand.ChaCha8 // of random bytes, if the run has been rehearsed
	numbers *rowIDs           // nil until the tenant has had a concurrent transaction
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
