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

// learnStarts takes each peer's word for the other's former starts, which a new directory has never met.
// It returns the reports of the peers that are still in touch after that.
func (n *node) learnStarts(reports [2]*report) (inTouch [2]*report) {
	for i, l := range n.links {
		if other := reports[1-i]; other != nil {
			n.Peers.Recall(l.name, peer.Lineage{Former: other.Former})
		}
		if n.Peers.Lineage(l.name).Current != 0 {
			inTouch[i] = reports[i]
		}
	}
	return inTouch
}
