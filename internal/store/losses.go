package store

import (
	"context"
	"fmt"

	"paddock/internal/base/olddisk"
	"paddock/internal/base/voting"
	"paddock/internal/store/slots"
)

// Losses returns [olddisk.Roster.Losses] by group: for the one that has a name, or else for all.
// That covers any loss that was accepted before the name was last read.
func (c *Client) Losses(ctx context.Context, name string, all bool) (map[int]uint64, error) {
	losses := map[int]uint64{}
	return losses, c.retry(ctx, func(ctx context.Context, m *slots.Map) (err error) {
		for group, holders := range m.Groups {
			if removal, removed := m.Removal(group); removed && all {
				losses[group] = removal.Losses
			} else if err == nil && (all || group == int(m.Owner[slots.Of(name)])) {
				losses[group], err = c.lossesOf(ctx, holders)
			}
		}
		return err
	})
}

// lossesOf hears two stores, since the one that kept its directory may be the last to know. A group of six also serves with one holder.
func (c *Client) lossesOf(ctx context.Context, holders []string) (uint64, error) {
	reports := make(chan *report, len(holders))
	for _, store := range holders {
		go func() {
			r, _ := askReport(ctx, c.stores.peers, store) // nil if it fails
			reports <- r
		}()
	}
	var roster olddisk.Roster
	var heard, voters int
	for i := 0; i < len(holders) && heard < 2; i++ {
		if r := <-reports; r != nil && r.Able {
			roster, heard, voters = roster.Merge(r.Roster), heard+1, len(r.Voters)
		}
	}
	if heard < 2 && voters != voting.Wide {
		return 0, fmt.Errorf("%w: too few of %q serve", errUnavailable, holders)
	}
	return roster.Losses(), nil
}
