package concurrent

import (
	"sync"

	"paddock/internal/base/sqltext"
)

// A statement is hot once it has caused conflicts in more than about one transaction in nine.
const (
	conflictHeat   = 8
	hotAt          = 4 * conflictHeat
	hotFor         = 4096 // uses, after which it is tried without the turn again
	maxHotspots    = 256
	maxHotSQLBytes = 16 << 10
)

// Hotspots is the statements over which a tenant's concurrent transactions conflict, by their shapes. With the
// tenant's setting, a transaction takes the write turn before a hot one, much as it would lock a row elsewhere.
// Otherwise an ORM that reads back a shared counter would do worse than without the setting.
type Hotspots struct {
	mu   sync.Mutex
	heat map[uint64]int // below 0, it is hot for so many more uses
}

// Blame notes that a statement of this shape caused a conflict.
func (h *Hotspots) Blame(shape uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heat == nil || len(h.heat) == maxHotspots {
		h.heat = map[uint64]int{}
	}
	switch heat := h.heat[shape] + conflictHeat; {
	case h.heat[shape] < 0:
	case heat >= hotAt:
		h.heat[shape] = -hotFor
	default:
		h.heat[shape] = heat
	}
}

// Use notes that a concurrent transaction is about to run sql, and says whether that is hot.
func (h *Hotspots) Use(sql []byte) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.heat) == 0 || len(sql) > maxHotSQLBytes {
		return false
	}
	shape := sqltext.Shape(sql)
	switch heat := h.heat[shape]; {
	case heat < -1:
		h.heat[shape]++
		return true
	case heat > 1:
		h.heat[shape]--
	default:
		delete(h.heat, shape)
	}
	return false
}
