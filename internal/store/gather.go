package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"paddock/internal/base/voting"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

// gather returns a page from each store of a quorum (V4). It reads its own before it asks for the others, as a call is
// applied in S1. So if all of them have a head and no later promise, a Publish of that head would have succeeded (S3).
func (n *node) gather(caller context.Context, q query) ([]byte, error) {
	ctx, cancel := context.WithCancel(caller)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	reseated, began := n.heads.reseated(), n.heads.table.place.Load()
	own, err := n.scan(ctx, q, false, false)
	if err != nil {
		return nil, err
	}
	links := n.links
	if q.table == disk.Files {
		links = n.files.links
	}
	replies := make(chan scanned, len(links))
	for _, l := range links {
		go func() { replies <- askPage(ctx, n.calls, l.name, opScan, q) }()
	}
	pages, lacking := wire.Bytes(nil, own.encode()), voting.Quorum(1+len(links))-1
	for range links {
		got := <-replies
		if err = errors.Join(err, got.err); got.err != nil {
			continue
		}
		if pages, lacking = wire.Bytes(pages, got.encode()), lacking-1; lacking > 0 {
			continue
		}
		if n.heads.reseated() != reseated {
			return nil, fmt.Errorf("%w: one has caught up during a listing", errUnavailable)
		}
		if !n.heads.table.place.Load().sameStays(began, q.slots) {
			return nil, errElsewhere
		}
		return pages, nil
	}
	for _, refusal := range []error{errElsewhere, storage.ErrUnlisted} {
		if errors.Is(err, refusal) {
			return nil, refusal
		}
	}
	return nil, fmt.Errorf("%w: too few of its peers gave a page: %s", errUnavailable, err.Error())
}

// whyBehind explains a holder that may lack files. One of six may serve for hours without the holder that it needs,
// and a checkpoint that only tidies up must not wait for that.
func (n *node) whyBehind() error {
	if !n.holdersDecide() && slices.ContainsFunc(n.files.links, func(l *link) bool { return l.report() == nil }) {
		return storage.ErrUnlisted
	}
	return fmt.Errorf("%w: it is catching up", errUnavailable)
}

// ownsFiles asks a quorum whether the slots of a listing of files have left the group, if the holders can't tell (V5).
// A peer that asks for the page has done so.
func (n *node) ownsFiles(q query, own *place, forPeer bool) error {
	if q.table != disk.Files || forPeer || n.holdersDecide() {
		return nil
	}
	state, err := n.heads.call(n.ctx, quorum.Request{Op: quorum.Read, Name: storage.SlotMapName})
	if err != nil {
		return err
	}
	m, err := decodeMap(state.Head, n.First)
	if err == nil && slices.ContainsFunc(q.slots, func(slot int) bool { return m.Arrival(slot) > own.Arrival(slot) }) {
		return errElsewhere
	}
	return err
}
