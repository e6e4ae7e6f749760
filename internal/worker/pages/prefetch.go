package pages

import "paddock/internal/base/prefetch"

// ListMemory adds what nearly every request reads.
func (db *DB) ListMemory(l *prefetch.List) {
	prefetch.Add(l, db)
	db.mu.Lock()
	defer db.mu.Unlock()
	prefetch.AddSlice(l, db.pins[:min(1, cap(db.pins))])
	if first := db.current.at(0); first.frame != 0 {
		prefetch.Add(l, db.current.slot(0))
		prefetch.AddSlice(l, db.cache.frames.page(first.frame)[:256])
		prefetch.AddSlice(l, db.cache.frames.page(first.frame)[PageSize-256:])
	}
}
