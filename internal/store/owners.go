package store

import (
	"context"
	"slices"

	"paddock/internal/store/slots"
)

// retryListing is [Client.retry] for a listing of some slots. A group lists the slots that it has sealed, or else no listing would
// end during a move. But it is the last to hear that they have opened elsewhere. So each try first proves its map (M11).
func (c *Client) retryListing(ctx context.Context, wanted []int, try func(context.Context, *slots.Map) error) error {
	return c.retry(ctx, func(ctx context.Context, m *slots.Map) error {
		if err := c.proveOwners(ctx, m, wanted); err != nil {
			return err
		}
		return try(ctx, m)
	})
}

// proveOwners fails unless each of the slots is, at some moment of the call, with the group that the map names. That group then has
// all that was confirmed before, and refuses the listing once it may have forgotten any.
func (c *Client) proveOwners(ctx context.Context, m *slots.Map, wanted []int) error {
	if !slices.ContainsFunc(wanted, func(slot int) bool { return m.Owner[slot] != 0 }) { // the first group hears first
		return nil
	}
	if len(wanted) == 1 { // what concerns one tenant needs only its own group, unless that has sealed it
		g := int(m.Owner[wanted[0]])
		if own, err := c.readMapAt(ctx, m.Groups[g]); err != nil || own.Serves(g, wanted[0]) {
			return err
		}
	}
	now, err := c.refresh(ctx) // not together with others, whose read may have begun before the listing
	if err == nil && slices.ContainsFunc(wanted, func(slot int) bool { return now.Owner[slot] != m.Owner[slot] }) {
		return errElsewhere
	}
	return err
}
