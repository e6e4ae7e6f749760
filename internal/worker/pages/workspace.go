package pages

import "sync"

// stagedPages is how many pages a workspace holds. Most transactions write fewer.
const stagedPages = 16

// A workspace is what a [Writer] needs only from its first write until both of its layers are empty
// again. Writers borrow it, so it is usually in the CPU's cache, where a tenant's own memory is not.
//
// A request's first pages are staged here rather than in the arena. Nothing evicts them, and
// applying one mostly just overwrites the frame that the page already has.
type workspace struct {
	pages  *[stagedPages]page // frames 1 to stagedPages, which the arena never hands out
	staged frame              // the last in use

	pending, draft table // while no writer has it
}

var workspaces = sync.Pool{New: func() any {
	return &workspace{pages: new([stagedPages]page)}
}}

func (v version) staged() bool { return v.frame != 0 && v.frame <= stagedPages }

// The methods in this file are called with db.mu held.

// borrow makes the layers ready for writing.
func (w *Writer) borrow() {
	if w.work == nil {
		w.work = workspaces.Get().(*workspace)
		w.pending, w.draft = w.work.pending, w.work.draft
	}
}

// giveBack returns the workspace, if the layers are empty.
func (w *Writer) giveBack() {
	if w.work != nil && w.pending.count+w.draft.count == 0 {
		w.work.pending, w.work.draft, w.work.staged = w.pending, w.draft, 0
		workspaces.Put(w.work)
		w.work, w.pending, w.draft = nil, table{}, table{}
	}
}

// stage writes a page into the pending layer by way of the workspace, and says whether it could. It
// won't if the arena may have no room for the page later, since Apply can't refuse.
func (w *Writer) stage(number uint32, hash uint64, p *page) bool {
	f := w.work.staged + 1
	if earlier := w.pending.at(number); earlier.staged() {
		f = earlier.frame
	}
	if f > stagedPages || hash == 0 || w.db.cache.frames.strained() {
		return false
	}
	w.work.pages[f-1], w.work.staged = *p, max(w.work.staged, f)
	w.db.set(&w.pending, number, version{txid: unapplied, hash: hash, frame: f})
	return true
}

// unstage moves a staged version into the arena. It takes the frame of the version that it
// replaces, unless a snapshot can see that one.
func (db *DB) unstage(number uint32, v version, old *version) version {
	p := db.resident(v)
	if n := len(db.pins); old.frame != 0 && (n == 0 || old.txid > db.pins[n-1].state.txid) {
		v.frame, old.frame, v.counted, old.counted = old.frame, 0, old.counted, false
		*db.resident(v) = *p
		return v
	}
	v, err := db.newVersion(number, v.txid, v.hash, p)
	_ = db.fail(err) // the page is lost, but the log has it
	return v
}
