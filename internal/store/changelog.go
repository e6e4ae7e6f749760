package store

import (
	"fmt"
	"time"

	"paddock/internal/base/pulse"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
)

const (
	trimEvery = 30 * time.Second
	// maxLogEntries bounds what a store keeps for a peer that is away: about 2 GB, and the changes of some hours at the least.
	maxLogEntries = 1 << 25
)

// recallProgress runs as the store takes its seat. An unbroken disk goes on from its cursors, and with what it knew of its files.
// Any other gives those up, and its log too, before it can earn a proof (K4).
func (n *node) recallProgress(unbroken bool) error {
	if last, _ := n.disk.LogEnd(); last.Start == 0 || !unbroken {
		n.disk.BeginLog()
	}
	forgotten := map[disk.Note]any{disk.ScrubNote: scrubNote{InDoubt: true}}
	for _, l := range n.links {
		var cursor disk.Position
		if unbroken && n.disk.Note(disk.CursorNote(l.name), &cursor) {
			l.cursor.Store(&cursor)
		}
		forgotten[disk.CursorNote(l.name)] = disk.Position{}
	}
	if unbroken {
		return nil
	}
	return n.disk.SetNotes(forgotten)
}

// logEnd is for [report.Log].
func (n *node) logEnd() *disk.Position {
	seated := n.seated.Load()
	switch last, _ := n.disk.LogEnd(); {
	case last.Start == 0:
		return nil
	case !seated:
		return new(disk.Position)
	default:
		return &last
	}
}

// logPage answers a query that goes from one position to another. Each row's key begins with its table. All that it covers is on disk (K2).
func (n *node) logPage(q query, forPeer bool) (p page, _ error) {
	if !forPeer || !n.seated.Load() {
		return page{}, fmt.Errorf("%w: only a peer reads its log, once it has its seat", errUnavailable)
	}
	from, to := disk.ParsePosition(q.from), disk.ParsePosition(q.to)
	found, size, listed := false, 0, map[string]bool{}
	for e := range n.disk.Entries(from) {
		if found = true; e.Number > to.Number {
			break
		}
		key := string(e.Table) + e.Key
		if e.Position == from || listed[key] {
			continue
		}
		listed[key] = true
		if value, ok := n.disk.Value(e); ok { // or else the store has forgotten it
			p.rows, size = append(p.rows, row{key, value}), size+len(value)
		}
		if len(listed) == min(q.limit, pageRows) || size >= pageBytes {
			p.next = e.Position.Key()
			break
		}
	}
	if !found {
		return page{}, fmt.Errorf("%w: its log lacks that position", storage.ErrUnlisted)
	}
	return p, n.disk.Sync()
}

// keepLog indexes the slots, and then drops the entries that all peers have taken.
func (n *node) keepLog() {
	trimmedAt, indexed := time.Now(), false
	for range pulse.Every(n.ctx, watchEvery) {
		last, entries := n.disk.LogEnd()
		n.metrics.logEntries.Set(float64(entries))
		switch {
		case !n.seated.Load():
		case !indexed:
			indexed = n.disk.IndexSlots(n.ctx) == nil
		case time.Since(trimmedAt) >= trimEvery:
			n.trimLog(last)
			trimmedAt = time.Now()
		}
	}
}

func (n *node) trimLog(last disk.Position) {
	needed, self := last.Number, n.Peers.Name()
	for _, l := range n.links {
		if r := l.latest.Load(); r != nil && n.disk.HasPosition(r.Cursors[self]) {
			needed = min(needed, r.Cursors[self].Number)
		} else {
			needed = 0
		}
	}
	n.disk.TrimLog(max(needed, last.Number-min(last.Number, maxLogEntries)))
}
