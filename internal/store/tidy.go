package store

import (
	"iter"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// tidy forgets slots that have moved to another group, and old marks of deleted files.
func (n *node) tidy() {
	n.reclaim() // at once: after a damaged index, the packs take the room that catching up needs
	var tidied, seen *place
	for last := time.Now(); ctxtime.Sleep(n.ctx, time.Second); {
		n.metrics.growth.Set(float64(n.disk.Growth()))
		place, due := n.heads.table.place.Load(), time.Since(last) >= n.markLife/3
		if place != seen && !place.Vacated(place.group) {
			n.vacated.Store(false)
		}
		if strays := &n.heads.table.strays; strays.Load() {
			n.vacated.Store(false) // first, so that no report finds neither
			strays.Store(false)
			tidied = nil
		}
		rested := place != tidied && place == seen                   // the map has changed, and then rested
		if seen = place; !rested && !due || !n.heads.merged.Load() { // a full store catches up only after this
			continue
		}
		if due {
			n.tidyMarks()
		}
		forgot, finished := n.forgetGone(place)
		if due || forgot && place.AtRest() {
			n.reclaim()
			last = time.Now()
		}
		if finished && (!place.Vacated(place.group) || n.erase()) {
			tidied = place
			n.vacated.Store(place.Vacated(place.group))
		}
	}
}

// forgetGone is M9. It stops if the store hears of another map, by which a slot may be coming back.
func (n *node) forgetGone(by *place) (forgot, finished bool) {
	var gone []int
	for slot := range slots.Count {
		if by.Gone(by.group, slot) {
			gone = append(gone, slot)
		}
	}
	if len(gone) == 0 {
		return false, true
	}
	if by.group == 0 && by.Weighted() && n.mover.settle(n.ctx, by.head) != nil { // or it might yet be undone
		return false, false
	}
	for _, slot := range n.disk.SlotsWithFiles(gone) {
		for key := range n.walkFrom(disk.Files, disk.SlotPrefix(slot), disk.SlotPrefix(slot)+"\xff") {
			if forgot = true; !n.forgetFile(key, by) {
				return forgot, false
			}
		}
	}
	for name := range n.disk.NamesIn(gone) {
		if !n.heads.forget(name, by) || n.ctx.Err() != nil {
			return forgot, false
		}
	}
	return forgot, n.ctx.Err() == nil
}

func (n *node) forgetFile(key string, by *place) (current bool) {
	n.forgetting.Lock()
	defer n.forgetting.Unlock()
	if current = n.heads.table.place.Load() == by; current {
		n.disk.ForgetFile(key)
	}
	return current
}

func (n *node) reclaim() {
	if err := n.disk.Reclaim(); err != nil {
		n.Logger.Warn("reclaiming space in packs", "error", err)
	}
}

func (n *node) erase() (done bool) {
	err := n.disk.Erase(n.ctx)
	if err != nil && n.ctx.Err() == nil {
		n.Logger.Warn("erasing what its drained group had; will try again", "error", err)
	}
	return err == nil
}

// probeDisk gives even an idle store fsyncs, or it couldn't tell that they hang.
func (n *node) probeDisk() {
	for ctxtime.Sleep(n.ctx, disk.StallAfter/2) {
		_ = n.disk.Sync() // a failure stops the node
	}
}

// walk yields a table a page at a time, so that slow work pins no old version of the database.
func (n *node) walk(t disk.Table) iter.Seq2[string, []byte] { return n.walkFrom(t, "", "") }

func (n *node) walkFrom(t disk.Table, from, to string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for q := (query{table: t, from: from, to: to, limit: pageRows}); ; {
			p := n.page(q)
			for _, row := range p.rows {
				if n.ctx.Err() != nil || !yield(row.key, row.value) {
					return
				}
			}
			q.from = p.next
			if p.next == "" {
				return
			}
		}
	}
}
