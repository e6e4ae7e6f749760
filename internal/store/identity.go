package store

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
)

// A caller is a transport, and the storage that it speaks for. Every call and every message to a store
// starts with that storage's id, or with 0 from a store that is part of none yet, and from whoever founds the cluster.
type caller struct {
	*peer.Transport
	bound atomic.Uint64
}

func (c *caller) storage() storage.ID { return storage.ID(c.bound.Load()) }

func (c *caller) label() []byte { return wire.Fixed(nil, c.storage()) }

func cutLabel(b []byte) (id storage.ID, rest []byte) {
	r := wire.NewReader(b)
	return storage.ID(r.Fixed()), r.Rest() // if b is too short, the rest fails to decode
}

// Bind implements [storage.Bindable].
func (c *Client) Bind(id storage.ID) { c.stores.peers.bound.Store(uint64(id)) }

// join makes the directory part of the cluster's storage for good, if id stands for that. It says whether the
// store may hear whoever speaks for id.
func (n *node) join(id storage.ID) bool {
	if id == 0 || id == n.calls.storage() {
		return true
	}
	n.joining.Lock()
	defer n.joining.Unlock()
	if n.calls.storage() == 0 && id == n.Cluster {
		n.disk.SetStorage(id)
		n.calls.bound.Store(uint64(id))
	}
	return n.calls.storage() == id
}

// receive takes a peer's messages. A store with a new directory belongs where its peers do.
func (n *node) receive(from string, batch [][]byte) {
	if !n.seated.Load() { // S4
		return
	}
	var heard [][]byte
	for _, b := range batch {
		id, msg := cutLabel(b)
		if n.isPeer(from) && n.join(id) {
			heard = append(heard, msg)
		}
	}
	n.heads.receive(from, heard)
}

// admit lets in a call that is meant for this storage. A store that doesn't know yet that it is founded takes
// a peer's word, or in the first group the head's. In a later group its mover finds out.
func (n *node) admit(from string, id storage.ID) error {
	switch own := n.calls.storage(); {
	case id == 0 || id == own:
		return nil
	case own != 0 || n.emptied.Load():
		return storage.ErrWrongStorage
	case n.isPeer(from):
	case !slices.Equal(n.Group, n.First):
		return fmt.Errorf("%w: it has not reached the first group yet", errUnavailable)
	default:
		state, err := n.heads.call(n.ctx, quorum.Request{Op: quorum.Read, Name: storage.IdentityName})
		if err != nil {
			return err
		}
		if found, _ := storage.IdentityOf(state.Head); found.ID() != id {
			return storage.ErrWrongStorage
		}
	}
	if !n.join(id) {
		return storage.ErrWrongStorage
	}
	return nil
}

// joinFirstGroup makes a store of a later group part of the storage, and says whether it is.
// A group gets its copy of the map before any slot, so one that owns slots and has no copy has lost them.
func (m *mover) joinFirstGroup(ctx context.Context, owned int) (bool, error) {
	n := m.node
	if n.calls.storage() != 0 {
		return true, nil
	}
	copied, err := n.heads.call(ctx, quorum.Request{Op: quorum.Read, Name: storage.SlotMapName})
	if err != nil {
		return false, err
	}
	if owned > 0 && copied.Head.Lease == 0 {
		if !n.emptied.Swap(true) {
			n.Logger.Error("serving nothing, since this store's whole group has empty directories, and should have data: start the stores on their own directories")
		}
		return false, nil
	}
	return n.join(n.Cluster), nil
}
