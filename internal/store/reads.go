package store

import (
	"context"
	"fmt"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// readLimits bound the reads with which one client starts new work at one group. A call that is given up still
// costs the group its work, so once its queue is as long as callers wait, nothing finishes, and retries keep it so.
// What follows such a read never waits here: the work that is let in is finished.
var readLimits = pace.Limits{Floor: 2, Usual: 64, Ceiling: 1024}

// readPatience leaves a read that gets its turn the time to finish.
const readPatience = timing.StorageCall / 3

// readInTurn is for reads that are [storage.Deferrable].
func (c *Client) readInTurn(ctx context.Context, name string) (storage.State, error) {
	m := c.known.Load()
	patience, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	turn, err := c.stores.reads.of(m.Groups[m.Owner[slots.Of(name)]], readLimits).Enter(patience)
	if err != nil {
		return storage.State{}, fmt.Errorf("%w: its group is overloaded", errUnavailable)
	}
	began, outcome := time.Now(), pace.Unfelt
	state, err := c.head(ctx, quorum.Request{Op: quorum.Read, Name: name})
	if time.Since(began) > slowAfter {
		outcome = pace.Felt
	}
	turn.End(outcome)
	return state, err
}
