package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/wire"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// A deleted file's mark may go only once no store can bring the file back. That is a peer that lacks the mark, or a store of
// another group that still has files of the slot: if it is away until the slot has returned there, only the mark can tell it.

// markLife is how long a mark stays at the least. A store tidies three times in that.
const markLife = time.Hour

func (n *node) tidyMarks() {
	expired := fault.Now().Add(-n.markLife).Unix() // first, so that nobody can take such a file after it has answered
	unwell := func(l *link) bool {
		r := l.report()
		return r == nil || r.Trouble != ""
	}
	if slices.ContainsFunc(n.links, unwell) {
		return
	}
	elsewhere := n.heldElsewhere()
	for key, value := range n.walk(disk.Files) {
		info, _ := disk.DecodeFileInfo(value) // a value that doesn't decode fails the disk at its next use
		if info.DeletedAt != 0 && info.DeletedAt < expired && !elsewhere[slots.Of(disk.Files.Name(key))] {
			n.disk.ForgetFile(key)
		}
	}
}

// heldElsewhere returns the slots in which a store of another group has files. One that doesn't answer may have any that were ever its group's.
func (n *node) heldElsewhere() (held [slots.Count]bool) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	place := n.heads.table.place.Load()
	for g, group := range place.Groups {
		if g == place.group || place.Removed(g) {
			continue
		}
		for _, store := range group {
			asking.Go(func() {
				theirs, err := n.askSlots(store)
				if err != nil {
					theirs = place.EverShared(g)
				}
				mu.Lock()
				defer mu.Unlock()
				for _, slot := range theirs {
					held[slot] = true
				}
			})
		}
	}
	asking.Wait()
	return held
}

func (n *node) askSlots(store string) (theirs []int, _ error) {
	ctx, cancel := context.WithTimeout(n.ctx, 5*reportTimeout)
	defer cancel()
	reply, err := ask(ctx, n.calls, store, &request{op: opSlots})
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(reply)
	for r.More() {
		theirs = append(theirs, int(r.Uint()%slots.Count))
	}
	return theirs, r.Close()
}

// encodeSlots answers opSlots. It syncs, or a crash could bring back what the store has forgotten.
func (n *node) encodeSlots() (b []byte, _ error) {
	for _, slot := range n.disk.SlotsWithFiles(slots.All()) {
		b = wire.Uint(b, uint16(slot))
	}
	return b, n.disk.Sync()
}
