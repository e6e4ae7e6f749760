package store

import (
	"fmt"
	"slices"

	"paddock/internal/base/peer"
	"paddock/internal/store/disk"
)

// recallStarts keeps a replaced process out of its group for good (S5). The transport refuses a peer's
// former starts, but forgets them at a restart.
func (n *node) recallStarts() {
	for _, l := range n.links {
		n.disk.Note(disk.StartsNote(l.name), &l.saved)
		n.Peers.Recall(l.name, l.saved)
	}
}

// saveStart returns once this store will remember a peer's present start. It goes before any report
// to that peer, which takes no part without one.
func (n *node) saveStart(l *link) error {
	if !l.saving.TryLock() {
		return fmt.Errorf("%w: it is waiting for its disk", errUnavailable)
	}
	defer l.saving.Unlock()
	now := n.Peers.Lineage(l.name)
	if now.Current == l.saved.Current && slices.Equal(now.Former, l.saved.Former) {
		return nil
	}
	if err := n.disk.SetNote(disk.StartsNote(l.name), now); err != nil {
		return err
	}
	l.saved = now
	return nil
}

// formerStarts returns those of all peers but one.
func (n *node) formerStarts(but string) map[string][]uint64 {
	former := map[string][]uint64{}
	for _, l := range n.links {
		if l.name != but {
			former[l.name] = n.Peers.Lineage(l.name).Former
		}
	}
	return former
}

// learnStarts takes each peer's word for the others' former starts, which a new directory has never met.
// It returns the reports of the peers that are still in touch after that.
func (n *node) learnStarts(reports []*report) []*report {
	inTouch := make([]*report, len(reports))
	for i, l := range n.links {
		for j, other := range reports {
			if other != nil && j != i {
				n.Peers.Recall(l.name, peer.Lineage{Former: other.Former[l.name]})
			}
		}
		if n.Peers.Lineage(l.name).Current != 0 {
			inTouch[i] = reports[i]
		}
	}
	return inTouch
}
