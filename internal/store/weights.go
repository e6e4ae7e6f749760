package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"paddock/internal/store/slots"
)

// A Refusal says why a group can't be given a weight, or be removed, as things are.
type Refusal struct{ error }

// The weights that have names.
const (
	DefaultWeight = slots.DefaultWeight
	MaxWeight     = slots.MaxWeight
	FormerWeight  = -1 // stands for the one that a group had before it was drained
)

// WeighGroup gives a group a share of the slots, which then move by themselves. A weight of 0 drains it.
func (c *Client) WeighGroup(ctx context.Context, group, weight int) error {
	stores, err := c.statusWithin(ctx, 2*reportTimeout)
	if err != nil {
		return err
	}
	_, err = c.updateMap(ctx, func(m *slots.Map) (*slots.Map, error) {
		if group >= len(m.Groups) {
			return nil, Refusal{errors.New("the map has no such group")}
		}
		wanted := weight
		if weight == FormerWeight {
			wanted = m.LastWeight(group)
		}
		next, err := m.Weigh(group, wanted)
		if err == nil {
			err = checkRoom(m, next, stores)
		}
		if err != nil {
			return nil, Refusal{err}
		}
		return next, nil
	})
	return err
}

// checkRoom refuses a change that gives a group more slots, if one of its disks couldn't take them. A full group takes no checkpoints.
// It goes by the mean size of a slot, so [copier.checkRoom] has the last word.
func checkRoom(old, next *slots.Map, stores []NodeStatus) error {
	perSlot := map[int]int64{}
	for _, s := range stores {
		perSlot[s.Group] = max(perSlot[s.Group], s.Used/int64(max(s.Slots, 1)))
	}
	for _, s := range stores {
		if s.State == Down || s.Group >= len(next.Groups) || !slices.Contains(next.Groups[s.Group], s.Name) || len(next.Share(s.Group)) <= len(old.Share(s.Group)) {
			continue
		}
		var bytes int64
		for _, slot := range next.Share(s.Group) {
			if from := int(next.Owner[slot]); from != s.Group {
				bytes += perSlot[from]
			}
		}
		if room := roomForMoves(s.Used, s.Free); bytes > room {
			return fmt.Errorf("store %s would get about %d MB more, and has room for %d: add a group first, or free some space", s.Name, bytes/1e6, room/1e6)
		}
	}
	return nil
}

// RemoveGroup takes a drained group out of the map. It refuses while any of its stores that answers still holds something.
// Removing a group again changes nothing.
func (c *Client) RemoveGroup(ctx context.Context, group int) error {
	known, err := c.currentMap(ctx)
	if err != nil || known.Removed(group) {
		return err
	}
	if _, err := known.Remove(group, 0); err != nil {
		return Refusal{err}
	}
	// The first group may have gone back, so only the group itself knows that it has nothing.
	asking, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for _, s := range c.askGroup(asking, known.Groups[group], NodeStatus{}) {
		if s.State != Down && !s.Vacated {
			return Refusal{fmt.Errorf("store %s has yet to erase what it had: try again in a moment", s.Name)}
		}
	}
	losses, err := c.lossesOf(ctx, known.Groups[group])
	if err != nil {
		return Refusal{fmt.Errorf("two of its stores must answer, if only from empty directories: %w", err)}
	}
	_, err = c.updateMap(ctx, func(m *slots.Map) (*slots.Map, error) {
		next, err := m.Remove(group, losses)
		if err != nil {
			return nil, Refusal{err}
		}
		return next, nil
	})
	return err
}

// RemovedGroup returns the holders of the removed group that a store was one of, if it was.
func (c *Client) RemovedGroup(store string) []string {
	m := c.known.Load()
	if group := m.Group(store); group >= 0 && m.Removed(group) {
		return m.Groups[group]
	}
	return nil
}
