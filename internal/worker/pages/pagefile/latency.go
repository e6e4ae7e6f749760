package pagefile

import (
	"sync"
	"time"
)

// A latency follows how long fetches take.
type latency struct {
	mu       sync.Mutex
	quickest time.Duration // lately; the others have also waited for this worker's CPU, or behind other bytes
	excess   time.Duration // over that, on average, of the latest misses
	missedAt time.Time
}

func (l *latency) note(took time.Duration, miss bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.quickest == 0 {
		l.quickest = took
	}
	l.quickest = min(took, l.quickest+l.quickest/4096)
	if miss {
		l.excess += (took - l.quickest - l.excess) / 16
		l.missedAt = time.Now()
	}
}

func (l *latency) least() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quickest
}

// lag returns how much longer misses now take than they need to. Storage itself varies by half.
func (l *latency) lag() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.missedAt) > stallMemory {
		return 0
	}
	return max(l.excess-l.quickest/2, 0)
}
