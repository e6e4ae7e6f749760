package peer

import (
	"context"
	"testing"
)

// SendPartOfABody leaves a large body unfinished on the way to a node, until done is called.
func (t *Transport) SendPartOfABody(tb testing.TB, to string, size int) (done func()) {
	c, err := t.link(to, bulkLane).connection()
	if err == nil {
		err = c.awaitOpen(context.Background())
	}
	if err == nil {
		done, err = c.sendBody(context.Background(), [][]byte{make([]byte, size)})
	}
	if err != nil {
		tb.Fatal(err)
	}
	return done
}

// Arriving returns the size of the large bodies that are on their way in.
func (t *Transport) Arriving() int64 { return t.arriving.Load() }
