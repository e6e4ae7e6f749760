package query

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// heldBytes is how much of a deal's lines may wait for the deals before it.
const heldBytes = 512 << 10

// A deal is a batch at the worker that dealt it out, and its lines on their way to the client.
type deal struct {
	items []item
	upTo  string        // the last name that was looked at for it
	due   chan struct{} // closed once the deals before it have left
	gone  chan struct{} // closed once it has left too
	lines chan line     // one for each item, which is empty if that is left out
	held  *semaphore.Weighted

	// These belong to whoever sends the lines, until it closes them.
	got, bytes int
	err        error // why there are no more
}

func newDeal(items []item) *deal {
	return &deal{items: items, due: make(chan struct{}), gone: make(chan struct{}), lines: make(chan line, len(items)), held: semaphore.NewWeighted(heldBytes)}
}

// add calls read for the next line, once there is room for its size. So a large one stays with its worker until it is due.
func (d *deal) add(ctx context.Context, size int, read func() (line, error)) error {
	if size > heldBytes {
		select {
		case <-d.due:
		case <-ctx.Done():
		}
	}
	weight := int64(min(size, heldBytes))
	if err := d.held.Acquire(ctx, weight); err != nil {
		return err
	}
	l, err := read()
	if err != nil {
		d.held.Release(weight)
		return err
	}
	d.lines <- l
	d.got, d.bytes = d.got+1, d.bytes+size
	return nil
}

// weight returns about how much memory a finished deal holds.
func (d *deal) weight() int64 {
	const itemBytes = 1 << 10 // with its head
	return int64(d.bytes + len(d.items)*itemBytes)
}

func (d *deal) release(l line) {
	l.close()
	d.held.Release(int64(min(l.size, heldBytes)))
}

// drop closes the lines that won't be collected, until their sender has stopped.
func (d *deal) drop() {
	for l := range d.lines {
		l.close()
	}
}
