package store

import (
	"iter"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/store/disk"
)

const (
	markLife  = time.Hour // of a deleted file's mark
	tidyEvery = 20 * time.Minute
)

// tidy forgets slots that have moved to another group, and old marks of deleted files.
func (n *node) tidy() {
	n.reclaim() // at once: after a damaged index, the packs take the room that catching up needs
	var tidied, seen *place
	for last := time.Now(); ctxtime.Sleep(n.ctx, time.Second); {
		n.metrics.growth.Set(float64(n.disk.Growth()))
		place := n.heads.table.place.Load()
		losesSlots := place.group < len(place.Groups)-1
		due := losesSlots && place != tidied && place == seen || // the map has changed, and then rested
			time.Since(last) >= tidyEvery
		seen = place
		if !due || !n.heads.merged.Load() { // a full store catches up only after this
			continue
		}
		n.tidyFiles(place)
		n.reclaim()
		if losesSlots {
			for name := range n.walk(disk.Heads) {
				if place.gone(name) {
					n.heads.forget(name)
				}
			}
		}
		tidied, last = place, time.Now()
	}
}

func (n *node) reclaim() {
	if err := n.disk.Reclaim(); err != nil {
		n.Logger.Warn("reclaiming space in packs", "error", err)
	}
}

func (n *node) tidyFiles(place *place) {
	// A mark may go only once both peers have it too, or they would bring the file back.
	inStep := true
	for _, l := range n.links {
		r := l.report()
		inStep = inStep && r != nil && r.Trouble == ""
	}
	expired := fault.Now().Add(-markLife).Unix()
	for key, value := range n.walk(disk.Files) {
		info, _ := disk.DecodeFileInfo(value) // a value that doesn't decode fails the disk at its next use
		if place.gone(disk.Files.Name(key)) || inStep && info.DeletedAt != 0 && info.DeletedAt < expired {
			n.disk.ForgetFile(key)
		}
	}
}

// probeDisk gives even an idle store fsyncs, or it couldn't tell that they hang.
func (n *node) probeDisk() {
	for ctxtime.Sleep(n.ctx, disk.StallAfter/2) {
		_ = n.disk.Sync() // a failure stops the node
	}
}

// walk yields a table a page at a time, so that slow work pins no old version of the database.
func (n *node) walk(t disk.Table) iter.Seq2[string, []byte] { return n.walkFrom(t, "") }

func (n *node) walkFrom(t disk.Table, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for q := (query{table: t, from: from, limit: pageRows}); ; {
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
