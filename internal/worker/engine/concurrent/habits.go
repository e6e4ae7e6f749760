package concurrent

import "sync"

// A first read doesn't tell whether its transaction will write. So a deferred transaction is taken for a
// reader if so many in a row have begun with the same query, and ended without writing.
const (
	readsToTrust        = 4
	readsToTrustAWriter = 256 // once one of them has written
	maxHabits           = 256
)

// Habits is what a tenant's deferred transactions have done, by the shape of their first query.
type Habits struct {
	mu      sync.Mutex
	toTrust map[uint64]uint16 // how many more must only read
}

// OnlyReads says whether a transaction that begins with a query of this shape is taken for a reader.
func (h *Habits) OnlyReads(shape uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	left, known := h.toTrust[shape]
	return known && left == 0
}

// Note follows the first write of such a transaction, or else its end.
func (h *Habits) Note(shape uint64, wrote bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	left, known := h.toTrust[shape]
	if !known {
		left = readsToTrust
		if h.toTrust == nil || len(h.toTrust) == maxHabits {
			h.toTrust = map[uint64]uint16{} // what is forgotten takes the turn again
		}
	}
	if wrote {
		h.toTrust[shape] = readsToTrustAWriter
	} else {
		h.toTrust[shape] = max(left, 1) - 1
	}
}
