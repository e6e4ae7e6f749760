package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// The first group may be put back to a copy while later groups run, with their movers between any two calls.
// Lease numbers are then used again, so they can't keep the history that was given up from the present one. M4 does.

// errAhead stops a move. The group's heads and files are from a history that was given up, and whose
// lease numbers have been used again, so they would win against what it is brought.
var errAhead = errors.New("it has seen a later map of slots than the first group has, which must have gone back")

// A claimant is a client whose publish counts only at stores that have run ever since its latest claim.
type claimant struct {
	*Client
	id      uint64
	granter string // gets the publish first, since a store that missed the claim would refuse it
}

func newClaimantID() uint64 { return rand.Uint64() | 1 }

func (c *claimant) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	c.id, c.granter = newClaimantID(), ""
	state, err := c.headVia(ctx, quorum.ClaimOf(name, n, c.id), &c.granter)
	return state.Head, err
}

func (c *claimant) Publish(ctx context.Context, name string, head lease.Head, _ ...storage.PublishOption) error {
	_, err := c.headVia(ctx, boundPublish(name, head, c.id), &c.granter)
	return err
}

// boundPublish under an id that has claimed nothing can only settle a head that the store has.
func boundPublish(name string, head lease.Head, id uint64) quorum.Request {
	q := quorum.PublishOf(name, head)
	q.Claimant = id
	return q
}

// checkCopy says whether a map that has just been claimed covers a group's copy. Before the claim, the
// answer might be about another history.
func (m *mover) checkCopy(ctx context.Context, claimed *slots.Map, group []string) error {
	theirs, err := m.client.readMapAt(ctx, group)
	if err != nil || claimed.Covers(theirs.Map) {
		return err
	}
	return m.explainCopy(ctx, group, theirs.Map)
}

// checkBetween keeps a batch from passing over a group that serves it. That group would then seem to be an old copy.
// No data depends on this, so a group that doesn't answer holds nothing up.
func (m *mover) checkBetween(ctx context.Context, now *slots.Map, batch []int, from, to int) error {
	for _, g := range now.Between(from, to) {
		short, cancel := context.WithTimeout(ctx, reportTimeout)
		theirs, err := m.client.readMapAt(short, now.Groups[g])
		cancel()
		if err == nil && slices.ContainsFunc(batch, func(slot int) bool { return theirs.Serves(g, slot) }) {
			return m.explainCopy(ctx, now.Groups[g], theirs.Map)
		}
	}
	return nil
}

// explainCopy says why a group's copy has come further than the mover's map.
func (m *mover) explainCopy(ctx context.Context, group []string, theirs *slots.Map) error {
	now, err := m.client.readMapAt(ctx, m.node.First)
	switch {
	case err != nil:
		return err
	case now.Covers(theirs):
		return fmt.Errorf("another store has changed the map: %w", storage.ErrStale)
	default:
		return fmt.Errorf("group %q: %w", group, errAhead)
	}
}

// finishAlone is M6, for a group that is ahead. No history has served a slot since its seal, if both maps have that. The group opens such
// slots in its own copy, and M5 does the rest. It opens all at once, so that rival movers give the next version the same content.
func (m *mover) finishAlone(ctx context.Context, now *knownMap, to int) error {
	own, err := m.client.readMapAt(ctx, m.node.Group)
	if err != nil || !m.leads() {
		return err
	}
	batches, next := map[uint8][]int{}, own.Map
	for _, slot := range now.SealedAs(own.Map, now.Arriving(to)) {
		batches[now.Owner[slot]] = append(batches[now.Owner[slot]], slot)
	}
	if len(batches) == 0 {
		return nil
	}
	for from, batch := range batches {
		files := &copier{mover: m, source: now.Groups[from], batch: batch}
		theirs, err := m.client.readMapAt(ctx, files.source)
		if err != nil || len(theirs.SealedAs(own.Map, batch)) < len(batch) {
			return cmp.Or(err, fmt.Errorf("group %q lacks the seal", files.source))
		}
		if own.Weighted() {
			files.under = own.head.Lease
		}
		if err := m.node.hasMap(files.under); err != nil {
			return err
		}
		if err := m.fill(ctx, files, theirs.Map, theirs.head.Lease); err != nil {
			return err
		}
		next = next.Open(batch, to)
	}
	own.head.Seq, own.head.Settings = own.head.Seq+1, next.Encode()
	return m.announce(ctx, own.head, m.node.Group)
}

// reopen is M5, for a group that is ahead. The first group may have gone back to before it had opened some slots to this one, while
// their old group keeps their seal. Nobody else has served those since, so their leases weren't used again, and this group has their latest heads.
func (m *mover) reopen(ctx context.Context, now *slots.Map, to int) error {
	change := func(old *slots.Map) (*slots.Map, error) {
		own, err := m.client.readMapAt(ctx, m.node.Group)
		if err != nil {
			return nil, err
		}
		next := old
		for from := range old.Groups {
			if from == to || from > to && !old.Weighted() || old.Removed(from) {
				continue
			}
			source := &knownMap{Map: old}
			if from > 0 {
				if source, err = m.client.readMapAt(ctx, old.Groups[from]); err != nil {
					return nil, err
				}
			}
			next = next.Reopen(own.Map, source.Map, from, to)
		}
		return next, nil
	}
	next, err := change(now)
	if err == nil && !now.Covers(next) {
		_, err = m.client.updateMap(ctx, change) // which reads the copies again, after its claim (M4)
	}
	return err
}

// refuseEarlierMap keeps a later group's copy of the map from going back, whatever lease is offered.
// The first group can't do so: a head that it hasn't settled may rightly be undone.
func (n *node) refuseEarlierMap(q quorum.Request) error {
	if q.Op != quorum.Publish || q.Name != storage.SlotMapName || slices.Equal(n.Group, n.First) {
		return nil
	}
	state, err := n.heads.call(n.ctx, quorum.Request{Op: quorum.Read, Name: q.Name}) // this store's own may be behind the group's
	if err != nil || q.State.Head.Lease < state.Promised {
		return cmp.Or(err, storage.ErrStale)
	}
	own, err := decodeMap(state.Head, n.First)
	if err != nil {
		return err
	}
	offered, err := decodeMap(q.State.Head, n.First)
	if err == nil && !offered.Covers(own) {
		return errAhead
	}
	return err
}
