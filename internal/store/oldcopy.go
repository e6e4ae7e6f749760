package store

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

var errUnfilled = errors.New("the group has not noted that it has all of a slot")

func filledName(slot int) string { return storage.FilledPrefix + strconv.Itoa(slot) }

func filledVersion(stay uint16) lease.Version { return lease.Version{Lease: 1, Seq: uint64(stay)} }

// noteFilled comes between M2 and M3. The seal alone wouldn't tell a copy from before M2 from a group that missed the end of M3.
func (m *mover) noteFilled(ctx context.Context, sealed *slots.Map, batch []int) error {
	return parallel.Try(ctx, slotsAtOnce, batch, func(ctx context.Context, slot int) error {
		filled := storage.State{Promised: 1, Head: lease.Head{Version: filledVersion(sealed.NextStay(slot))}}
		_, err := m.node.heads.call(ctx, quorum.Request{Op: quorum.Adopt, Name: filledName(slot), State: filled})
		return err
	})
}

// judgeAge reads what [olddisk.Age.Judge] needs.
func (m *mover) judgeAge(ctx context.Context, now *knownMap, group int) error {
	heads := m.node.heads
	if heads.table.place.Load().Covers(now.Map) {
		m.age.Clear()
		return nil
	}
	state, err := heads.call(ctx, quorum.Request{Op: quorum.Read, Name: storage.SlotMapName}) // this store's own may be behind the group's
	if err != nil {
		return err
	}
	own, err := decodeMap(state.Head, m.node.First)
	if err != nil {
		return err
	}
	err = parallel.Try(ctx, slotsAtOnce, olddisk.Arrived(own, now.Map, group), func(ctx context.Context, slot int) error {
		filled := filledVersion(now.Stay(slot))
		if heads.table.Get(filledName(slot)).Head.Compare(filled) >= 0 { // the group's answer would include this store's
			return nil
		}
		state, err := heads.call(ctx, quorum.Request{Op: quorum.Read, Name: filledName(slot)})
		if err == nil && state.Head.Compare(filled) < 0 {
			return errUnfilled
		}
		return err
	})
	if err != nil && !errors.Is(err, errUnfilled) {
		return err
	}
	return m.age.Judge(own, now.Map, group, err == nil)
}

// refuseInDoubt lets others only read the map of a group in doubt. A later map would hide that it is old.
func (n *node) refuseInDoubt(from string, q *request) error {
	doubt := n.mover.age.Doubt()
	if doubt == nil || n.isPeer(from) || q.op == opHead && q.head.Op == quorum.Read && q.head.Name == storage.SlotMapName {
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
