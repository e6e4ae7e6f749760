package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
)

// Workers know an old copy of a later group by the heads that they have published there, but a move brings and takes heads
// without them. So the group holds itself to the first group's map, which opens a slot only once its old group has
// settled the seal, and its new group has noted that it has the slot's data. Until it has done so, a start serves nothing.

var (
	errUnchecked = errors.New("it has not yet heard from the first group, so it can't tell whether its own is an old copy")
	errLacksSeal = errors.New("its group has yet to take a seal")
	errOldCopy   = errors.New("its group is an old copy, from before a move of slots that the first group has recorded")
)

// filledPrefix, with a slot's number, names an empty head. It says that the group has all of that slot.
const filledPrefix = ".filled-"

func filledName(slot int) string { return filledPrefix + strconv.Itoa(slot) }

func eachSlot(ctx context.Context, batch []int, do func(ctx context.Context, slot int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(slotsAtOnce)
	for _, slot := range batch {
		calls.Go(func() error { return do(ctx, slot) })
	}
	return calls.Wait()
}

// noteFilled comes between M2 and M3. The seal alone wouldn't tell a copy from before M2 from a group that missed the end of M3.
func (m *mover) noteFilled(ctx context.Context, batch []int) error {
	filled := storage.State{Promised: 1, Head: lease.Head{Version: lease.Version{Lease: 1}}}
	return eachSlot(ctx, batch, func(ctx context.Context, slot int) error {
		_, err := m.node.heads.call(ctx, quorum.Request{Op: quorum.Adopt, Name: filledName(slot), State: filled})
		return err
	})
}

// checkAge returns [errOldCopy] if the group lacks something that it had before the map came so far.
func (m *mover) checkAge(ctx context.Context, now *knownMap, group int) error {
	heads := m.node.heads
	if heads.table.place.Load().Covers(now.Map) {
		return nil
	}
	state, err := heads.call(ctx, quorum.Request{Op: quorum.Read, Name: quorum.MapName}) // this store's own may be behind the group's
	if err != nil {
		return err
	}
	own, err := decodeMap(state.Head, m.node.First)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(own.Owned(group), func(slot int) bool { return own.Serves(group, slot) && now.Gone(group, slot) }) {
		return errOldCopy
	}
	arrived := slices.DeleteFunc(now.Owned(group), func(slot int) bool { return int(own.Owner[slot]) >= group })
	err = eachSlot(ctx, arrived, func(ctx context.Context, slot int) error {
		state, err := heads.call(ctx, quorum.Request{Op: quorum.Read, Name: filledName(slot)})
		if err == nil && state.Head.Lease == 0 {
			return errOldCopy
		}
		return err
	})
	if err == nil && slices.ContainsFunc(own.Owned(group), func(slot int) bool { return own.Serves(group, slot) && !now.Serves(group, slot) }) {
		return errLacksSeal
	}
	return err
}

// judgeAge keeps the verdict of checkAge, if that has one. A group that lacks a seal may have had it before it went
// back, and a mover may count on that. So a start gets no verdict until the group has taken the seal.
func (m *mover) judgeAge(ctx context.Context, now *knownMap, group int) error {
	err := m.checkAge(ctx, now, group)
	if err == nil || errors.Is(err, errOldCopy) {
		m.age.Store(&err)
	}
	if errors.Is(err, errLacksSeal) {
		return nil
	}
	return err
}

// believe takes a peer's word, if there is one, until the store has a verdict of its own.
func (m *mover) believe(peer *report) {
	if peer != nil && peer.Current {
		m.age.CompareAndSwap(nil, new(error))
	}
}

// doubt returns why the store's group may be an old copy, or nil.
func (m *mover) doubt() error {
	if verdict := m.age.Load(); verdict != nil {
		return *verdict
	}
	if slices.Equal(m.node.Group, m.node.First) {
		return nil
	}
	return errUnchecked
}

// refuseInDoubt lets others only read the map of a group in doubt. A later map would hide that it is old.
func (n *node) refuseInDoubt(from string, q *request) error {
	doubt := n.mover.doubt()
	if doubt == nil || slices.Contains(n.Group, from) || q.op == opHead && q.head.Op == quorum.Read && q.head.Name == quorum.MapName {
		return nil
	}
	return fmt.Errorf("%w: %s", errUnavailable, doubt.Error())
}

// acceptOldCopy lets the group go on with what it has.
func (m *mover) acceptOldCopy(ctx context.Context) error {
	now, err := m.client.readMapAt(ctx, m.node.First)
	if err != nil {
		return err
	}
	m.node.Logger.Warn("going on with an old copy of the group, as the operator has asked")
	return m.updateCopy(ctx, now)
}
